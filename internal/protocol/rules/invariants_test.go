package rules_test

import (
	"bytes"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

// A watcher remembers messages that have been shared, none of which may change.
type watcher struct {
	shared map[proto.Message]string
	latest map[uint64]*api.Job
}

func (w *watcher) lend(m proto.Message) {
	if w.shared == nil {
		w.shared, w.latest = make(map[proto.Message]string), make(map[uint64]*api.Job)
	}
	w.shared[m] = marshal(m)
}

func (w *world) require(ok bool, format string, args ...any) {
	if !ok {
		w.t.Helper()
		w.t.Fatalf(format, args...)
	}
}

func (w *world) checkInvariants(changes rules.Changes) {
	for _, record := range changes.Jobs {
		w.checkJob(record.Job, w.watch.latest[record.Job.Id])
		w.watch.latest[record.Job.Id] = record.Job
		w.watch.lend(record.Job)
	}
	for _, op := range changes.Operators {
		w.watch.lend(op)
	}
	saved := w.disk.saved()
	w.checkMoney(saved)
	w.checkOperators(saved)
	w.checkEpochs(saved)
	w.require(len(saved.Jobs) == w.state.Stats().OpenJobs, "memory and disk disagree on the open jobs")
	for _, record := range saved.Jobs {
		w.require(record.Job.DeadlineMs > w.now.UnixMilli(), "job %d hangs past its deadline", record.Job.Id)
	}
	for _, answer := range saved.Answers {
		w.require(answer.ExpiresMs > w.now.UnixMilli(), "an expired write is still remembered")
	}
}

// checkUnchanged is slow, and so is left to the end of a test.
func (w *world) checkUnchanged() {
	for m, was := range w.watch.shared {
		w.require(marshal(m) == was, "a shared message was changed to %v", m)
	}
}

func (w *world) checkJob(j, before *api.Job) {
	w.require(!before.GetStage().Final(), "job %d changed after it was final", j.Id)
	w.require(j.Stage >= before.GetStage() && j.Revision == w.revision, "job %d went back, or has a stale revision", j.Id)
	w.require(j.Stage.Final() == (j.Final != nil) && j.Stage.Final() == (j.Payment != nil), "job %d is final and settled apart", j.Id)
	w.require((j.Stage == api.Stage_STAGE_FAILED) == (j.GetFinal().GetFailure() != 0), "job %d has no reason to fail", j.Id)

	// Each milestone is in the log once, where the record says.
	var leaves []uint64
	logged := new(api.Job)
	for at, event := range w.log {
		note := event.GetEnlarged() != nil || event.GetLost() != nil || event.GetRevoked() != nil || event.GetLeftInLine() != nil || event.GetElectorateSet() != nil
		if event.Job == j.Id && event.GetBatch() == nil && !note {
			leaves = append(leaves, uint64(at))
			milestone := &api.Job{
				Requested: event.GetRequested(), Drawn: event.GetDrawn(), Keyed: event.GetKeyed(),
				Sealed: event.GetSealed(), Closed: event.GetClosed(), Final: event.GetFinal(), Payment: event.GetPayment(),
			}
			if milestone.Carried = event.GetCarried(); event.GetMoved() != nil {
				milestone.Moves = []*api.Moved{event.GetMoved()}
			}
			size := proto.Size(logged)
			proto.Merge(logged, milestone)
			w.require(proto.Size(logged) == size+proto.Size(milestone), "job %d logged a milestone twice", j.Id)
		}
	}
	milestones := &api.Job{Requested: j.Requested, Drawn: j.Drawn, Keyed: j.Keyed, Sealed: j.Sealed, Closed: j.Closed, Final: j.Final, Payment: j.Payment}
	milestones.Carried, milestones.Moves = j.Carried, j.Moves
	w.require(slices.Equal(leaves, j.Leaves) && proto.Equal(logged, milestones), "job %d is not as the log has it", j.Id)

	if j.Boxed() {
		w.checkRows(j)
	} else {
		w.checkBallots(j)
	}
	w.checkAnchors(j, before)
	if j.Keyed != nil {
		network, _ := records.NewNetwork(w.genesis)
		_, err := network.Poll(j, w.disk.part("key", j.Id))
		w.require(err == nil && len(j.Keyed.Dealings) == int(j.Spec().Threshold), "job %d has a bad key: %v", j.Id, err)
	}
	if j.Payment != nil {
		w.checkPayment(j)
	}
}

// checkBallots holds a job to the first three rules of docs/cryptography.md.
func (w *world) checkBallots(j *api.Job) {
	spec, turnout, serials := j.Spec(), new(api.Turnout), make(map[uint32]bool)
	sealed := false
	for _, event := range w.log {
		if event.Job != j.Id {
			continue
		}
		sealed = sealed || event.GetSealed() != nil
		for _, serial := range event.GetRevoked().GetSerials() {
			w.require(!serials[serial] && event.GetRevoked().TimeMs < spec.ClosesMs, "job %d must not revoke serial %d", j.Id, serial)
			serials[serial] = true
		}
		if batch := event.GetBatch(); batch != nil {
			w.require(!sealed && batch.TimeMs < records.SealsBy(spec) && batch.Number == turnout.Batches, "job %d took a batch late or out of turn", j.Id)
			w.require(len(batch.Certificate.Entries) >= max(1, 2*len(batch.Skipped)), "job %d took a batch with too little that is new", j.Id)
			turnout.Batches++
			for _, entry := range batch.Certificate.Entries {
				skipped := slices.Contains(batch.Skipped, entry.Serial)
				w.require(serials[entry.Serial] == skipped && entry.Serial < spec.MaxVoters, "job %d is wrong to count or skip serial %d", j.Id, entry.Serial)
				if skipped {
					continue
				}
				serials[entry.Serial] = true
				turnout.Ballots++
				turnout.Weight += entry.Weight
				if batch.TimeMs >= spec.ClosesMs {
					turnout.AfterClose++
				}
			}
		}
	}
	if j.Sealed != nil {
		held := slices.ContainsFunc(j.Sealed.Holds, func(h *api.Hold) bool { return h.Release == nil && h.Lapses == nil })
		w.require(j.Sealed.TimeMs >= spec.ClosesMs, "job %d was sealed before its close", j.Id)
		w.require(!held || (j.Sealed.TimeMs >= records.SealsBy(spec) && j.Sealed.CutShort), "job %d was sealed while it was held", j.Id)
	}
	w.require(proto.Equal(turnout, j.Turnout) && turnout.Weight <= spec.MaxWeight, "job %d has the wrong turnout", j.Id)
	w.require(j.Closed != nil || len(j.Shares) == 0, "job %d took a share with no total", j.Id)
	w.require(j.GetFinal().GetFailure() != api.Failure_FAILURE_CANCELLED || turnout.Ballots == 0, "job %d was cancelled with ballots", j.Id)
	if j.Closed != nil {
		digest := bfv.CiphertextDigest(w.disk.part("sum", j.Id))
		w.require(bytes.Equal(digest[:], j.Closed.TotalDigest), "the total of job %d is not the one committed", j.Id)
		w.require(j.Closed.TimeMs >= spec.ClosesMs && turnout.Ballots >= max(spec.MinBallots, 1), "job %d must not be decrypted", j.Id)
	}
	if j.Stage == api.Stage_STAGE_COMPLETE {
		w.require(slices.Equal(j.Final.Counts, w.votes(j.Id)), "job %d counts %v, not %v", j.Id, j.Final.Counts, w.votes(j.Id))
	}
	w.require(len(j.Shares) < int(spec.Threshold) || j.Stage != api.Stage_STAGE_FAILED, "job %d failed with enough shares", j.Id)
}

// checkAnchors holds a job to what lets a replica trust an anchor that it has not verified.
func (w *world) checkAnchors(j, before *api.Job) {
	for _, anchor := range before.GetAnchors() {
		w.require(bytes.Equal(j.AnchorOf(int(anchor.Member)), anchor.Hash), "job %d lost or changed an anchor", j.Id)
	}
	members := membersOf(j.Anchors)
	slices.Sort(members)
	w.require(len(slices.Compact(members)) == len(j.Anchors), "job %d has two anchors from one member", j.Id)
	w.require(len(j.Anchors) == len(before.GetAnchors()) || j.Stage == api.Stage_STAGE_VOTING, "job %d took an anchor out of its voting", j.Id)
	for _, share := range j.Shares {
		own := len(share.AnchorHash) == 0 || bytes.Equal(share.AnchorHash, j.AnchorOf(int(share.Member)))
		w.require(own, "job %d has a share that rests on an anchor that is not its member's", j.Id)
	}
}

func (w *world) checkPayment(j *api.Job) {
	var paid uint64
	for _, payout := range j.Payment.Payouts {
		w.require(j.MemberNumber(payout.Account) != 0, "job %d paid a stranger", j.Id)
		paid += payout.Amount
	}
	wantPaid, wantRefund := j.Spec().Fee, uint64(0)
	if j.Stage == api.Stage_STAGE_FAILED {
		wantPaid, wantRefund = wantRefund, wantPaid
	}
	w.require(paid == wantPaid && j.Payment.Refund == wantRefund, "job %d settled its fee as %v", j.Id, j.Payment)
}

// checkMoney works out every balance from the genesis and the log alone.
func (w *world) checkMoney(saved rules.Saved) {
	want, stakes := make(map[string]uint64), make(map[string]uint64)
	var supply uint64
	for _, account := range w.genesis.Accounts {
		want[string(account.Key)] = account.Balance
		supply += account.Balance
	}
	for _, event := range w.log {
		want[string(event.Charge.GetAccount())] -= event.Charge.GetAmount()
		for _, replica := range w.genesis.Replicas {
			want[string(replica.Keeper)] += event.Charge.GetEachKeeper()
		}
		switch kind := event.Kind.(type) {
		case *api.Event_Transferred:
			want[string(kind.Transferred.From)] -= kind.Transferred.Amount
			want[string(kind.Transferred.To)] += kind.Transferred.Amount
		case *api.Event_Operator:
			identity := string(kind.Operator.Identity)
			want[identity] += stakes[identity] - kind.Operator.Stake
			stakes[identity] = kind.Operator.Stake
		case *api.Event_Requested:
			want[string(kind.Requested.Requester)] -= kind.Requested.Spec.Fee
		case *api.Event_Payment:
			want[string(w.watch.latest[event.Job].Requested.Requester)] += kind.Payment.Refund
			for _, payout := range kind.Payment.Payouts {
				want[string(payout.Account)] += payout.Amount
			}
		}
	}
	total := saved.Counters.Burnt
	for _, account := range saved.Accounts {
		right := account.Balance == want[string(account.Key[:])] && account.Balance == w.state.Balance(account.Key[:])
		w.require(right && account.Balance <= supply, "%s holds %d", nameOf(account.Key[:]), account.Balance)
		total += account.Balance
	}
	for _, op := range saved.Operators {
		total += op.Stake
	}
	for _, record := range saved.Jobs {
		total += record.Job.Spec().Fee
	}
	w.require(total == supply, "there is %d money, not %d", total, supply)
}

func (w *world) checkOperators(saved rules.Saved) {
	blobs := make(map[[32]byte]int)
	for _, j := range w.watch.latest {
		for _, hash := range rules.Blobs(j) {
			blobs[hash]++
		}
		for _, anchor := range j.Anchors {
			w.require(w.disk.blobs[[32]byte(anchor.Hash)] > 0, "an anchor of job %d is not kept", j.Id)
		}
	}
	for _, op := range saved.Operators {
		name, seats, drawable := nameOf(op.Identity), uint32(0), false
		for _, record := range saved.Jobs {
			j := record.Job
			if member := j.MemberNumber(op.Identity); member != 0 {
				seats++
			}
			registry := w.disk.rows[row{"registry", string(j.Requested.RegistryHash)}]
			drawable = drawable || j.Drawn == nil && bytes.Contains([]byte(registry), op.Identity)
		}
		needed := seats > 0 || drawable || max(op.KeepsUntilMs, op.StakedUntilMs) > w.now.UnixMilli()
		w.require(seats == op.OpenJobs, "%s is on %d open jobs, not %d", name, seats, op.OpenJobs)
		w.require(!op.Left || !needed, "%s left though a job can name it", name)
		if held := w.state.Operator(op.Identity); op.Left {
			w.require(held == nil, "%s has left, and is still in memory", name)
		} else {
			w.require(proto.Equal(held, op), "%s is not in memory as it is on disk", name)
		}
		w.require(!op.Leaving || needed, "%s is held back for no job", name)
		if !op.Left {
			blobs[[32]byte(op.Key.Hash)]++
		}
	}
	for _, event := range w.log {
		for _, piece := range event.GetWorked().GetPieces() {
			if !piece.Lasting {
				delete(blobs, [32]byte(piece.Hash))
			}
		}
	}
	w.require(maps.Equal(blobs, w.disk.blobs), "the references to blobs are out of balance")
}
