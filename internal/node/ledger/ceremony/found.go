// Package ceremony is what keepers do to a replica's folders with their own commands: to found a network, to
// join a handover, and to reset a ledger that has stopped. None of it needs a running replica.
package ceremony

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"path/filepath"

	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/protocol/founding"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const (
	planFile    = "plan.json"
	genesisFile = "genesis.json"
)

// Plan begins the founding of a network with g's rules and one replica at each
// address. It writes the plan into a folder, for each keeper's [Founder].
func Plan(folder string, g *genesis.Genesis, addresses []string) error {
	plan := *g
	plan.Signers, plan.Replicas = cmp.Or(g.Signers, genesis.Majority(len(addresses))), nil
	for _, address := range addresses {
		plan.Replicas = append(plan.Replicas, genesis.Replica{Address: address})
	}
	if err := founding.CheckPlan(&plan); err != nil {
		return err
	}
	path := filepath.Join(folder, planFile)
	if home.Exists(path) {
		return fmt.Errorf("%s is in the way: a network is founded only once", path)
	}
	if err := durable.MkdirAll(folder); err != nil {
		return err
	}
	return durable.CreateFile(path, plan.Marshal(), 0o644)
}

func readPlan(folder string) (*genesis.Genesis, error) {
	plan, path := new(genesis.Genesis), filepath.Join(folder, planFile)
	if err := readJSON(path, plan); err != nil {
		return nil, fmt.Errorf("reading the plan: %w", err)
	}
	return plan, nil
}

// Found plays every keeper's part on this one machine, which therefore sees every
// secret. It gives g its replicas and keys, and writes dir/genesis.json and, for
// each N from 1, dir/replica-N with keys, data and keeper.key. It overwrites nothing.
func Found(dir string, g *genesis.Genesis, addresses []string) error {
	return FoundFor(NewKeys(len(addresses)), dir, g, addresses)
}

// NewKeys makes so many keys, and writes none.
func NewKeys(count int) []ed25519.PrivateKey {
	keys := make([]ed25519.PrivateKey, count)
	for i := range keys {
		_, keys[i], _ = ed25519.GenerateKey(nil) // the system's randomness never fails
	}
	return keys
}

// FoundFor is [Found] for keepers whose keys have been made, and so can have signed g's boxes.
func FoundFor(keepers []ed25519.PrivateKey, dir string, g *genesis.Genesis, addresses []string) error {
	folder := filepath.Join(dir, "founding")
	if err := Plan(folder, g, addresses); err != nil {
		return err
	}
	founders := make([]Founder, len(addresses))
	for i := range founders {
		home := filepath.Join(dir, fmt.Sprint("replica-", i+1))
		if err := durable.MkdirAll(home); err != nil {
			return err
		}
		if err := keyfile.Write(filepath.Join(home, "keeper.key"), keepers[i]); err != nil {
			return err
		}
		founders[i] = Founder{folder, i + 1, keyfile.Public(keepers[i]), filepath.Join(home, "keys"), filepath.Join(home, "data")}
	}

	// Each takes its turn until it has finished, which is by its third.
	for len(founders) > 0 {
		progress, err := founders[0].Join()
		if err != nil {
			return err
		}
		if progress.Genesis == nil {
			founders = append(founders, founders[0])
		} else {
			*g = *progress.Genesis
		}
		founders = founders[1:]
	}
	// Last, so that a folder with a genesis file is complete.
	return durable.CreateFile(filepath.Join(dir, genesisFile), g.Marshal(), 0o644)
}
