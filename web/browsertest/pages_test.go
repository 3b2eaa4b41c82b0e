package browsertest

import (
	"net/http"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// briefly is how long a poll stays open that a test needs to see closed. It must
// be enough, on a slow machine, to make the key and cast five ballots.
const briefly = time.Minute

// A world is what the tests of the pages share.
type world struct {
	*network
	browser *browser
	// Every test of the open poll has serials of its own.
	openPoll, briefPoll, briefSurvey *voting.Poll
	// whileOpen is what the gateway said of the brief poll before it closed.
	whileOpen *api.GetJobResponse
}

// phone returns a new device, whose links name the first gateway.
func (w *world) phone(t testing.TB) *device { return w.browser.newDevice(t, w.gateway) }

func TestPages(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector has nothing to see in a browser")
	}
	t.Parallel()
	w := &world{browser: startBrowser(t)}
	w.network = startNetwork(t, "standard", 5, 1)
	meeting := townMeeting(briefly)
	meeting.Questions[2].Text += ";=1+1" // which its CSV must not leave for a spreadsheet to run
	w.briefPoll = w.open(t, meeting)
	var err error
	ledger := apiconnect.NewLedgerServiceClient(http.DefaultClient, w.gateway)
	w.whileOpen, err = ledger.GetJob(t.Context(), &api.GetJobRequest{Id: w.briefPoll.Job.Id, WithProof: true, WithKey: true})
	must(t, err)
	w.voteInTownMeeting(t, w.briefPoll)
	w.briefSurvey = w.open(t, survey(briefly))
	w.voteInSurvey(t, w.briefSurvey)
	w.openPoll = w.open(t, townMeeting(time.Hour))

	for _, test := range []struct {
		name string
		run  func(*testing.T)
	}{
		{"VoteOnAPhone", w.voteOnAPhone},
		{"VoteByKeyboard", w.voteByKeyboard},
		{"VoteFromAStaticSite", w.voteFromAStaticSite},
		{"LoseTheConnection", w.loseTheConnection},
		{"VoteTwice", w.voteTwice},
		{"AfterALostPoll", w.afterALostPoll},
		{"AfterALostBallot", w.afterALostBallot},
		{"TwoTabs", w.twoTabs},
		{"Challenge", w.challenge},
		{"SlowStart", w.slowStart},
		{"BackAndReload", w.backAndReload},
		{"ThroughATunnel", w.throughATunnel},
		{"VoteEarly", w.voteEarly},
		{"Revoked", w.revoked},
		{"Languages", w.languages},
		{"Preview", w.preview},
		{"Survey", w.survey},
		{"DoubleTaps", w.doubleTaps},
		{"BadLinks", w.badLinks},
		{"LyingGateway", w.lyingGateway},
		{"HostileText", w.hostileText},
		{"FailedPoll", w.failedPoll},
		{"ModuleOnAnotherSite", w.moduleOnAnotherSite},
		{"Explore", w.explore},
		{"VoteLate", w.voteLate},
		{"VerifyAResult", w.verifyAResult},
		{"SurveyResult", w.surveyResult},
		{"TamperedResult", w.tamperedResult},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			test.run(t)
		})
	}
}
