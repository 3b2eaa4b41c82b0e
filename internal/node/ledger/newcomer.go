package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// prepareStart finds beforehand what would keep a newcomer from starting in its era, or that era from opening.
func (u *unseated) prepareStart(ctx context.Context) error {
	if u.eras.Own().Roster().Seat(keyfile.Public(u.identity)) >= 0 {
		return errors.New("it has a seat already, and lacks the secrets to take it and be level")
	}
	select {
	case u.preparing <- struct{}{}:
		defer func() { <-u.preparing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	known, err := u.eras.With(u.awaited.Records...)
	if err != nil {
		return err
	}
	networks := []*genesis.Genesis{u.awaited.To}
	for _, e := range known.All() {
		networks = append(networks, e.Network)
	}
	_, err = u.cfg.barredKeys(networks)
	if err = cmp.Or(err, u.cfg.checkAccounts(), durable.MkdirAll(u.cfg.DataDir)); err != nil {
		return err
	}
	probe := filepath.Join(u.cfg.DataDir, "probe")
	if err := cmp.Or(durable.WriteFile(probe, []byte{0}, 0o600), os.Remove(probe)); err != nil {
		return err
	}
	folders, founds := u.cfg.home().Marks(), u.awaited.BeginsAsFounder(keyfile.Public(u.identity))
	settings := u.cfg.home().ReplicaConfig(u.awaited.To, u.identity)
	settings.Logger = u.cfg.Log
	if folders.HasData() {
		if err := replica.CheckFolder(settings); err != nil && (founds || !isPredecessors(settings, u.awaited.From, u.awaited.To)) {
			return fmt.Errorf("%w; give the newcomer an empty data folder", err)
		}
	}
	if founds && (folders.Marked() || !folders.HasData()) {
		return u.stampAgain(ctx)
	}
	return nil
}

// stampAgain is for folders that were copied or emptied after the ceremony, and would count as a lost disk.
// If the era has not begun by now, the replica has promised nothing that they could lack.
func (u *unseated) stampAgain(ctx context.Context) error {
	if err := u.awaited.CheckPending(ctx, u.dialer(), u.nextRoster()); err != nil {
		return fmt.Errorf(`its folders are not those that "handover join" made, so it must first hear from the present replicas: %w`, err)
	}
	if err := u.cfg.home().Stamp(u.awaited.To, u.identity); err != nil {
		return err
	}
	return u.cfg.home().Marks().Settle()
}

func (u *unseated) dialer() transport.Dialer {
	return transport.Dialer{Identity: u.identity, Proxy: u.cfg.Proxy, Network: u.cfg.Network}
}

// nextRoster has the addresses at which a newcomer reaches the replicas of its era.
func (u *unseated) nextRoster() []genesis.Replica { return u.cfg.located(u.awaited.To.Replicas) }

// located returns a roster with the addresses of the settings, if those are for one of its size.
func (cfg Config) located(roster []genesis.Replica) []genesis.Replica {
	roster = slices.Clone(roster)
	if len(cfg.Ledgers) == len(roster) {
		for seat, address := range cfg.Ledgers {
			roster[seat].Address = cmp.Or(address, roster[seat].Address)
		}
	}
	return roster
}
