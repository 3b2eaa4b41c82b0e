package party

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/amending"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/rendezvous"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

const (
	handoverFolder = "handover"
	// signedFile, in that folder, has the charter from when this party signs it, and the signatures once it has them all.
	// newcomerFile is there until the newcomer has been paid.
	signedFile, newcomerFile = "signed.json", "newcomer.json"
)

// A claim opens a replacement: each participant says which seat it is to have. The newcomer, who hosts, also says who it is.
type claim struct {
	Network  genesis.Hex `json:"network"`
	Seat     int         `json:"seat"`
	Newcomer *member     `json:"newcomer,omitempty"`
	TimeMs   int64       `json:"time_ms,omitempty"`
}

// A network is a running one, as the replicas have it.
type network struct {
	eras    *era.Chain
	inForce evidence.Settings
	// moved has, by number, the address of each replica that answers elsewhere than its charter says.
	moved map[int]string
}

func (n network) present() *genesis.Genesis { return n.eras.Present().Network }

func (n network) id() genesis.Hex { return new(n.present().ID())[:] }

func readNetwork(ctx context.Context, g *genesis.Genesis) (network, error) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	ledger, err := amending.Reach(ctx, erawatch.Config{Genesis: g}, transport.Dialer{})
	if err != nil {
		return network{}, err
	}
	defer ledger.Close()
	inForce, err := ledger.Settings(ctx)
	if err != nil {
		return network{}, fmt.Errorf("reading the settings from the replicas: %v", err)
	}
	return network{ledger.Network.Eras(), inForce, ledger.Moved(ctx)}, inForce.CheckWhole()
}

// admitting is the newcomer's look at each party that stays.
func (n network) admitting(w io.Writer) rendezvous.Admit {
	return func(earlier [][]byte, message []byte) error {
		c, err := decode[claim](message)
		isTaken := func(text []byte) bool {
			other, _ := decode[claim](text) // it was read when it came
			return other.Seat == c.Seat
		}
		seats := n.present().Replicas
		switch {
		case err != nil:
			return err
		case !bytes.Equal(c.Network, n.id()):
			return errors.New("the newcomer has another network's genesis file")
		case c.Seat < 1 || c.Seat > len(seats) || slices.ContainsFunc(earlier, isTaken):
			return fmt.Errorf("seat %d is the one to be replaced, or has come already", c.Seat)
		}
		fmt.Fprintf(w, "%q has come: %d of %d.\n", n.inForce.PartyOf(seats[c.Seat-1].Key).Name, len(earlier), len(seats)-1)
		return nil
	}
}

// plan is worked out by each participant, so the newcomer chooses nothing but its own seat, names and keys.
func (n network) plan(offer claim) (handover.Paper, error) {
	seats, next := n.present().Replicas, n.inForce
	if offer.Newcomer == nil || !bytes.Equal(offer.Network, n.id()) {
		return handover.Paper{}, errors.New("the invitation is not to replace a party of this network")
	} else if offer.Seat < 1 || offer.Seat > len(seats) {
		return handover.Paper{}, fmt.Errorf("the network has parties 1 to %d, and no party %d", len(seats), offer.Seat)
	} else if time.Until(time.UnixMilli(offer.TimeMs)) > rules.MaxCharterLead {
		return handover.Paper{}, errors.New("the newcomer's clock is ahead of this machine's")
	}
	m, leaver := *offer.Newcomer, next.PartyOf(seats[offer.Seat-1].Key)
	gone := n.gatewayOf(leaver, next.Settings)
	next.Gateways = slices.DeleteFunc(slices.Clone(next.Gateways), func(g genesis.Gateway) bool { return bytes.Equal(g.Key, gone) })
	var others []member
	next.Parties = nil
	for i, seat := range seats {
		if party := n.inForce.PartyOf(seat.Key); i+1 == offer.Seat {
			next.Parties = append(next.Parties, m.Party)
		} else if others = append(others, member{Party: party, Address: cmp.Or(n.moved[i+1], seat.Address)}); party.Name != "" {
			next.Parties = append(next.Parties, party)
		}
	}
	for _, gateway := range next.Gateways {
		others = append(others, member{Party: genesis.Party{Name: gateway.URL}, URL: gateway.URL})
	}
	next.Gateways = append(next.Gateways, genesis.Gateway{Key: m.Gateway, URL: m.URL})
	if err := cmp.Or(m.check(n.present().AllowPrivate), m.checkApart(others), next.CheckFifth()); err != nil {
		return handover.Paper{}, err
	}
	wish := handover.Wish{Newcomers: map[int]handover.Newcomer{offer.Seat: {Address: m.Address}}, Moved: n.moved}
	return handover.Plan(n.eras, next, wish, time.UnixMilli(offer.TimeMs))
}

// A replacement is a charter, and who comes with it.
type replacement struct {
	handover.Change
	seat     int
	newcomer member
}

// draft takes one participant's part in making the charter.
func (n network) draft(ctx context.Context, exchange rendezvous.Exchange, f folder, own claim) (r replacement, _ error) {
	claims, _, err := round(ctx, exchange, own)
	if err != nil {
		return r, err
	}
	plan, err := n.plan(claims[0])
	if err != nil {
		return r, err
	}
	r.seat, r.newcomer = claims[0].Seat, *claims[0].Newcomer
	founder := f.founder(handoverFolder, own.Seat, nil)
	if own.Newcomer != nil {
		founder.Keeper = ed25519.PublicKey(own.Newcomer.Keeper)
	}
	if err := cmp.Or(os.RemoveAll(founder.Folder), durable.MkdirAll(founder.Folder), plan.Write(filepath.Join(founder.Folder, handover.PlanName))); err != nil {
		return r, err
	}
	origin := n.present().Origin()
	_, err = carry(ctx, exchange, founder.Folder, func() (ceremony.Progress, error) { return founder.JoinHandover(origin) })
	if err := cmp.Or(err, matchOwner(founder.KeysDir)); err != nil {
		return r, err
	}
	if r.Change, err = f.readCharter(origin, handover.CharterName); err != nil {
		return r, err
	}
	return r, r.newcomer.checkSeat(r.To.Replicas[r.seat-1])
}

func (f folder) readCharter(g *genesis.Genesis, name string) (handover.Change, error) {
	paper, err := handover.Read(f.path(handoverFolder, name))
	if err != nil {
		return handover.Change{}, err
	}
	return paper.Open(g)
}

func (r replacement) write(w io.Writer, before network) {
	fmt.Fprintf(w, "%q takes seat %d from %q:\n", r.newcomer.Name, r.seat, before.inForce.PartyOf(r.From.Replicas[r.seat-1].Key).Name)
	writeParties(w, r.To, r.To.Settings)
	before.writeStrayGateways(w, r.To.Settings)
	fmt.Fprintln(w)
	writeID(w, "Era", r.ID())
}

// A signature is a keeper's. That of a party that stays is of the charter, and the newcomer's is of its account.
type signature struct {
	Keeper    genesis.Hex `json:"keeper"`
	Signature genesis.Hex `json:"signature"`
}

// accountMessage ties the newcomer's account to the id, which covers its keeper's key but not that.
func (r replacement) accountMessage() []byte {
	return fmt.Appendf(nil, "quorumglass newcomer's account v1\n%x\n%x", r.ID(), []byte(r.newcomer.Account))
}

// vouch takes the newcomer's part in the signing, with its keeper's key.
func (r replacement) vouch(ctx context.Context, exchange rendezvous.Exchange, key ed25519.PrivateKey) error {
	_, err := r.gatherSignatures(ctx, exchange, signature{r.newcomer.Keeper, ed25519.Sign(key, r.accountMessage())})
	return err
}

// sign takes the part of a party that stays. Once its signature is sent the others can hand over, so it first saves what it needs to follow them.
func (r replacement) sign(ctx context.Context, exchange rendezvous.Exchange, f folder, key ed25519.PrivateKey) error {
	if err := r.keep(f, false); err != nil {
		return err
	}
	signed := era.Sign(r.Era.Charter, key)
	newcomers, err := r.gatherSignatures(ctx, exchange, signature{signed.Keeper, signed.Signature})
	if err != nil {
		return err
	}
	return r.keep(f, ed25519.Verify(ed25519.PublicKey(r.newcomer.Keeper), r.accountMessage(), newcomers.Signature))
}

// gatherSignatures adds those of the parties that stay to the charter, and returns the newcomer's.
func (r replacement) gatherSignatures(ctx context.Context, exchange rendezvous.Exchange, own signature) (signature, error) {
	all, _, err := round(ctx, exchange, own)
	if err != nil {
		return signature{}, err
	}
	var signatures []*api.Era_Signature
	for _, s := range all[1:] {
		signatures = append(signatures, &api.Era_Signature{Keeper: s.Keeper, Signature: s.Signature})
	}
	r.Era = era.Signed(r.Era.Charter, signatures...)
	return all[0], era.CheckSigned(r.Era, r.From.Roster())
}
