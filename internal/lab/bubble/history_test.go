package bubble_test

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// retention is as short as the age at which replicas sign a snapshot.
const retention = 2 * time.Minute

func dropHistory(g *genesis.Genesis) { g.RetentionMs, g.DropHistory = retention.Milliseconds(), true }

func ok[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestOldEvidenceTiesAndNodesReturnOnceHistoryIsDropped(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Replicas: 3, Shards: 1, Genesis: dropHistory}, func(t *testing.T, n *bubble.Network) {
		first := n.Request(n.Spec(20 * time.Second))
		crowd(t, first)()
		receipt := ok(voting.New(n.Client).Receipt(n.Context(), first.ID, 0))
		n.Boxes[2].Kill() // with that poll open
		first.Result()
		var archive bytes.Buffer
		ok(audit.Export(n.Context(), n.Client, first.ID, &archive, audit.Options{}))

		retentions := 5
		if testing.Short() {
			retentions = 2
		}
		for range retentions {
			crowd(t, n.Request(n.Spec(20*time.Second)))()
			time.Sleep(retention)
		}
		if _, err := voting.New(n.Client).Receipt(n.Context(), first.ID, 0); api.ReasonOf(err) != api.Reason_REASON_GONE {
			t.Errorf("asking for the first receipt gives %v", err)
		}

		// Each write and each total now needs the replica that was wiped, and the box that was left behind.
		n.Replicas[2].Wipe()
		n.Boxes[1].Wipe()
		n.Start()
		n.Replicas[0].Kill()
		n.Boxes[0].Kill()
		last := n.Request(n.Spec(30 * time.Second))
		crowd(t, last)()
		wantTheCrowdsResult(t, n, last)

		ok(voting.CheckReceipt(n.Genesis, receipt))
		latest := ok(n.Client.Checkpoint(n.Context(), "")).GetCheckpoint()
		if err := n.Client.Compare(n.Context(), receipt.Proof.Checkpoint, latest); err != nil {
			t.Errorf("the first receipt does not tie: %v", err)
		}
		files := ok(zip.NewReader(bytes.NewReader(archive.Bytes()), int64(archive.Len())))
		report := ok(audit.Archive(n.Context(), n.Genesis, files, audit.Options{Receipt: receipt}))
		proof := new(api.LogProof)
		ok(0, api.FromJSON(ok(fs.ReadFile(files, "proof.json")), proof))
		if err := n.Client.Compare(n.Context(), proof.Checkpoint, latest); err != nil || !report.Established {
			t.Errorf("the first archive gives %+v, and %v", report, err)
		}
		if log := ok(audit.Log(n.Context(), n.Client, nil)); len(log.Findings) > 0 {
			t.Errorf("the log's audit finds %v", log.Findings)
		}
		n.Await(func(context.Context) error { return lacks(n.Boxes[2], receipt.BallotDigest) })
		for _, node := range n.Replicas[1:] {
			eachStored(node, func(key, value []byte) {
				if bytes.Contains(value, receipt.BallotDigest) {
					t.Errorf("%s still has the first row, under %q", node.Name, key)
				}
			})
		}
	})
}

func TestALongPollOutlivesDroppedHistoryAResetAndAHandover(t *testing.T) {
	t.Parallel()
	config := bubble.Config{Replicas: 3, Shards: 1, Genesis: func(g *genesis.Genesis) {
		dropHistory(g)
		g.RetentionMs = (30 * time.Second).Milliseconds()
	}}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		// The early poll has rows on both sides of the horizon.
		early := n.Request(n.Spec(20 * time.Second))
		receipt := ok(early.Vote(0, voting.Answer{0}))
		long := n.Request(n.Spec(retention + 90*time.Second))
		ok(early.Vote(1, voting.Answer{0}))
		crowd(t, long)()
		awaitDrop(n, receipt)

		n.Kill()
		n.ResetTo(n.CopyLedger())
		n.Boxes[2].Wipe()
		n.Start()
		h := n.PrepareHandover(2)
		h.Begin()
		h.Finish()
		time.Sleep(time.Until(long.Closes))
		wantTheCrowdsResult(t, n, long)
		if !testing.Short() {
			takeTheHorizonBack(t, n)
		}
		if log := ok(audit.Log(n.Context(), n.NewClient(), nil)); len(log.Findings) > 0 {
			t.Errorf("the log's audit finds %v", log.Findings)
		}
	})
}

// awaitDrop returns once a receipt's bundle is left out of the log.
func awaitDrop(n *bubble.Network, receipt *api.Receipt) {
	leaf := receipt.Proof.Leaves[0].Index
	time.Sleep(retention / 2)
	n.Await(func(ctx context.Context) error {
		page, err := n.Client.Leaves(ctx, leaf)
		if err == nil && page.Leaves[0].Index == leaf {
			time.Sleep(time.Second)
			return fmt.Errorf("leaf %d is still there", leaf)
		}
		return err
	})
}

// takeTheHorizonBack resets the ledger with loss, under a box that began at a horizon which the copy has not reached.
func takeTheHorizonBack(t *testing.T, n *bubble.Network) {
	old := n.CopyLedger()
	receipt := ok(n.Request(n.Spec(20*time.Second)).Vote(0, voting.Answer{0}))
	n.Request(n.Spec(20 * time.Second))
	awaitDrop(n, receipt)
	n.Boxes[1].Wipe()
	n.Start()

	n.ResetTo(old)
	n.Start()
	n.Boxes[0].Kill()
	time.Sleep(20 * time.Second) // for the operators' new keys
	last := n.Request(n.Spec(30 * time.Second))
	crowd(t, last)()
	wantTheCrowdsResult(t, n, last)
}

// lacks looks through a box's ballots.
func lacks(box *bubble.Node, digest []byte) error {
	segments := ok(filepath.Glob(filepath.Join(box.DataDir, "segments", "*")))
	if len(segments) == 0 {
		return errors.New("it has no ballots at all")
	}
	for _, path := range segments {
		if data, _ := os.ReadFile(path); bytes.Contains(data, digest) {
			return fmt.Errorf("%s still has the first ballot", path)
		}
	}
	return nil
}

// eachStored stops a replica, and goes through its state and history.
func eachStored(node *bubble.Node, visit func(key, value []byte)) {
	node.Stop()
	db := ok(pebble.Open(filepath.Join(node.DataDir, "db"), &pebble.Options{ReadOnly: true}))
	defer db.Close()
	iter := ok(db.NewIter(&pebble.IterOptions{LowerBound: []byte{replica.FirstKeyByte}}))
	defer iter.Close()
	for iter.First(); iter.Valid(); iter.Next() {
		visit(iter.Key(), iter.Value())
	}
}

func TestAReplicaKeepsUnder50KBOfAnExpiredPoll(t *testing.T) {
	t.Parallel()
	config := bubble.Config{Operators: 21, Genesis: func(g *genesis.Genesis) {
		dropHistory(g)
		g.Profile, g.RetentionMs = "standard", time.Second.Milliseconds()
	}}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		sizeAfterPoll := func() (size int) {
			poll := n.Request(n.Spec(15 * time.Second))
			crowd(t, poll)()
			time.Sleep(retention)
			by := map[string]int{}
			eachStored(n.Replicas[0], func(key, value []byte) { size += len(key) + len(value); by[string(key[:1])] += len(key) + len(value) })
			t.Log(by)
			n.Start()
			return size
		}
		before := sizeAfterPoll()
		if kept := sizeAfterPoll() - before; kept > 50_000 {
			t.Errorf("it keeps %d bytes", kept)
		}
	})
}

func TestACountedBallotIsNotDeniedOnceItsRowIsDropped(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Gateways: 2, Genesis: dropHistory}, func(t *testing.T, n *bubble.Network) {
		spec := n.Spec(20 * time.Second)
		spec.Changes = 1
		first := n.Request(spec)
		pass, code := organising.New(n.Client).PassFor(n.Treasury, first.Job, organising.Voter{Weight: 1}), ballot.NewChangeCode()
		vote := ok(first.MakeChangeable(pass, code, []voting.Answer{{0}})).Data
		turns := [][]byte{vote, ok(first.MakeChange(pass, code, ok(ballot.StubOf(vote)), []voting.Answer{{1}})).Data}
		traces := make([]voting.CastTrace, len(turns))
		for turn, data := range turns {
			traces[turn].Ticketed = func(tickets []string) { traces[turn].Tickets = tickets }
			if ok(voting.New(n.Client).Cast(voting.WithCastTrace(n.Context(), traces[turn]), data)); len(traces[turn].Tickets) == 0 {
				t.Fatalf("turn %d got no ticket", turn)
			}
		}
		n.Request(n.Spec(20 * time.Second)) // the horizon never passes the latest poll
		time.Sleep(retention + time.Minute)
		for _, gateways := range []string{"that counted it", "that have restarted"} {
			for turn, data := range turns {
				ctx, cancel := context.WithTimeout(n.Context(), time.Minute)
				if _, err := voting.New(n.Client).Cast(voting.WithCastTrace(ctx, traces[turn]), data); api.ReasonOf(err) != api.Reason_REASON_GONE {
					t.Errorf("through gateways %s, turn %d gets %v", gateways, turn, err)
				}
				cancel()
			}
			for _, gateway := range n.Gateways {
				gateway.Kill()
			}
			n.Start()
		}
	})
}
