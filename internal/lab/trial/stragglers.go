package trial

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/faults"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// laggards is how many operators are never upgraded: as many as still let an edition begin.
const laggards = Members / 2

// Stragglers is [Upgrade] with a gateway and the first operators left on the old build for good, and a box of each
// shard until the edition has begun. builds.Next must not wait long for them: see [BuildImpatient].
// Then no poll can do without those operators, while the ledger loses its leader, has a replica restored, and is handed over.
func Stragglers(profile string, builds Builds, course Course, spare float64) *Trial {
	const longer = 75
	u := newUpgrade(profile, course, longer+spare)
	u.Script.Direct = true
	for i := 1; i < len(u.Workload.Polls); i += 2 {
		u.Workload.Polls[i].Changes = workload.Changes{Allowed: 2, Share: 0.2}
	}
	u.play(func(ctx context.Context) error {
		if err := u.leaveBehind(ctx, builds); err != nil {
			return err
		}
		for i, blow := range []struct {
			what   string
			strike func(context.Context) error
		}{{"the leader is killed", u.killLeader}, {"a replica is restored from a copy", u.restore}, {"a keeper is replaced", u.replaceKeeper}} {
			// Each key and each result then needs two of the old operators. Others are paused each time, so that none is marked away.
			paused := u.Begin(workload.Pause, Operators(u.Scene, laggards+1+2*i, laggards+2+2*i)...)
			err := blow.strike(ctx)
			u.Log.Sleep(ctx, u.Log.Now()+3)
			if paused.End(); err != nil {
				return err
			}
			u.expectOpenPolls(blow.what)
		}
		return nil
	})
	return u.Trial
}

func (u *upgrade) expectOpenPolls(what string) {
	u.Expect(u.Log.Now() < u.lastClose, what+", while polls are open", "by %.1f s", u.Log.Now())
}

func (u *upgrade) leaveBehind(ctx context.Context, builds Builds) error {
	n := u.Network
	lateBoxes := u.boxesOf(len(n.Ledgers) - 1)
	boxes := slices.DeleteFunc(slices.Clone(n.Boxes), func(box *devnet.Node) bool { return slices.Contains(lateBoxes, box) })
	for _, node := range u.inOrder(n.Gateways[1:], n.Operators[laggards:], boxes, n.Ledgers) {
		if err := u.restart(ctx, node, builds.Next); err != nil {
			return err
		}
	}
	if err := u.awaitEdition(ctx, builds.Edition); err != nil {
		return err
	}
	u.expectOpenPolls("the edition begins without the stragglers")
	u.Log.Sleep(ctx, u.Log.Now()+6)
	for _, box := range lateBoxes {
		if err := u.restart(ctx, box, builds.Next); err != nil {
			return err
		}
	}
	return nil
}

// boxesOf returns those of a keeper, counted from 0, that run apart.
func (u *upgrade) boxesOf(keeper int) []*devnet.Node {
	return slices.DeleteFunc(slices.Clone(u.Network.Boxes), func(box *devnet.Node) bool { return box.Index%len(u.Network.Ledgers) != keeper })
}

func (u *upgrade) killLeader(ctx context.Context) error {
	var status *api.GetStatusResponse
	if err := until(ctx, "a replica leads", func() (bool, error) {
		status, _ = u.Ledger.Status(ctx)
		return status.GetLeader() > 0, nil
	}); err != nil {
		return err
	}
	leader := u.Network.Ledgers[status.Leader-1]
	down := u.Begin(workload.Kill, u.Named(leader.Name))
	u.Log.Sleep(ctx, u.Log.Now()+3)
	down.End()
	return u.awaitReady(ctx, leader)
}

// restore takes a replica back to a copy of all its folders, as from a backup.
func (u *upgrade) restore(ctx context.Context) error {
	replica := u.Network.Ledgers[1]
	home := filepath.Dir(replica.DataDir)
	backup := home + "-backup"
	whileDown := func(do workload.Action, work func() error) error {
		down := u.Begin(do, u.Named(replica.Name))
		err := work()
		down.End()
		return errors.Join(err, u.awaitReady(ctx, replica))
	}
	if err := whileDown(workload.Kill, func() error { return copyPrivately(backup, home) }); err != nil {
		return err
	}
	u.Log.Sleep(ctx, u.Log.Now()+4)
	// The history has it as a wipe, which is the most that it can have lost.
	return whileDown(workload.Wipe, func() error { return errors.Join(os.RemoveAll(home), os.Rename(backup, home)) })
}

// copyPrivately copies a folder that has keys in it.
func copyPrivately(to, from string) error {
	if err := os.CopyFS(to, os.DirFS(from)); err != nil {
		return err
	}
	return filepath.WalkDir(to, func(path string, entry os.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			return os.Chmod(path, 0o700)
		}
		return errors.Join(err, os.Chmod(path, 0o600))
	})
}

func (u *upgrade) replaceKeeper(ctx context.Context) error {
	const seat = 2
	leavers := append(u.boxesOf(seat), u.Network.Ledgers[seat])
	var struck []*faults.Node
	for _, node := range leavers {
		struck = append(struck, u.Named(node.Name))
	}
	gone := u.Begin(workload.Replace, struck...)
	defer gone.End()
	err := u.ReplaceKeeper(seat, gone.End)
	for i := 0; err == nil && i < len(leavers); i++ {
		err = u.awaitReady(ctx, leavers[i])
	}
	return err
}
