package handover_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// keepers have founded a network of four, which does not run.
type keepers struct {
	dir string
	g   *genesis.Genesis
}

func found(t testing.TB) keepers {
	k := keepers{t.TempDir(), genesis.New("test", "toy")}
	must(0, ceremony.Found(k.dir, k.g, []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4"}))
	must(0, os.Mkdir(k.path(5, ""), 0o700))
	must(keyfile.Generate(k.path(5, "keeper.key")))
	return k
}

func (k keepers) path(machine int, name string) string {
	return filepath.Join(k.dir, fmt.Sprint("replica-", machine), name)
}

func (k keepers) key(machine int) ed25519.PrivateKey {
	return must(keyfile.Read(k.path(machine, "keeper.key")))
}

func (k keepers) plan(signers int, seats ...int) (handover.Paper, error) {
	wish := handover.Wish{Signers: signers, Newcomers: map[int]handover.Newcomer{}}
	for _, number := range seats {
		wish.Newcomers[number] = handover.Newcomer{Address: fmt.Sprint("127.0.0.2:", 10+number)}
	}
	return handover.Plan(must(era.NewChain(k.g)), evidence.Settings{Settings: k.g.Settings}, wish, time.Now())
}

func (k keepers) folder(t testing.TB) string {
	folder := t.TempDir()
	must(0, must(k.plan(0, 2)).Write(filepath.Join(folder, handover.PlanName)))
	return folder
}

func (k keepers) join(folder string, number, machine int) (ceremony.Progress, error) {
	return ceremony.Founder{Folder: folder, Number: number, Keeper: keyfile.Public(k.key(machine)), KeysDir: k.path(machine, "keys"), DataDir: k.path(machine, "data")}.JoinHandover(k.g)
}

// charter gives seat 2 to the fifth machine, and returns the file's path.
func (k keepers) charter(t testing.TB) string {
	folder := k.folder(t)
	for range 3 {
		for seat, machine := range []int{1, 5, 3, 4} {
			if _, err := k.join(folder, seat+1, machine); err != nil && !errors.Is(err, ceremony.ErrFounded) {
				t.Fatal(err)
			}
		}
	}
	return filepath.Join(folder, handover.CharterName)
}

func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want an error with %q", err, words)
	}
}

func TestPlansThatAreRefused(t *testing.T) {
	k := found(t)
	for words, seats := range map[string][]int{"at most 1 may go": {1, 2}, "no seat 6": {6}, "no seat 0": {0}, "invalid plan": {5, 6, 7, 8}} {
		_, err := k.plan(0, seats...)
		wantError(t, err, words)
	}
	_, err := k.plan(2, 1)
	wantError(t, err, "invalid plan")
}

func TestEachKeeperJoinsOnlyInItsOwnSeat(t *testing.T) {
	k := found(t)
	folder := k.folder(t)
	_, err := k.join(folder, 1, 3)
	wantError(t, err, "does not have its key")
	_, err = k.join(folder, 2, 2)
	wantError(t, err, "no replica has used")
	_, err = k.join(folder, 5, 5)
	wantError(t, err, "no replica 5")
}

func TestACeremonyThatIsGivenUpSpoilsNoOther(t *testing.T) {
	k := found(t)
	first := must(handover.Read(k.charter(t)))
	must(k.join(k.folder(t), 1, 1))
	if second := must(must(handover.Read(k.charter(t))).Open(k.g)); string(second.To.BeaconKey) == string(first.Era.Charter.BeaconKey) {
		t.Error("two ceremonies made one key")
	}
}

func TestACharterTakesQPresentKeepers(t *testing.T) {
	k := found(t)
	path := k.charter(t)
	var copies []string
	for _, machine := range []int{1, 3, 3, 4} {
		change := must(must(handover.Read(path)).Open(k.g))
		wantError(t, change.Sign(k.key(5)), "present keepers")
		copies = append(copies, filepath.Join(t.TempDir(), "copy.json"))
		must(0, errors.Join(change.Sign(k.key(machine)), change.Write(copies[len(copies)-1])))
	}
	short := must(must(handover.Read(copies[:3]...)).Open(k.g))
	if _, err := short.Submit(t.Context(), transport.Dialer{Network: memnet.New(0).NewHost().Dial}, nil); !errors.Is(err, era.ErrUnsigned) {
		t.Errorf("with two keepers: %v", err)
	}
	if err := era.CheckSigned(must(handover.Read(copies...)).Era, k.g.Roster()); err != nil {
		t.Errorf("with three: %v", err)
	}
	_, err := handover.Read(path, k.charter(t))
	wantError(t, err, "different charters")
	_, err = short.Open(found(t).g)
	wantError(t, err, "another network")
}

func TestARosterDoesNotShrink(t *testing.T) {
	k := found(t)
	roster := k.g.Roster()
	roster.Replicas = roster.Replicas[:3]
	_, err := handover.NewPaper(k.g.Handover(1, roster, k.g.Settings, 0), nil).Open(k.g)
	wantError(t, err, "needs a successor")
}

func FuzzPaper(f *testing.F) {
	k := found(f)
	f.Add(must(os.ReadFile(k.charter(f))))
	f.Add(must(os.ReadFile(filepath.Join(k.folder(f), handover.PlanName))))
	f.Fuzz(func(t *testing.T, text []byte) {
		paper, err := handover.Parse(text)
		if err != nil {
			return
		}
		_, _ = paper.Ceremony(k.g)
		if change, err := paper.Open(k.g); err == nil && change.To.EraID() != paper.ID() {
			t.Error("the charter begins another era than its own")
		}
	})
}
