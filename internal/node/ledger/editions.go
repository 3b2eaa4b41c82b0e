package ledger

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/node/ledger/edition"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A report on this topic is a rulespb.Edition with at most its sender's attestation.
const editionTopic = "edition"

// An upgrader drives [edition.Reports].
type upgrader struct {
	*node
	behindLogs, waitLogs rate.Sometimes
	// boxesRun is the last edition for which the keeper's boxes are not awaited.
	boxesRun atomic.Uint32
	// unreached is nil until the shards have been asked.
	unreached atomic.Pointer[unreachedShards]

	mu      sync.Mutex
	reports *edition.Reports
}

// unreachedShards are those that could not do the work of an edition for this replica.
type unreachedShards struct {
	edition uint32
	shards  []uint32
}

func newUpgrader(n *node) *upgrader {
	const logEvery = time.Minute
	u := &upgrader{node: n, reports: edition.New(len(n.genesis.Replicas), n.genesis.Signers)}
	u.behindLogs.Interval, u.waitLogs.Interval = logEvery, logEvery
	n.replica.Listen(editionTopic, u.hear)
	return u
}

// hear lets a report stop nothing. One that this replica cannot follow is only logged.
func (u *upgrader) hear(from int, data []byte) {
	const mostBytes = 256
	report := new(rulespb.Edition)
	if len(data) > mostBytes || (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, report) != nil {
		return
	}
	if report.Number > rules.LatestEdition {
		u.behindLogs.Do(func() {
			u.log.Warn("another replica can run a later edition of the rules; upgrade this one", "replica", from+1, "edition", report.Number)
		})
		return
	}
	var attestation *rulespb.Attestation
	if len(report.Attestations) > 0 {
		attestation = report.Attestations[0]
		if int(attestation.Replica) != from+1 || !u.checker.Holds(u.checker.EditionStatement(report.Number), attestation) {
			u.refuseFrom(from, faultyEdition, errNotItsSignature)
			return
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.reports.Hear(time.Now(), from, report.Number, attestation)
}

func (u *upgrader) run(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() { u.mindBoxes(ctx) })
	asking.Go(func() { u.mindShards(ctx) })
	var inForce uint32
	every(ctx, edition.TellEvery, func() {
		if now := u.state.Summary().Edition; now != inForce {
			inForce = now
			u.log.Info("following an edition of the rules", "edition", inForce, "latest", rules.LatestEdition)
		}
		if inForce >= rules.LatestEdition || !u.sound() {
			return
		}
		if inForce >= rules.ThirdEdition && u.awaitsBoxes(inForce+1) {
			u.waitLogs.Do(func() { u.log.Info("waiting for this keeper's ballot boxes to be upgraded", "edition", inForce+1) })
			return
		}
		if inForce+1 >= genesis.FifthEdition && u.awaitsShards(inForce+1) {
			return
		}
		// Edition 3 may follow either of those before it.
		command := u.report(max(inForce+1, rules.ThirdEdition))
		if command != nil && u.leads() {
			u.proposeAwaited(ctx, &rulespb.Command{Kind: &rulespb.Command_Edition{Edition: command}}) // or at the next telling
		}
	})
}

// boxPatience is how long an edition waits for a box that does not answer, and may be starting.
const boxPatience = 30 * time.Second

// awaitsBoxes reports whether one of the keeper's boxes that run apart is too old for an
// edition. The replica then says nothing, like one that has not been upgraded.
func (u *upgrader) awaitsBoxes(number uint32) bool {
	runsApart := func(shard genesis.Shard) bool { return !shard.Inner() }
	return u.boxesRun.Load() < number && slices.ContainsFunc(u.state.Settings().AllShards(), runsApart)
}

// mindBoxes keeps boxesRun up to date. It runs beside the reports, which a silent box must not make late.
func (u *upgrader) mindBoxes(ctx context.Context) {
	var due time.Time // until when silent boxes are awaited
	every(ctx, edition.TellEvery, func() {
		inForce := u.state.Summary().Edition
		if inForce < rules.ThirdEdition || inForce >= rules.LatestEdition || !u.sound() {
			return
		}
		old, silent := u.askBoxesEdition(ctx, inForce+1)
		if old || due.IsZero() {
			due = time.Now().Add(boxPatience)
		}
		if old || (silent && time.Now().Before(due)) {
			u.boxesRun.Store(inForce)
		} else {
			u.boxesRun.Store(inForce + 1)
		}
	})
}

// awaitsShards reports whether a shard in use is not known to have Q boxes that can run an edition.
func (u *upgrader) awaitsShards(number uint32) bool {
	unreached := u.unreached.Load()
	if unreached == nil || unreached.edition != number {
		return true
	}
	if len(unreached.shards) > 0 {
		u.waitLogs.Do(func() {
			u.log.Info("waiting to reach a quorum of upgraded ballot boxes", "edition", number, "shards", unreached.shards)
		})
	}
	return len(unreached.shards) > 0
}

// mindShards keeps unreached up to date. From edition 5 a poll gets no key and no result without Q boxes of its shard,
// and older operators have no way to those but through a replica.
func (u *upgrader) mindShards(ctx context.Context) {
	every(ctx, edition.TellEvery, func() {
		next := u.state.Summary().Edition + 1
		if next < genesis.FifthEdition || next > rules.LatestEdition {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, touchTimeout)
		defer cancel()
		u.unreached.Store(&unreachedShards{next, u.shards.Unreached(ctx, u.state.Hub().Shards(), next)})
	})
}

func (n *node) askBoxesEdition(ctx context.Context, number uint32) (anyOld, anySilent bool) {
	ctx, cancel := context.WithTimeout(ctx, touchTimeout)
	defer cancel()
	var old, silent atomic.Bool
	n.eachShard(func(_ int, listed genesis.Shard, shard *boxclient.Shard) {
		if listed.Inner() {
			return
		}
		if own, err := shard.Status(ctx, uint32(n.replica.Status().Self+1)); err != nil {
			silent.Store(true)
		} else if own.LatestEdition < number {
			old.Store(true)
		}
	})
	return old.Load(), silent.Load()
}

// sound reports whether the replica has recovered from its upgrade, and so may speak for it.
func (u *upgrader) sound() bool {
	if u.state.Summary().Edition < rules.ThirdEdition { // it is quiet, so it will not be ready
		return u.replica.Status().Open && u.astray() == nil && !u.awaitsLoss()
	}
	return u.ready() == nil
}

// report tells the peers that this replica can run an edition, and returns the
// command that begins it, once there is one.
func (u *upgrader) report(number uint32) *rulespb.Edition {
	now, status, report := time.Now(), u.replica.Status(), &rulespb.Edition{Number: number}
	others := u.others(number)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.reports.Hear(now, status.Self, number, nil)
	if u.reports.MaySign(now, number, func(replica int) bool { return status.Members[replica].Barred }, others) {
		report.Attestations = []*rulespb.Attestation{u.attest(u.checker.EditionStatement(number))}
		u.reports.Hear(now, status.Self, number, report.Attestations[0])
	} else {
		u.waitLogs.Do(func() {
			u.log.Info("waiting for other nodes to be upgraded", "edition", number,
				"gateways_behind", others.GatewaysBehind, "stake_upgraded", others.AbleStake, "stake_present", others.Stake)
		})
	}
	data, _ := proto.Marshal(report) // it has no text that could be invalid
	u.replica.Tell(editionTopic, data)
	return u.reports.Command(now, number)
}

// hearGateway notes the latest edition that one of the network's gateways can run.
func (n *node) hearGateway(key []byte, latest uint32) {
	if n.limits.roleOf(key) == gateway {
		n.gatewayEditions.Store(string(key), latest)
	}
}

// others says how many gateways and operators can run an edition.
func (n *node) others(number uint32) (others edition.Others) {
	others.Stake, others.AbleStake = n.presence.Stakes(n.state.Operators(), number)
	for _, gateway := range n.state.Settings().Gateways {
		latest, heard := n.gatewayEditions.Load(string(gateway.Key))
		if !heard || latest.(uint32) < number {
			others.GatewaysBehind++
		}
	}
	return others
}

// upgradedStake is the part of the present stake that can run the edition after the one in force.
func (n *node) upgradedStake() float64 {
	others := n.others(n.state.Summary().Edition + 1)
	return float64(others.AbleStake) / float64(max(others.Stake, 1))
}
