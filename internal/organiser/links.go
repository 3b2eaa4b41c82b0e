package organiser

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/actions"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// An issuer makes a launched poll's links. A link is never stored: the same one can always be made again.
type issuer struct {
	*Poll
	client    *client.Client
	registrar ed25519.PrivateKey
	sites     []string
}

func (d *Desk) issuer(id string) (*issuer, error) {
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(p.Need(Voting), d.db.Polls.FindVote(p)); err != nil {
		return nil, err
	}
	c, err := d.connect()
	if err != nil {
		return nil, err
	}
	return d.issuerOf(c, p)
}

// LinkTo has links lead to some sites, in place of the gateways. Call it before any other method.
func (d *Desk) LinkTo(sites []string) { d.linkTo = sites }

// LinkTo is as for a desk.
func (d *Door) LinkTo(sites []string) { d.desk.LinkTo(sites) }

// issuerOf is for a poll in any stage.
func (d *Desk) issuerOf(c *client.Client, p *Poll) (*issuer, error) {
	sites := p.SiteURLs()
	if len(d.linkTo) > 0 {
		sites = d.linkTo
	}
	if len(sites) == 0 {
		return nil, Problem("This poll has no site at which to vote. Tell whoever runs the network.")
	}
	return &issuer{p, c, d.registrar(p), sites}, nil
}

// links have the proxies that the voter holds too. They must not be made for one who has given theirs.
func (i *issuer) links(v Voter) (link, second string) {
	link, second = organising.Links(i.sites, derivePass(i.client, i.registrar, i.Job, v.Member))
	for _, giver := range v.Holds {
		if !i.LacksLink(giver) {
			pass := derivePass(i.client, i.registrar, i.Job, giver)
			link, second = organising.WithProxy(link, pass, giver.AsGiver()), organising.WithProxy(second, pass, giver.AsGiver())
		}
	}
	return link, second
}

// Link returns one voter's link, to hand over in some other way.
func (d *Desk) Link(id string, voter uint32) (string, error) {
	i, err := d.issuer(id)
	if err != nil {
		return "", err
	}
	v, err := d.db.Voters.Get(id, voter)
	if err != nil {
		return "", err
	}
	if i.LacksLink(v.Member) {
		return "", store.ErrRevoked
	}
	linked, err := d.handOut(i, []Voter{v}, onScreen)
	if err != nil {
		return "", err
	}
	return linked[0].Link, nil
}

// A road is a way for links to reach somebody other than their members, as the log words it.
type road string

const (
	onScreen  road = "was shown a link"
	inFile    road = "saved links to a file"
	onLetters road = "made letters with links"
)

// handOut is the one place at which links leave the console, but for those that go straight to their members: by mail to
// the address on the roll, or at a [Door]. It checks the role, and makes no link until the log has it.
func (d *Desk) handOut(i *issuer, voters []Voter, by road) ([]linkedVoter, error) {
	if err := d.by.Need(staff.Run); err != nil {
		return nil, err
	}
	voters, err := withLinks(i.Poll, voters)
	if err != nil {
		return nil, err
	}
	if len(voters) == 1 && voters[0].Proxy.Given {
		return nil, store.ErrProxyGiven
	}
	voters = slices.DeleteFunc(slices.Clone(voters), func(v Voter) bool { return v.Proxy.Given })
	var whose []string
	var ids []uint32
	for _, v := range voters {
		whose, ids = append(whose, v.Label()), append(ids, v.ID)
		for _, giver := range v.Holds { // whose votes the link has too
			whose = append(whose, giver.Label())
		}
	}
	counts := actions.Counts{Exported: len(whose)}
	if by == onScreen {
		counts = actions.Counts{Shown: len(whose)}
	}
	if mostNamed := 20; len(whose) > mostNamed {
		whose = append(whose[:mostNamed], fmt.Sprintf("and %d more", len(whose)-mostNamed))
	}
	err = d.db.Transact(func(tx *store.Tables) error {
		return cmp.Or(d.log(tx, i.Poll, string(by), counts, strings.Join(whose, "; ")), tx.NewLinks.Given(i.Poll, ids...))
	})
	if err != nil {
		return nil, err
	}
	return i.linked(voters), nil
}

type linkedVoter struct {
	Voter
	Link, Second string
}

// linked signs on every core, since that is most of the time that a large roll takes.
func (i *issuer) linked(voters []Voter) []linkedVoter {
	all := make([]linkedVoter, len(voters))
	for n, v := range voters {
		all[n].Voter = v
	}
	var signing sync.WaitGroup
	for share := range slices.Chunk(all, 1+len(all)/runtime.GOMAXPROCS(0)) {
		signing.Go(func() {
			for n, v := range share {
				share[n].Link, share[n].Second = i.links(v.Voter)
			}
		})
	}
	signing.Wait()
	return all
}

// linksFor is for the outbox.
func (d *Desk) linksFor(id string) (*Poll, outbox.Links, error) {
	i, err := d.issuer(id)
	if err != nil {
		return nil, nil, err
	}
	return i.Poll, i.links, nil
}
