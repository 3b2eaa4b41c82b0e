package snapshot

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"io"
	"log/slog"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

type fixedState []byte

func (s fixedState) Write(_ context.Context, w io.Writer) error {
	_, err := w.Write(s)
	return err
}

func (fixedState) Close() {}

func TestAnyOneBadBlockIsMendedAndTwoAreNoticed(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	cfg := Config{
		Disk: store.NewDisk(vfs.Default), Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		Era: Era{Members: []ed25519.PublicKey{public}, Signers: 1}, Key: key, SyncState: func() {}, Kept: func(Claim) {},
	}
	state := make(fixedState, 3*blockSize)
	rand.Read(state)
	s := Open(cfg, 0, 0)
	s.writeDraft(t.Context(), savepoint{7, state})
	s.tend()
	sound, err := os.ReadFile(s.path(keptName))
	if err != nil {
		t.Fatal(err)
	}
	mendedAfter := func(flips ...int) bool {
		data := bytes.Clone(sound)
		for _, at := range flips {
			data[at] ^= 1
		}
		if err := os.WriteFile(s.path(keptName), data, 0o600); err != nil {
			t.Fatal(err)
		}
		s := Open(cfg, 7, 7)
		s.Scrub(t.Context(), func(int) {})
		s.Mend()
		data, _ = os.ReadFile(s.path(keptName))
		if kept := s.Kept().Index == 7; kept != bytes.Equal(data, sound) {
			t.Errorf("after flips at %v, the snapshot is kept: %v", flips, kept)
		}
		return s.Kept().Index == 7
	}
	for _, at := range []int{0, 60, proofSize, blockSize, 2*blockSize - 1, len(sound) - 1} {
		if !mendedAfter(at) {
			t.Errorf("a flip at %d of %d is not mended", at, len(sound))
		}
	}
	if mendedAfter(blockSize, 2*blockSize) {
		t.Error("two bad blocks are taken for mended")
	}
}
