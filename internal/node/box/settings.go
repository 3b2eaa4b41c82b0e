package box

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// settings keeps what the latest known settings mean to this box.
type settings struct {
	self ed25519.PublicKey

	mu     sync.Mutex // for those who change it
	roster genesis.Roster
	boxes  *boxclient.Client
	latest atomic.Pointer[listing]
}

type listing struct {
	number uint64
	// keeper is 0 if no shard has this box.
	shard, keeper uint32
	roles         map[string]role
}

func newSettings(g *genesis.Genesis, identity ed25519.PrivateKey) *settings {
	s := &settings{roster: g.Roster(), self: keyfile.Public(identity)}
	s.list(g.Charter().GetSettingsNumber(), g.Settings)
	return s
}

// enter begins again from the first settings of g's era.
func (s *settings) enter(g *genesis.Genesis, boxes *boxclient.Client) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.roster, s.boxes = g.Roster(), boxes
	s.list(g.Charter().GetSettingsNumber(), g.Settings)
}

func (s *settings) now() *listing { return s.latest.Load() }

// take passes over settings that are no later than those that it has, as a box that is catching up reads them.
func (s *settings) take(settings evidence.Settings) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if settings.Number > s.now().number {
		s.boxes.SetSettings(settings.Settings)
		s.list(settings.Number, settings.Settings)
	}
}

func (s *settings) list(number uint64, settings genesis.Settings) {
	next := &listing{number: number, roles: map[string]role{}}
	for _, key := range s.roster.BoxKeys(genesis.Shard{}) { // which are the replicas' own
		next.roles[string(key)] = replica
	}
	for number, shard := range settings.AllShards() {
		keys := s.roster.BoxKeys(shard)
		if at := slices.IndexFunc(keys, func(key []byte) bool { return bytes.Equal(key, s.self) }); at >= 0 {
			next.shard, next.keeper = uint32(number), uint32(at+1)
			for _, key := range keys {
				next.roles[string(key)] = peer
			}
		}
	}
	if next.keeper == 0 { // it may have left, and its successor has much to copy
		for _, shard := range settings.AllShards() {
			for _, key := range s.roster.BoxKeys(shard) {
				next.roles[string(key)] = peer
			}
		}
	}
	for _, listed := range settings.Gateways {
		next.roles[string(listed.Key)] = gateway
	}
	s.latest.Store(next)
}

// learn takes the settings that Q replicas say are in force. The log then brings each change.
func (s *settings) learn(ctx context.Context, ledger *ledgerclient.Client, network *evidence.Network) error {
	ctx, cancel := context.WithTimeout(ctx, intake.W)
	defer cancel()
	challenge := make([]byte, records.ChallengeSize)
	rand.Read(challenge)
	response, err := ledger.SignedSettings(ctx, network, challenge)
	if err != nil {
		return err
	}
	inForce, err := network.Settings(response.Proof)
	if err == nil {
		s.take(inForce)
	}
	return err
}
