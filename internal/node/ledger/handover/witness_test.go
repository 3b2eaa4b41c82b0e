package handover_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
	"github.com/quorumglass/quorumglass/internal/node/gateway/witness"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/witnesses"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// requireVetoed starts the gateways, which have only their files to go by, and then some replicas.
func (k *crew) requireVetoed(replicas ...*bubble.Node) {
	k.t.Helper()
	each(k.Gateways, (*bubble.Node).Start)
	k.requireClosed(replicas...)
}

// putAllBack casts a ballot, kills every node, and gives each replica its disk from before that.
// It returns what gives the first its true disk again.
func (k *crew) putAllBack(backUp func(*bubble.Node) func()) (open *electorate, undo func()) {
	open = openPoll(k.t, k.Network, time.Hour)
	var restores []func()
	for _, node := range k.Replicas {
		restores = append(restores, backUp(node))
	}
	open.vote()
	time.Sleep(2 * time.Second) // for the gateway's sync
	k.Kill()
	home := filepath.Dir(k.Replicas[0].KeysDir)
	latest := copyOver(k.t.TempDir(), home)
	for _, restore := range restores {
		restore()
	}
	return open, func() { copyOver(home, latest) }
}

func TestASnapshotThatNobodyDeclaresKeepsTheLedgerClosed(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		open := k.loseTwoOfThree(snapshot)
		k.set(func() { k.barred = k.Replicas[1] })
		k.requireVetoed(k.Replicas[0], k.Replicas[2])
		k.set(func() { k.barred = nil })
		k.Start()
		open.requireAll()
	})
}

// Version 3.0 notes no origin, and its writes take the backup's dates off the files.
func TestARestoredMachineThatFirstRanVersion30KeepsTheLedgerClosed(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		k.loseTwoOfThree(k.backUp)
		node := k.Replicas[0]
		for _, path := range []string{filepath.Join(node.KeysDir, floor.Name), filepath.Join(node.DataDir, "PROMISES")} {
			must(0, errors.Join(os.Remove(filepath.Join(filepath.Dir(path), "ORIGIN")), os.WriteFile(path, must(os.ReadFile(path)), 0o600)))
		}
		k.set(func() { k.barred = k.Replicas[1] })
		k.requireVetoed(node, k.Replicas[2])
	})
}

func TestARestoreOfEveryReplicaKeepsTheLedgerClosed(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {3, 4}} {
		for _, how := range []string{"snapshots", "copies"} {
			t.Run(fmt.Sprint(size[1], " from ", how), func(t *testing.T) {
				withKeepers(t, size[0], size[1], func(k *crew) {
					backUp := snapshot
					if how == "copies" { // which look like a move
						backUp = k.backUp
					}
					k.putAllBack(backUp)
					k.requireVetoed(k.Replicas...)
				})
			})
		}
	}
}

func TestALedgerThatAGatewayKeptClosedOpensWithTheTrueDisk(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		open, undo := k.putAllBack(snapshot)
		k.requireVetoed(k.Replicas...)
		undo()
		k.Start()
		open.requireAll()
	})
}

// No floor shows that the log is long enough, so the replica has to apply it to see.
func TestTrueDataBesideOldFloorsOpens(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		open := openPoll(k.t, k.Network, time.Hour)
		var floors []floor.Contents
		for _, node := range k.Replicas {
			node.Stop()
			floors = append(floors, must(floor.ReadAll(node.KeysDir)))
			start(node)
		}
		open.vote()
		each(k.Replicas, (*bubble.Node).Kill)
		for i, node := range k.Replicas {
			must(0, floor.Replace(node.KeysDir, floors[i]))
		}
		start(k.Replicas...)
		open.vote()
		open.requireAll()
	})
}

func TestAResetWithLossGetsPastAGatewayThatSawMore(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		k.putAllBack(snapshot)
		k.requireVetoed(k.Replicas...)
		each(k.Gateways, (*bubble.Node).Kill)
		plan, verdict := k.plan(k.Replicas, k.Replicas...)
		if verdict.Loss == "" {
			k.t.Fatalf("a plan from restored disks has the verdict %+v", verdict)
		}
		k.apply(plan, verdict)
		k.Start()
		time.Sleep(20 * time.Second) // for the operators' new keys
		openPoll(k.t, k.Network, 20*time.Second).check()
	})
}

func TestDisksFromAnEarlierEraKeepTheLedgerClosed(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		old := k.published
		var restores []func()
		for _, node := range k.Replicas {
			restores = append(restores, snapshot(node))
		}
		k.handOver(3)
		openPoll(k.t, k.Network, time.Hour)
		time.Sleep(2 * time.Second)
		k.Kill()
		for _, restore := range restores {
			restore()
		}
		k.set(func() { k.published = old })
		k.requireVetoed(k.Replicas...)
	})
}

// runGateway runs the first gateway's keys as a node that may fail.
func (k *crew) runGateway(keysDir, address string) (node *bubble.Node, ended <-chan error) {
	errs := make(chan error, 1)
	node = k.Add("witness", 0, func(ctx context.Context, p *bubble.Process) error {
		errs <- gateway.Run(ctx, gateway.Config{
			Genesis: k.Genesis, KeysDir: keysDir, Identity: must(keyfile.Read(filepath.Join(keysDir, "identity.key"))), Listener: must(p.Host.Listen(address)),
			Line: 64, Network: p.Dial, Log: p.Log, Metrics: p.Metrics, Ready: p.SetReady,
		})
		<-ctx.Done()
		return nil
	})
	node.Start()
	return node, errs
}

func TestAGatewayThatWasListedAfterTheBackupIsAWitness(t *testing.T) {
	withKeepers(t, 1, 1, func(k *crew) {
		restore, keys := snapshot(k.Replicas[0]), k.t.TempDir()
		settings, key := k.Genesis.Settings, keyfile.Public(must(keyfile.Generate(filepath.Join(keys, "identity.key"))))
		settings.Gateways = append(slices.Clone(settings.Gateways), genesis.Gateway{Key: genesis.Hex(key), URL: "http://127.252.0.1:8080"})
		k.Amend(1, settings)
		newcomer, _ := k.runGateway(keys, "127.252.0.1:8080")
		newcomer.AwaitReady()
		time.Sleep(2 * time.Second)
		each(k.Gateways, (*bubble.Node).Kill)
		each(k.Operators, (*bubble.Node).Kill)
		k.Replicas[0].Kill()
		restore()
		k.requireClosed(k.Replicas[0])
	})
}

// A replica that has set its database aside knows only the founding's gateways, and a bar brings the long wait.
func TestAResetWaitsForNoGatewayThatWasDropped(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		settings, keys := k.Genesis.Settings, k.t.TempDir()
		key := keyfile.Public(must(keyfile.Generate(filepath.Join(keys, "identity.key"))))
		settings.Gateways = []genesis.Gateway{{Key: genesis.Hex(key), URL: "http://127.252.0.1:8080"}}
		k.Amend(1, settings)
		k.Gateways[0].Kill()
		successor, _ := k.runGateway(keys, "127.252.0.1:8080")
		successor.AwaitReady()
		each(k.Replicas, (*bubble.Node).Stop)
		plan, verdict := k.plan(k.Replicas)
		k.applyStopped(&plan, verdict)
		k.set(func() { k.barred = k.Replicas[2] })
		began := time.Now()
		start(k.Replicas[:2]...)
		if took := time.Since(began); took > 10*time.Second {
			k.t.Errorf("the ledger opened after %v", took)
		}
	})
}

func TestACheckpointThatComesTooLateStopsOnlyItsGateway(t *testing.T) {
	for _, waived := range []bool{false, true} {
		t.Run(fmt.Sprint("waived=", waived), func(t *testing.T) {
			withKeepers(t, 2, 3, func(k *crew) {
				k.putAllBack(snapshot)
				k.set(func() { k.waived = waived })
				if !waived {
					start(k.Replicas...)
				}
				keys := k.Gateways[0].KeysDir
				node, ended := k.runGateway(keys, strings.TrimPrefix(k.Genesis.Gateways[0].URL, "http://"))
				each(k.Replicas, (*bubble.Node).Start)
				select {
				case err := <-ended:
					if err == nil || !strings.Contains(err.Error(), "lost events") {
						k.t.Errorf("the gateway ended with %v", err)
					}
				case <-time.After(time.Minute):
					k.t.Fatal("the gateway runs on")
				}
				for _, replica := range k.Replicas {
					if _, err := os.Stat(filepath.Join(replica.KeysDir, witnesses.ConflictName)); err != nil || !strings.Contains(fmt.Sprint(replica.Ready()), "A gateway has seen more") {
						k.t.Errorf("%s: its evidence: %v; its readiness: %v", replica.Name, err, replica.Ready())
					}
				}
				node.Kill()
				must(0, os.Remove(filepath.Join(keys, witness.FileName)))
				start(k.Gateways...) // so the replicas still serve
				for _, replica := range k.Replicas {
					must(0, os.Remove(filepath.Join(replica.KeysDir, witnesses.ConflictName)))
					replica.AwaitReady()
				}
			})
		})
	}
}

// The keepers know of no restore, so none says that theirs is a copy.
func TestAResetAfterAConflictingCheckpointIsALoss(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		k.putAllBack(snapshot)
		start(k.Replicas...)
		node, ended := k.runGateway(k.Gateways[0].KeysDir, strings.TrimPrefix(k.Genesis.Gateways[0].URL, "http://"))
		<-ended
		node.Kill()
		each(k.Replicas, (*bubble.Node).Stop)
		plan, verdict := k.plan(k.Replicas)
		if verdict.Loss == "" {
			k.t.Fatalf("a plan that lacks a confirmed ballot loses nothing: %+v", verdict)
		}
		k.apply(plan, verdict)
		start(slices.Concat(k.Gateways, k.Operators)...)
		time.Sleep(20 * time.Second) // for the operators' new keys
		openPoll(k.t, k.Network, 20*time.Second).check()
	})
}

// A snapshot from just before an upgrade has no note that it has served.
func TestADiskThatVersion31LastRanWaitsForTheGateways(t *testing.T) {
	withKeepers(t, 1, 1, func(k *crew) {
		k.putAllBack(snapshot)
		must(0, os.Remove(filepath.Join(k.Replicas[0].KeysDir, "served")))
		k.Replicas[0].Start()
		time.Sleep(time.Second)
		k.requireVetoed(k.Replicas[0])
	})
}

func TestAGatewayServesWhateverItsCheckpointsFileHolds(t *testing.T) {
	withKeepers(t, 1, 1, func(k *crew) {
		node := k.Gateways[0]
		path := filepath.Join(node.KeysDir, witness.FileName)
		for _, spoil := range []func() error{
			func() error { return os.WriteFile(path, []byte("{"), 0o600) },
			func() error { return os.WriteFile(path, []byte(`{"checkpoint": "another network's"}`), 0o600) },
			func() error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o700)) }, // so that it cannot be written either
		} {
			node.Stop()
			must(0, spoil())
			start(node)
			openPoll(k.t, k.Network, time.Hour).requireAll()
		}
	})
}

func TestAGatewayRestartsAfterEveryFounderWasReplaced(t *testing.T) {
	withKeepers(t, 1, 1, func(k *crew) {
		k.handOver(0, 2, 3)
		k.handOver(0, 1)
		k.Gateways[0].Stop()
		start(k.Gateways[0])
		openPoll(k.t, k.Network, time.Hour).requireAll()
	})
}

// The only gateway saw the ballot, and stays off for the replicas' whole wait.
func TestBugOldDisksOpenWithoutAConfirmedBallotIfNoWitnessIsUp(t *testing.T) {
	if bugtest.Open(t, `without a confirmed ballot, replica-\d says <nil>`) {
		return
	}
	withKeepers(t, 2, 3, func(k *crew) {
		k.putAllBack(snapshot)
		k.requireClosed(k.Replicas...)
	})
}
