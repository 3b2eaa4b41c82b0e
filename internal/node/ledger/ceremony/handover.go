package ceremony

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// JoinHandover is [Founder.Join] for a running network's next roster. It needs no replica to stop.
// The Genesis of its progress is the network under the charter, which it writes into the folder.
func (f Founder) JoinHandover(g *genesis.Genesis) (progress Progress, err error) {
	plan, err := handover.Read(filepath.Join(f.Folder, handover.PlanName))
	if err != nil {
		return progress, err
	}
	if progress.Plan, err = plan.Ceremony(g); err != nil {
		return progress, err
	}
	if f.Keeper, err = f.keeperIn(g, plan); err != nil {
		return progress, err
	}
	// Each plan has its own secrets, so one that is given up spoils no other.
	name := eras.Name(plan.ID())
	files := ceremonyFiles{seed: "handover-" + name + ".key", dealt: "handover-" + name + ".dealt", share: "beacon-" + name + ".key"}
	made, identity, err := f.hold(&progress, files)
	if made == nil || err != nil {
		return progress, err
	}
	change, err := plan.Complete(g, made.Roster())
	if err != nil {
		return progress, err
	}
	if err := f.agree(change, identity); err != nil {
		return progress, err
	}
	progress.Genesis = change.To
	return progress, f.eraseSeed(files)
}

// keeperIn checks that the keys folder suits the seat, and returns its keeper's key.
func (f Founder) keeperIn(g *genesis.Genesis, plan handover.Paper) (ed25519.PublicKey, error) {
	present, err := plan.Present(g)
	if err != nil {
		return nil, err
	}
	seats := plan.Era.Charter.Seats
	if f.Number < 1 || f.Number > len(seats) {
		return nil, fmt.Errorf("the plan has replicas 1 to %d, and no replica %d", len(seats), f.Number)
	}
	has := 0 // the number of the replica whose keys these are
	if identity, err := keyfile.Read(f.home().Path(home.IdentityFile)); err == nil {
		has = present.Roster().Seat(keyfile.Public(identity)) + 1
	} else if home.IsUnread(err) {
		return nil, err
	}
	switch seat := seats[f.Number-1]; {
	case len(seat.GetKey()) > 0 && has != f.Number:
		return nil, fmt.Errorf("replica %d stays, and %s does not have its key", f.Number, f.KeysDir)
	case len(seat.GetKey()) == 0 && (has != 0 || f.home().Has(floor.Name)):
		return nil, fmt.Errorf("replica %d is new, and needs a keys folder that no replica has used", f.Number)
	case f.Keeper != nil:
		return f.Keeper, nil
	case len(seat.GetKeeper()) == 0:
		return nil, errors.New("a newcomer must give its keeper's key")
	default:
		return seat.Keeper, nil
	}
}

// agree leaves the replica able to say that it is ready for the charter.
func (f Founder) agree(change handover.Change, identity ed25519.PrivateKey) error {
	if change.BeginsAsFounder(keyfile.Public(identity)) {
		if err := f.home().Stamp(change.To, identity); err != nil {
			return err
		}
	}
	path := filepath.Join(f.Folder, handover.CharterName)
	if !home.Exists(path) {
		if err := change.Write(path); err != nil {
			return err
		}
	} else if found, err := handover.Read(path); err != nil || found.ID() != change.ID() {
		return cmp.Or(err, fmt.Errorf("%s is there already, and differs", path))
	}
	return change.Write(f.home().Path(home.AgreedFile))
}
