package ledger

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A report of a floor is true only until its replica runs again, and that replica may be gone
// when somebody plans with it. So a replica withdraws all its reports as it starts, and its peers
// note that for their own. It passes the gate only by talking to a majority of the others, or to
// all that are not barred. A plan has the reports of Q - 1 others, so one of those has heard it.

const (
	withdrawTopic = "withdraw"
	// A withdrawal is the signatures of a replica's latest reports, end to end.
	maxWithdrawal = 64 * ed25519.SignatureSize
	// It may be lost, so it is repeated: often at the gate, and then for peers that come later.
	withdrawAtGate, withdrawWhenOpen = 20 * time.Millisecond, time.Second
)

// withdrawals has the latest from each replica.
type withdrawals [core.MaxMembers]genesis.Hex

type withdrawing struct {
	keysDir string
	own     genesis.Hex
	changed chan struct{}

	mu    sync.Mutex
	heard withdrawals
}

// openWithdrawing goes on without a note that it cannot read, which only a reset needs.
func (n *node) openWithdrawing(keysDir string) {
	w := &withdrawing{keysDir: keysDir, changed: make(chan struct{}, 1)}
	err := errors.Join(noteStart(keysDir), readNote(keysDir, ownFloorsFile, &w.own), readNote(keysDir, withdrawnFloorsFile, &w.heard),
		readNote(keysDir, lastResetFile, &n.lastReset.at))
	if err != nil {
		n.log.Warn("could not keep the notes for a reset", "error", err)
	}
	n.withdrawing = w
}

func (n *node) withdrawReports(ctx context.Context) {
	for len(n.withdrawing.own) > 0 && ctx.Err() == nil {
		pause := withdrawAtGate
		if n.standing.proven.Load() {
			pause = withdrawWhenOpen
		}
		n.replica.Tell(withdrawTopic, n.withdrawing.own)
		sleep.For(ctx, pause)
	}
}

func (w *withdrawing) hear(from int, data []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(data) > maxWithdrawal || len(data)%ed25519.SignatureSize != 0 {
		return
	}
	if all := joinWithdrawals(w.heard[from], data); !bytes.Equal(all, w.heard[from]) {
		w.heard[from] = all
		sleep.Wake(w.changed)
	}
}

// joinWithdrawals keeps what was heard before, as far as there is room. A replica whose keys folder
// has been restored no longer knows of its later reports, and those are withdrawn all the same.
func joinWithdrawals(before, now []byte) (all []byte) {
	for signature := range slices.Chunk(before, ed25519.SignatureSize) {
		if !bytes.Contains(now, signature) {
			all = append(all, signature...)
		}
	}
	all = append(all, now...)
	return all[max(0, len(all)-maxWithdrawal):]
}

func (n *node) noteWithdrawals(ctx context.Context) {
	for w := n.withdrawing; ; {
		select {
		case <-ctx.Done():
			return
		case <-w.changed:
		}
		w.mu.Lock()
		heard := w.heard
		w.mu.Unlock()
		pause := withdrawAtGate // so that a liar cannot keep the disk busy
		if err := writeNote(w.keysDir, withdrawnFloorsFile, heard); err != nil {
			n.log.Warn("could not note that a replica has withdrawn its floor", "error", err)
			sleep.Wake(w.changed)
			pause = core.ComplainEvery
		}
		sleep.For(ctx, pause)
	}
}
