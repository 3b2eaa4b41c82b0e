package genesis

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// maxCharterMs leaves the polls that are numbered on from a charter's time below 2^53.
const maxCharterMs = 1 << 48

// A laterEra is what [Genesis.Under] adds to a genesis.
type laterEra struct {
	origin  *Genesis
	charter *api.Charter
	id      [32]byte
}

// CharterID returns the id of the era that a charter begins.
func CharterID(charter *api.Charter) [32]byte {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(charter) // Under refuses one that cannot be encoded
	return sha256.Sum256(encoded)
}

// Under returns the network as a charter has it: with that charter's replicas, signers, beacon
// and settings. Whatever is built on the result signs and verifies in that era. Its id and
// its file stay those of the genesis. Under checks no signature; package era does.
func (g *Genesis) Under(charter *api.Charter) (*Genesis, error) {
	if err := g.checkCharter(charter); err != nil {
		return nil, fmt.Errorf("invalid charter: %w", err)
	}
	settings, err := ParseSettings(charter.Settings)
	if err != nil {
		return nil, fmt.Errorf("invalid charter: %w", err)
	}
	next := *g.Origin()
	next.Signers, next.BeaconKey, next.Settings, next.Replicas = int(charter.Signers), charter.BeaconKey, settings, nil
	for _, seat := range charter.Seats {
		next.Replicas = append(next.Replicas, Replica{Key: seat.GetKey(), Keeper: seat.GetKeeper(), BeaconKey: seat.GetBeaconKey(), Address: seat.GetAddress()})
	}
	next.Edition = max(next.Edition, BoxEdition)
	if err := next.Check(); err != nil {
		return nil, fmt.Errorf("invalid charter: %w", err)
	}
	next.era = &laterEra{origin: g.Origin(), charter: charter, id: CharterID(charter)}
	return &next, nil
}

func (g *Genesis) checkCharter(charter *api.Charter) error {
	if _, err := proto.Marshal(charter); err != nil {
		return errors.New("it has text that is not UTF-8")
	}
	network, isLoss := g.ID(), charter.GetCause() == api.Charter_CAUSE_LOSS
	switch {
	case !bytes.Equal(charter.GetNetwork(), network[:]):
		return errors.New("it is for another network")
	case charter.TimeMs <= 0 || charter.TimeMs >= maxCharterMs:
		return errors.New("its time is out of range")
	case !isLoss && charter.Cause != api.Charter_CAUSE_HANDOVER:
		return errors.New("its cause is neither a handover nor a loss")
	case isLoss && (len(charter.LogRoot) != sha256.Size || charter.SettingsNumber != uint64(charter.TimeMs)):
		return errors.New("a loss names the root of a log, and numbers its settings by its time")
	case !isLoss && (len(charter.LogRoot) != 0 || charter.LogSize != 0):
		return errors.New("a handover names no log")
	}
	return nil
}

// Origin returns the network as it was founded.
func (g *Genesis) Origin() *Genesis {
	if g.era == nil {
		return g
	}
	return g.era.origin
}

// Charter returns that of g's era, which must not be changed, or nil in era 0.
func (g *Genesis) Charter() *api.Charter {
	if g.era == nil {
		return nil
	}
	return g.era.charter
}

// EraID returns the id of g's era. In era 0 that is [Genesis.ID], so keep the result.
func (g *Genesis) EraID() [32]byte {
	if g.era == nil {
		return g.ID()
	}
	return g.era.id
}

// Handover returns the charter that seats a roster, with the settings that follow those of some number.
func (g *Genesis) Handover(timeMs int64, roster Roster, settings Settings, lastSettings uint64) *api.Charter {
	charter := g.draft(api.Charter_CAUSE_HANDOVER, timeMs, roster, settings)
	charter.SettingsNumber = lastSettings + 1
	return charter
}

// Loss returns the charter under which a roster goes on from a copy of the log.
func (g *Genesis) Loss(timeMs int64, roster Roster, settings Settings, logSize uint64, logRoot [32]byte) *api.Charter {
	charter := g.draft(api.Charter_CAUSE_LOSS, timeMs, roster, settings)
	charter.SettingsNumber, charter.LogSize, charter.LogRoot = uint64(timeMs), logSize, logRoot[:]
	return charter
}

func (g *Genesis) draft(cause api.Charter_Cause, timeMs int64, roster Roster, settings Settings) *api.Charter {
	network := g.ID()
	charter := &api.Charter{Network: network[:], TimeMs: timeMs, Cause: cause, Signers: uint32(roster.Signers), BeaconKey: roster.BeaconKey, Settings: settings.Text()}
	for _, replica := range roster.Replicas {
		charter.Seats = append(charter.Seats, &api.Charter_Seat{Key: replica.Key, Keeper: replica.Keeper, BeaconKey: replica.BeaconKey, Address: replica.Address})
	}
	return charter
}
