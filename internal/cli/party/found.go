package party

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/quorumglass/quorumglass/internal/cli/amending"
	"github.com/quorumglass/quorumglass/internal/net/rendezvous"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const (
	// With fewer, either one party can fork the ledger, or none may be down.
	fewestParties = 4
	// openingBalance is that of each party's account, and of its operator. It pays for over a million small polls.
	openingBalance = 1_000_000_000
)

// terms are all that the host chooses. The others work the rest out for themselves, and are shown these.
type terms struct {
	Network      string            `json:"network"`
	Parties      int               `json:"parties"`
	Profile      string            `json:"profile"`
	AllowPrivate bool              `json:"allow_private"`
	Funds        []genesis.Account `json:"funds"`
}

// A hello opens a founding. Only the host's has terms.
type hello struct {
	Member member `json:"member"`
	Terms  *terms `json:"terms,omitempty"`
}

// vet checks a hello against those before it.
func (t terms) vet(earlier []hello, next hello) error {
	var others []member
	for _, h := range earlier {
		others = append(others, h.Member)
	}
	if err := next.Member.check(t.AllowPrivate); err != nil {
		return err
	}
	return next.Member.checkApart(others)
}

// admitting is the host's look at each guest.
func (t terms) admitting(w io.Writer) rendezvous.Admit {
	return func(earlier [][]byte, message []byte) error {
		var hellos []hello
		for _, text := range append(earlier, message) {
			h, err := decode[hello](text)
			if err != nil {
				return err
			}
			hellos = append(hellos, h)
		}
		next := hellos[len(earlier)]
		if err := t.vet(hellos[:len(earlier)], next); err != nil {
			return err
		}
		fmt.Fprintf(w, "%q has come: %d of %d.\n", next.Member.Name, len(hellos), t.Parties)
		return nil
	}
}

// plan returns the network's rules. Its committee is as large as the ledger's quorum, so both go on with as many parties down.
func (t terms) plan(members []member) *genesis.Genesis {
	g := genesis.ForUse(t.Network, t.Profile)
	g.AllowPrivate, g.Signers, g.Accounts = t.AllowPrivate, genesis.TwoThirds(t.Parties), slices.Clone(t.Funds)
	g.MinCommittee = uint64(g.Signers)
	for _, m := range members {
		g.Gateways = append(g.Gateways, genesis.Gateway{Key: m.Gateway, URL: m.URL})
		g.Accounts = append(g.Accounts, genesis.Account{Key: m.Account, Balance: openingBalance}, genesis.Account{Key: m.Operator, Balance: openingBalance})
	}
	return g
}

// A founded network is one whose names every party has signed.
type founded struct {
	terms
	genesis *genesis.Genesis
	names   *amending.Proposal
	number  int
}

// found takes one party's part. The folder has its keys.
func found(ctx context.Context, exchange rendezvous.Exchange, f folder, own hello) (done founded, _ error) {
	hellos, at, err := round(ctx, exchange, own)
	if err != nil {
		return done, err
	}
	if t := hellos[0].Terms; t == nil || t.Parties != len(hellos) || t.Parties < fewestParties {
		return done, errors.New("the invitation is not to a founding of four or more parties")
	}
	done.terms, done.number = *hellos[0].Terms, at+1
	var members []member
	var addresses []string
	for i, h := range hellos {
		if err := done.vet(hellos[:i], h); err != nil {
			return done, err
		}
		members, addresses = append(members, h.Member), append(addresses, h.Member.Address)
	}

	founder := f.founder("founding", done.number, own.Member.Keeper)
	if err := ceremony.Plan(founder.Folder, done.plan(members), addresses); err != nil {
		return done, err
	}
	if done.genesis, err = carry(ctx, exchange, founder.Folder, founder.Join); err != nil {
		return done, err
	}
	if err := os.RemoveAll(founder.Folder); err != nil {
		return done, err
	}
	done.names, err = signNames(ctx, exchange, f, done.genesis, members)
	return done, err
}

// signNames binds the names to the id, which cannot cover them. Every keeper's key in the
// genesis must sign the one list, so parties who have the same id have the same names.
func signNames(ctx context.Context, exchange rendezvous.Exchange, f folder, g *genesis.Genesis, members []member) (*amending.Proposal, error) {
	id := g.ID()
	names := &amending.Proposal{Network: id[:], Number: 1, Settings: g.Settings, Signatures: map[uint32]genesis.Hex{}}
	names.Settings.PartiesOnly = true
	for i, m := range members {
		if err := m.checkSeat(g.Replicas[i]); err != nil {
			return nil, err
		}
		names.Settings.Parties = append(names.Settings.Parties, m.Party)
	}
	if err := names.Settings.CheckFifth(); err != nil {
		return nil, err
	}
	key, err := keyfile.Read(f.path(keeperKey))
	if err != nil {
		return nil, err
	}
	signatures, _, err := round(ctx, exchange, genesis.Hex(ed25519.Sign(key, records.AmendmentMessage(id, names.Amendment()))))
	if err != nil {
		return nil, err
	}
	for i, signature := range signatures {
		names.Signatures[uint32(i+1)] = signature
	}
	all := g.Roster()
	all.Signers = len(members)
	if err := records.CheckAmendment(id, all, names.Amendment()); err != nil {
		return nil, fmt.Errorf("the parties were not all shown the same network and names: %w", err)
	}
	return names, nil
}

func (d founded) write(w io.Writer) {
	fmt.Fprintf(w, "You are party %d of %q:\n", d.number, d.Network)
	writeParties(w, d.genesis, d.names.Settings)
	fmt.Fprintf(w, "Each party's %s holds %d coins.\n", accountKey, openingBalance)
	for _, account := range d.Funds {
		fmt.Fprintf(w, "The host also gives %d to %x.\n", account.Balance, []byte(account.Key))
	}
	if d.Profile != "standard" {
		fmt.Fprintln(w, "THE PROFILE IS toy: anybody can read the ballots.")
	}
	if d.AllowPrivate {
		fmt.Fprintln(w, "GATEWAYS MAY DO WITHOUT HTTPS.")
	}
	fmt.Fprintln(w)
	writeID(w, "Founded network", d.genesis.ID())
	fmt.Fprintln(w, "Start nothing until every party above has confirmed all of that id, by voice or face to face.")
}
