package votecmd

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

func typing(lines ...string) *bufio.Reader {
	return bufio.NewReader(strings.NewReader(strings.Join(lines, "\n") + "\n"))
}

// convene makes a roll by regions. Its first member is of the first.
func convene(t *testing.T, n *bubble.Network, regions int) assembly {
	a, region := assembly{Network: n, t: t, login: t.TempDir()}, &api.Breakdown{Name: "region"}
	for i := range regions {
		region.Groups = append(region.Groups, fmt.Sprint("Region ", i))
	}
	id, err := organising.New(n.Client).MakeRoll(n.Context(), n.Treasury, &api.MakeRoll{Registrar: keyfile.Public(n.Treasury), Size: 10, Breakdowns: []*api.Breakdown{region}})
	a.must(err)
	a.roll, err = organising.New(n.Client).GetRoll(n.Context(), id)
	a.must(err)
	time.Sleep(5 * time.Second) // a new network takes no contest until its operators have told their version
	return a
}

func ofRegion(region int) *api.Electorate {
	return &api.Electorate{Size: 10, Limits: []*api.Electorate_Limit{{Groups: []uint32{uint32(region)}}}}
}

// contests drafts some for the whole roll, which close after the times given.
func (a assembly) contests(closesIn ...time.Duration) (specs []*api.JobSpec) {
	for place, lasts := range closesIn {
		spec := a.Spec(lasts)
		spec.Title, spec.Roll, spec.Breakdowns = fmt.Sprint("Seat ", place), a.roll.Id, a.roll.Breakdowns
		specs = append(specs, spec)
	}
	return specs
}

func (a assembly) request(spec *api.JobSpec, details *api.Details) uint64 {
	_, err := organising.Describe(spec, details)
	a.must(err)
	id, err := organising.New(a.Client).RequestDescribedOnRoll(a.Context(), a.Treasury, a.Treasury, a.roll, spec, details)
	a.must(err)
	return id
}

func (a assembly) launch(specs []*api.JobSpec) (polls []*bubble.Poll) {
	election := records.NewElection("Elections", "", specs)
	var ids []uint64
	for place, spec := range specs {
		ids = append(ids, a.request(spec, &api.Details{Election: election, Contest: uint32(place)}))
	}
	for _, id := range ids {
		polls = append(polls, a.Open(id))
	}
	return polls
}

// A roundTrip is a voter's link, which may meddle.
type roundTrip func(*http.Request) (*http.Response, error)

func (r roundTrip) RoundTrip(request *http.Request) (*http.Response, error) { return r(request) }

func (a assembly) clientBehind(meddle func(http.RoundTripper, *http.Request) (*http.Response, error)) *voting.Client {
	c := a.NewClient()
	link := c.HTTP().Transport
	c.HTTP().Transport = roundTrip(func(request *http.Request) (*http.Response, error) { return meddle(link, request) })
	return voting.New(c)
}

// behindFirstGateway returns a voter who can reach no other.
func (a assembly) behindFirstGateway() *voting.Client {
	return a.clientBehind(func(link http.RoundTripper, request *http.Request) (*http.Response, error) {
		if !strings.HasPrefix(request.URL.String(), a.Genesis.Gateways[0].URL) {
			return nil, io.ErrClosedPipe
		}
		return link.RoundTrip(request)
	})
}

func (a assembly) wantNoBallots(polls []*bubble.Poll) {
	for _, poll := range polls {
		job, err := a.Client.Job(a.Context(), poll.ID)
		if a.must(err); job.Turnout.GetBallots() != 0 {
			a.t.Errorf("poll %d has a ballot", poll.ID)
		}
	}
}

// atVersion40 has gateways seem to list no limits or elections, and to lack details until some time.
func (a assembly) atVersion40(detailsCome time.Time) *voting.Client {
	return a.clientBehind(func(link http.RoundTripper, request *http.Request) (*http.Response, error) {
		method := path.Base(request.URL.Path)
		if method == "GetBlobs" && sleep.For(request.Context(), time.Until(detailsCome)) != nil {
			return nil, request.Context().Err()
		}
		response, err := link.RoundTrip(request)
		if err != nil || method != "GetAgenda" || response.StatusCode != http.StatusOK {
			return response, err
		}
		defer response.Body.Close()
		list := new(api.GetAgendaResponse)
		body, err := io.ReadAll(response.Body)
		if err != nil || proto.Unmarshal(body, list) != nil {
			return nil, io.ErrUnexpectedEOF
		}
		for _, item := range list.Items {
			item.Limits, item.Election = nil, nil
		}
		body, err = proto.Marshal(list)
		response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		return response, err
	})
}

func TestAMemberFetchesOnlyTheirOwnContests(t *testing.T) {
	const regions = 24
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		a := convene(t, n, regions)
		specs := a.contests(slices.Repeat([]time.Duration{40 * time.Second}, 1+regions)...)
		for i, spec := range specs[1:] {
			spec.Electorate = ofRegion(i)
		}
		polls := a.launch(specs)
		var fetches atomic.Int64
		voter := a.clientBehind(func(link http.RoundTripper, request *http.Request) (*http.Response, error) {
			if method := path.Base(request.URL.Path); method == "GetJob" || method == "GetBlobs" {
				fetches.Add(1)
			}
			return link.RoundTrip(request)
		})
		time.Sleep(time.Until(polls[0].Closes) - 2*time.Second)
		_, err := a.vote(booth{dir: t.TempDir(), client: voter}, "red", "green")
		a.must(err)
		if fetches.Load() > 6 {
			t.Errorf("it fetched %d records and details for two contests", fetches.Load())
		}
		a.wantCounts(polls[:2], "[1 0 0][0 1 0]")
	})
}

// In each case the member's first contest has closed, and the ledger is out across the close of the other two.
func TestNoWayToVoteInAnElectionNeedsTheLedgerBeforeItsStubs(t *testing.T) {
	answers := []string{"red", "green", "blue"}
	for name, vote := range map[string]func(a assembly, polls []*bubble.Poll) error{
		"answers": func(a assembly, _ []*bubble.Poll) error {
			_, err := a.vote(booth{dir: a.t.TempDir()}, answers...)
			return err
		},
		"a terminal": func(a assembly, _ []*bubble.Poll) error {
			_, err := a.vote(booth{dir: a.t.TempDir(), terminal: typing(answers[1:]...)})
			return err
		},
		"named by the closed contest": func(a assembly, polls []*bubble.Poll) error {
			_, err := a.vote(booth{dir: a.t.TempDir(), electionID: polls[0].ID}, answers...)
			return err
		},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restart ", restarts), func(t *testing.T) {
				inAssembly(t, func(t *testing.T, a assembly) {
					polls := a.launch(a.contests(10*time.Second, 40*time.Second, 40*time.Second))
					if a.AwaitStage(polls[0].ID, api.Stage_STAGE_FAILED); restarts {
						a.Gateways[0].Restart()
					}
					a.cutOffAcross(polls[1], 3*time.Second)
					if err := vote(a, polls); err == nil || !strings.Contains(err.Error(), "in 1 of 3 contests") {
						t.Fatalf("got %v; want only the closed contest refused", err)
					}
					a.wantCounts(polls[1:], "[0 1 0][0 0 1]")
				})
			})
		}
	}
}

func TestALastContestIsNotTakenForALonePollInAnOutage(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		polls := a.launch(a.contests(10*time.Second, 30*time.Second))
		a.cutOffAcross(polls[1], 3*time.Second)
		a.wantRefusal("in 1 of 2 contests", booth{dir: t.TempDir()}, "red", "green")
		a.wantCounts(polls[1:], "[0 1 0]")
	})
}

func TestATerminalShowsDescriptionsWithNoLedger(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		poll := a.Open(a.request(a.contests(20 * time.Second)[0], &api.Details{Options: []*api.Details_Option{{Description: "Like a rose."}}}))
		a.cutOffAcross(poll, 3*time.Second)
		_, err := a.vote(booth{dir: t.TempDir(), terminal: typing("red")})
		a.must(err)
		a.wantCounts([]*bubble.Poll{poll}, "[1 0 0]")
	})
}

func TestGatewaysThatLackTheDetailsStillGiveAnElectionsTickets(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		inAssembly(t, func(t *testing.T, a assembly) {
			polls := a.elect(30*time.Second, order...)
			if order[0] == 0 {
				a.cutOffAcross(polls[0], 3*time.Second)
			} // or else the guess is wrong, and there is time to mend it
			_, err := a.vote(booth{dir: t.TempDir(), client: a.atVersion40(time.Now().Add(5 * time.Second))}, "red", "green")
			a.must(err)
			a.wantCounts(polls, "[1 0 0][0 1 0]")
		})
	}
}

func TestAnElectionOnAnOldListGetsNoAnswersThatMayBeAnothers(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		a := convene(t, n, 2)
		first := a.launch(a.contests(time.Hour, time.Hour))
		voter := a.behindFirstGateway()
		time.Sleep(time.Second)
		n.Gateways[0].Host.Shun(n.Replicas[0].Host)
		a.launch(a.contests(time.Hour, time.Hour))
		time.AfterFunc(8*time.Second, func() { n.Gateways[0].Host.Shun() })
		if _, err := a.voteFor(time.Minute, booth{dir: t.TempDir(), client: voter}, "red", "green"); !command.Is[*voting.ChoiceError](err) {
			t.Errorf("got %v; want a choice", err)
		}
		a.wantNoBallots(first)
	})
}

func TestAHoldersProxiesAreSentBeforeAnyReceipt(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		poll := a.open(20*time.Second, 0)
		passOf := func(serial uint32) ballot.Pass {
			return ballot.DerivePass(a.Treasury, a.Genesis.ID(), ballot.Terms{Roll: a.roll.Id, Serial: serial, Weight: 1})
		}
		var said bytes.Buffer
		holder := booth{
			Session: &command.Session{Timeout: time.Minute, Out: &said, Notes: &said}, client: voting.New(a.NewClient()), dir: t.TempDir(),
			pass: passOf(0), held: []organising.Proxy{{Pass: passOf(1), Giver: "Ann"}, {Pass: passOf(2), Giver: "Bo"}}, terminal: typing("red", "green", "green"),
		}
		a.cutOffAcross(poll, 3*time.Second)
		ctx, kill := context.WithTimeout(a.Context(), 20*time.Second)
		defer kill()
		a.must(holder.castHeld(ctx))
		a.wantCounts([]*bubble.Poll{poll}, "[1 2 0]")
		_, receipts, _ := strings.Cut(said.String(), "Keep this running")
		if parts := strings.Split(receipts, "Proxy for "); len(parts) != 3 || !strings.Contains(parts[1], "serial-1.") || !strings.Contains(parts[2], "serial-2.") {
			t.Errorf("the receipts are not each under their giver:\n%s", said.String())
		}
	})
}

func TestAHolderWithNoContestOfTheirOwnWaitsForNoLedger(t *testing.T) {
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		a := convene(t, n, 2)
		specs := a.contests(20 * time.Second)
		specs[0].Electorate = ofRegion(1)
		polls := a.launch(specs)
		passOf := func(serial uint32) ballot.Pass {
			return ballot.DerivePass(a.Treasury, a.Genesis.ID(), ballot.Terms{Roll: a.roll.Id, Serial: serial, Group: serial, Weight: 1})
		}
		holder := booth{
			Session: &command.Session{Timeout: time.Minute, Out: io.Discard, Notes: io.Discard}, client: voting.New(a.NewClient()), dir: t.TempDir(),
			pass: passOf(0), held: []organising.Proxy{{Pass: passOf(1)}}, terminal: typing("green"),
		}
		a.cutOffAcross(polls[0], 3*time.Second)
		if err := holder.castHeld(a.Context()); err == nil || !strings.HasPrefix(err.Error(), "Your own vote") {
			t.Errorf("got %v; want only their own vote refused", err)
		}
		a.wantCounts(polls, "[0 1 0]")
	})
}

func TestACancelledContestNeedsNoAnswer(t *testing.T) {
	for _, answers := range [][]string{{"green", "blue"}, {"red", "green", "blue"}} {
		inAssembly(t, func(t *testing.T, a assembly) {
			polls, home := a.elect(30*time.Second, 0, 1, 2), booth{dir: t.TempDir()}
			a.must(organising.New(a.Client).Cancel(a.Context(), a.Treasury, polls[0].ID))
			time.Sleep(time.Second)
			a.wantRefusal("which number 2, and there are 1", home, "red")
			_, err := a.vote(home, answers...)
			a.must(err)
			a.wantCounts(polls[1:], "[0 1 0][0 0 1]")
		})
	}
}
