package rules_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// TestRandomHistoriesFromTheThirdEditionOn leaves most of the judging to [world]. Some histories begin in edition 2.
func TestRandomHistoriesFromTheThirdEditionOn(t *testing.T) {
	t.Parallel()
	reached := map[string]bool{}
	for seed := range uint64(*seeds) {
		var jobs []*api.Job
		t.Run(fmt.Sprint(seed), func(t *testing.T) { jobs = playBoxed(t, seed) })
		for _, job := range jobs {
			sealed := job.GetSealed()
			for what, happened := range map[string]bool{
				"a result":                  job.Stage == api.Stage_STAGE_COMPLETE && job.Boxed(),
				"a clean seal":              job.Boxed() && sealed != nil && sealed.Troubles == nil,
				"a seal that was cut short": job.Boxed() && sealed.GetCutShort(),
				"a result of edition 5":     job.Stage == api.Stage_STAGE_COMPLETE && job.Edition == rules.FifthEdition,
				"a move":                    sealed.GetMoves() > 0,
				"a changed roll":            sealed.GetRollRevision() > 0,
				"a changed vote":            job.Turnout.GetRows() > uint64(job.Turnout.GetBallots()),
				"rows of a standing roll":   job.Turnout.GetRows() > 0 && job.Spec().Roll != 0,
				"rows after batches":        job.Turnout.GetRows() > 0 && job.Turnout.GetBatches() > 0,
			} {
				reached[what] = reached[what] || happened
			}
		}
	}
	for what, happened := range reached {
		if !happened {
			t.Errorf("no history has %s", what)
		}
	}
}

var seeds = flag.Int("seeds", 10, "how many random histories of edition 3 and later to play")

// A boxedPlayer also keeps what the ledger has heard, to judge seals by.
type boxedPlayer struct {
	*world
	dice *rand.Rand
	sent []*rulespb.Command
	// beats has the last of each run, by gateway, and standing the standing rolls.
	beats    map[string]map[uint64]*api.Beat
	standing []uint64
	// listedMs is when gateway a last joined the settings, in edition 4.
	listedMs int64
}

func playBoxed(t *testing.T, seed uint64) (jobs []*api.Job) {
	g := boxedGenesis()
	if seed%3 == 0 {
		g.Edition = rules.SecondEdition
	}
	p := &boxedPlayer{world: boxedWorld(t, g), dice: rand.New(rand.NewPCG(seed, 0)), beats: map[string]map[uint64]*api.Beat{}}
	if g.Edition == rules.SecondEdition {
		p.must(p.batch(p.keyed(p.spec()), p.spec(), []uint64{0, 1}, nil, []uint64{1, 2}))
		p.must(p.request("alice", withGateways(p.spec(), 1)))
		p.must(&rulespb.Command{Kind: &rulespb.Command_Edition{Edition: &rulespb.Edition{Number: rules.ThirdEdition}}})
	}
	for range 300 {
		p.step()
	}
	if seed%2 == 1 {
		for edition := uint32(rules.FourthEdition); edition <= rules.LatestEdition; edition++ {
			p.must(beginEdition(edition))
			p.shardsAreSilent = seed%4 == 1
			for range 300 {
				p.step()
			}
		}
	}
	for len(p.state.OpenJobs()) > 0 {
		p.now = p.state.NextDeadline()
		p.send(nil, 0)
	}
	p.checkUnchanged()
	for id := range p.state.Stats().Jobs {
		if job := p.disk.job(id + 1); job != nil {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

func (p *boxedPlayer) below(n uint32) uint32 { return p.dice.Uint32N(n) }

// rarely is 0 more often than not, and else below n.
func (p *boxedPlayer) rarely(n uint32) uint32 { return p.below(n) * (p.below(3) / 2) }

func (p *boxedPlayer) gateway() string { return []string{"a", "b", "a", "b", "gw1"}[p.below(5)] }

func (p *boxedPlayer) step() {
	p.now = p.now.Add(time.Duration(p.below(400)) * time.Millisecond)
	switch open, kind := p.state.OpenJobs(), p.below(100); {
	case kind < 3 || len(open) == 0:
		p.send(p.request("alice", p.newSpec()), 0)
	case kind < 5:
		passed := time.Duration(p.below(30)) * time.Second
		p.now = p.now.Add(passed)
		p.send(nil, passed*time.Duration(p.below(2)))
	case kind < 6:
		settings := p.state.Settings()
		settings.Gateways = p.genesis.Gateways[p.below(2):]
		if len(settings.Gateways) > len(p.state.Settings().Gateways) && p.state.Stats().Edition >= rules.FourthEdition {
			p.listedMs = p.now.UnixMilli()
		}
		p.send(p.amend(p.state.Amended().GetNumber()+1, settings), 0)
	case kind < 8:
		made := &api.MakeRoll{Registrar: keyOf("registrar"), Size: p.below(8)}
		p.standing = append(p.standing, p.must(p.write(keyOf("alice"), &api.Write{Action: &api.Write_MakeRoll{MakeRoll: made}})).Job)
	case kind < 14 && len(p.sent) > 0:
		p.send(p.sent[len(p.sent)-1-p.dice.IntN(min(len(p.sent), 40))], 0)
	case kind < 45:
		var polls []*api.Beat_Poll
		for id := range p.state.Stats().Jobs {
			if p.below(5) == 0 {
				polls = append(polls, &api.Beat_Poll{Job: id + 1, Awaited: p.below(2), GivenUp: p.below(2)})
			}
		}
		command := p.beat(p.gateway(), uint64(p.rarely(2)*p.rarely(6)), polls...)
		beat := command.GetBeats().Beats[0]
		beat.TimeMs, beat.LogRead = beat.TimeMs+int64(p.rarely(4000))-int64(p.rarely(4000)), beat.LogRead-uint64(p.rarely(5))
		p.send(command, 0)
	default:
		p.send(p.messageFor(open[p.dice.IntN(len(open))]), 0)
	}
}

func (p *boxedPlayer) newSpec() *api.JobSpec {
	spec := withGateways(p.specV3(), uint64(p.rarely(2)))
	spec.Fee, spec.MaxVoters, spec.MinBallots, spec.Changes = 10, 3+p.below(6), p.below(4), p.below(3)
	spec.ClosesMs, spec.DecryptWindowMs = p.now.UnixMilli()+15_000, 20_000
	spec.EarliestCloseMs, spec.LatestCloseMs = spec.ClosesMs-8000, spec.ClosesMs+8000
	if len(p.standing) > 0 && p.below(2) == 0 {
		spec.Roll = p.standing[p.dice.IntN(len(p.standing))]
		spec.RollRevision = p.state.Roll(spec.Roll).Revision
	}
	return spec
}

// messageFor returns what a job would take now, or sometimes at another stage.
func (p *boxedPlayer) messageFor(j *api.Job) *rulespb.Command {
	stage, member := j.Stage, p.member(j.Id, uint64(1+p.below(3)))
	if p.below(8) == 0 {
		stage = api.Stage(1 + p.below(5))
	}
	switch kind := p.below(16); {
	case stage == api.Stage_STAGE_DRAWING:
		return draw(j.Id)
	case stage == api.Stage_STAGE_KEYGEN:
		return p.perhapsCarried(p.deal(member, j.Id, 0))
	case stage == api.Stage_STAGE_PUBLISHING:
		return p.perhapsCarried(p.publish("bob", j.Id, p.votes(j.Id)))
	case kind == 0 || (stage == api.Stage_STAGE_VOTING && j.Sealed != nil && kind < 10):
		return p.total(j.Id, int(p.below(2)))
	case stage == api.Stage_STAGE_DECRYPTING:
		return p.perhapsCarried(p.share(member, j.Id, 0))
	case kind < 3:
		return p.move(j.Id, uint32(len(j.Moves))+1-p.rarely(2), time.Duration(p.below(12))*time.Second)
	case kind < 5:
		change := raising(j.RollID(), p.state.Roll(j.RollID()).GetRevision(), p.below(8), 1+p.below(2))
		change.Size = p.rarely(10)
		return p.changeRoll("alice", change)
	case kind < 6:
		return p.revoke("registrar", j.Id, []uint64{uint64(p.below(8))})
	}
	var rows []*api.Row
	for open := p.state.OpenJobs(); len(rows) == 0 || p.below(4) > 0; j = open[p.dice.IntN(len(open))] {
		row := ofGeneration(p.rarely(3), rowOf(j.Id, p.below(8), p.rarely(3)))
		row.Weight += uint64(row.Serial)
		rows = append(rows, row)
	}
	command := p.bundle(p.gateway(), rows...)
	command.GetBundle().LogRead -= uint64(p.rarely(5))
	return command
}

// perhapsCarried mostly sends a write by way of the boxes, once the rules take that.
func (p *boxedPlayer) perhapsCarried(write *rulespb.Command) *rulespb.Command {
	if p.state.Stats().Edition < rules.FifthEdition || p.below(4) == 0 {
		return write
	}
	command := p.work(write)
	command.GetWork().Work.Words[0].Behind = p.below(8) == 0
	return command
}

func (p *boxedPlayer) send(command *rulespb.Command, outage time.Duration) {
	if command.GetTotal() == nil { // package authority binds a total to its seal
		p.sent = append(p.sent, command)
	}
	if command.GetBeats() != nil { // even one that is refused seals what time has made due
		p.send(nil, 0)
	}
	result := p.submit(command, outage)
	for _, beat := range command.GetBeats().GetBeats() {
		if p.beats[nameOf(beat.Gateway)] == nil {
			p.beats[nameOf(beat.Gateway)] = map[uint64]*api.Beat{}
		}
		if result.Err == nil {
			p.beats[nameOf(beat.Gateway)][beat.Run] = beat
		}
	}
	for _, row := range result.Rows {
		p.checkPass(row)
	}
	for _, event := range result.Events {
		if event.GetSealed() != nil {
			p.checkWarnings(p.disk.job(event.Job))
		}
	}
}

// checkPass finds, from the log alone, whether a row that was just taken is of a pass that had been replaced.
func (p *boxedPlayer) checkPass(row *api.Row) {
	j := p.disk.job(row.Job)
	if row.Turn > 0 && j.Edition < rules.FifthEdition {
		return
	}
	for _, event := range p.log {
		for _, g := range event.GetRollChanged().GetGenerations() {
			replaced := event.GetRollChanged().Roll == j.RollID() && g.Serial == row.Serial && g.Generation > row.Generation
			p.require(!replaced, "job %d took turn %d of a pass of voter %d that had been replaced", j.Id, row.Turn, row.Serial)
		}
	}
}

// checkWarnings holds a seal to its promise: each gateway has cleared the poll and given nobody up, or is named.
func (p *boxedPlayer) checkWarnings(j *api.Job) {
	if j.Sealed.CutShort || (j.Carried == nil && j.Spec().Changes == 0 && j.Turnout.Ballots >= j.Roll.Size) {
		return
	}
	for _, gateway := range records.Gateways(p.state.Settings().Gateways, j.Spec()) {
		excused := slices.ContainsFunc(j.Sealed.Troubles, func(t *api.Trouble) bool { return t.Url == gateway.Url })
		excused = excused || (nameOf(gateway.Key) == "a" && p.listedMs+3000 > j.ClosesMs())
		for _, beat := range p.beats[nameOf(gateway.Key)] {
			hasVoters := slices.ContainsFunc(beat.Polls, func(b *api.Beat_Poll) bool { return b.Job == j.Id && b.Awaited+b.GivenUp > 0 })
			missedMove := slices.ContainsFunc(p.log[beat.LogRead:], func(e *api.Event) bool { return e.Job == j.Id && e.GetMoved() != nil })
			excused = excused || (beat.TimeMs >= j.ClosesMs() && !hasVoters && !missedMove)
		}
		p.require(excused, "job %d was sealed with no warning, and %s had not cleared it", j.Id, gateway.Url)
	}
}
