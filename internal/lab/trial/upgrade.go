package trial

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/edition"
)

// Builds are the two ends of an upgrade.
type Builds struct {
	Old, Next string
	// Edition is the latest that Next can run.
	Edition uint32
}

// Upgrade follows docs/upgrading.md from one build to another, while polls start and close all the time. A gateway
// and an operator come late. If a later edition has then begun, it takes one replica back to the old build.
// The polls go on for so many seconds more than a quick machine needs.
func Upgrade(profile string, builds Builds, course Course, spare float64) *Trial {
	u := newUpgrade(profile, course, spare)
	u.play(func(ctx context.Context) error {
		if err := u.roll(ctx, builds); err != nil {
			return err
		}
		u.Expect(u.Log.Now() < u.lastClose, "the upgrade ended while polls were open", "in edition %d, at %.1f s", builds.Edition, u.Log.Now())
		if builds.Edition == u.Network.Genesis.Edition {
			return nil
		}
		return u.goBack(ctx, builds.Old, builds.Next)
	})
	return u.Trial
}

// A Course is how a network is laid out, and in what order it is upgraded.
type Course struct {
	// Shards is how many have their boxes apart.
	Shards int
	// Order is one of [Orders].
	Order string
}

// Orders are those in which nodes can be upgraded: replicas last, replicas first, or as the seed draws.
var Orders = []string{"runbook", "reverse", "shuffled"}

// inOrder takes nodes in the runbook's order.
func (u *upgrade) inOrder(nodes ...[]*devnet.Node) []*devnet.Node {
	all := slices.Concat(nodes...)
	switch u.Order {
	case "reverse":
		slices.Reverse(all)
	case "shuffled":
		rand.New(rand.NewPCG(uint64(u.Plan.Workload.Seed), 0)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	}
	return all
}

func newUpgrade(profile string, course Course, spare float64) *upgrade {
	// A box that runs apart takes ten seconds to be ready, and a shard has five.
	const usual, forAShard = 45, 65
	lastClose := usual + float64(forAShard*course.Shards) + spare
	early, late, straddling := Polls(12, 40, 0), Polls(12, 40, 0), Polls(1, int(600*lastClose/usual), lastClose)
	early.Requested, early.Closes = workload.Range{1, 6}, workload.Range{14, 28}
	late.Requested, late.Closes = workload.Range{6, 26}, workload.Range{34, usual}
	straddling.Arrival = workload.Even
	polls := []workload.Group{early, late, straddling}
	for closes := lastClose; closes > usual; closes -= 3 {
		more := Polls(1, 40, closes)
		more.Requested = workload.Range{closes - 25, closes - 25}
		polls = append(polls, more)
	}
	t := New("upgrade", profile, polls...)
	t.Workload.Network.Ledgers, t.Workload.Network.Shards = 5, course.Shards

	u := &upgrade{Trial: t, Course: course, lastClose: lastClose, subnet: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))}
	t.Flags = func(node *devnet.Node) []string { return []string{"--admin", u.admin(node)} }
	t.Review = func(j *check.Judgement) {
		complete := len(slices.DeleteFunc(slices.Clone(j.Polls), func(p *check.Poll) bool { return !p.Complete() }))
		t.Expect(complete == len(j.Polls), "no poll failed", "%d of %d are complete", complete, len(j.Polls))
	}
	return u
}

type upgrade struct {
	*Trial
	*lab.Scene
	Course
	lastClose float64
	subnet    string
}

// play begins a script once the first polls are under way.
func (u *upgrade) play(script func(context.Context) error) {
	u.Script.Play = func(ctx context.Context, scene *lab.Scene) error {
		u.Scene = scene
		scene.Log.Sleep(ctx, 5)
		return script(ctx)
	}
}

func (u *upgrade) admin(node *devnet.Node) string {
	port := map[devnet.Kind]int{devnet.Ledger: 9400, devnet.Operator: 9401, devnet.Gateway: 9402, devnet.Box: 9403}[node.Kind]
	return fmt.Sprintf("%s%d:%d", u.subnet, node.Index+1, port)
}

func (u *upgrade) roll(ctx context.Context, builds Builds) error {
	n, next := u.Network, builds.Next
	nodes, first := u.inOrder(n.Gateways[1:], n.Operators[1:], n.Boxes, n.Ledgers), n.Genesis.Edition
	var last *devnet.Node
	for _, node := range nodes {
		if node.Kind == devnet.Ledger {
			last = node
		}
	}
	for _, node := range nodes {
		if node == last {
			inForce := u.editionAt(ctx, last)
			u.Expect(inForce == first, "the last old replica still runs, beside four new ones", "at edition %d", inForce)
		}
		if err := u.restart(ctx, node, next); err != nil {
			return err
		}
	}
	for _, late := range []*devnet.Node{n.Gateways[0], n.Operators[0]} {
		u.Log.Sleep(ctx, u.Log.Now()+3*edition.TellEvery.Seconds())
		inForce := u.editionAt(ctx, last)
		u.Expect(inForce == first, "the replicas wait for "+late.Name, "at edition %d", inForce)
		if err := u.restart(ctx, late, next); err != nil {
			return err
		}
	}
	return u.awaitEdition(ctx, builds.Edition)
}

func (u *upgrade) awaitEdition(ctx context.Context, number uint32) error {
	for _, replica := range u.Network.Ledgers {
		err := until(ctx, replica.Name+" follows the latest edition", func() (bool, error) { return u.editionAt(ctx, replica) == number, nil })
		if err != nil {
			return err
		}
	}
	return nil
}

// restart stops a node as its unit would, and waits as the runbook does. The time for
// which it is down is in the history, as a kill.
func (u *upgrade) restart(ctx context.Context, node *devnet.Node, binary string) error {
	node.Install(binary)
	node.Stop()
	u.Begin(workload.Kill, u.Named(node.Name)).End()
	u.Log.Sleep(ctx, u.Log.Now()+0.5)
	return u.awaitReady(ctx, node)
}

func (u *upgrade) awaitReady(ctx context.Context, node *devnet.Node) error {
	return until(ctx, node.Name+" is ready", func() (bool, error) {
		response, err := (&http.Client{Timeout: time.Second}).Get("http://" + u.admin(node) + "/readyz")
		if err != nil {
			return false, node.Crashed()
		}
		return response.StatusCode == http.StatusOK, response.Body.Close()
	})
}

func (u *upgrade) editionAt(ctx context.Context, replica *devnet.Node) uint32 {
	status, _ := u.Ledger.GetStatus(hedge.Pin(ctx, replica.Index), new(api.GetStatusRequest))
	return status.GetEdition()
}

// goBack shows that the old build will not touch a later edition's state, or harm it.
func (u *upgrade) goBack(ctx context.Context, old, next string) error {
	replica := u.Network.Ledgers[0]
	down := u.Begin(workload.Kill, u.Named(replica.Name))
	replica.Install(old)
	replica.ExpectCrash()
	if err := replica.Start(); err != nil {
		return err
	}
	var crash error
	err := until(ctx, "the old build stops", func() (bool, error) {
		crash = replica.TakeCrash()
		return crash != nil, nil
	})
	if err != nil {
		return err
	}
	const says = "install a later one"
	u.Expect(strings.Contains(crash.Error(), says), "the old build then refuses to run, and says why", "%q", says)
	replica.Install(next)
	down.End()
	return u.restart(ctx, replica, next)
}
