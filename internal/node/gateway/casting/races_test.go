package casting_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// One poll has a standing roll, groups, a gateway of its own, votes that change and a close that moves.
// All of those race two faults, and the result must be what the voters and the organiser were told.
func TestChangesAndMovesRaceFaults(t *testing.T) {
	for seed := range *closes {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			run(t, bubble.Config{Shards: seed % 2, Gateways: 1}, func(r *rig) { r.playRace(rand.New(rand.NewPCG(uint64(seed), 1))) })
		})
	}
}

const racers, groups, options = 8, 2, 3

// A racer casts with one pass, and changes their vote twice. Each voter number has two, of generations 0 and 1.
type racer struct {
	organising.Voter
	// began is when each ballot that has a receipt was first sent.
	began []time.Time
	// err ended the casting, and sent and ticketed are of that last ballot.
	sent                   time.Time
	err                    error
	ticketed, knownRevoked bool
}

func (v *racer) option(turn int) int { return (int(v.Serial+v.Generation) + turn) % options }

func (v *racer) vote(p *poll, c *client.Client, replaced *atomic.Bool) {
	pass, code := organising.New(c).PassFor(p.r.Treasury, p.Job, v.Voter), ballot.NewChangeCode()
	first := must(p.MakeChangeable(pass, code, []voting.Answer{{v.option(0)}})).Data
	ctx := voting.WithCastTrace(p.r.Context(), voting.CastTrace{GaveTicket: func(string) { v.ticketed = true }})
	for data := first; ; {
		v.sent, v.ticketed = time.Now(), false
		wasRevoked := v.Generation == 0 && replaced.Load()
		_, v.err = voting.New(c).Cast(ctx, data)
		for api.ReasonOf(v.err) == api.Reason_REASON_UNAVAILABLE && ctx.Err() == nil { // no gateway can prove a refusal in an outage
			_, v.err = voting.New(c).Cast(ctx, data)
		}
		if v.err != nil {
			break
		}
		v.knownRevoked = wasRevoked
		if v.began = append(v.began, v.sent); len(v.began) == 3 {
			break
		}
		data = must(p.MakeChange(pass, code, must(ballot.StubOf(data)), []voting.Answer{{v.option(len(v.began))}})).Data
	}
	if v.began != nil {
		receipt, err := voting.New(c).Cast(p.r.Context(), first)
		if digest := voting.BallotDigest(first); err != nil || !bytes.Equal(receipt.BallotDigest, digest[:]) {
			p.r.t.Errorf("%+v sent their first ballot again, and got %v, %v", v.Voter, receipt.GetRow().GetRow(), err)
		}
	}
}

func (r *rig) playRace(dice *rand.Rand) {
	sites := []*api.Breakdown{{Name: "site", Groups: []string{"north", "south"}}}
	roll := must(organising.New(r.Client).GetRoll(r.Context(), must(organising.New(r.Client).MakeRoll(r.Context(), r.Treasury, &api.MakeRoll{Registrar: keyfile.Public(r.Treasury), Size: 100, Breakdowns: sites}))))
	own, listed := r.ownGateway()
	r.Gateways = append(r.Gateways, own)
	r.Start()
	spec := r.Spec(2 * open)
	spec.Gateways, spec.Changes, spec.LatestCloseMs, spec.DecryptWindowMs = listed, 2, spec.ClosesMs+4000, 3*spec.DecryptWindowMs
	spec.Breakdowns, spec.UsedBreakdowns, spec.GroupMinimum, spec.CellMinimum = sites, []uint32{0}, 2, 2
	p := &poll{r.Open(must(organising.New(r.Client).RequestOnRoll(r.Context(), r.Treasury, r.Treasury, roll, spec))), r}

	want := make([]uint64, (1+groups)*options)
	count := func(v organising.Voter, option int) { want[option]++; want[(1+int(v.Group))*options+option]++ }
	for serial := range uint32(2 * groups) { // so that no group is withheld
		v := organising.Voter{Serial: racers + serial, Group: serial % groups, Weight: 1}
		must(p.VoteWith(organising.New(r.Client).PassFor(r.Treasury, p.Job, v), voting.Answer{0}))
		count(v, 0)
	}
	absent := r.Operators[:dice.IntN(2)*len(r.Operators)]
	for _, member := range absent {
		member.Kill()
	}

	var all sync.WaitGroup
	at := func(from, to time.Duration, do func()) {
		when := between(dice, from, to)
		all.Go(func() { p.at(when); do() })
	}
	at(0, time.Second, func() { r.Operators[0].Start(); r.Operators[1].Start() })

	// The close moves later at the last moment, or back from there at the last that is allowed.
	before, target, latest := p.Job, time.UnixMilli(spec.LatestCloseMs), prompt
	if dice.IntN(2) == 0 {
		must(0, organising.New(r.Client).Move(r.Context(), r.Treasury, before, target))
		before, target, latest = r.AwaitStage(p.ID, api.Stage_STAGE_VOTING), p.Closes, prompt-3*time.Second
	}
	var moveErr error
	at(latest-time.Second, latest, func() { moveErr = organising.New(r.Client).Move(r.Context(), r.Treasury, before, target) })

	var replaced atomic.Bool
	change := new(api.ChangeRoll)
	var voters [2 * racers]racer
	for i := range uint32(len(voters)) {
		v, c := &voters[i], r.NewClient()
		if v.Voter = (organising.Voter{Serial: i / 2, Generation: i % 2, Group: i / 2 % groups, Weight: 1}); v.Generation > 0 {
			change.Generations = append(change.Generations, &api.Generation{Serial: v.Serial, Generation: v.Generation})
		}
		must(voting.New(c).Open(r.Context(), p.ID))
		at(-4*time.Second, 2*time.Second, func() { v.vote(p, c, &replaced) })
	}
	at(-4*time.Second, 0, func() {
		_, err := organising.New(r.Client).ChangeRoll(r.Context(), r.Treasury, r.Treasury, roll, func(*organising.VoterRoll) (*api.ChangeRoll, error) { return change, nil })
		if replaced.Store(err == nil); err != nil {
			r.t.Errorf("replacing links: %v", err)
		}
	})
	struck := p.strikeTwice(dice, &all)
	all.Wait()

	result := p.Result()
	closes := time.UnixMilli(result.Job.ClosesMs())
	if (moveErr == nil) != closes.Equal(target) {
		r.t.Errorf("a move to %v got %v, and the poll closed at %v", target, moveErr, closes)
	}
	early := time.Second + 4*roundTrip
	if struck[r.Gateways[0]] || struck[own] {
		early = 3 * time.Second
	}
	for i, v := range voters {
		switch reason := api.ReasonOf(v.err); {
		case v.err == nil:
		case reason == api.Reason_REASON_ALREADY_VOTED && voters[i^1].began != nil:
		case reason == api.Reason_REASON_REVOKED && v.Generation == 0:
		case reason != api.Reason_REASON_TOO_LATE && reason != api.Reason_REASON_NOT_COUNTED:
			r.t.Errorf("%+v was told %v after %d receipts", v.Voter, v.err, len(v.began))
		case (v.ticketed || closes.Sub(v.sent) >= early) && !r.mayLose(struck, result.Job):
			r.t.Errorf("%+v came in time after %d receipts, and got %v; the seal warns of %v", v.Voter, len(v.began), v.err, result.Job.Sealed.Troubles)
		}
		if turn := len(v.began) - 1; turn >= 0 {
			count(v.Voter, v.option(turn))
			if v.knownRevoked || voters[i^1].began != nil || v.began[turn].Sub(closes) > prompt {
				r.t.Errorf("%+v was counted, though revoked, twice or after %v", v, closes)
			}
		}
	}
	if !slices.Equal(result.Counts, want) || len(result.Job.Closed.TotalHash) == 0 {
		r.t.Errorf("the counts are %v, from blob %x; the receipts make %v", result.Counts, result.Job.Closed.TotalHash, want)
	}
}

func TestAChangeOutwaitsAnOutageOverTheClose(t *testing.T) {
	for _, lasts := range []time.Duration{5 * time.Second, 20 * time.Second, 45 * time.Second} {
		for name, strike := range map[string]func(*bubble.Node){"kill": (*bubble.Node).Kill, "cut": (*bubble.Node).Cut} {
			t.Run(name+lasts.String(), func(t *testing.T) {
				run(t, bubble.Config{}, func(r *rig) {
					p, code := r.poll(open, func(s *api.JobSpec) { s.Changes, s.DecryptWindowMs = 1, 3*s.DecryptWindowMs }), ballot.NewChangeCode()
					first, change := p.withChange(p.pass(1), code)
					must(voting.New(r.Client).Cast(r.Context(), first))
					p.at(-3 * time.Second)
					for _, node := range r.Replicas {
						strike(node)
						time.AfterFunc(lasts, func() { node.Heal(); node.Start() })
					}
					p.at(-2 * time.Second)
					_, err := voting.New(r.Client).Cast(r.Context(), change)
					if result := p.Result(); err != nil || !slices.Equal(result.Counts, []uint64{0, 0, 1}) {
						r.t.Errorf("the change got %v; the counts are %v, and the seal warns of %v", err, result.Counts, result.Job.Sealed.Troubles)
					}
				})
			})
		}
	}
}

func TestVotersFollowShardsThatAreAddedAndClosed(t *testing.T) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		polls := []*poll{r.poll(3 * open)}
		var added genesis.Shard
		var box *bubble.Node
		for i, replica := range r.Replicas {
			address := fmt.Sprintf("127.254.%d.1:7403", i)
			box = r.Add("box", i, r.BoxAt(address))
			must(0, os.MkdirAll(box.KeysDir, 0o700))
			key := must(keyfile.Generate(filepath.Join(box.KeysDir, "identity.key")))
			added.Boxes = append(added.Boxes, genesis.NewBox(r.keeper(replica), 1, keyfile.Public(key), address))
			box.Start()
		}
		settings := r.Genesis.Settings
		settings.Shards = []genesis.Shard{{Closed: true}, added}
		r.amend(1, settings)
		polls = append(polls, r.poll(3*open))

		for serial, fault := range []func(){r.Replicas[0].Kill, box.Wipe, r.Gateways[0].Restart} {
			fault()
			for _, p := range polls {
				must(p.Vote(uint32(serial), voting.Answer{serial}))
			}
		}
		for shard, p := range polls {
			if counts := p.Result().Counts; p.Job.Requested.Shard != uint32(shard) || !slices.Equal(counts, []uint64{1, 1, 1}) {
				r.t.Errorf("poll %d, on shard %d, counts %v", p.ID, p.Job.Requested.Shard, counts)
			}
		}
	})
}

func TestAnInventedChangeIsAwaitedOnlyInAnOutage(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p, code := r.poll(3*open, func(s *api.JobSpec) { s.Changes = 1 }), ballot.NewChangeCode()
		pass := p.pass(1)
		first, change := p.withChange(pass, code)
		_, invented := p.withChange(pass, ballot.NewChangeCode())
		r.cast(0, first).receipt()
		for _, node := range r.Replicas {
			node.Kill()
		}
		ticket := r.stub(0, invented).room()
		r.cast(0, invented, ticket).refused(api.Reason_REASON_UNAVAILABLE)
		r.Start()
		p.at(-time.Second)
		r.stub(0, invented, ticket).refused(api.Reason_REASON_MALFORMED)
		r.cast(0, invented, ticket).refused(api.Reason_REASON_MALFORMED)
		r.cast(0, change).receipt()
		p.sealed(1, 0, prompt)
	})
}

// withChange returns a ballot for the first option, and its change to the last.
func (p *poll) withChange(pass client.Pass, code voting.ChangeCode) (first, change []byte) {
	first = must(p.MakeChangeable(pass, code, []voting.Answer{{0}})).Data
	return first, must(p.MakeChange(pass, code, must(ballot.StubOf(first)), []voting.Answer{{2}})).Data
}
