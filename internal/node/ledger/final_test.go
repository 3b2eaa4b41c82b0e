package ledger

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reset"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// docs/ledger.md: a refusal that could later turn into an acceptance goes through the log, so
// that no late copy can succeed.
func TestARefusedRequestIsTakenAfterAChangeOfSettings(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, func(g *genesis.Genesis) { g.MinCommittee = 4 })
	c.register(4)
	request := c.signed(c.treasury, &api.Write{Action: &api.Write_Request{Request: c.spec(c.now().Add(time.Hour))}}, nil)
	_, err := c.submit(request)
	wantRefusal(t, "a committee of three", err, api.Reason_REASON_INVALID_JOB)
	before := c.balance(c.treasury)

	settings := c.genesis.Settings
	settings.MinCommittee = 3
	c.accept(c.amendment(1, settings))

	if outcome, err := c.submit(request); err == nil {
		t.Errorf("a copy of the refused request made poll %d, and took %d from its author", outcome.Job, before-c.balance(c.treasury))
	}
}

// writes.proto: sending the same bytes again gets the first answer until the write expires.
func TestAnAcceptedRevocationIsRefusedWhenSentAgain(t *testing.T) {
	t.Parallel()
	c := newOldCluster(t, 1, 3, nil)
	spec := c.spec(c.now().Add(time.Minute))
	spec.RollSize = 10
	p := c.keyed(spec)
	c.upgrade()
	writes := map[string]*api.SubmitRequest{
		"revocation":  c.signed(c.treasury, &api.Write{Action: &api.Write_Revoke{Revoke: &api.Revoke{Job: p.job.Id, Serials: []uint32{7}}}}, nil),
		"enlargement": c.signed(c.treasury, &api.Write{Action: &api.Write_Enlarge{Enlarge: &api.Enlarge{Job: p.job.Id, RollSize: 11}}}, nil),
	}
	for _, write := range writes {
		c.accept(write)
	}
	p.vote([]uint64{1, 0, 0, 0}, 0)
	p.close()
	c.accept(p.shareBy(1))
	c.accept(p.shareBy(2))
	roll := c.accept(p.publish(1, 0, 0, 0)).Final.Roll

	for what, write := range writes {
		if _, err := c.submit(write); err != nil {
			t.Errorf("the %s is in the final record (roll of %d, %d revoked), and its unexpired copy is told: %v", what, roll.Size, roll.Revoked, err)
		}
	}
}

// settled offers a write to every replica, as a gateway does, until that gives an outcome or a final refusal.
func (c *cluster) settled(request *api.SubmitRequest) (outcome *api.Outcome, err error) {
	c.t.Helper()
	eventually(c.t, "the write is settled", func() bool {
		var response *api.SubmitResponse
		response, err = c.client.SubmitToAll(c.ctx, request)
		outcome = response.GetOutcome()
		return !api.ReasonOf(err).Retryable()
	})
	if err != nil && !records.IsFinalRefusal(c.network.ID, c.genesis.Roster(), request.Write, err) {
		c.t.Errorf("this refusal lacks Q signatures: %v", err)
	}
	return outcome, err
}

func (c *cluster) expiring(key ed25519.PrivateKey, in time.Duration, w *api.Write) *api.SubmitRequest {
	return &api.SubmitRequest{Write: must(records.SignWrite(key, c.network.ID, c.now().Add(in), w))}
}

func cancellation(job uint64) *api.Write {
	return &api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: job}}}
}

func TestAnExpiredWriteIsToldTheSameOnceItsPollHasEnded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.register(3)
	p := c.request(c.spec(c.now().Add(time.Hour)))
	revoke := &api.Write{Action: &api.Write_Revoke{Revoke: &api.Revoke{Job: p.job.Id, Serials: []uint32{7}}}}
	expired := c.expiring(c.treasury, -time.Minute, revoke)
	_, before := c.settled(expired)
	c.accept(c.signed(c.treasury, cancellation(p.job.Id), nil))
	if _, after := c.settled(expired); api.ReasonOf(before) != api.Reason_REASON_EXPIRED || api.ReasonOf(after) != api.Reason_REASON_EXPIRED {
		t.Errorf("it was told %v, and then %v", before, after)
	}
}

func TestRefusalsThatLastAreSigned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	stranger := newKey()
	unfunded, noPoll := c.signed(stranger, transfer(c.treasury, 1), nil), c.signed(c.treasury, cancellation(1), nil)
	tests := []refusedWrite{
		{"a stranger's transfer", unfunded, api.Reason_REASON_INSUFFICIENT_FUNDS},
		{"cancelling no poll", noPoll, api.Reason_REASON_NOT_FOUND},
		{"a transfer of nothing", c.signed(stranger, transfer(c.treasury, 0), nil), api.Reason_REASON_MALFORMED},
		{"an empty request", c.signed(stranger, &api.Write{Action: &api.Write_Request{Request: new(api.JobSpec)}}, nil), api.Reason_REASON_INVALID_JOB},
		{"an expired transfer", c.expiring(c.treasury, -time.Minute, transfer(stranger, 1)), api.Reason_REASON_EXPIRED},
	}
	refuseAll := func() {
		for _, test := range tests {
			_, err := c.settled(test.request)
			wantRefusal(t, test.name, err, test.want)
		}
	}
	refuseAll()
	c.accept(c.signed(c.treasury, transfer(stranger, 5), nil))
	c.register(3)
	c.request(c.spec(c.now().Add(time.Hour)))
	refuseAll()
}

func TestRefusalsThatMayNotLastAreNeverSigned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	good := c.signed(c.treasury, transfer(newKey(), 1), nil)
	for _, test := range []refusedWrite{
		{"a spoilt signature", altered(good, func(r *api.SubmitRequest) { r.Write.Signature[0] ^= 1 }), api.Reason_REASON_BAD_SIGNATURE},
		{"an added attachment", altered(good, func(r *api.SubmitRequest) { r.Attachment = []byte{1} }), api.Reason_REASON_MALFORMED},
		{"a write that is good later", c.expiring(c.treasury, time.Hour, transfer(newKey(), 1)), api.Reason_REASON_MALFORMED},
		{"an expired leave", c.expiring(c.treasury, -time.Minute, &api.Write{Action: &api.Write_Leave{Leave: new(api.Leave)}}), api.Reason_REASON_EXPIRED},
	} {
		_, err := c.submit(test.request)
		wantRefusal(t, test.name, err, test.want)
		if refusal, _ := errors.AsType[*api.Refusal](err); len(refusal.GetSignatures()) > 0 {
			t.Errorf("the refusal of %s is signed", test.name)
		}
		_, err = c.client.SubmitToAll(c.ctx, test.request)
		wantRefusal(t, test.name+", offered to all", err, api.Reason_REASON_UNAVAILABLE)
	}
}

func TestStrangersShareOneRationOfTheLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.settle()
	huge := &api.Write{Action: &api.Write_Revoke{Revoke: &api.Revoke{Job: 1, Serials: make([]uint32, 60_000)}}}
	for range 2000 {
		_, err := c.client.Submit(hedge.Pin(c.ctx, 0), c.signed(newKey(), huge, nil))
		if refusal, _ := errors.AsType[*api.Refusal](err); refusal.GetReason() == api.Reason_REASON_NOT_FOUND && refusal.Signatures == nil {
			return
		}
	}
	t.Error("every stranger's write was logged")
}

func TestAnEnlargementIsToldWhetherItRaisedTheRoll(t *testing.T) {
	t.Parallel()
	c := newOldCluster(t, 3, 3, nil)
	p := c.drawn(altered(c.spec(c.now().Add(time.Hour)), func(spec *api.JobSpec) { spec.RollSize = 10 }))
	c.upgrade()
	enlarge := func() *api.SubmitRequest {
		return c.signed(c.treasury, &api.Write{Action: &api.Write_Enlarge{Enlarge: &api.Enlarge{Job: p.job.Id, RollSize: 11}}}, nil)
	}
	first, second := enlarge(), enlarge()
	check := func(when string) {
		own, other := must(c.settled(first)), must(c.settled(second))
		if own.Leaf == 0 || other.Leaf != 0 {
			t.Errorf("%s, the write that raised the roll gets leaf %d, and the other leaf %d", when, own.Leaf, other.Leaf)
		}
	}
	check("at first")
	check("when sent again")
	c.accept(p.cancel(c.treasury))
	check("once the poll has ended")
}

// loseARefusal has a payment refused for good, and leaves the replicas stopped on disks from before that.
func (c *cluster) loseARefusal(lifetime time.Duration) (payer ed25519.PrivateKey, payment *api.SubmitRequest) {
	payer = newKey()
	c.accept(c.signed(c.treasury, transfer(payer, 1), nil))
	c.loseDataOf(func() {
		payment = c.expiring(payer, lifetime, transfer(newKey(), 50))
		_, err := c.settled(payment)
		wantRefusal(c.t, "a payment of too much", err, api.Reason_REASON_INSUFFICIENT_FUNDS)
	})
	return payer, payment
}

// A refusal adds no leaf, so the head in the floor does not show that it has been lost.
func TestOldDisksDoNotUndoASignedRefusal(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size, " replicas"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, size, nil)
			payer, payment := c.loseARefusal(records.MaxLifetime / 2)
			c.startAll()

			ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
			defer cancel()
			c.client.Submit(ctx, c.signed(c.treasury, transfer(payer, 100), nil))
			if _, err := c.client.Submit(ctx, payment); err == nil {
				t.Fatal("a payment was made after Q replicas had signed that it never would be")
			}
			eventually(t, "those that signed say why they wait", func() bool {
				waiting := 0
				for i := range size {
					if strings.Contains(c.status(i).GetWhyNotServing(), "confirmed entries may be lost") {
						waiting++
					}
				}
				return waiting >= c.genesis.Signers
			})
		})
	}
}

func TestAResetThatLosesNothingUndoesASignedRefusal(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	payer, payment := c.loseARefusal(records.MaxLifetime / 2)
	stopped := must(ceremony.OpenStopped(c.genesis, c.path(0, "keys"), c.path(0, "data"), slog.New(slog.DiscardHandler)))
	plan := must(stopped.Plan([]reset.Report{must(stopped.Report(false))}, nil))
	if _, err := stopped.Apply(plan, ceremony.Consent{}); errors.Is(err, ceremony.ErrMayLose) {
		return
	}
	c.startAll()
	c.accept(c.signed(c.treasury, transfer(payer, 100), nil))
	if _, err := c.submit(payment); err == nil {
		t.Error("the reset was said to lose nothing, and a payment that had been refused for good was then made")
	}
}

// planReset has the stopped replicas write their floors, and the first a plan. If that is a loss, all the keepers sign it.
func (c *cluster) planReset(restored bool) (stopped []*ceremony.Stopped, plan reset.Plan) {
	var reports []reset.Report
	for i := range c.replicas {
		stopped = append(stopped, must(ceremony.OpenStopped(c.genesis, c.path(i, "keys"), c.path(i, "data"), slog.New(slog.DiscardHandler))))
		reports = append(reports, must(stopped[i].Report(restored)))
	}
	return stopped, c.withSignatures(must(stopped[0].Plan(reports, nil)))
}

func TestAResetWaitsUntilTheWritesThatItForgetsHaveExpired(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	payer, payment := c.loseARefusal(10 * time.Second)
	stopped, plan := c.planReset(false)
	for _, s := range stopped {
		_, err := s.Apply(plan, ceremony.Consent{Loss: true})
		if soon, ok := errors.AsType[*ceremony.TooSoonError](err); ok {
			time.Sleep(time.Until(soon.Until))
			_, err = s.Apply(plan, ceremony.Consent{})
		}
		must(0, err)
	}
	c.startAll()
	c.accept(c.signed(c.treasury, transfer(payer, 100), nil))
	_, err := c.settled(payment)
	wantRefusal(t, "the payment that was refused before the reset", err, api.Reason_REASON_EXPIRED)
}

func TestAResetThatKeepsARefusalDoesNotWait(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	payer, payment := newKey(), new(api.SubmitRequest)
	c.accept(c.signed(c.treasury, transfer(payer, 1), nil))
	// The disk that comes back at the end is older than both the refusal and the reset.
	c.loseDataOf(func() {
		payment = c.signed(payer, transfer(newKey(), 50), nil)
		_, err := c.settled(payment)
		wantRefusal(t, "a payment of too much", err, api.Reason_REASON_INSUFFICIENT_FUNDS)
		c.stopAll()
		stopped, plan := c.planReset(false)
		must(stopped[0].Apply(plan, ceremony.Consent{}))
		c.startAll()
		c.settle()
	})
	for _, restored := range []bool{false, true} {
		stopped, plan := c.planReset(restored)
		_, err := stopped[0].Apply(plan, ceremony.Consent{Loss: true})
		if _, soon := errors.AsType[*ceremony.TooSoonError](err); !soon {
			t.Errorf("a second reset, which forgets the refusal, ended with: %v", err)
		}
	}
}

// The keepers make a plan, start again without it, and go back to it later.
func TestAPlanFromBeforeARefusalIsNotApplied(t *testing.T) {
	t.Parallel()
	c, payer := newCluster(t, 1, nil), newKey()
	c.accept(c.signed(c.treasury, transfer(payer, 1), nil))
	c.checkpoint()
	c.stopAll()
	must(0, os.CopyFS(c.path(0, "planned"), os.DirFS(c.path(0, "data"))))
	stopped, plan := c.planReset(false)
	c.startAll()
	_, err := c.settled(c.signed(payer, transfer(newKey(), 50), nil))
	wantRefusal(t, "a payment of too much", err, api.Reason_REASON_INSUFFICIENT_FUNDS)
	c.stopAll()
	must(0, errors.Join(os.RemoveAll(c.path(0, "data")), os.Rename(c.path(0, "planned"), c.path(0, "data"))))
	if _, err := stopped[0].Apply(plan, ceremony.Consent{}); err == nil {
		t.Error("the plan was applied")
	}
}

// hideRestores has the replicas take the folders that they have for the originals.
func (c *cluster) hideRestores() {
	for i := range c.replicas {
		must(0, Config{KeysDir: c.path(i, "keys"), DataDir: c.path(i, "data")}.home().Marks().Settle())
	}
}

// refuseAt has one replica sign the refusal of a write.
func (c *cluster) refuseAt(replica int, request *api.SubmitRequest) floor.Refusals {
	eventually(c.t, "the refusal is signed", func() bool {
		_, err := c.client.Submit(hedge.Pin(c.ctx, replica), request)
		refusal, _ := errors.AsType[*api.Refusal](err)
		return len(refusal.GetSignatures()) > 0
	})
	return must(floor.ReadAll(c.path(replica, "keys"))).Refusals
}

// A liar can give a replica that has lost its data any entries that extend its floor's head.
// Here those are made by a network that is put back, and has no floors, to before the refusal.
func TestAReplicaWithANewDiskSignsNoLogThatUndoesItsRefusal(t *testing.T) {
	t.Parallel()
	const victim, reason = 0, "not the one by which it signed refusals"
	c, payer := newCluster(t, 3, nil), newKey()
	c.accept(c.signed(c.treasury, transfer(payer, 1), nil))
	payment := c.signed(payer, transfer(newKey(), 50), nil)
	var refused floor.Refusals
	c.loseDataOf(func() { refused = c.refuseAt(victim, payment) })
	own := must(os.ReadFile(c.path(victim, "keys", floor.Name)))
	for i := range c.replicas {
		must(0, os.Remove(c.path(i, "keys", floor.Name)))
	}
	c.hideRestores()
	c.startAll()
	c.accept(c.signed(c.treasury, transfer(payer, 100), nil))
	c.accept(payment)
	eventually(t, "the other log is long enough for the gate", func() bool {
		c.stopAll()
		c.startAll()
		other := c.refuseAt(victim, c.signed(payer, transfer(newKey(), 1000), nil))
		return other.Term > refused.Term && other.Entry > refused.Entry
	})

	c.replicas[victim].stop()
	must(0, errors.Join(os.RemoveAll(c.path(victim, "data")), os.WriteFile(c.path(victim, "keys", floor.Name), own, 0o600)))
	signed := c.floorOf(victim)
	for range 2 { // and after a restart
		c.start(victim)
		c.awaitReason(victim, reason)
		c.pay(1)
		c.checkpoint()
		c.replicas[victim].stop()
	}
	if got := c.floorOf(victim); got != signed {
		t.Errorf("it has signed on, from size %d to %d", signed.N, got.N)
	}
}

func TestAReplicaWithANewDiskComesToTheGroundsOfItsRefusals(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.settle()
	c.refuseAt(0, c.expiring(c.treasury, 2*time.Second, cancellation(1))) // which is forgotten again
	for range 3 {
		time.Sleep(time.Second)
		c.refuseAt(0, c.signed(c.treasury, cancellation(1), nil))
		c.pay(1)
		c.replicas[0].stop()
		c.start(0) // so that the next grounds are summed from the disk
	}
	c.replicas[0].stop()
	must(0, os.RemoveAll(c.path(0, "data")))
	c.start(0)
	c.settle()
}

// A deposed leader's copy can end with a write that was never committed, and that the others then refused.
// Here that copy is of a run which is afterwards undone, floor and all.
func TestAResetFromADeposedLeadersCopyMakesARefusedWrite(t *testing.T) {
	t.Parallel()
	c, payer := newCluster(t, 1, nil), newKey()
	c.accept(c.signed(c.treasury, transfer(payer, 1), nil))
	payment := c.signed(payer, transfer(newKey(), 50), nil)
	c.checkpoint()
	c.stopAll()
	earlierFloor := must(os.ReadFile(c.path(0, "keys", floor.Name)))
	must(0, os.CopyFS(c.path(0, "earlier"), os.DirFS(c.path(0, "data"))))
	c.startAll()
	c.accept(c.signed(c.treasury, transfer(payer, 100), nil))
	c.accept(payment)
	c.stopAll()
	_, deposed := c.planReset(false)

	must(0, os.Rename(c.path(0, "data"), c.path(0, "deposed")))
	must(0, os.Rename(c.path(0, "earlier"), c.path(0, "data")))
	must(0, os.WriteFile(c.path(0, "keys", floor.Name), earlierFloor, 0o600))
	eventually(t, "the payment is refused in a later term", func() bool {
		c.startAll()
		defer c.stopAll()
		return c.refuseAt(0, payment).Term > deposed.Restart.LastTerm
	})

	must(0, errors.Join(os.RemoveAll(c.path(0, "data")), os.Rename(c.path(0, "deposed"), c.path(0, "data"))))
	_, plan := c.planReset(false)
	if verdict := must(plan.Judge(c.genesis)); verdict.Loss == "" {
		t.Errorf("the copy has made the refused payment, and is said to lose nothing: %+v", verdict)
	}
}

// amendment returns a new write of some settings, which the first keeper has signed.
func (c *cluster) amendment(number uint64, settings genesis.Settings) *api.SubmitRequest {
	amendment := &api.Amendment{Number: number, Settings: settings.Text()}
	keeper := must(keyfile.Read(filepath.Join(c.replicas[0].dir, "keeper.key")))
	amendment.Signatures = []*api.Amendment_Signature{{Replica: 1, Signature: ed25519.Sign(keeper, records.AmendmentMessage(c.network.ID, amendment))}}
	return c.signed(newKey(), &api.Write{Action: &api.Write_Amend{Amend: amendment}}, nil)
}

func TestSettingsThatWereMadeAreAcceptedAgainAfterLaterOnes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	first, second := c.genesis.Settings, c.genesis.Settings
	first.MinCommittee, second.MinCommittee = 2, 3
	made := c.accept(c.amendment(1, first))
	repeat := c.amendment(1, first)
	c.accept(repeat)
	c.accept(c.amendment(2, second))

	for _, again := range []*api.SubmitRequest{repeat, c.amendment(1, first)} {
		if outcome, err := c.settled(again); err != nil || outcome.Leaf != made.Leaf {
			t.Errorf("settings that leaf %d made get %v, %v", made.Leaf, outcome, err)
		}
	}
	_, err := c.settled(c.amendment(1, second))
	wantRefusal(t, "a rival for the first number", err, api.Reason_REASON_TOO_LATE)
}

// A floor that was replaced under a running replica would not keep what that signs next.
func TestAReplicaThatStartsDuringAResetKeepsItsFloor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.payUntilAllHaveSigned() // two would do for the payment, and the plan is made from the first one's copy
	c.stopAll()
	_, plan := c.planReset(false)
	stopped := must(ceremony.OpenStopped(c.genesis, c.path(1, "keys"), t.TempDir(), slog.New(slog.DiscardHandler)))
	c.start(1)
	eventually(t, "the replica runs", func() bool { return c.status(1).GetReplica() == 2 })

	_, applyErr := stopped.Apply(plan, ceremony.Consent{})
	_, reportErr := stopped.Report(false)
	for _, err := range []error{applyErr, reportErr} {
		if !strings.Contains(fmt.Sprint(err), "is a replica running with it?") {
			t.Errorf("a step of the reset ended with %v", err)
		}
	}
}
