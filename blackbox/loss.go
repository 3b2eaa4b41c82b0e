//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

const losersFunds = 900_000

// A loser is an organiser, and their voters, through a reset with loss. check_eras.go judges what they are told.
type loser struct {
	*world
	*Loss
	rng  *rand.Rand
	roll int64

	ended, open, undone, lost *plan // undone is open in the copy, and completes in the lost log
	heir, refused             *api.SubmitRequest
	revision                  uint64 // that a watch of the lost log had reached
	crowd                     sync.WaitGroup
	isReset                   atomic.Bool
	firstPass                 map[*plan]string
}

// lose follows "A reset with loss" in docs/runbook.md. Q keepers go back to old copies. Any other takes no part, and returns with
// the lost log. Gateways, boxes and operators are left to themselves.
func (w *world) lose() {
	w.Loss = new(Loss)
	l := &loser{world: w, Loss: w.Loss, firstPass: map[*plan]string{}, rng: rand.New(rand.NewPCG(*seed, 4))}
	l.beforeCopy()
	w.keepOldDisks()
	l.afterCopy()
	secrets := l.secrets()
	each(w.replicas(), 8, func(n *node) { n.kill(syscall.SIGKILL) })
	l.Stopped = now()
	l.reset()
	l.crowd.Wait()
	l.askAgain()
	l.resumeWatch()
	l.awaitErased(secrets)
	w.record(func() { w.later = nil }) // a lost write that was sent again would be made anew
}

func (l *loser) newPlan(title string, lasts int64) *plan {
	return &plan{rng: l.rng, key: l.losersKey, registrar: l.losersKey, round: 1, voters: 100, Poll: &Poll{
		Kind: title, N: 11, T: 6, Min: 1, Fee: 1000, MaxWeight: 100_000, Close: now() + lasts, KeyWin: 60_000, DecWin: 60_000,
	}}
}

// begin requests a poll, in which one voter then uses the command.
func (l *loser) begin(title string, lasts int64) *plan {
	p := l.newPlan(title, lasts)
	_, a := l.request(p)
	p.ID = a.Number
	l.mustCLI(l.voteIn(p)...)
	return p
}

// voteIn returns the command of a poll's first voter. Each call after the first returns the same.
func (l *loser) voteIn(p *plan) []string {
	if l.firstPass[p] == "" {
		l.firstPass[p], _ = l.openBooth(p.Poll, nil).pass(p.registrar, Cast{Weight: 1})
		must(0, os.Mkdir(l.folderOf(p), 0o700))
	}
	return []string{"vote", l.firstPass[p], "a", "0,1", "2", "--save-in", l.folderOf(p), "--timeout", "20s"}
}

func (l *loser) folderOf(p *plan) string { return filepath.Join(l.root, fmt.Sprint("voter-", p.ID)) }

func (l *loser) fileOf(p *plan, ending string) string {
	return must(filepath.Glob(filepath.Join(l.folderOf(p), "*"+ending)))[0]
}

func (l *loser) head() string {
	var r api.GetCheckpointResponse
	l.persist("GetCheckpoint", 3000, &api.GetCheckpointRequest{}, &r)
	return r.Checkpoint
}

func (l *loser) beforeCopy() {
	l.roll = l.makeRoll(l.losersKey, 10, new([]Answer))
	l.ended, l.undone, l.open = l.begin("ended", 12_000), l.begin("undone", 20_000), l.begin("open", 400_000)
	l.Ended, l.Open = l.ended.ID, []int64{l.undone.ID, l.open.ID}
	l.mustCLI("results", fmt.Sprint(l.Ended), "--wait")
	l.Heads[l.head()] = true
}

func (l *loser) afterCopy() {
	l.lost = l.begin("lost", 400_000)
	l.Lost = l.lost.ID
	heir := l.newPlan("heir", 500_000)
	l.heir = l.signRequest(heir, heir.spec())
	l.try(l.replacePass(), lostReplacement)
	l.mustCLI("results", fmt.Sprint(l.undone.ID), "--wait")

	// The second payment is refused only because of the first, which will be lost.
	pay := func() *api.SubmitRequest {
		return l.sign(l.losersKey, now()+15_000, &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: l.registrar[32:], Amount: losersFunds * 2 / 3}}})
	}
	l.try(pay(), lostPayment)
	l.refused = pay()
	l.try(l.refused, refusedPayment)
	l.LostHead = l.head()
	l.rush()
	l.revision = l.watchFrom(0, func(*api.Job) {})
}

// rush returns while voters are still coming.
func (l *loser) rush() {
	b := l.openBooth(l.open.Poll, nil)
	for serial := 1; serial < int(l.open.voters); serial++ {
		c, answers := l.open.choose(l.open.voter(serial))
		_, make := b.pass(l.open.registrar, c)
		l.crowd.Go(func() {
			nap(c.Serial * 40)
			ballot := make(answers...)
			b.cast(&c, ballot)
			for !l.isReset.Load() {
				nap(100)
			}
			_, outcome := b.cast(&c, ballot)
			l.note(Try{lostBallot, outcome, outcome == ""})
		})
	}
}

func (l *loser) replacePass() *api.SubmitRequest {
	change := &api.ChangeRoll{Roll: uint64(l.roll), Registrar: l.losersKey[32:], Generations: []*api.Generation{{Generation: 1}}}
	return l.sign(l.losersKey, now()+15_000, &api.Write{Action: &api.Write_ChangeRoll{ChangeRoll: change}})
}

func (l *loser) reset() {
	keepers := l.replicas()[:max(l.Signers, len(l.replicas())-1)]
	for _, n := range keepers {
		copyFolder(n.path("old-data"), n.path("data"))
	}
	plan := l.planReset(keepers[len(keepers)-1], keepers)
	says, code := keepers[0].tryResetStep("apply", plan, "--accept-loss")
	l.noteExit(unsignedCharter, says, code)
	l.signCharter(plan)
	says, code = keepers[0].tryResetStep("apply", plan)
	l.noteExit(unacceptedLoss, says, code)
	l.applyReset(plan, keepers, "--accept-loss")
	if absent := l.replicas()[len(keepers):]; len(absent) > 0 {
		startWithout(absent[0], keepers)
		absent[0].start()
		liftBars(keepers)
	}
	each(keepers, 8, (*node).start)
	if n := ready(l.all, 30_000); n != nil {
		l.alarm("P48: %s is not ready 30 s after a reset with loss: %s %s", n.name, n.readyz(), n.lastWords())
	}
	l.era = must(hex.DecodeString(strings.Fields(strings.Split(l.head(), "\n")[3])[1]))
	l.isReset.Store(true)
}

func (l *loser) note(t Try) { l.record(func() { l.Tries = append(l.Tries, t) }) }

func (l *loser) try(write *api.SubmitRequest, what string) Answer {
	a := l.submit(write, new([]Answer))
	l.note(Try{what, a.Says, a.Says == "ok"})
	return a
}

func (l *loser) run(what string, args ...string) {
	says, code := l.cli(args...)
	l.noteExit(what, says, code)
}

func (l *loser) noteExit(what, says string, code int) {
	l.note(Try{what, fmt.Sprintf("exit %d: %s", code, strings.ReplaceAll(strings.Join(strings.Fields(says), " "), l.root, "")), code == 0})
}

func (l *loser) askAgain() {
	l.try(l.refused, refusedPayment)
	l.try(l.replacePass(), closedRoll)
	audit := func(what string, p *plan) {
		l.run(what, "audit", fmt.Sprint(p.ID), "--receipt", l.fileOf(p, ".receipt.json"), "--timeout", "20s")
	}
	audit(keptAudit, l.ended)
	audit(lostAudit, l.lost)
	l.run(keptResult, "results", fmt.Sprint(l.Ended))
	for _, p := range []*plan{l.undone, l.open} {
		l.run(failedResult, "results", fmt.Sprint(p.ID))
		l.run(failedAudit, "audit", fmt.Sprint(p.ID), "--timeout", "20s")
	}
	// This check is offline, so it takes the file that keepers publish after a loss. All else goes on with the old one.
	published := filepath.Join(l.root, "published.json")
	must(0, os.WriteFile(published, must(os.ReadFile(l.genesis)), 0o600))
	l.mustCLI("genesis", "fetch", "--genesis", published)
	for what, p := range map[string]*plan{keptReceipt: l.ended, lostReceipt: l.lost} {
		l.run(what, "receipt", "check", l.fileOf(p, ".receipt.json"), l.fileOf(p, ".ballot"), "--genesis", published)
	}

	l.awaitOperators()
	l.Heir = l.try(l.heir, laterRequest).Number
	l.awaitKey(l.Heir)
	l.run(lostPass, l.voteIn(l.lost)...)
	l.submit(l.sign(l.losersKey, now()+longLife, &api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: uint64(l.Heir)}}}), new([]Answer))
}

// awaitOperators waits until every operator can be drawn again.
func (l *loser) awaitOperators() {
	spec := l.newPlan("quote", 400_000).spec()
	spec.Committee, spec.Threshold = 13, 7
	for until := now() + 30_000; l.persist("GetQuote", 3000, &api.GetQuoteRequest{Spec: spec}, new(api.GetQuoteResponse)) != ""; nap(200) {
		if now() > until {
			l.alarm("P48: no poll can be requested 30 s after a reset with loss")
			return
		}
	}
}

// watchFrom follows all polls through a gateway for 2 s, and returns the last revision.
func (l *loser) watchFrom(revision uint64, see func(*api.Job)) uint64 {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	request := must(proto.Marshal(&api.WatchJobsRequest{AfterRevision: revision, KeepaliveMs: 300}))
	r, err := post(ctx, l.gateways[0].url()+"/quorumglass.v1.LedgerService/WatchJobs", "application/connect+proto", framed(request))
	if err != nil {
		return revision
	}
	defer r.Body.Close()
	for body, ok := nextMessage(r.Body); ok; body, ok = nextMessage(r.Body) {
		var news api.WatchJobsResponse
		must(0, proto.Unmarshal(body, &news))
		for _, u := range news.Updates {
			see(u.Job)
		}
		revision = max(revision, news.Revision)
	}
	return revision
}

func (l *loser) resumeWatch() {
	l.watchFrom(l.revision, func(job *api.Job) {
		if job.Final != nil {
			l.Watched = append(l.Watched, int64(job.Id))
		}
	})
}

// secrets reads the operators' lattice keys, by their files' names.
func (l *loser) secrets() map[string][]byte {
	secrets := map[string][]byte{}
	for _, n := range l.operators {
		for _, file := range must(filepath.Glob(n.path("keys/[ep]*.key"))) {
			secrets[file], _ = os.ReadFile(file)
		}
	}
	return secrets
}

func (l *loser) awaitErased(secrets map[string][]byte) {
	until := now() + 45_000
	for file, secret := range secrets {
		isKept := func() bool { text, err := os.ReadFile(file); return err == nil && bytes.Equal(text, secret) }
		for isKept() && now() < until {
			nap(200)
		}
		if l.count("secrets from before a loss"); isKept() {
			l.alarm("P48: %s is kept 45 s after a reset with loss", file[len(l.root)+1:])
		}
	}
}
