package organiser

import (
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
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
	if err := p.Need(Voting); err != nil {
		return nil, err
	}
	c, err := d.connect()
	if err != nil {
		return nil, err
	}
	return d.issuerOf(c, p)
}

// issuerOf is for a poll in any stage.
func (d *Desk) issuerOf(c *client.Client, p *Poll) (*issuer, error) {
	sites := p.SiteURLs()
	if len(sites) == 0 {
		return nil, Problem("This poll has no site at which to vote. Tell whoever runs the network.")
	}
	return &issuer{p, c, d.registrar(p), sites}, nil
}

func (i *issuer) links(v Voter) (link, second string) {
	return organising.Links(i.sites, derivePass(i.client, i.registrar, i.Job, v.Member))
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
	link, _ := i.links(v)
	return link, nil
}

// linksFor is for the outbox.
func (d *Desk) linksFor(id string) (*Poll, outbox.Links, error) {
	i, err := d.issuer(id)
	if err != nil {
		return nil, nil, err
	}
	return i.Poll, i.links, nil
}
