// These files are added to recorder3, inside version 3.1. They record its network with a user's computer beside it.
package recorder

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/lab/recordings/home"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func record(t *testing.T, config bubble.Config, play func(*testing.T, *recorder)) {
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		r := &recorder{Network: n}
		play(t, r)
		r.manifest.Stopped, r.manifest.Edition = time.Now().UTC(), n.Genesis.Edition
		r.save(recordings.ManifestFile, must(json.MarshalIndent(r.manifest, "", "  ")))
		must(0, os.Rename(n.Dir, *dir))
	})
}

func TestWithHome(t *testing.T) {
	recordWithHome(t, 6*time.Minute, func(u *user) {
		u.useCommands()
		u.useConsole(console.work)
	})
}

// recordWithHome needs a time that is longer than the recording takes, for the polls that stay open.
func recordWithHome(t *testing.T, open time.Duration, use func(*user)) {
	config := bubble.Config{
		Replicas: 4, Gateways: 2,
		Genesis:  func(g *genesis.Genesis) { g.RetentionMs = time.Hour.Milliseconds() },
		Operator: func(_ *bubble.Node, c *operator.Config) { c.BackupDelay = time.Hour },
	}
	record(t, config, func(t *testing.T, r *recorder) {
		r.export(r.vote(r.request(r.spec("earlier era", most, 10*time.Second)), 2))
		across := r.vote(r.request(r.spec("across eras", most, open)), 2)
		r.leavePasses(across)
		handover := r.PrepareHandover()
		handover.Begin()
		handover.Finish()

		u := &user{recorder: r, Home: home.Enter(t, r.Network), closes: r.Open(across.ID).Closes}
		r.manifest.Home = new(recordings.Home)
		use(u)
		u.leavePayments()
		r.play(r.requestAtTheEnd)
		r.manifest.Home.LastPoll = r.manifest.Polls[len(r.manifest.Polls)-1].ID
	})
}

// requestAtTheEnd returns when a request is on the replicas' disks, and its committee is not drawn.
func (r *recorder) requestAtTheEnd() {
	spec := client.WithDefaults(r.Genesis, r.spec("drawing", most, time.Minute))
	spec.Description = "the last write"
	p := &recordings.Poll{Name: spec.Title, ID: r.manifest.Polls[len(r.manifest.Polls)-1].ID + 1, Stage: api.Stage_STAGE_DRAWING.String(), Failure: api.Failure(0).String()}
	for serial := range uint32(2) {
		pass := r.Client.PassFor(r.Treasury, &api.Job{Id: p.ID, Requested: &api.Requested{Spec: spec}}, client.Voter{Serial: serial, Weight: 1})
		p.Unused = append(p.Unused, recordings.Vote{Pass: pass.Text(), Serial: serial, Weight: 1, Choice: 1})
	}
	r.manifest.Polls = append(r.manifest.Polls, p)
	go r.Ledger.Write(r.Context(), r.Treasury, &api.Write{Action: &api.Write_Request{Request: spec}}, nil)
	for _, replica := range r.Replicas[:r.Genesis.Signers] {
		for !hasLogged(replica, spec.Description) {
			time.Sleep(5 * time.Millisecond)
		}
	}
}

// hasLogged looks at a replica's disk, since to ask it would take a round trip.
func hasLogged(replica *bubble.Node, text string) bool {
	return slices.ContainsFunc(must(filepath.Glob(filepath.Join(replica.DataDir, "db", "*.log"))), func(path string) bool {
		return bytes.Contains(must(os.ReadFile(path)), []byte(text))
	})
}

// A toy ballot has no room for a ranking, so this network is as small as can be.
func TestWide(t *testing.T) {
	config := bubble.Config{Genesis: func(g *genesis.Genesis) { g.Profile, g.AllowWidePolls = "standard", true }}
	record(t, config, func(_ *testing.T, r *recorder) {
		r.export(r.rank("complete", 10*time.Second))
		voting := r.rank("voting", time.Minute)
		voting.Unused = []recordings.Vote{r.issue(voting, 90)}
		voting.Unused[0].Ranking = []int{3, 2, 1}
		r.note()
		r.Kill()
	})
}

func (r *recorder) rank(name string, closesIn time.Duration) *recordings.Poll {
	spec := r.spec(name, most, closesIn)
	spec.Version, spec.MaxVoters, spec.MaxWeight, spec.Unweighted = records.Version, 700, 700, true
	spec.Questions = append(spec.Questions, &api.Question{Kind: api.Question_KIND_STV, Options: []string{"a", "b", "c"}, Min: 1, Max: 3, Seats: 1})
	p := r.request(spec)
	for serial, ranking := range [][]int{{1, 2, 3}, {2, 3, 1}} {
		vote := r.issue(p, uint32(serial))
		vote.Ranking = ranking
		r.cast(p, vote)
	}
	return p
}
