package organiser

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A membership is the setting "network".
type membership struct {
	Genesis  []byte   `json:"genesis"`
	Gateways []string `json:"gateways"`
	// Seed is the account's secret key.
	Seed []byte `json:"seed"`
}

// A Network is what an organiser is shown of one.
type Network struct {
	Name string `json:"name"`
	ID   string `json:"id"`
	// Toy networks are for tests. Anyone can read their ballots.
	Toy         bool   `json:"toy"`
	RetentionMs int64  `json:"retention_ms"`
	Account     string `json:"account,omitempty"`
}

func describe(g *client.Genesis) *Network {
	id := g.ID()
	return &Network{Name: g.Name, ID: hex.EncodeToString(id[:]), Toy: g.Profile == "toy", RetentionMs: g.RetentionMs}
}

// LookUp says which network is at an address, so that a person can compare its id with one that they trust.
func LookUp(ctx context.Context, address string) (*Network, error) {
	g, _, err := fetchGenesis(ctx, address)
	if err != nil {
		return nil, err
	}
	return describe(g), nil
}

func fetchGenesis(ctx context.Context, address string) (g *client.Genesis, url string, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	scheme, rest, hasScheme := strings.Cut(strings.TrimSpace(address), "://")
	if !hasScheme {
		scheme, rest = "https", scheme
	}
	site, _, _ := strings.Cut(rest, "/") // people paste the address of any of its pages
	url = scheme + "://" + site
	g, err = client.FetchGenesis(ctx, url)
	if err != nil {
		return nil, "", problemf("No Quorumglass network answers at %s. Check the address and your connection.", url)
	}
	return g, url, nil
}

// Join makes the desk an account on the network at an address, which must have this id.
// Joining the same network again only adds the address.
func (d *Desk) Join(ctx context.Context, address, id string) error {
	g, url, err := fetchGenesis(ctx, address)
	if err != nil {
		return err
	}
	if describe(g).ID != id {
		return problemf("The network at %s has another fingerprint than the one that you were shown. Check the address.", url)
	}
	defer d.disconnect()
	return d.db.Transact(func(tx *store.Tables) error {
		m := membership{Genesis: g.Marshal(), Seed: make([]byte, ed25519.SeedSize)}
		rand.Read(m.Seed)
		if err := tx.Settings.Get("network", &m); err != nil {
			return err
		}
		joined, err := client.ParseGenesis(m.Genesis)
		if err != nil || joined.ID() != g.ID() {
			return Problem("This console belongs to another network. For a second network, start one with --dir and a new folder.")
		}
		m.Gateways = append(m.Gateways, url)
		for _, gateway := range g.Gateways {
			m.Gateways = append(m.Gateways, gateway.URL)
		}
		slices.Sort(m.Gateways)
		m.Gateways = slices.Compact(m.Gateways)
		return tx.Settings.Put("network", m)
	})
}

const errNotJoined = Problem("Join a network first.")

// connect must not be called within a transaction.
func (d *Desk) connect() (*client.Client, error) {
	if d.config.Client != nil {
		return d.config.Client, nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.client != nil {
		return d.client, nil
	}
	m, err := d.membership()
	if err != nil {
		return nil, err
	}
	g, err := client.ParseGenesis(m.Genesis)
	if err != nil {
		return nil, err
	}
	d.client, err = client.New(client.Config{Genesis: g, Gateways: m.Gateways})
	return d.client, err
}

func (d *Desk) disconnect() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.client = nil
}

func (d *Desk) membership() (m membership, err error) {
	err = d.db.Settings.Get("network", &m)
	if err == nil && len(m.Seed) != ed25519.SeedSize {
		err = errNotJoined
	}
	return m, err
}

func hasAccount(tx *store.Tables) bool {
	var m membership
	return tx.Settings.Get("network", &m) == nil && m.Seed != nil
}

// account returns a client, and the key that pays for polls.
func (d *Desk) account() (*client.Client, ed25519.PrivateKey, error) {
	m, err := d.membership()
	if err != nil {
		return nil, nil, err
	}
	c, err := d.connect()
	return c, ed25519.NewKeyFromSeed(m.Seed), err
}

// Network returns nil until one is joined.
func (d *Desk) Network() (*Network, error) {
	c, key, err := d.account()
	if err == errNotJoined {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	network := describe(c.Genesis())
	network.Account = hex.EncodeToString(keyfile.Public(key))
	return network, nil
}

// Balance asks the network what the account holds.
func (d *Desk) Balance(ctx context.Context) (uint64, error) {
	c, key, err := d.account()
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return c.Balance(ctx, keyfile.Public(key))
}
