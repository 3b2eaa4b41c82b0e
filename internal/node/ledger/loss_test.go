package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reset"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func threeOfFour(t *testing.T) *cluster {
	t.Parallel()
	c := newCluster(t, 4, func(g *genesis.Genesis) { g.Signers = 3 })
	c.payUntilAllHaveSigned()
	return c
}

// payUntilAllHaveSigned leaves no replica with an empty floor, which would count as restored.
func (c *cluster) payUntilAllHaveSigned() {
	c.pay(1)
	for i := range c.replicas {
		eventually(c.t, "the replica has signed", func() bool { return c.floorOf(i).N > 0 })
	}
}

func (c *cluster) stopped(i int) *ceremony.Stopped {
	c.replicas[i].stop()
	return must(ceremony.OpenStopped(c.genesis, c.path(i, "keys"), c.path(i, "data"), slog.New(slog.DiscardHandler)))
}

func (c *cluster) reports(replicas ...int) (reports []reset.Report) {
	for _, i := range replicas {
		reports = append(reports, must(c.stopped(i).Report(false)))
	}
	return reports
}

// planFrom returns a plan that all the keepers have signed, if it is a loss.
func (c *cluster) planFrom(source int, reports []reset.Report) reset.Plan {
	return c.withSignatures(must(c.stopped(source).Plan(reports, nil)))
}

func (c *cluster) withSignatures(plan reset.Plan) reset.Plan {
	if verdict := must(plan.Judge(c.genesis)); verdict.Loss != "" {
		for i := range c.replicas {
			must(0, plan.SignCharter(verdict, must(keyfile.Read(c.path(i, "keeper.key")))))
		}
	}
	return plan
}

// apply returns the network in the era that the plan goes on in.
func (c *cluster) apply(plan reset.Plan, replicas ...int) (next *genesis.Genesis) {
	for _, i := range replicas {
		next = must(c.stopped(i).Apply(plan, ceremony.Consent{Loss: plan.Charter != nil})).Next
	}
	return next
}

func (c *cluster) startEach(replicas ...int) {
	for _, i := range replicas {
		c.start(i)
	}
}

// reenter waits for replicas to enter a later era, and starts each again as its command would.
func (c *cluster) reenter(replicas ...int) {
	c.t.Helper()
	eventually(c.t, "the replicas have stopped", func() bool {
		replicas = slices.DeleteFunc(replicas, func(i int) bool {
			if len(c.replicas[i].ended) == 0 {
				return false
			}
			if err := <-c.replicas[i].ended; !errors.Is(err, ErrNewEra) {
				c.t.Fatalf("replica %d has stopped with %v", i+1, err)
			}
			c.start(i)
			return true
		})
		return len(replicas) == 0
	})
}

// wantEra requires a follower from the genesis to be led by each replica to an era, in which that then proves its log.
func (c *cluster) wantEra(want *genesis.Genesis, replicas ...int) {
	c.t.Helper()
	for _, i := range replicas {
		signed := must(only(c.world, i, c.client.GetCheckpoint, new(api.GetCheckpointRequest))).Checkpoint
		chain := must(eras.Follow(c.genesis, must(only(c.world, i, c.client.GetEras, new(api.GetErasRequest))).Records))
		present := must(chain.Lineage(chain.Present()))[0]
		if _, err := present.Format.Open(signed); err != nil || present.ID != want.EraID() {
			c.t.Fatalf("replica %d is in era %x, and not %x (%v)", i+1, present.ID, want.EraID(), err)
		}
	}
}

// losePayment leaves the replicas stopped, on disks from before a payment. It returns the treasury's balance on those.
func (c *cluster) losePayment() uint64 {
	balance := c.balance(c.treasury)
	c.loseDataOf(func() { c.pay(1000) })
	return balance
}

func (c *cluster) wantBalance(want uint64, replicas ...int) {
	c.t.Helper()
	for _, i := range replicas {
		if got := must(only(c.world, i, c.client.GetAccount, &api.GetAccountRequest{Account: keyfile.Public(c.treasury)})).Balance; got != want {
			c.t.Errorf("replica %d has a balance of %d, want %d", i+1, got, want)
		}
	}
}

func (c *cluster) backUp(i int, folder string) (restore func()) {
	backup := filepath.Join(c.t.TempDir(), folder)
	must(0, os.CopyFS(backup, os.DirFS(c.path(i, folder))))
	return func() {
		must(0, errors.Join(os.RemoveAll(c.path(i, folder)), os.CopyFS(c.path(i, folder), os.DirFS(backup))))
		for _, secret := range must(filepath.Glob(c.path(i, folder, "*.key"))) {
			must(0, os.Chmod(secret, 0o600))
		}
	}
}

func TestALossFailsOpenPollsBeforeTheirDeadlinesAndReusesNoNumber(t *testing.T) {
	t.Parallel()
	c := newClusterWithGateway(t)
	open, lost := c.open(), new(play)
	c.loseDataOf(func() {
		lost = c.open()
		c.cast(open, open.row(1, 0), open.row(2, 0), open.row(3, 0))
		c.seal(open)
	})
	next := c.apply(c.planFrom(0, c.reports(0, 1, 2)), 0, 1, 2)
	c.skipped.Add(int64(48 * time.Hour))
	c.startAll()
	c.wantEra(next, 0, 1, 2)

	if job := open.reread(); job.GetFinal().GetFailure() != api.Failure_FAILURE_LEDGER_RESET || job.Sealed != nil {
		t.Errorf("the poll whose seal was lost is %s, with %v", job.Stage.Name(), job.Final)
	}
	_, err := c.client.GetJob(c.ctx, &api.GetJobRequest{Id: lost.job.Id})
	wantRefusal(t, "the lost poll", err, api.Reason_REASON_NOT_FOUND)
	if last := c.status(0).Jobs; last < uint64(next.Charter().TimeMs) {
		t.Errorf("poll %d was lost, and numbers go on from %d", lost.job.Id, last)
	}
}

func TestARollThatLostAReplacementIsClosedForGood(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	registrar := keyfile.Public(c.treasury)
	roll := c.accept(c.signed(c.treasury, &api.Write{Action: &api.Write_MakeRoll{MakeRoll: &api.MakeRoll{Registrar: registrar, Size: 5}}}, nil)).Job
	replace := func() error {
		change := &api.ChangeRoll{Roll: roll, Registrar: registrar, Generations: []*api.Generation{{Serial: 2, Generation: 1}}}
		_, err := c.submit(c.signed(c.treasury, &api.Write{Action: &api.Write_ChangeRoll{ChangeRoll: change}}, nil))
		return err
	}
	c.loseDataOf(func() { must(0, replace()) })
	next := c.apply(c.planFrom(0, c.reports(0)), 0)
	for range 2 { // and after a restart
		c.start(0)
		c.wantEra(next, 0)
		if got := must(c.client.GetRoll(c.ctx, &api.GetRollRequest{Id: roll})).Roll; !got.Closed || replace() == nil {
			t.Errorf("the replaced pass is good again, in %v", got)
		}
		c.stopAll()
	}
}

func TestALossAfterOneThatWasDatedAheadReusesNoNumber(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.losePayment()
	plan := c.planFrom(0, c.reports(0))
	plan.Charter = must(proto.Marshal(c.genesis.Loss(time.Now().Add(5*time.Minute).UnixMilli(), c.genesis.Roster(), c.genesis.Settings, uint64(plan.Copy.Size), plan.Copy.Root)))
	plan.Sign(c.genesis, must(home.At(c.path(0, "keys"), "").Identity()))
	c.apply(c.withSignatures(plan), 0)
	c.start(0)
	makeRoll := func() uint64 {
		return c.accept(c.signed(c.treasury, &api.Write{Action: &api.Write_MakeRoll{MakeRoll: &api.MakeRoll{Registrar: keyfile.Public(c.treasury), Size: 5}}}, nil)).Job
	}
	lost := makeRoll()
	c.loseDataOf(func() { lost = max(makeRoll(), makeRoll()) })
	if last := reset.LastNumber(must(eras.Known(c.genesis, c.path(0, "keys"))), []reset.Report{{Restored: true}}); uint64(last) < lost {
		t.Errorf("roll %d was lost, and restored floors put the last at %d", lost, last)
	}
	c.apply(c.planFrom(0, c.reports(0)), 0)
	c.start(0)
	if next := makeRoll(); next <= lost {
		t.Errorf("roll %d was lost, and the next is %d", lost, next)
	}
}

func TestAReplicaLearnsOfAnEraFromItsGenesisFile(t *testing.T) {
	c := threeOfFour(t)
	c.losePayment()
	next := c.apply(c.planFrom(0, c.reports(0, 1, 2)), 0, 1, 2)
	c.barred = []int{4}
	c.startEach(0, 1, 2)
	c.wantEra(next, 0)
	c.stopAll()
	c.barred, c.genesis = nil, must(eras.Known(c.genesis, c.path(0, "keys"))).Published()
	c.start(3)
	c.reenter(3)
}

func TestAReplicaThatTookNoPartInALossRejoins(t *testing.T) {
	c := threeOfFour(t)
	balance, keepLost := c.balance(c.treasury), func() {}
	c.loseDataOf(func() {
		c.pay(1000)
		c.wantBalance(balance-1000, 3)
		c.replicas[3].stop()
		keepLost = c.backUp(3, "data")
	})
	keepLost()
	next := c.apply(c.planFrom(0, c.reports(0, 1, 2)), 0, 1, 2)
	c.start(3)
	c.barred = []int{4}
	c.startEach(0, 1, 2)
	c.wantEra(next, 0)

	c.barred = nil
	c.reenter(3)
	must(os.Stat(c.path(3, "data", "db.before-reset")))
	c.stopAll()
	c.startAll()
	c.wantEra(next, 3)
	c.wantBalance(balance, 3)
	c.replicas[0].stop()
	c.pay(1) // which takes its signature
}

func TestKeysFromBeforeALossCostNoDatabase(t *testing.T) {
	c := threeOfFour(t)
	c.losePayment()
	restoreKeys := c.backUp(3, "keys")
	next := c.apply(c.planFrom(0, c.reports(0, 1, 2, 3)), 0, 1, 2, 3)
	c.startAll()
	c.wantEra(next, 0, 1, 2, 3)
	c.replicas[3].stop()
	restoreKeys()
	must(0, os.RemoveAll(c.path(3, "data", "db.before-reset")))
	c.start(3)
	c.reenter(3)
	c.wantEra(next, 3)
	if _, err := os.Stat(c.path(3, "data", "db.before-reset")); err == nil {
		t.Error("it has set aside a database of the present era")
	}
}

func TestKeepersWhoSplitOverTwoPlansSignAgain(t *testing.T) {
	c := threeOfFour(t)
	balance, reports := c.losePayment(), c.reports(0, 1, 2, 3)
	first, second := c.planFrom(0, reports), c.planFrom(2, reports)
	c.apply(first, 0, 1)
	c.apply(second, 2, 3)
	c.startAll()
	c.awaitReason(0, "waiting for replicas [3 4]")
	c.awaitReason(3, "waiting for replicas [1 2]")
	if _, err := c.stopped(3).Apply(first, ceremony.Consent{Loss: true}); err == nil {
		t.Error("a replica went back to an earlier charter")
	}

	next := c.apply(c.planFrom(0, c.reports(0, 1, 2, 3)), 0, 1, 2, 3)
	c.startAll()
	c.wantEra(next, 0, 1, 2, 3)
	c.wantBalance(balance, 0, 1, 2, 3)
}

func TestTwoLossesFromOneCopy(t *testing.T) {
	c := threeOfFour(t)
	balance := c.losePayment()
	restoreCopy := c.backUp(0, "data")
	first := c.apply(c.planFrom(0, c.reports(0, 1, 2, 3)), 0, 1, 2, 3)
	c.startAll()
	c.wantEra(first, 0, 1, 2, 3)
	c.pay(2000)
	follower := must(eras.Follow(c.genesis, must(c.client.GetEras(c.ctx, new(api.GetErasRequest))).Records))

	c.stopAll()
	restoreCopy()
	second := c.apply(c.planFrom(0, c.reports(0, 1, 2, 3)), 0, 1, 2, 3)
	c.startAll()
	c.wantEra(second, 0, 1, 2, 3)
	c.wantBalance(balance, 0, 1, 2, 3)
	must(follower.Take(must(c.client.GetEras(c.ctx, new(api.GetErasRequest))).Records...))
	if follower.Present().ID != second.EraID() {
		t.Error("a follower of the first loss is left there")
	}
}

func TestALossWhoseSourceDiesIsMadeAgainFromAnotherCopy(t *testing.T) {
	c := threeOfFour(t)
	balance := c.losePayment()
	c.apply(c.planFrom(0, c.reports(0, 1, 2, 3)), 0, 1, 2, 3)
	c.barred = []int{1}
	c.startEach(1, 2, 3)
	c.awaitReason(1, "are blank or barred")

	reports := c.reports(1, 2, 3)
	must(0, errors.Join(os.RemoveAll(c.path(1, "data", "db")), os.Rename(c.path(1, "data", "db.before-reset"), c.path(1, "data", "db"))))
	next := c.apply(c.planFrom(1, reports), 1, 2, 3)
	c.startEach(1, 2, 3)
	c.wantEra(next, 1, 2, 3)
	c.wantBalance(balance, 1, 2, 3)
}

func TestARestoredSourceMakesALoss(t *testing.T) {
	c := threeOfFour(t)
	c.wantBalance(c.balance(c.treasury), 0)
	plan := c.planFrom(0, append(c.reports(1, 2, 3), must(c.stopped(0).Report(true))))
	if _, err := c.stopped(1).Apply(plan, ceremony.Consent{}); !errors.Is(err, ceremony.ErrMayLose) {
		t.Fatalf("with no consent to a loss: %v", err)
	}
	next := c.apply(plan, 0, 1, 2, 3)
	c.startAll()
	c.wantEra(next, 0, 1, 2, 3)
}

// The keepers sign a charter, and then find that they need no loss. A liar logs it all the same.
func TestNobodySignsInTheEraOfAnAbandonedCharter(t *testing.T) {
	c := threeOfFour(t)
	c.wantBalance(c.balance(c.treasury), 0)
	abandoned := c.planFrom(0, append(c.reports(1, 2, 3), must(c.stopped(0).Report(true))))
	liar := make(chan *node, 2)
	c.replicas[3].opened = func(n *node) { liar <- n }
	c.startAll()
	c.settle()
	command := abandoned.Command(must(abandoned.Judge(c.genesis)))
	must(0, (<-liar).proposeAwaited(c.ctx, &rulespb.Command{Kind: &rulespb.Command_Charter{Charter: command}}))
	for i := range 4 {
		c.awaitReason(i, "and its log is in era")
	}
	c.wantNoAnswers(0)

	reports := c.reports(0, 1, 2, 3)
	for _, report := range reports {
		if report.Floor != abandoned.Copy {
			t.Errorf("replica %d has signed for %d leaves, and the charter follows %d", report.Replica, report.Floor.Size, abandoned.Copy.Size)
		}
	}
	next := c.apply(c.planFrom(0, reports), 0, 1, 2, 3)
	c.startAll()
	c.wantEra(next, 0, 1, 2, 3)
}

// The report of a replica that is gone is from before it signed a payment, which the copy lacks.
func TestAnOldReportHidesNoLoss(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.payUntilAllHaveSigned()
	old := c.reports(2)
	c.start(2)
	c.settle()
	c.replicas[0].stop()
	c.pay(1000)
	c.stopAll()

	for _, restored := range []bool{false, true} {
		if restored {
			must(0, os.Remove(c.path(1, "keys", floor.Name)))
		}
		reports := append(c.reports(0, 1), old...)
		if !restored && c.planFrom(0, reports).Charter == nil {
			t.Error("the plan loses nothing, though a replica signed beyond its copy after the old report")
		}
		reports[1].Ran = time.Time{} // as version 3.0 writes it
		plan := c.planFrom(0, reports)
		if plan.Charter != nil {
			t.Fatal("the test missed its case: the plan is a loss")
		}
		c.apply(plan, 0, 1)
		if _, err := c.stopped(2).Apply(plan, ceremony.Consent{}); !errors.Is(err, ceremony.ErrFloorMoved) {
			t.Errorf("the replica whose report is old: %v", err)
		}
		c.barred = []int{3}
		c.startEach(0, 1)
		c.awaitReason(0, "replicas [2 3] are blank or barred")
		c.awaitReason(1, "replicas [2 3] are blank or barred")
		c.stopAll()
	}
}

func TestAResetWithoutLossMovesNoFloor(t *testing.T) {
	c := threeOfFour(t)
	c.settle()
	c.wantBalance(c.balance(c.treasury), 0)
	c.stopAll()
	stray := floor.Contents{Head: tlog.Tree{N: 1, Hash: tlog.RecordHash([]byte("another history"))}}
	must(0, floor.Replace(c.path(3, "keys"), stray))
	c.apply(c.planFrom(0, c.reports(0, 1, 2, 3)), 0, 1, 2, 3)
	c.startAll()
	c.pay(1)
	c.wantEra(c.genesis, 0, 1, 2)
	c.awaitReason(3, "astray")
	if got := c.floorOf(3); got != stray.Head {
		t.Errorf("the stray floor has moved to %v", got)
	}
}

func TestAWipedReplicaCopiesALogOfSeveralEras(t *testing.T) {
	t.Parallel()
	for name, logBytes := range map[string]uint64{"entry by entry": 0, "from a snapshot": 4 << 10} {
		t.Run(name, func(t *testing.T) {
			c, next := threeOfFour(t), new(genesis.Genesis)
			for _, r := range c.replicas {
				r.stop()
				r.adjust = func(cfg *replica.Config) { cfg.LogBytes = logBytes }
			}
			c.startAll()
			if logBytes > 0 {
				c.registerUntilCompacted(0)
			}
			for range 2 {
				c.register(12) // whose keys are attested in this era
				c.losePayment()
				next = c.apply(c.planFrom(0, c.reports(0, 1, 2, 3)), 0, 1, 2, 3)
				c.lossMs = next.Charter().TimeMs
				c.startAll()
				c.wantEra(next, 0, 1, 2, 3)
			}
			c.replicas[3].stop()
			must(0, os.RemoveAll(c.path(3, "data")))
			c.start(3)
			c.wantEra(next, 3)
			c.wantBalance(c.balance(c.treasury), 3)
			if _, err := os.Stat(c.path(3, "data", "SNAPSHOT")); (err == nil) != (logBytes > 0) {
				t.Errorf("the test missed its case: the snapshot's file gives %v", err)
			}
		})
	}
}

// The copy ends with entries that were never committed, and one is a payment that was then refused for good.
func TestAResetLeavesOutWhatADeposedLeaderNeverCommitted(t *testing.T) {
	t.Parallel()
	for _, loses := range []bool{false, true} {
		t.Run(fmt.Sprint("with loss ", loses), func(t *testing.T) {
			t.Parallel()
			c, payer, payee := newCluster(t, 1, nil), newKey(), newKey()
			c.accept(c.signed(c.treasury, transfer(payer, 1), nil))
			c.stopAll()
			restoreData, restoreKeys := c.backUp(0, "data"), c.backUp(0, "keys")
			var parted core.Position
			var tail []*raftpb.Entry
			c.withStore(0, func(_ *store.Store, state core.State) { parted = state.Last })

			c.startAll()
			payment := c.signed(payer, transfer(payee, 50), nil)
			c.accept(c.signed(c.treasury, transfer(payer, 100), nil))
			c.accept(payment)
			c.withStore(0, func(s *store.Store, state core.State) {
				tail = s.Entries(parted.Index+1, state.Last.Index+1, math.MaxUint64)
			})
			restoreData()
			restoreKeys()
			eventually(t, "the payment is refused in a later term", func() bool {
				c.stopAll()
				c.hideRestores()
				c.startAll()
				return c.refuseAt(0, payment).Term > tail[len(tail)-1].GetTerm()
			})
			if loses {
				c.pay(1000)
			}
			c.stopAll()
			restoreData()
			c.withStore(0, func(s *store.Store, _ core.State) { s.Write([]core.Write{{Entries: tail}}) })

			// This stands for the wait until the payment has expired.
			waited := must(floor.ReadAll(c.path(0, "keys")))
			waited.Refusals.UntilMs = 1
			must(0, floor.Replace(c.path(0, "keys"), waited))
			c.hideRestores()
			plan := c.planFrom(0, c.reports(0))
			if (plan.Charter != nil) != loses {
				t.Errorf("the plan's verdict is %+v", must(plan.Judge(c.genesis)))
			}
			c.apply(plan, 0, 0)
			c.startAll()
			if got := c.balance(payee); got != 0 {
				t.Errorf("the refused payment of %d was made", got)
			}
		})
	}
}
