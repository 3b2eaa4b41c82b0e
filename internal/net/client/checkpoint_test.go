package client_test

import (
	"crypto/ed25519"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// signAs signs a log with the keys of some replicas, numbered from 1.
func (w *world) signAs(log *checkpointtest.Log, numbers ...int) string {
	var keys []ed25519.PrivateKey
	for _, number := range numbers {
		keys = append(keys, must(keyfile.Read(filepath.Join(w.Ledgers[number-1].KeysDir, "identity.key"))))
	}
	return checkpointtest.Sign(w.Genesis, log.Head(), keys...)
}

// One replica's keys and a gateway were once enough to give a verified receipt for
// a ballot that was thrown away.
func (w *world) testOneReplicaSignsNoReceipt(t *testing.T) {
	poll := w.open(t.Context(), time.Hour)
	data, id := w.ballot(poll, 1), poll.Job.GetId()
	digest := voting.BallotDigest(data)
	certificate := &api.Certificate{Entries: []*api.Certificate_Entry{{Serial: 1, Weight: 1, BallotDigest: digest[:]}}}
	var log checkpointtest.Log
	log.Append(must(proto.Marshal(&api.Event{Job: id, Kind: &api.Event_Batch{Batch: &api.Batch{Certificate: certificate}}})))
	receiptBy := func(numbers ...int) *api.Receipt {
		return &api.Receipt{Job: id, Serial: 1, BallotDigest: digest[:], Proof: log.Prove(w.signAs(&log, numbers...), 0)}
	}

	must(voting.CheckReceipt(w.Genesis, receiptBy(1, 2))) // so nothing is wrong with it but its signers
	w.caught(t, invents("cast", &api.CastResponse{Receipt: receiptBy(1)}), func(c *client.Client) error {
		return second(voting.New(c).Cast(t.Context(), data))
	})
}

func (w *world) testAForkNamesItsSigners(t *testing.T) {
	ctx, network := t.Context(), must(evidence.NewNetwork(w.Genesis))
	first := must(w.client.Checkpoint(ctx, "")).Checkpoint
	w.open(ctx, time.Hour)
	middle := must(w.client.Checkpoint(ctx, first)).Checkpoint
	w.open(ctx, time.Hour)
	if err := w.client.Compare(ctx, middle, first); err != nil {
		t.Fatalf("two true checkpoints: %v", err)
	}

	size := must(network.Checkpoint(middle)).N
	for name, otherSize := range map[string]int64{"shorter": size - 1, "as long": size, "longer": size + 1} {
		var other checkpointtest.Log
		other.Append(make([][]byte, otherSize)...)
		c := w.via(w.honest)
		fork, ok := errors.AsType[*client.ForkError](c.Compare(ctx, middle, w.signAs(&other, 1, 2, 3)))
		if !ok {
			t.Fatalf("%s: no fork is found", name)
		}
		checker := must(evidence.NewNetwork(w.Genesis))
		earlier, later := must(network.Signers(middle)), must(must(evidence.NewNetwork(w.Genesis)).Signers(fork.Later.Checkpoint))
		if name == "longer" { // it is then shown to conflict with the present log
			earlier = later
		}
		if !slices.Equal(fork.Signers, earlier) || !errors.Is(checker.CheckExtension(fork.Earlier, fork.Later), client.ErrFork) {
			t.Errorf("%s: got %v, want the signers %v and evidence that holds", name, fork, earlier)
		}
		if _, err := c.Job(ctx, 1); !errors.Is(err, client.ErrFork) {
			t.Errorf("%s: after the fork, a poll's record gets %v", name, err)
		}
	}
}

// The audit of the log goes only as far as this checkpoint.
func (w *world) testAnOldCheckpointIsNotTheLatest(t *testing.T) {
	old := must(w.client.Checkpoint(t.Context(), ""))
	w.open(t.Context(), time.Hour)
	w.despite(t, invents("GetCheckpoint", old), func(c *client.Client) {
		if must(c.Checkpoint(t.Context(), "")).Checkpoint == old.Checkpoint {
			t.Error("one gateway of two hid the log's later events")
		}
	})
}
