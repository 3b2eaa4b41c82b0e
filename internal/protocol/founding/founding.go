// Package founding lets a network's keepers found it together, so that no machine
// sees another's key or the whole of the beacon's. It does no I/O.
//
// They start from a plan: a genesis with the replicas' addresses and none of their
// keys. All that they then exchange is public, and anybody may carry it.
//
//  1. Each writes a [Card]: its public keys, and the hash of its commitments.
//  2. With all the cards, each writes a [Deal]: the commitments, and a sealed value
//     of its polynomial for every replica.
//  3. With all the deals, each computes its share of the beacon's key, and the genesis.
//
// Keepers must then compare the network's id over a channel that they trust. It
// covers every key, so it shows whether the carrier changed a card. Any fault ends
// the founding and names its author; nobody is left out and carried on without.
package founding

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

var (
	kem  = hpke.DHKEM(ecdh.X25519())
	kdf  = hpke.HKDFSHA256()
	aead = hpke.ChaCha20Poly1305()
)

// A Card introduces one replica.
type Card struct {
	// Plan is the hash of the plan that its keeper agrees to.
	Plan   genesis.Hex `json:"plan"`
	Key    genesis.Hex `json:"key"`
	Keeper genesis.Hex `json:"keeper"`
	// SealingKey is an X25519 key that serves for this founding only.
	SealingKey      genesis.Hex `json:"sealing_key"`
	CommitmentsHash genesis.Hex `json:"commitments_hash"`
}

// A Deal is one replica's contribution to the beacon's key.
type Deal struct {
	// Cards is the hash of all the cards, as its dealer saw them.
	Cards       genesis.Hex   `json:"cards"`
	Commitments []genesis.Hex `json:"commitments"`
	// Sealed has a value for each replica, under that replica's sealing key.
	Sealed    []genesis.Hex `json:"sealed"`
	Signature genesis.Hex   `json:"signature"`
}

// A Party is one replica's side of a founding. Replicas are numbered from 0.
type Party struct {
	plan       *genesis.Genesis
	self       int
	identity   ed25519.PrivateKey
	sealing    hpke.PrivateKey
	polynomial beacon.Polynomial
	card       Card
}

// NewParty derives all of a party's secrets but its identity from a seed of 32
// random bytes. With the same arguments it takes up the same founding again.
func NewParty(plan *genesis.Genesis, self int, identity ed25519.PrivateKey, keeper ed25519.PublicKey, seed []byte) (*Party, error) {
	if err := CheckPlan(plan); err != nil {
		return nil, err
	}
	if self < 0 || self >= len(plan.Replicas) {
		return nil, fmt.Errorf("the plan has replicas 1 to %d, and no replica %d", len(plan.Replicas), self+1)
	}
	planHash := plan.ID()
	secrets, err := hkdf.Key(sha256.New, seed, planHash[:], "quorumglass/v2/founding", 64)
	if err != nil {
		return nil, err
	}
	p := &Party{plan: plan, self: self, identity: identity, polynomial: beacon.NewPolynomial(secrets[:32], plan.Attesters())}
	p.sealing, err = kem.DeriveKeyPair(secrets[32:])
	if err != nil {
		return nil, err
	}
	p.card = Card{
		Plan:            planHash[:],
		Key:             genesis.Hex(identity.Public().(ed25519.PublicKey)),
		Keeper:          genesis.Hex(keeper),
		SealingKey:      p.sealing.PublicKey().Bytes(),
		CommitmentsHash: hashCommitments(self, p.commitments()),
	}
	return p, nil
}

// CheckPlan reports what would keep a plan from becoming a genesis, whatever its keys.
func CheckPlan(plan *genesis.Genesis) error {
	trial := *plan
	trial.BeaconKey, trial.Replicas = genesis.Hex{1}, slices.Clone(plan.Replicas)
	for i := range trial.Replicas {
		r := &trial.Replicas[i]
		r.Key, r.Keeper, r.BeaconKey = digest("key", i), digest("keeper", i), genesis.Hex{1}
	}
	if len(trial.Shards) > 0 {
		trial.Shards = []genesis.Shard{{}} // boxes bear the real keepers' signatures, and are checked in the genesis
	}
	if err := trial.Check(); err != nil {
		return fmt.Errorf("invalid plan: %w", err)
	}
	if !plan.HasAccounts() {
		return errors.New("invalid plan: it leaves out its opening accounts")
	}
	return nil
}

// digest hashes a label, a replica's place, and some fields, each on a line of its own.
func digest(label string, replica int, fields ...genesis.Hex) genesis.Hex {
	hash := sha256.New()
	fmt.Fprintf(hash, "quorumglass/v2/founding %s %d\n", label, replica)
	for _, field := range fields {
		fmt.Fprintf(hash, "%x\n", []byte(field))
	}
	return hash.Sum(nil)
}

func hashCommitments(dealer int, commitments []genesis.Hex) genesis.Hex {
	return digest("commitments", dealer, commitments...)
}

func (c Card) hash(replica int) genesis.Hex {
	return digest("card", replica, c.Plan, c.Key, c.Keeper, c.SealingKey, c.CommitmentsHash)
}

// hashCards names a whole set of cards.
func hashCards(cards []Card) genesis.Hex {
	hashes := make([]genesis.Hex, len(cards))
	for i, card := range cards {
		hashes[i] = card.hash(i)
	}
	return digest("cards", 0, hashes...)
}

// statement is what a deal's dealer signs.
func (d Deal) statement(dealer int) []byte {
	hash := digest("deal", dealer, d.Cards, hashCommitments(dealer, d.Commitments), digest("sealed", dealer, d.Sealed...))
	return append([]byte("quorumglass/v2/founding\n"), hash...)
}

func (p *Party) commitments() (commitments []genesis.Hex) {
	for _, point := range p.polynomial.Commit() {
		commitments = append(commitments, point)
	}
	return commitments
}

// Card returns the party's card, which is the same every time.
func (p *Party) Card() Card { return p.card }

// Deal answers everybody's cards. A party must deal to one set of cards only: the
// makers of two sets could between them learn its whole polynomial.
func (p *Party) Deal(cards []Card) (Deal, error) {
	if err := p.checkCards(cards); err != nil {
		return Deal{}, err
	}
	deal := Deal{Cards: hashCards(cards), Commitments: p.commitments()}
	for i, card := range cards {
		key, err := kem.NewPublicKey(card.SealingKey)
		if err != nil {
			return Deal{}, fmt.Errorf("replica %d's card: %w", i+1, err)
		}
		sealed, err := hpke.Seal(key, kdf, aead, digest("value", p.self, deal.Cards), p.polynomial.Value(i))
		if err != nil {
			return Deal{}, fmt.Errorf("replica %d's card: %w", i+1, err)
		}
		deal.Sealed = append(deal.Sealed, sealed)
	}
	deal.Signature = ed25519.Sign(p.identity, deal.statement(p.self))
	return deal, nil
}

func (p *Party) checkCards(cards []Card) error {
	if len(cards) != len(p.plan.Replicas) {
		return fmt.Errorf("there are %d cards for %d replicas", len(cards), len(p.plan.Replicas))
	}
	if !bytes.Equal(cards[p.self].hash(p.self), p.card.hash(p.self)) {
		return fmt.Errorf("replica %d's card is not the one that this machine makes from this plan and keeper's key", p.self+1)
	}
	seen := map[string]bool{}
	for i, card := range cards {
		if !bytes.Equal(card.Plan, p.card.Plan) {
			return fmt.Errorf("replica %d's card is for another plan", i+1)
		}
		for _, key := range []genesis.Hex{card.Key, card.Keeper, card.SealingKey} {
			if len(key) != ed25519.PublicKeySize || seen[string(key)] {
				return fmt.Errorf("replica %d's card has a key that is malformed, or is not its alone", i+1)
			}
			seen[string(key)] = true
		}
	}
	return nil
}

// Finish returns the network's genesis, and this replica's share of the beacon's key.
func (p *Party) Finish(cards []Card, deals []Deal) (*genesis.Genesis, *beacon.Share, error) {
	if err := p.checkCards(cards); err != nil {
		return nil, nil, err
	}
	if len(deals) != len(cards) {
		return nil, nil, fmt.Errorf("there are %d deals for %d replicas", len(deals), len(cards))
	}
	keygen := beacon.NewKeygen(p.self, p.plan.Attesters())
	for dealer, deal := range deals {
		if err := p.take(keygen, cards, dealer, deal); err != nil {
			return nil, nil, fmt.Errorf("replica %d's deal: %w", dealer+1, err)
		}
	}
	share, err := keygen.Share()
	if err != nil {
		return nil, nil, err
	}

	g := *p.plan
	g.BeaconKey, g.Replicas = keygen.Key(), nil
	for i, card := range cards {
		address := p.plan.Replicas[i].Address
		g.Replicas = append(g.Replicas, genesis.Replica{Key: card.Key, Keeper: card.Keeper, BeaconKey: keygen.ShareKey(i), Address: address})
	}
	return &g, share, g.Check()
}

func (p *Party) take(keygen *beacon.Keygen, cards []Card, dealer int, deal Deal) error {
	switch card := cards[dealer]; {
	case !ed25519.Verify(ed25519.PublicKey(card.Key), deal.statement(dealer), deal.Signature):
		return errors.New("it is not signed with the key on that replica's card")
	case !bytes.Equal(deal.Cards, hashCards(cards)):
		return errors.New("its dealer was shown other cards")
	case !bytes.Equal(hashCommitments(dealer, deal.Commitments), card.CommitmentsHash):
		return errors.New("its commitments are not those that the card promised")
	case len(deal.Sealed) != len(cards):
		return errors.New("it lacks a value for some replica")
	}
	value, err := hpke.Open(p.sealing, kdf, aead, digest("value", dealer, deal.Cards), deal.Sealed[p.self])
	if err != nil {
		return errors.New("its value for this replica cannot be opened")
	}
	commitments := make([][]byte, len(deal.Commitments))
	for j, point := range deal.Commitments {
		commitments[j] = point
	}
	return keygen.Add(commitments, value)
}
