package founding

import (
	"crypto/ed25519"
	"crypto/hpke"
	"encoding/json"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newPlan(signers, replicas int) *genesis.Genesis {
	plan := genesis.New("test", "toy")
	plan.Signers = signers
	for i := range replicas {
		plan.Replicas = append(plan.Replicas, genesis.Replica{Address: fmt.Sprint("host:", i)})
	}
	return plan
}

func newParty(plan *genesis.Genesis, self int, name string) *Party {
	identity := ed25519.NewKeyFromSeed(digest(name+" identity", self))
	return must(NewParty(plan, self, identity, ed25519.PublicKey(digest(name+" keeper", self)), digest(name+" seed", self)))
}

type ceremony struct {
	parties []*Party
	cards   []Card
	deals   []Deal
}

func newCeremony(signers, replicas int) *ceremony {
	c, plan := new(ceremony), newPlan(signers, replicas)
	for i := range replicas {
		c.parties = append(c.parties, newParty(plan, i, "honest"))
		c.cards = append(c.cards, c.parties[i].Card())
	}
	for _, party := range c.parties {
		c.deals = append(c.deals, must(party.Deal(c.cards)))
	}
	return c
}

func TestAnyKPartsGiveTheOneBeacon(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {2, 2}, {2, 3}, {3, 4}, {3, 5}, {4, 5}, {4, 6}, {5, 7}, {7, 7}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			c, requested := newCeremony(size[0], size[1]), &api.Requested{Digest: []byte("request")}
			var g *genesis.Genesis
			var parts [][]byte
			for i, party := range c.parties {
				own, share, err := party.Finish(c.cards, c.deals)
				if err != nil {
					t.Fatal(err)
				}
				if (g != nil && own.ID() != g.ID()) || !slices.Equal(share.Public(), own.Replicas[i].BeaconKey) {
					t.Fatalf("replica %d has another genesis, or a share that is not in it", i+1)
				}
				g, parts = own, append(parts, share.Part(requested))
			}

			source := must(beacon.NewSource(g))
			for subset := range uint(1) << len(parts) {
				if bits.OnesCount(subset) > g.Attesters() {
					continue
				}
				some := make([][]byte, len(parts))
				for i := range parts {
					if subset>>i&1 == 1 {
						some[i] = parts[i]
					}
				}
				combined, liars := source.Combine(requested, some)
				if (combined != nil) != (bits.OnesCount(subset) == g.Attesters()) || liars != nil {
					t.Errorf("the parts %b give %v, and blame %v", subset, combined, liars)
				}
			}
		})
	}
}

// Here k is 3. If the polynomials were of a lower degree, two parts would give the beacon.
func TestFewerThanKSharesAreNotTheKey(t *testing.T) {
	c, requested := newCeremony(4, 5), &api.Requested{Digest: []byte("request")}
	parts := make([][]byte, 5)
	var g *genesis.Genesis
	for i, party := range c.parties[:2] {
		own, share, err := party.Finish(c.cards, c.deals)
		g, parts[i] = must(own, err), share.Part(requested)
	}
	for _, signers := range []int{1, 3} { // for which k is 1 and 2
		g.Signers = signers
		if combined, _ := must(beacon.NewSource(g)).Combine(requested, parts); combined != nil {
			t.Errorf("%d parts give the beacon", g.Attesters())
		}
	}
}

func TestAFaultEndsTheFoundingAndNamesItsAuthor(t *testing.T) {
	const liar = 2
	resign := func(c *ceremony) {
		c.deals[liar].Signature = ed25519.Sign(c.parties[liar].identity, c.deals[liar].statement(liar))
	}
	impostor := newParty(newPlan(2, 3), liar, "impostor")
	for name, test := range map[string]struct {
		cheat func(*ceremony)
		want  string
	}{
		"commitments chosen after seeing the others'": {func(c *ceremony) {
			c.parties[liar].polynomial = impostor.polynomial
			c.deals[liar] = must(c.parties[liar].Deal(c.cards))
		}, "replica 3's deal: its commitments are not those"},
		"a value off its polynomial": {func(c *ceremony) {
			key := must(kem.NewPublicKey(c.cards[0].SealingKey))
			c.deals[liar].Sealed[0] = must(hpke.Seal(key, kdf, aead, digest("value", liar, c.deals[liar].Cards), impostor.polynomial.Value(0)))
			resign(c)
		}, "replica 3's deal: beacon: the value does not match"},
		"another dealer's sealed value": {func(c *ceremony) {
			c.deals[liar].Sealed[0] = c.deals[1].Sealed[0]
			resign(c)
		}, "replica 3's deal: its value for this replica cannot be opened"},
		"too few values": {func(c *ceremony) {
			c.deals[liar].Sealed = nil
			resign(c)
		}, "replica 3's deal: it lacks a value"},
		"a deal changed on its way": {func(c *ceremony) { c.deals[liar].Sealed[1][0] ^= 1 }, "replica 3's deal: it is not signed"},
		"a card swapped on its way to one keeper": {func(c *ceremony) {
			c.deals[1] = must(c.parties[1].Deal([]Card{c.cards[0], c.cards[1], impostor.Card()}))
		}, "replica 2's deal: its dealer was shown other cards"},
		"our own card swapped":    {func(c *ceremony) { c.cards[0].Keeper = impostor.Card().Keeper }, "replica 1's card is not the one"},
		"a card of another plan":  {func(c *ceremony) { c.cards[liar] = newParty(newPlan(3, 3), liar, "honest").Card() }, "replica 3's card is for another plan"},
		"one keeper of two seats": {func(c *ceremony) { c.cards[liar].Keeper = c.cards[1].Keeper }, "replica 3's card has a key"},
	} {
		c := newCeremony(2, 3)
		test.cheat(c)
		if _, _, err := c.parties[0].Finish(c.cards, c.deals); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// FuzzFinish looks for another card and deal from one party that found the same network
// with another share, or that crash the other party.
func FuzzFinish(f *testing.F) {
	c := newCeremony(2, 2)
	honest, share, err := c.parties[0].Finish(c.cards, c.deals)
	f.Add(must(json.Marshal(c.cards[1])), must(json.Marshal(must(c.deals[1], err))))
	f.Fuzz(func(t *testing.T, cardText, dealText []byte) {
		cards, deals := []Card{c.cards[0], {}}, []Deal{c.deals[0], {}}
		if json.Unmarshal(cardText, &cards[1]) != nil || json.Unmarshal(dealText, &deals[1]) != nil {
			return
		}
		c.parties[0].Deal(cards)
		g, got, err := c.parties[0].Finish(cards, deals)
		if err == nil && (g.ID() != honest.ID() || !slices.Equal(got.Secret(), share.Secret())) {
			t.Errorf("%s and %s found another network", cardText, dealText)
		}
	})
}
