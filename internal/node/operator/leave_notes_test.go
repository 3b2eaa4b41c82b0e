package operator_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A leaver is an operator on simulated time.
type leaver struct {
	*bubble.Node
	t *testing.T
	n *bubble.Network
}

func withLeaver(t *testing.T, test func(leaver)) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Operators: 1}, func(t *testing.T, n *bubble.Network) { test(leaver{n.Operators[0], t, n}) })
}

func (l leaver) check(errs ...error) {
	l.t.Helper()
	if err := errors.Join(errs...); err != nil {
		l.t.Fatal(err)
	}
}

func (l leaver) note(name string) string { return filepath.Join(l.KeysDir, name) }

func (l leaver) leave() {
	identity, err := l.Identity()
	l.MayEnd()
	l.check(err, l.n.Client.Leave(l.n.Context(), identity))
}

func (l leaver) awaitLeft() {
	l.t.Helper()
	l.n.Await(func(context.Context) error {
		_, err := os.ReadFile(l.note("left"))
		return err
	})
	l.Stop()
}

func (l leaver) hasStaked() bool {
	identity, _ := l.Identity()
	balance, err := l.n.Client.Balance(l.n.Context(), keyfile.Public(identity))
	l.check(err)
	return balance < bubble.Stake
}

func TestALeaverThatCannotReadItsNoteDoesNotRejoin(t *testing.T) {
	withLeaver(t, func(l leaver) {
		l.leave()
		l.awaitLeft()
		leaving := l.note("leaving") // as after a kill just before it finished
		l.check(os.Remove(l.note("left")), os.Symlink(leaving, leaving))
		l.Start()
		l.MayEnd()
		if time.Sleep(20 * time.Second); l.hasStaked() {
			l.t.Fatal("it has rejoined")
		}
		l.check(os.WriteFile(leaving+".new", nil, 0o600), os.Rename(leaving+".new", leaving))
		l.awaitLeft()
	})
}

func TestALeaverStaysUntilItHasNotedThatItLeft(t *testing.T) {
	withLeaver(t, func(l leaver) {
		l.check(os.MkdirAll(l.note("left/in the way"), 0o700))
		l.leave()
		time.Sleep(time.Minute)
		if secrets, _ := filepath.Glob(l.note("epoch-*")); len(secrets) > 0 {
			l.t.Errorf("it has kept %v", secrets)
		}
		l.check(os.Rename(l.note("left"), l.note("aside")))
		l.awaitLeft()
		l.Start()
		if l.AwaitReady(); !l.hasStaked() {
			l.t.Error("started by hand, it has not rejoined")
		}
	})
}

func TestALeaverDoesNotStakeAgainAfterALossThatUndidARejoin(t *testing.T) {
	withLeaver(t, func(l leaver) {
		old := l.n.CopyLedger()
		for range 2 { // so that its epoch is two ahead of the copy's
			l.leave()
			l.awaitLeft()
			l.Start()
			l.AwaitReady()
		}
		l.n.ResetTo(old)
		l.n.Replicas[0].Start()
		time.Sleep(time.Minute) // for it to learn of the loss, and register a key
		l.leave()
		l.awaitLeft()
		if l.hasStaked() {
			l.t.Error("it has rejoined")
		}
	})
}

func TestAnOperatorThatLeavesWhileOffAfterAnUndoneRejoinDoesNotStakeAgain(t *testing.T) {
	withLeaver(t, func(l leaver) {
		old := l.n.CopyLedger()
		l.leave()
		l.awaitLeft()
		l.Start()
		l.AwaitReady()
		l.Stop()
		l.n.ResetTo(old)
		l.n.Replicas[0].Start()
		time.Sleep(time.Minute)
		identity, err := l.Identity()
		l.check(err, l.n.Client.Leave(l.n.Context(), identity))
		time.Sleep(time.Minute)
		if l.hasStaked() {
			l.t.Fatal("the test missed its case: it has not left")
		}
		l.Start()
		l.MayEnd()
		time.Sleep(time.Minute)
		if l.hasStaked() {
			l.t.Error("it has rejoined")
		}
	})
}
