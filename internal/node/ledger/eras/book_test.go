package eras

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/era/eratest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// newLoss returns a network, and the command and the record of a loss of its whole log.
func newLoss() (*genesis.Genesis, *rulespb.Charter, *api.LogProof) {
	g, roster := genesis.New("test", "toy"), eratest.Roster(1, 2, 0, 1, 2)
	g.Signers, g.Replicas, g.BeaconKey = roster.Signers, roster.Replicas, roster.BeaconKey
	signed := eratest.Signed(g.Loss(1000, roster, g.Settings, 0, [32]byte{}), 0, 1)
	_, record := eratest.Begin(g, new(checkpointtest.Log), signed)
	return g, &rulespb.Charter{Era: signed}, record
}

// A folder in the place of a file fails the step that writes it, as a crash there would.
func TestTheEraAndTheFloorChangeTogetherOrNotAtAll(t *testing.T) {
	g, command, record := newLoss()
	signed, next := floor.Contents{Head: tlog.Tree{N: 9}, Entry: 20}, genesis.CharterID(command.Era.Charter)
	for file, move := range map[string]func(*Book) error{
		CharterName: func(b *Book) error { return b.Adopt(command, floor.Contents{}) },
		RecordsName: func(b *Book) error {
			passage, _ := b.Take(record)
			return b.Enter(passage)
		},
	} {
		for _, blocked := range []string{fmt.Sprintf("%s.%x", floor.Name, next), file, floor.Name} {
			dir := t.TempDir()
			book, err := Open(g, dir)
			if err := errors.Join(err, os.MkdirAll(filepath.Join(dir, blocked, "in the way"), 0o700)); err != nil {
				t.Fatal(err)
			}
			if move(book) == nil {
				t.Fatalf("%s was written", blocked)
			}
			if err := errors.Join(os.RemoveAll(filepath.Join(dir, blocked)), floor.Replace(dir, signed)); err != nil {
				t.Fatal(err)
			}
			if book, err = Open(g, dir); err != nil {
				t.Fatal(err)
			}
			found, err := floor.ReadAll(dir)
			if want := blocked == floor.Name; err != nil || (book.Own().EraID() == next) != want || (found != signed) != want {
				t.Errorf("after a crash at %s, the era is %s and the floor %+v (%v)", blocked, Name(book.Own().EraID()), found, err)
			}
		}
	}
}

func FuzzOpen(f *testing.F) {
	g, command, record := newLoss()
	records, _ := protojson.Marshal(&api.GetErasResponse{Records: []*api.LogProof{record}})
	charter, _ := protojson.Marshal(command)
	f.Add(records, []byte("{}"))
	f.Add([]byte("{}"), charter)
	f.Fuzz(func(t *testing.T, records, charter []byte) {
		dir := t.TempDir()
		if err := errors.Join(os.WriteFile(filepath.Join(dir, RecordsName), records, 0o600), os.WriteFile(filepath.Join(dir, CharterName), charter, 0o600)); err != nil {
			t.Fatal(err)
		}
		if book, err := Open(g, dir); err == nil && book.Own().EraID() != g.ID() && book.Own().EraID() != genesis.CharterID(command.Era.Charter) {
			t.Errorf("the replica is in an era that no keeper signed: %v", book.Own().Charter())
		}
	})
}
