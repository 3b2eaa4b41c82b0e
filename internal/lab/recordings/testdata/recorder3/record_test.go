// This recorder runs version 3.0's nodes on simulated time, brings a poll to each stage, and kills them.
// record.sh runs it inside that commit.
package recorder

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

var dir = flag.String("dir", "", "the folder for the network")

// Every operator sits on every committee. One stops early, which holds up the polls that need all.
const most, all = 2, 3

type recorder struct {
	*bubble.Network
	manifest recordings.Manifest
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestRecord(t *testing.T) {
	config := bubble.Config{
		Replicas: 4, Gateways: 2,
		Genesis:  func(g *genesis.Genesis) { g.RetentionMs = 10 * time.Minute.Milliseconds() },
		Operator: func(_ *bubble.Node, c *operator.Config) { c.BackupDelay = time.Hour }, // only the first to give a share publishes
	}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		r := &recorder{Network: n}
		r.play(func() {})
		r.manifest.Stopped, r.manifest.Edition = time.Now().UTC(), n.Genesis.Edition
		r.save(recordings.ManifestFile, must(json.MarshalIndent(r.manifest, "", "  ")))
		must(0, os.Rename(n.Dir, *dir))
	})
}

// play calls last just before it kills the network.
func (r *recorder) play(last func()) {
	const soon, long = 10 * time.Second, 2 * time.Minute
	r.export(r.vote(r.request(r.spec("complete", most, soon)), 3))
	demanding := r.spec("too few", most, soon)
	demanding.MinBallots = 3
	r.export(r.vote(r.request(demanding), 1))
	locked := r.spec("locked", most, soon)
	locked.LockKey = client.AskForLock(true)
	r.AwaitStage(r.vote(r.request(locked), 2).ID, api.Stage_STAGE_COMPLETE)

	// A gateway restarts, and then the ledger is out over the close, so that a replay meets both.
	troubled := r.vote(r.request(r.spec("troubled", most, soon)), 2)
	r.Gateways[0].Restart()
	r.Gateways[0].AwaitReady()
	r.Replicas[0].Kill()
	r.Replicas[1].Kill()
	time.Sleep(soon)
	r.Start()
	r.export(troubled)

	r.leavePasses(r.vote(r.request(r.spec("voting", most, long)), 3))
	publishing := r.vote(r.request(r.spec("publishing", most, 2*soon)), 2)
	decrypting := r.vote(r.request(r.spec("decrypting", all, 3*soon)), 2)
	unsealed := r.vote(r.request(r.spec("unsealed", most, 4*soon)), 2)
	// The member that gives the first share is gone when it should publish.
	r.Operators[0].Stop()
	r.Operators[1].Stop()
	r.await(publishing, func(job *api.Job) bool { return len(job.Shares) == 1 })
	r.Operators[2].Kill()
	r.Operators[0].Start()
	r.Operators[1].Start()
	r.await(decrypting, func(job *api.Job) bool { return len(job.Shares) == most })
	keygen := r.request(r.spec("keygen", all, time.Minute))
	r.await(keygen, func(job *api.Job) bool { return len(job.Dealings) == most })
	r.leavePasses(keygen)

	time.Sleep(time.Until(r.Open(unsealed.ID).Closes) - time.Second)
	r.Gateways[0].Kill()
	r.Gateways[1].Kill()
	r.await(unsealed, func(job *api.Job) bool { return job.DeadlineMs > job.ClosesMs() })
	r.note()
	last()
	r.Kill()
}

// note puts the polls' stages and the operators' balances in the manifest.
func (r *recorder) note() {
	for _, p := range r.manifest.Polls {
		job := r.AwaitStage(p.ID, api.Stage_STAGE_DRAWING)
		p.Stage, p.Failure, p.Dealings, p.Shares = job.Stage.String(), job.Final.GetFailure().String(), len(job.Dealings), len(job.Shares)
	}
	for _, node := range r.Operators {
		balance := must(r.Ledger.GetAccount(r.Context(), &api.GetAccountRequest{Account: keyfile.Public(must(node.Identity()))})).Balance
		r.manifest.Accounts = append(r.manifest.Accounts, recordings.Account{KeyFile: node.Name + "/keys/identity.key", Balance: balance})
	}
}

func (r *recorder) spec(name string, threshold uint32, closesIn time.Duration) *api.JobSpec {
	spec := r.Spec(closesIn)
	spec.Title, spec.Threshold, spec.DecryptWindowMs = name, threshold, time.Hour.Milliseconds()
	return spec
}

func (r *recorder) request(spec *api.JobSpec) *recordings.Poll {
	p := &recordings.Poll{Name: spec.Title, ID: must(r.Client.Request(r.Context(), r.Treasury, spec))}
	r.manifest.Polls = append(r.manifest.Polls, p)
	return p
}

func (r *recorder) await(p *recordings.Poll, reached func(*api.Job) bool) {
	r.Await(func(context.Context) error {
		if !reached(r.AwaitStage(p.ID, api.Stage_STAGE_DRAWING)) {
			return errors.New(p.Name + " has not come so far")
		}
		return nil
	})
}

func (r *recorder) issue(p *recordings.Poll, serial uint32) recordings.Vote {
	pass := r.Client.PassFor(r.Treasury, r.AwaitStage(p.ID, api.Stage_STAGE_DRAWING), client.Voter{Serial: serial, Weight: 1})
	return recordings.Vote{Pass: pass.Text(), Serial: serial, Weight: 1, Choice: (int(serial/2) + int(p.ID)) % recordings.Options}
}

func (r *recorder) leavePasses(p *recordings.Poll) {
	p.Unused = []recordings.Vote{r.issue(p, 90), r.issue(p, 91)}
}

func (r *recorder) vote(p *recordings.Poll, voters uint32) *recordings.Poll {
	for serial := range voters {
		r.cast(p, r.issue(p, serial))
	}
	return p
}

func (r *recorder) cast(p *recordings.Poll, vote recordings.Vote) {
	answers := []client.Answer{{vote.Choice}}
	if vote.Ranking != nil {
		answers = append(answers, vote.Ranking)
	}
	receipt := must(r.Open(p.ID).VoteWith(must(client.ParsePass(vote.Pass)), answers...))
	vote.Receipt = r.save(fmt.Sprintf("voters/%d-%d.receipt.json", p.ID, vote.Serial), must(api.ToJSON(receipt, "  ")))
	p.Counted = append(p.Counted, vote)
}

func (r *recorder) export(p *recordings.Poll) {
	r.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
	var archive bytes.Buffer
	must(audit.Export(r.Context(), r.Client, p.ID, &archive, audit.Options{}))
	p.Archive = r.save(fmt.Sprintf("poll-%d.zip", p.ID), archive.Bytes())
}

func (r *recorder) save(name string, data []byte) string {
	path := filepath.Join(r.Dir, name)
	must(0, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600)))
	return name
}
