package main

import (
	"context"
	"crypto/ed25519"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const (
	// Every operator sits on every committee. One stops early, which holds up the polls that need all.
	members, most, all = 3, 2, 3
	// Three pieces rebuild a batch of these.
	wideMembers, wideThreshold = 7, 6

	longEpoch = 24 * time.Hour
	// longPoll outlasts the recording and then the windows for a draw and a key. Longer ones would slow the tests.
	longPoll = 4 * time.Minute
)

func (r *recorder) play() {
	payee := must(keyfile.Generate(filepath.Join(r.Dir, "payee.key")))
	check(r.client.Transfer(r.ctx, r.Treasury, keyfile.Public(payee), 12345))
	r.endPolls()
	r.openPolls()
	if *kill {
		r.payUntilSnapshots(keyfile.Public(payee))
	}
	closing := r.request(r.spec("closing", most, time.Minute)).vote(2).leavePasses()
	busy := r.request(r.spec("busy", most, longPoll)).vote(2).leavePasses()
	r.closePolls()
	closing.await(func(job *api.Job) bool { return len(job.GetAnchors()) >= most })

	hurried := r.spec("no key", all, longPoll)
	hurried.KeygenWindowMs = 1000
	r.request(hurried).export()
	r.request(r.spec("keygen", all, longPoll)).leavePasses().await(func(job *api.Job) bool { return len(job.GetDealings()) == most })

	r.manifest.Edition = must(r.ledger.Status(r.ctx)).GetEdition()
	for _, p := range r.manifest.Polls {
		noteProgress(p, r.job(p.ID))
	}
	r.noteAccount("treasury.key")
	r.noteAccount("payee.key")
	for _, node := range r.Operators {
		r.noteAccount(node.Name + "/keys/identity.key")
	}
	if *kill {
		defer busy.load()()
	}
	r.stopBeforeADraw()
}

func (r *recorder) playWide() {
	ended := r.request(r.spec("ended", wideThreshold, 15*time.Second)).vote(5)
	r.request(grouped(r.spec("grouped", wideThreshold, 90*time.Second))).vote(3).leavePasses()
	long := r.request(r.spec("long", wideThreshold, 90*time.Second)).leavePasses()
	for _, b := range long.ballots(0, 66) {
		long.cast(r.ctx, b)
	}
	ended.await(func(job *api.Job) bool { return job.GetStage().Final() })
	r.manifest.Edition = must(r.ledger.Status(r.ctx)).GetEdition()
	for _, p := range r.manifest.Polls {
		noteProgress(p, r.job(p.ID))
	}
	r.stop()
}

func (r *recorder) endPolls() {
	const soon = 8 * time.Second
	complete := r.request(grouped(r.spec("complete", most, soon))).vote(5)
	demanding := r.spec("too few", most, soon)
	demanding.MinBallots = 3
	failed := r.request(demanding).vote(1)
	cancelled := r.request(r.spec("cancelled", most, longPoll))
	check(r.client.Cancel(r.ctx, r.Treasury, cancelled.ID))
	for _, p := range []*poll{complete, failed, cancelled} {
		p.export()
	}
}

func (r *recorder) openPolls() {
	// At the end of an epoch each member anchors, and keeps the poll's secret in place of its key.
	anchored := r.request(r.spec("anchored", most, longPoll)).vote(2).leavePasses()
	r.restartOperators(5 * time.Second)
	anchored.await(func(job *api.Job) bool { return len(job.GetAnchors()) == all })
	r.restartOperators(longEpoch)

	p := r.request(grouped(r.spec("voting", most, longPoll))).vote(6).leavePasses()
	p.Revoked = p.issue(50, 51)
	for _, vote := range p.Revoked {
		check(r.client.Revoke(r.ctx, r.Treasury, p.ID, vote.Serial))
	}
	check(r.client.Enlarge(r.ctx, r.Treasury, p.ID, 105))
	p.Unused = append(p.Unused, p.issue(104)...)
}

func (r *recorder) payUntilSnapshots(payee ed25519.PublicKey) {
	lacksOne := func(replica *devnet.Node) bool {
		_, err := os.Stat(filepath.Join(replica.DataDir, "SNAPSHOT"))
		return err != nil
	}
	for slices.ContainsFunc(r.Ledgers, lacksOne) {
		var payments sync.WaitGroup
		for range 16 {
			payments.Go(func() { check(r.client.Transfer(r.ctx, r.Treasury, payee, 1)) })
		}
		payments.Wait()
	}
}

func (r *recorder) restartOperators(epoch time.Duration) {
	r.epoch = epoch
	for _, node := range r.Operators {
		node.Stop()
		check(node.Start())
	}
}

// closePolls holds a poll at each stage after the close, and leaves the last operator stopped.
func (r *recorder) closePolls() {
	const first, second = 12 * time.Second, 22 * time.Second
	publishing := r.request(r.spec("publishing", most, first)).vote(2)
	decrypting := r.request(r.spec("decrypting", all, second)).vote(2)
	unsealed := r.request(r.spec("unsealed", all, second)).vote(2)

	// The member that gives the first share is gone when it should publish.
	others, last := r.Operators[:most], r.Operators[most]
	for _, node := range others {
		node.Stop()
	}
	publishing.await(func(job *api.Job) bool { return len(job.GetShares()) == 1 })
	if *kill {
		last.Kill()
	} else {
		last.Stop()
	}
	for _, node := range others {
		check(node.Start())
	}

	// This ballot cannot get its signatures, so the gateways hold the poll. It is lost with them.
	go r.client.Cast(r.ctx, unsealed.ballots(2, 3)[0].data)

	publishing.await(func(job *api.Job) bool { return job.GetStage() == api.Stage_STAGE_PUBLISHING })
	decrypting.await(func(job *api.Job) bool { return len(job.GetShares()) == most })
	unsealed.await(func(job *api.Job) bool { return job.GetDeadlineMs() > job.Spec().GetClosesMs() })
}

// load returns amid a stream of ballots, of which some have their receipts.
func (p *poll) load() (giveUp func()) {
	ctx, cancel := context.WithCancel(p.ctx)
	var voters sync.WaitGroup
	ballots := p.ballots(2, 22)
	for i, b := range ballots {
		voters.Go(func() { p.cast(ctx, b) })
		time.Sleep(time.Duration(len(ballots)-i) * 3 * time.Millisecond)
	}
	return func() {
		cancel()
		voters.Wait()
		log.Printf("%d ballots are counted, and %d in doubt", len(p.Counted), len(p.InDoubt))
	}
}

// stopBeforeADraw has only the milliseconds that a beacon takes. The package's test shows whether that was enough.
func (r *recorder) stopBeforeADraw() {
	spec := r.spec("drawing", most, longPoll)
	outcome := must(r.ledger.Write(r.ctx, r.Treasury, &api.Write{Action: &api.Write_Request{Request: spec}}, nil))
	r.stop()
	noteProgress(r.add(spec, outcome.GetJob()).leavePasses().Poll, &api.Job{Stage: api.Stage_STAGE_DRAWING})
	r.manifest.Accounts[0].Balance -= spec.Fee + r.Genesis.DrawCharge
}
