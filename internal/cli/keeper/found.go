package keeper

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Found is [ceremony.Found], and adds shards whose boxes run apart to any that g has. Each is given by the addresses of
// its boxes, in the replicas' order. The boxes' keys go in dir/box-N/keys, with N counting from 1 through all the shards.
func Found(dir string, g *genesis.Genesis, replicas []string, shards [][]string) error {
	keepers := ceremony.NewKeys(len(replicas))
	var identities []ed25519.PrivateKey
	for _, addresses := range shards {
		if len(addresses) != len(replicas) {
			return fmt.Errorf("a shard needs a box for each of the %d replicas, and one has %d", len(replicas), len(addresses))
		}
		var shard genesis.Shard
		for i, identity := range ceremony.NewKeys(len(addresses)) {
			shard.Boxes = append(shard.Boxes, genesis.NewBox(keepers[i], len(g.Shards), keyfile.Public(identity), addresses[i]))
			identities = append(identities, identity)
		}
		g.Shards = append(g.Shards, shard)
	}
	if err := ceremony.FoundFor(keepers, dir, g, replicas); err != nil {
		return err
	}
	for i, identity := range identities {
		keys := filepath.Join(dir, fmt.Sprint("box-", i+1), "keys")
		if err := durable.MkdirAll(keys); err != nil {
			return err
		}
		if err := keyfile.Write(filepath.Join(keys, identityFile), identity); err != nil {
			return err
		}
	}
	return nil
}

// ParseFunds reads the opening balances of --fund.
func ParseFunds(funds []string) ([]genesis.Account, error) {
	var accounts []genesis.Account
	for _, fund := range funds {
		keyText, amountText, _ := strings.Cut(fund, "=")
		key, err := keyfile.ParsePublic(keyText)
		if err != nil {
			return nil, fmt.Errorf("--fund: %w", err)
		}
		amount, err := strconv.ParseUint(amountText, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("--fund %s: want KEY=AMOUNT, with a whole amount", fund)
		}
		accounts = append(accounts, genesis.Account{Key: genesis.Hex(key), Balance: amount})
	}
	return accounts, nil
}
