// Package siege is the trial of a network's limits: strangers at many addresses, one
// registered operator and one funded requester use up all that they can, beside honest polls.
//
// The attackers keep to a pace, so that they meet the nodes' limits and not the machine's.
// A [Raid] does not.
package siege

import (
	"context"
	"crypto/ed25519"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// Options are a siege's size.
type Options struct {
	Profile string
	Length  time.Duration
	// Addresses is how many the strangers have, up to 256.
	Addresses int
	// Idle is how many idle connections each address holds at a replica's port.
	Idle int
	// Read has the attackers read their replies after all, which costs them their own bandwidth.
	Read bool
}

// Calm returns the honest polls alone, to compare with.
func Calm(options Options) *trial.Trial {
	t := polls(options)
	t.Script.Play = func(_ context.Context, scene *lab.Scene) error {
		scene.Begin(workload.Kill, trial.Operators(scene, 1, 1)...)
		return nil
	}
	return t
}

// polls has one open throughout, and others that begin and end all through the siege.
func polls(options Options) *trial.Trial {
	seconds := options.Length.Seconds()
	long, short := trial.Polls(1, int(15*seconds), seconds), trial.Polls(int(seconds/15)+1, int(1.5*seconds), seconds)
	short.Requested, short.Closes = workload.Range{seconds / 10, seconds / 4}, workload.Range{seconds * 0.75, seconds}
	long.Arrival, short.Arrival = workload.Even, workload.Surge
	t := trial.New("siege", options.Profile, long, short)
	t.Workload.Network.Operators++ // the first turns attacker
	t.Script.Direct = true
	t.Review = func(j *check.Judgement) {
		complete, lost, voters := 0, 0, 0
		for _, p := range j.Polls {
			if p.Complete() {
				complete++
			}
			lost, voters = lost+p.LostOwed, voters+p.Voters
		}
		t.Expect(complete == len(j.Polls), "every honest poll completes", "%d of %d", complete, len(j.Polls))
		t.Expect(lost == 0, "no owed ballot is lost", "%d of %d", lost, voters)
	}
	return t
}

// New returns the honest polls under siege.
func New(options Options) *trial.Trial {
	t := polls(options)
	t.Script.Play = func(ctx context.Context, scene *lab.Scene) error {
		scene.Begin(workload.Kill, trial.Operators(scene, 1, 1)...)
		operator, err := identityOf(scene.Network.Operators[0])
		if err != nil {
			return err
		}
		s := &siege{Options: options, Trial: t, scene: scene, operator: operator, tallies: map[string]*tally{}}
		return s.play(ctx)
	}
	return t
}

type siege struct {
	Options
	*trial.Trial
	scene     *lab.Scene
	operator  ed25519.PrivateKey
	attackers sync.WaitGroup

	mu      sync.Mutex
	tallies map[string]*tally // by attack
}

// A tally is how an attack has fared.
type tally struct{ made, stopped int }

func (s *siege) count(attack string, made, stopped int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tallies[attack] == nil {
		s.tallies[attack] = new(tally)
	}
	s.tallies[attack].made += made
	s.tallies[attack].stopped += stopped
}

func (s *siege) play(ctx context.Context) error {
	job, err := trial.Reach(ctx, s.scene, 0, api.Stage_STAGE_VOTING)
	if err != nil {
		return err
	}
	atLedger, atGateway, err := s.requests(ctx, job)
	if err != nil {
		return err
	}
	lasting, end := context.WithCancel(ctx)
	defer end()
	ctx, lift := context.WithCancel(lasting)
	defer lift()
	reviewSpending, err := s.spend(ctx, lasting)
	if err != nil {
		return err
	}
	for i := range s.Addresses {
		s.stranger(ctx, net.IPv4(127, 77, byte(i/250), byte(1+i%250)), atLedger, atGateway)
	}
	s.insider(ctx, atLedger)
	// These come on top, so that they thin none of the other attacks.
	s.insider(ctx, costlyReads(job))
	for _, node := range slices.Concat(s.scene.Network.Ledgers, s.scene.Network.Gateways) {
		t := target{from: net.IPv4(127, 79, 0, 1), node: node}
		s.attackers.Go(func() { s.press(ctx, "strangers: ", t, costlyReads(job), insiderPace) })
	}
	s.attackers.Go(func() { s.WatchMemory(ctx, s.scene.Network.Nodes(), trial.DocumentedMemory(), lift) })

	for poll := range s.scene.Plan.Polls {
		s.scene.Tracker.Await(ctx, poll, api.Stage_STAGE_COMPLETE) // the review says what came of it
	}
	lift()
	s.attackers.Wait()
	stopped := 0
	for _, attack := range slices.Sorted(maps.Keys(s.tallies)) {
		t := s.tallies[attack]
		stopped += t.stopped
		s.Expect(t.made > 0, attack, "%d made, and %d refused or cut off", t.made, t.stopped)
	}
	s.Expect(stopped > 0, "the attacks reach the limits", "%d were stopped", stopped)
	return reviewSpending()
}
