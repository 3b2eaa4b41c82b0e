package rules_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// TestRandomEntries leaves the judging to [world], which checks after every
// entry that replicas agree, money is conserved, and jobs end and settle once.
func TestRandomEntries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { playRandomly(t) })
}

func TestRandomEntriesInTheLatestEdition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { playLatest(t) })
}

func TestRandomEntriesReachEveryEndInTheLatestEdition(t *testing.T) {
	missing := map[api.Failure]bool{}
	for failure := range api.Failure_name {
		missing[api.Failure(failure)] = true
	}
	// A request that lacks operators is refused, members take no ballots, and these histories stay in one era.
	for _, failure := range []api.Failure{api.Failure_FAILURE_NOT_ENOUGH_OPERATORS, api.Failure_FAILURE_COMMITTEE_UNREACHABLE, api.Failure_FAILURE_LEDGER_RESET} {
		delete(missing, failure)
	}
	histories := rapid.Custom(playLatest)
	for seed := 0; len(missing) > 0; seed++ {
		if seed == 300 {
			t.Fatalf("no history has these: %v", missing)
		}
		for _, event := range histories.Example(seed) {
			if final := event.GetFinal(); final != nil {
				delete(missing, final.Failure)
			}
		}
	}
}

// TestRandomEntriesReachEveryEnd shows that the random histories are worth checking.
func TestRandomEntriesReachEveryEnd(t *testing.T) {
	missing := map[string]bool{"published by a member": true, "published by the ledger": true, "an operator left": true, "an anchored share": true}
	missing["an epoch freed by an anchor"] = true
	for failure := range api.Failure_name {
		missing[api.Failure(failure).Name()] = true
	}
	delete(missing, api.Failure_FAILURE_LEDGER_RESET.Name()) // these histories stay in one era
	histories := rapid.Custom(playRandomly)
	for seed := 0; len(missing) > 0; seed++ {
		if seed == 300 {
			t.Fatalf("no history has these: %v", missing)
		}
		for _, event := range histories.Example(seed) {
			switch final := event.GetFinal(); {
			case event.GetOperator().GetLeft():
				delete(missing, "an operator left")
			case len(event.GetFreed().GetAnchors()) > 0:
				delete(missing, "an epoch freed by an anchor")
			case final == nil:
			case final.Counts != nil && final.Publisher == nil:
				delete(missing, "published by the ledger")
			case final.Counts != nil:
				delete(missing, "published by a member")
			}
			for _, share := range event.GetFinal().GetShares() {
				if share.AnchorHash != nil {
					delete(missing, "an anchored share")
				}
			}
			if event.GetFinal() != nil {
				delete(missing, event.GetFinal().Failure.Name())
			}
		}
	}
}

func playRandomly(t *rapid.T) []*api.Event { return playFrom(t, newGenesis(bfv.Toy, 6)) }

func playLatest(t *rapid.T) []*api.Event {
	g := boxedGenesis()
	g.Edition = rules.LatestEdition
	return playFrom(t, g)
}

func playFrom(t *rapid.T, g *genesis.Genesis) []*api.Event {
	p := &player{world: newWorld(t, g), rapid: t}
	for i := range 4 {
		p.must(p.register(fmt.Sprint("op", i+1), 5+p.below(50), 1))
	}
	for range 40 + p.below(100) {
		p.move()
	}
	// With no more traffic at all, every job must end.
	for len(p.state.OpenJobs()) > 0 {
		p.now = p.state.NextDeadline()
		p.apply(nil, 0)
	}
	for id := range p.state.Stats().Jobs {
		p.require(p.disk.job(id+1).Stage.Final(), "job %d never ended", id+1)
	}
	p.checkUnchanged()
	return p.log
}

type player struct {
	*world
	rapid *rapid.T
	sent  []*rulespb.Command
}

func (p *player) below(n int) uint64 {
	return rapid.Uint64Range(0, uint64(n-1)).Draw(p.rapid, "number")
}

func (p *player) someone() string {
	return rapid.SampledFrom([]string{"alice", "op1", "op2", "op3", "op4", "op5", "op6", "bob", "nobody"}).Draw(p.rapid, "name")
}

func (p *player) move() {
	open := p.state.OpenJobs()
	switch kind := rapid.SampledFrom([]string{"advance", "advance", "advance", "advance", "stray", "account", "time", "repeat"}).Draw(p.rapid, "move"); {
	case kind == "advance" && len(open) > 0:
		j := open[p.below(len(open))]
		p.send(p.messageFor(j.Id, j.Stage))
	case kind == "stray":
		p.send(p.messageFor(p.below(int(p.state.Stats().Jobs)+2), api.Stage(p.below(6)+1)))
	case kind == "account":
		p.send(p.accountWrite())
		p.submit(p.countLine(fmt.Sprint("gw", 1+p.below(2)), p.below(4), 1), 0)
	case kind == "time":
		passed := time.Duration(p.below(40)) * time.Second
		p.now = p.now.Add(passed)
		p.apply(nil, passed*time.Duration(p.below(2)))
	case kind == "repeat" && len(p.sent) > 0:
		p.submit(p.sent[p.below(len(p.sent))], 0)
	default:
		p.send(p.newRequest())
	}
}

// send sometimes applies a command twice, which must change nothing more.
func (p *player) send(command *rulespb.Command) {
	p.sent = append(p.sent, command)
	first := p.submit(command, 0)
	if p.below(3) == 0 {
		second := p.submit(command, 0)
		isRefusal := func(event *api.Event) bool { return event.GetRefused() != nil } // each is logged, up to a limit
		second.Events = slices.DeleteFunc(slices.Clone(second.Events), isRefusal)
		p.require(len(second.Events) == 0, "a second %v logged %v", command, second.Events)
		first.Events = nil
		p.same("the answers to a command and its repeat", first, second)
	}
}

// messageFor returns what a job would take in the given stage, more or less.
func (p *player) messageFor(id uint64, stage api.Stage) *rulespb.Command {
	spec := p.specOf(id)
	member := p.member(id, p.below(int(spec.Committee)+1)+1)
	switch stage {
	case api.Stage_STAGE_DRAWING:
		return draw(id, p.below(5))
	case api.Stage_STAGE_KEYGEN:
		return p.deal(member, id, int(p.below(2)))
	case api.Stage_STAGE_VOTING:
		if p.genesis.Edition >= rules.ThirdEdition {
			return p.towardsATotal(id)
		}
		if p.below(4) == 3 {
			return p.anchorOrLoss(member, id)
		}
		if p.below(8) == 7 {
			return p.revoke("registrar", id, []uint64{p.below(21)})
		}
		if j := p.state.Job(id); j.GetDeadlineMs() == spec.ClosesMs && j.Turnout.Ballots == 0 && p.below(8) == 7 {
			p.now = time.UnixMilli(spec.ClosesMs)
			return p.seal(id, slices.Repeat([]string{"alone"}, len(spec.Gateways)))
		}
		if j := p.state.Job(id); j.GetDeadlineMs() > spec.ClosesMs && p.below(3) > 0 {
			word := rapid.SampledFrom([]string{"released", "released", "alone", "lapsed", "absent", "held"})
			return p.seal(id, rapid.SliceOfN(word, len(spec.Gateways), len(spec.Gateways)).Draw(p.rapid, "holds"))
		}
		if j := p.state.Job(id); j.GetStage() == stage && j.Turnout.Ballots > 0 && p.below(2) == 0 {
			p.now = time.UnixMilli(j.DeadlineMs)
		}
		serials := rapid.SliceOfN(rapid.Uint64Range(0, 20), 1, 4).Draw(p.rapid, "serials")
		signers := rapid.Permutation([]uint64{1, 2, 3, 4}[:spec.Committee]).Draw(p.rapid, "signers")
		batch := p.batch(id, spec, serials, []uint64{1 + p.below(8)}, signers[:spec.Threshold])
		return p.attaching(batch, spec, serials[len(serials)-int(p.below(len(serials))):])
	case api.Stage_STAGE_DECRYPTING:
		j := p.disk.job(id)
		anchors := [][]byte{j.AnchorOf(j.MemberNumber(member)), nil, j.AnchorOf(1), anchorHash(member, id, 0)}
		return restingOn(anchors[p.below(len(anchors))], p.share(member, id, int(p.below(2))))
	case api.Stage_STAGE_PUBLISHING:
		counts := p.votes(id)
		counts[0] += p.below(2)
		return p.publish(p.someone(), id, counts)
	}
	return p.cancel(p.someone(), id)
}

// towardsATotal returns what a job whose ballots go to boxes would take next. It may first bring the close about.
func (p *player) towardsATotal(id uint64) *rulespb.Command {
	j := p.state.Job(id)
	if j.GetStage() == api.Stage_STAGE_VOTING && j.Sealed == nil && j.Turnout.Ballots > 0 && p.below(2) == 0 {
		p.now = time.UnixMilli(max(p.now.UnixMilli(), j.ClosesMs()-intake.W.Milliseconds()))
		p.pass(intake.W, "a", "b")
	}
	if p.state.Job(id).GetSealed() != nil {
		return p.total(id, int(p.below(2)))
	}
	row := rowOf(id, uint32(p.below(21)), 0)
	row.Weight += p.below(8)
	return p.bundle("a", row, rowOf(id, uint32(p.below(21)), 0))
}

func (p *player) newRequest() *rulespb.Command {
	spec := p.spec()
	spec.Committee = uint32(2 + p.below(3))
	spec.Threshold = spec.Committee/2 + 1
	spec.MinBallots, spec.Fee = uint32(p.below(4)), p.below(200)
	spec.ClosesMs -= int64(p.below(60)) * 1000
	if p.genesis.Edition >= rules.ThirdEdition {
		spec.Version, spec.MaySetAside = records.Version, p.below(2) == 0
	}
	return p.request(p.someone(), withGateways(spec, p.below(3)))
}

func (p *player) accountWrite() *rulespb.Command {
	switch name := p.someone(); p.below(8) {
	case 7:
		settings := p.state.Settings()
		settings.WriteCharge, settings.SeatFee, settings.DoublingPolls = p.below(3), p.below(5), p.below(4)
		settings.Capacity, settings.StakeDelayMs = 4*p.below(4), int64(p.below(3))*20_000
		return p.amend(p.state.Amended().GetNumber()+p.below(3), settings)
	case 0:
		return p.newRequest()
	case 1:
		return p.transfer(name, p.someone(), p.below(150))
	case 2:
		return p.register(name, p.below(60), p.below(9))
	case 3:
		return p.rotate(name, p.below(9))
	case 4:
		return p.leave(name)
	case 5:
		return p.heartbeat(name)
	default:
		return silence(p.now, []string{name, p.someone()}, []string{name, p.someone()})
	}
}

func TestSplitIsExactAndFair(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := rapid.IntRange(bfv.MinMembers, bfv.MaxMembers).Draw(t, "n")
		threshold := rapid.IntRange(n/2+1, n).Draw(t, "t")
		fee := rapid.Uint64Max(1<<63-1).Draw(t, "fee")
		record := &api.Job{
			Requested:     &api.Requested{Spec: &api.JobSpec{Fee: fee, Threshold: uint32(threshold)}},
			Drawn:         new(api.Drawn),
			Keyed:         new(api.Keyed),
			Final:         new(api.Final),
			BatchesSigned: rapid.SliceOfN(rapid.Uint32Max(1<<20), n, n).Draw(t, "signed"),
		}
		record.BatchesSigned[0]++
		var signatures float64
		for i, signed := range record.BatchesSigned {
			record.Drawn.Committee = append(record.Drawn.Committee, &api.Member{Operator: keyOf(fmt.Sprint(i))})
			signatures += float64(signed)
		}
		due := make([]float64, n)
		for i := range threshold {
			record.Keyed.Dealings = append(record.Keyed.Dealings, &api.Dealing{Member: uint32(1 + i)})
			record.Final.Shares = append(record.Final.Shares, &api.Share{Member: uint32(n - i)})
			due[i] += float64(fee) / 3 / float64(threshold)
			due[n-i-1] += float64(fee) / 3 / float64(threshold)
		}

		paid, total := make([]uint64, n), uint64(0)
		for _, payout := range rules.Split(record).Payouts {
			paid[record.MemberNumber(payout.Account)-1] += payout.Amount
			total += payout.Amount
		}
		if total != fee {
			t.Fatalf("paid %d of %d", total, fee)
		}
		for i, signed := range record.BatchesSigned {
			due[i] += float64(fee) / 3 * float64(signed) / signatures
			if miss := float64(paid[i]) - due[i]; max(miss, -miss) > 1+due[i]*1e-12 || due[i] == 0 && paid[i] > 0 {
				t.Fatalf("member %d is due %f and got %d", i+1, due[i], paid[i])
			}
		}
	})
}

// FuzzCommand checks that no command, in any stage, can stop a replica or break an invariant.
func FuzzCommand(f *testing.F) {
	c := &commands{profile: bfv.Toy, now: epoch, writes: 1000}
	for _, command := range []*rulespb.Command{
		c.transfer("alice", "bob", 1), c.register("op4", 10, 1), c.rotate("op1", 2), c.leave("op1"),
		c.heartbeat("op1"), c.away("op1"), c.request("alice", c.spec()), c.cancel("alice", 1), draw(1),
		c.deal(keyOf("op1"), 2, 1), c.batch(3, c.spec(), []uint64{7}, nil, []uint64{1, 2}),
		c.anchor(keyOf("op1"), 3, 1), restingOn(anchorHash(keyOf("op1"), 4, 1), c.share(keyOf("op1"), 4, 1)),
		c.share(keyOf("op1"), 4, 1), c.publish("op1", 4, []uint64{1, 1, 1}),
	} {
		f.Add([]byte(marshal(command)))
	}
	fuzzCommands(f, jobsInEveryStage)
}

func FuzzCommandAtASealOfEdition4(f *testing.F) { fuzzAtASeal(f, rules.FourthEdition) }

func FuzzCommandAtASealOfTheLatestEdition(f *testing.F) { fuzzAtASeal(f, rules.LatestEdition) }

func fuzzAtASeal(f *testing.F, edition uint32) {
	atTheClose := func(t failer) *world {
		c := newClosing(t, time.Hour)
		for next := uint32(rules.FourthEdition); next <= edition; next++ {
			c.must(beginEdition(next))
		}
		c.outageUntil(-1)
		c.awaits("a", 1)
		c.until(1, "a", "b")
		c.keyed(c.specV3())
		return c.world
	}
	w := atTheClose(f)
	beat := w.beat("a", 2, &api.Beat_Poll{Job: 1, GivenUp: 1})
	beat.GetBeats().Beats[0].Service = &api.Service{
		SinceMs: 1, UntilMs: 2, ShardsOut: []uint32{0},
		Breaks: []*api.Service_Break{{Gateway: keyOf("b"), FromMs: 1, UntilMs: 2}}, Misses: []*api.Service_Miss{{Number: 1, FromMs: 1, UntilMs: 2}},
	}
	for _, command := range []*rulespb.Command{
		beat, w.bundle("a", rowOf(1, 2, 0), rowOf(2, 0, 0)), w.total(1, 0), w.move(2, 1, time.Minute), jam(1, 2), w.amend(1, genesis.Nominal()),
		w.changeRoll("alice", &api.ChangeRoll{Roll: 2, Size: 5}), w.request("alice", w.specV3()),
		w.work(w.deal(w.member(2, 3), 2, 0), w.share(w.member(1, 1), 1, 0), w.publish("bob", 1, nil)),
	} {
		f.Add([]byte(marshal(command)))
	}
	fuzzCommands(f, func(t *testing.T) *world { return atTheClose(t) })
}

func fuzzCommands(f *testing.F, newWorld func(*testing.T) *world) {
	f.Fuzz(func(t *testing.T, data []byte) {
		command := new(rulespb.Command)
		if proto.Unmarshal(data, command) != nil {
			return
		}
		w := newWorld(t)
		if result := w.submit(command, 0); result.Err != nil && api.ReasonOf(result.Err) == api.Reason_REASON_UNSPECIFIED {
			t.Errorf("a refusal has no name: %v", result.Err)
		}
		w.now = w.now.Add(time.Hour)
		w.apply(nil, 0)
	})
}

// jobsInEveryStage leaves jobs 1 to 4 drawing, making a key, voting and decrypting.
func jobsInEveryStage(t *testing.T) *world {
	g := newGenesis(bfv.Toy, 4)
	g.MinWindowMs = 1000
	w := newWorld(t, g)
	for _, name := range []string{"op1", "op2", "op3"} {
		w.must(w.register(name, 10, 1))
	}
	for _, closes := range []time.Duration{time.Minute, time.Minute, time.Minute, time.Second} {
		spec := w.spec()
		spec.ClosesMs = epoch.Add(closes).UnixMilli()
		w.must(w.request("alice", spec))
	}
	w.must(draw(2, 3, 4))
	for _, id := range []uint64{3, 4} {
		w.must(w.deal(w.member(id, 1), id, 1))
		w.must(w.deal(w.member(id, 2), id, 1))
		w.must(w.anchor(w.member(id, 2), id, 1))
		w.must(w.batch(id, w.specOf(id), []uint64{0, 1, 2}, nil, []uint64{1, 2}))
	}
	w.now = epoch.Add(time.Second)
	w.apply(nil, 0)
	return w
}

func TestRestoreRefusesMissingParts(t *testing.T) {
	w := jobsInEveryStage(t)
	voting := func(s *rules.Saved) *rules.Record {
		return &s.Jobs[slices.IndexFunc(s.Jobs, func(r rules.Record) bool { return r.Job.Id == 3 })]
	}
	for part, lose := range map[string]func(*rules.Saved){
		"registry": func(s *rules.Saved) { s.Registries = nil },
		"key":      func(s *rules.Saved) { voting(s).Key = nil },
		"sum":      func(s *rules.Saved) { voting(s).Sum = nil },
		"serials":  func(s *rules.Saved) { voting(s).Serials = nil },
	} {
		saved := w.disk.saved()
		lose(&saved)
		if _, err := rules.Restore(w.genesis, saved); err == nil {
			t.Errorf("restored a state without its %s", part)
		}
	}
}
