package ceremony

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/protocol/founding"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// These are in the keys folder only while a founding is under way.
const (
	seedFile = "founding.key"
	// dealtFile has the hash of the one set of cards that the replica deals to.
	dealtFile = "founding.dealt"
)

// ErrFounded refuses to take part in a founding with keys that have finished one.
// A blank data folder of theirs is a lost one, and must never be stamped as new.
var ErrFounded = errors.New("these keys have already founded a network")

// A Founder is one keeper's part in founding a network, on the replica's own machine.
type Founder struct {
	// Folder holds the plan and the other files that keepers pass on. None is secret.
	Folder string
	// Number is the replica's place in the plan, from 1.
	Number int
	// Keeper is the public half of the keeper's offline key.
	Keeper           ed25519.PublicKey
	KeysDir, DataDir string
}

func (f Founder) home() home.Home { return home.At(f.KeysDir, f.DataDir) }

// Progress is how far a founding has come. The names are of files in its folder.
type Progress struct {
	// Plan is what the keeper is agreeing to.
	Plan *genesis.Genesis
	// Wrote is what must now reach every other keeper, and Awaits what must come from them.
	Wrote, Awaits []string
	// Genesis is set once the replica is ready to run.
	Genesis *genesis.Genesis
}

// ceremonyFiles are the names, in the keys folder, of one ceremony's secrets.
type ceremonyFiles struct{ seed, dealt, share string }

// Join goes as far as the files in the folder allow. Call it again when more have come.
func (f Founder) Join() (progress Progress, err error) {
	progress.Plan, err = readPlan(f.Folder)
	if err != nil {
		return progress, err
	}
	files := ceremonyFiles{seed: seedFile, dealt: dealtFile, share: home.BeaconKeyFile}
	g, identity, err := f.hold(&progress, files)
	if g == nil || err != nil {
		return progress, err
	}
	if err := placeOnce(filepath.Join(f.Folder, genesisFile), g.Marshal(), 0o644); err != nil {
		return progress, err
	}
	progress.Genesis = g
	if err := f.home().Stamp(g, identity); err != nil {
		return progress, err
	}
	return progress, f.eraseSeed(files)
}

// hold plays the rounds of a ceremony that it can. After the last it writes the share, and returns the plan with its keys.
func (f Founder) hold(progress *Progress, files ceremonyFiles) (*genesis.Genesis, ed25519.PrivateKey, error) {
	party, identity, err := f.party(progress.Plan, files)
	if err != nil {
		return nil, nil, err
	}
	cards, err := exchange(f, progress, "card", party.Card())
	if cards == nil {
		return nil, nil, err
	}
	deal, err := party.Deal(cards)
	if err != nil {
		return nil, nil, err
	}
	if err := placeOnce(f.home().Path(files.dealt), deal.Cards, 0o600); err != nil {
		return nil, nil, fmt.Errorf("this replica has dealt to other cards, and cannot deal again: %w", err)
	}
	deals, err := exchange(f, progress, "deal", deal)
	if deals == nil {
		return nil, nil, err
	}
	g, share, err := party.Finish(cards, deals)
	if err != nil {
		return nil, nil, err
	}
	return g, identity, f.home().WriteBeaconShare(files.share, share)
}

// party makes the replica's secrets, or finds those of an earlier round.
func (f Founder) party(plan *genesis.Genesis, files ceremonyFiles) (*founding.Party, ed25519.PrivateKey, error) {
	// Keys that have been through a handover may no longer have their founding's share.
	finished := f.home().Has(files.share) || (files.share == home.BeaconKeyFile && f.home().Has(home.AgreedFile))
	if finished && !f.home().Has(files.seed) {
		return nil, nil, fmt.Errorf("%s: %w", f.KeysDir, ErrFounded)
	}
	if err := durable.MkdirAll(f.KeysDir); err != nil {
		return nil, nil, err
	}
	identity, err := readOrGenerate(f.home().Path(home.IdentityFile))
	if err != nil {
		return nil, nil, err
	}
	seed, err := readOrGenerate(f.home().Path(files.seed))
	if err != nil {
		return nil, nil, err
	}
	party, err := founding.NewParty(plan, f.Number-1, identity, f.Keeper, seed.Seed())
	return party, identity, err
}

// eraseSeed ends a ceremony. With the seed, the sealed values in the public deals could be opened, and the folder stamped again.
func (f Founder) eraseSeed(files ceremonyFiles) error {
	return f.home().Erase(f.home().Path(files.seed), f.home().Path(files.dealt))
}

// exchange writes this replica's file of a round, unless it is there, and returns
// everybody's once they all are.
func exchange[T any](f Founder, progress *Progress, kind string, own T) ([]T, error) {
	all := make([]T, len(progress.Plan.Replicas))
	for i := range all {
		name := fmt.Sprintf("%s-%d.json", kind, i+1)
		path := filepath.Join(f.Folder, name)
		var err error
		switch {
		case home.Exists(path):
			err = readJSON(path, &all[i])
		case i+1 == f.Number:
			all[i], progress.Wrote = own, append(progress.Wrote, name)
			err = writeJSON(path, own)
		default:
			progress.Awaits = append(progress.Awaits, name)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if len(progress.Awaits) > 0 {
		return nil, nil
	}
	return all, nil
}

func readOrGenerate(path string) (ed25519.PrivateKey, error) {
	if home.Exists(path) {
		return keyfile.Read(path)
	}
	return keyfile.Generate(path)
}

// placeOnce creates a file, or checks that the one that is there is the same.
func placeOnce(path string, data []byte, perm fs.FileMode) error {
	if !home.Exists(path) {
		return durable.CreateFile(path, data, perm)
	}
	found, err := os.ReadFile(path)
	if err == nil && !bytes.Equal(found, data) {
		return fmt.Errorf("%s is there already, and differs", path)
	}
	return err
}

func readJSON(path string, value any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(value)
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return durable.CreateFile(path, append(text, '\n'), 0o644)
}
