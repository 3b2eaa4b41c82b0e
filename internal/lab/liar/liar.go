// Package liar is the trial of a dishonest replica. The liars are stock processes
// behind masks that the lab controls, so the product has no switch for lying.
//
// Each attack is a finding: it must have reached the nodes that it was aimed at,
// and they must have refused it. A control then gives the same attack the
// signatures that it lacked, and must get through. That shows that the attack was
// well made, and that nothing but its defence stood in the way.
package liar

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
)

// A Cast says who lies. The liars are the first replicas, and the first of them acts.
type Cast struct {
	Liars, Replicas, Signers int
	// Leading has it take the lead, and otherwise it follows an honest leader.
	Leading bool
}

// Casts are those of the whole trial.
var Casts = []Cast{{1, 3, 2, true}, {1, 3, 2, false}, {2, 5, 4, true}, {2, 5, 4, false}}

func (c Cast) String() string {
	place := "following"
	if c.Leading {
		place = "leading"
	}
	return fmt.Sprintf("%d of %d %s", c.Liars, c.Replicas, place)
}

// canFork reports whether the liars are as many as two quorums must share.
func (c Cast) canFork() bool { return c.Liars >= 2*c.Signers-c.Replicas }

// Config is what all the casts have in common.
type Config struct {
	// Binary is the product, and Dir takes the nodes' folders and logs.
	Binary, Dir string
	Profile     string
	// Members is the number of operators. All are on every committee, and a majority is its threshold.
	Members int
	// Only, if not empty, names the acts to play.
	Only []string
	// Quick leaves out the acts that take a network of their own, and a minute or more.
	Quick bool

	retention time.Duration
}

// An act is a group of attacks. Its error means that it could not be staged.
type act struct {
	name string
	play func(*town, context.Context) error
	// leaders means that only a liar that leads can make these attacks.
	leaders bool
}

// acts are in order. From the judgement on, they leave the network unfit for use.
var acts = []act{
	{"commands", (*town).forgeCommands, false},
	{"key", (*town).forgeKey, false},
	{"slices", (*town).forgeSlices, false},
	{"polls", (*town).inventPolls, false},
	{"erasure", (*town).orderErasure, false},
	{"voters", (*town).foolVoters, false},
	{"authors", (*town).misleadAuthors, false},
	{"refusals", (*town).refuseFalsely, false},
	{"rows", (*town).forgeRows, false},
	{"seal", (*town).sealEarly, false},
	{"memory", (*town).takeMemory, false},
	{"denials", (*town).denyWhatIsThere, false},
	{"cache", (*town).poisonCaches, false},
	{"address", (*town).advertiseRubbish, false},
	{"censorship", (*town).dropBundles, true},
	{"time", (*town).stampTheFuture, true},
	{"snapshot", (*town).poisonSnapshot, true},
	{"judgement", (*town).judge, false},
	{"controls", (*town).addWhatWasLacking, false},
	{"split", (*town).splitHistories, true},
	{"last-controls", (*town).lastControls, false},
}

// soloActs each have a network of their own.
var soloActs = []act{
	{"away", (*town).sitOnHeartbeats, false},
	{"epochs", (*town).claimNotes, false},
	{"totals", (*town).inventLargePolls, false},
	{"shares", (*town).refuseShares, false},
	{"sweep", (*town).registerASweptKey, false},
}

// Acts returns the names that Config.Only takes.
func Acts() (names []string) {
	for _, a := range slices.Concat(acts, soloActs) {
		names = append(names, a.name)
	}
	return names
}

// Run plays one cast, on one network after another, and adds what it finds.
func Run(ctx context.Context, cast Cast, config Config, findings *trial.Trial) error {
	together, solo := slices.Clone(acts), soloActs
	if config.Quick {
		solo = nil
	}
	if cast.canFork() { // then the split stops the honest replicas, which the last controls need
		at := slices.IndexFunc(acts, func(a act) bool { return a.name == "split" })
		together, solo = slices.Delete(together, at, at+1), slices.Concat(acts[at:at+1], solo)
	}
	err := play(ctx, cast, config, together, findings)
	for _, a := range solo {
		own := config
		own.Dir, own.retention = filepath.Join(config.Dir, a.name), shortRetention
		err = errors.Join(err, play(ctx, cast, own, []act{a}, findings))
	}
	return err
}

// play founds a network for those of the acts that are wanted.
func play(ctx context.Context, cast Cast, config Config, acts []act, findings *trial.Trial) error {
	acts = slices.DeleteFunc(slices.Clone(acts), func(a act) bool {
		return (a.leaders && !cast.Leading) || (len(config.Only) > 0 && !slices.Contains(config.Only, a.name))
	})
	if len(acts) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t, err := newTown(ctx, cast, config, findings)
	if err != nil {
		return err
	}
	defer t.Stop()
	if err := t.Start(ctx); err != nil {
		return err
	}
	if err := t.openLongPoll(ctx); err != nil {
		return err
	}
	t.playActs(ctx, acts)
	return ctx.Err()
}

func (t *town) playActs(ctx context.Context, acts []act) {
	ctx, lift := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer lift()
	watching.Go(func() { t.WatchMemory(ctx, t.Nodes(), trial.DocumentedMemory(), lift) })
	for _, a := range acts {
		_, _, err := t.takePlace(ctx)
		if err == nil {
			err = a.play(t, ctx)
		}
		t.switchboard.herd()
		if err != nil {
			t.Expect(false, "the act "+a.name, "could not be staged: %v", err)
			return
		}
	}
}

// lastControls leave no operator fit to serve.
func (t *town) lastControls(ctx context.Context) error {
	t.markAway(ctx)
	return t.closeWithAQuorum(ctx)
}

// judge looks at what all the attacks together have left.
func (t *town) judge(ctx context.Context) error {
	var crashed []string
	for _, node := range t.Nodes() {
		if node.Pid() == 0 {
			crashed = append(crashed, node.Name)
		}
	}
	t.Expect(len(crashed) == 0, "every node still runs", "stopped: [%s]", strings.Join(crashed, " "))

	loot, err := t.client.Balance(ctx, t.thief())
	if err != nil {
		return err
	}
	t.Expect(loot == 0, "no money moved wrongly", "the thief holds %d", loot)

	report, err := audit.Log(ctx, t.client, nil)
	if err != nil {
		return err
	}
	t.Expect(len(report.Findings) == 0, "the log holds nothing unsigned", "%d events, %d signatures, findings: %v", report.Events, report.Signatures, report.Findings)

	job, err := t.job(ctx, t.long.Job.Id, api.Stage_STAGE_VOTING)
	if err != nil {
		return err
	}
	open := job.Stage == api.Stage_STAGE_VOTING && len(job.Shares) == 0 && job.Turnout.GetBallots() == t.longBallots
	t.Expect(open, "the poll that was attacked is as its voters left it", "%s, with %d ballots of %d, and %d shares", job.Stage.Name(), job.Turnout.GetBallots(), t.longBallots, len(job.Shares))
	return nil
}
