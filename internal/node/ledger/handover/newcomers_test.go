package handover_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
)

func TestAHandoverOpensWhateverBefellMostOfItsFoldersAfterTheCeremony(t *testing.T) {
	move := func(k *crew, node *bubble.Node) {
		home := filepath.Dir(node.KeysDir)
		copyOver(home, copyOver(k.t.TempDir(), home))
	}
	dateBack := func(_ *crew, node *bubble.Node) { // as chown -R leaves them, however coarse the clock
		for _, path := range must(filepath.Glob(node.DataDir + "/*")) {
			must(0, os.Chtimes(path, time.Time{}, must(os.Stat(path)).ModTime().Add(-time.Hour)))
		}
	}
	wipe := func(_ *crew, node *bubble.Node) { node.Wipe() }
	for name, befall := range map[string]func(*crew, *bubble.Node){"a copy": move, "a new owner": dateBack, "lost data": wipe} {
		t.Run(name, func(t *testing.T) {
			withKeepers(t, 1, 1, func(k *crew) {
				open := openPoll(k.t, k.Network, time.Hour)
				h := k.PrepareWish(handover.Wish{Signers: 2}, 2, 3)
				for _, node := range h.Newcomers {
					befall(k, node)
				}
				h.Begin()
				start(k.Replicas...)
				open.vote()
				open.requireAll()
			})
		})
	}
}

func TestNewcomersCopiesFromBeforeTheirEraCountAsLostOnceItHasBegun(t *testing.T) {
	withKeepers(t, 1, 1, func(k *crew) {
		h, backups := k.PrepareWish(handover.Wish{Signers: 2}, 2, 3), map[string]string{}
		for _, node := range h.Newcomers {
			home := filepath.Dir(node.KeysDir)
			backups[home] = copyOver(k.t.TempDir(), home)
		}
		h.Begin()
		start(k.Replicas...)
		if err := h.CheckPending(k.Context(), h.Dialer, h.To.Replicas); err == nil {
			k.t.Error("the charter is said to be pending")
		}
		time.Sleep(20 * time.Second) // for the gateway to learn of the era
		k.Replicas[0].Kill()
		openPoll(k.t, k.Network, time.Hour)
		each(k.Replicas, (*bubble.Node).Kill)
		for home, backup := range backups {
			copyOver(home, backup)
		}
		ctx, cancel := context.WithTimeout(k.Context(), 20*time.Second)
		defer cancel()
		if err := h.Try(ctx); !strings.Contains(fmt.Sprint(err), "must first hear from the present replicas") {
			k.t.Errorf("submitted again, the handover gives %v", err)
		}
		k.requireClosed(k.Replicas...)
	})
}

func TestCopiedNewcomersNeedNoWordFromALeaverThatIsGone(t *testing.T) {
	withKeepers(t, 3, 4, func(k *crew) {
		open := openPoll(k.t, k.Network, time.Hour)
		h := k.PrepareWish(handover.Wish{Signers: 5}, 4, 5, 6, 7)
		k.Replicas[3].Cut()
		k.Replicas[3].Kill()
		for _, node := range h.Newcomers {
			home := filepath.Dir(node.KeysDir)
			copyOver(home, copyOver(k.t.TempDir(), home))
		}
		h.Begin()
		start(k.Replicas...)
		open.vote()
		open.requireAll()
	})
}
