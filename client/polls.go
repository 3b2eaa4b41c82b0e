// Package client is the short way for a Go program to create a poll, vote in it and read
// its result.
//
// Calls retry until they have an answer, so give their context a deadline.
package client

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	inner "github.com/quorumglass/quorumglass/internal/net/client"
)

// A Network is safe for concurrent use.
type Network struct{ client *inner.Client }

// Connect trusts a genesis file, and nothing that the gateways at these URLs cannot prove from it.
func Connect(genesisPath string, gateways ...string) (*Network, error) {
	genesis, err := inner.LoadGenesis(genesisPath)
	if err != nil {
		return nil, err
	}
	c, err := inner.New(inner.Config{Genesis: genesis, Gateways: gateways})
	if err != nil {
		return nil, err
	}
	return &Network{c}, nil
}

// LoadKey reads a key file made by "quorumglass key new".
func LoadKey(path string) (ed25519.PrivateKey, error) { return inner.LoadKey(path) }

// Reason names why the network refused a call, such as "AlreadyVoted" or "TooLate". It is empty for any other error.
func Reason(err error) string {
	if reason := api.ReasonOf(err); reason != api.Reason_REASON_UNSPECIFIED {
		return reason.Name()
	}
	return ""
}

// A Kind says how a question is answered, and what its Min and Max are.
type Kind int

// These have the numbers of api.Question's kinds.
const (
	Pick      Kind = iota // Min to Max of the options; exactly one if both are zero
	Scale                 // a step from Min to Max for each option
	Number                // a number from Min to Max for each option
	Budget                // Min to Max points, shared out among the options
	Quadratic             // Max credits, where n votes for or against cost n²
	Ranking               // an order, counted by Schulze's method
	Borda                 // an order, counted by points
)

type Question struct {
	Text     string
	Kind     Kind
	Options  []string
	Min, Max uint32
}

// A Voter's zero value has weight 1 and no group. Either every voter has a group, or none has.
type Voter struct {
	Weight uint64
	Group  string
}

type Poll struct {
	Title     string
	Questions []Question
	Voters    []Voter
	Closes    time.Time
	// Committee is how many operators share the key, of whom a majority can open the total. Zero means 11.
	Committee uint32
}

func (p Poll) spec(registrar ed25519.PublicKey) *api.JobSpec {
	spec := &api.JobSpec{Title: p.Title, Committee: p.Committee, Registrar: registrar, ClosesMs: p.Closes.UnixMilli()}
	if spec.Committee == 0 {
		spec.Committee = 11
	}
	spec.Threshold = spec.Committee/2 + 1
	spec.RollSize, spec.MaxVoters = uint32(len(p.Voters)), uint32(len(p.Voters))
	for _, q := range p.Questions {
		if q.Kind == Pick && q.Min == 0 && q.Max == 0 {
			q.Min, q.Max = 1, 1
		}
		spec.Questions = append(spec.Questions, &api.Question{Text: q.Text, Kind: api.Question_Kind(q.Kind), Options: q.Options, Min: q.Min, Max: q.Max})
	}
	for _, v := range p.Voters {
		spec.MaxWeight += max(v.Weight, 1)
		if !slices.Contains(spec.Groups, v.Group) {
			spec.Groups = append(spec.Groups, v.Group)
		}
	}
	if len(spec.Groups) < 2 {
		spec.Groups = nil
	}
	return spec
}

// Create pays the network's price from key's account, and returns the poll's number and a link for
// each voter. Whoever has a link can vote with it. After an error whose [Reason] is
// Unavailable, the poll may exist all the same.
func (n *Network) Create(ctx context.Context, key ed25519.PrivateKey, poll Poll) (number uint64, links []string, err error) {
	spec := poll.spec(key.Public().(ed25519.PublicKey))
	number, err = n.client.Request(ctx, key, spec)
	if err != nil {
		return 0, nil, err
	}
	gateways, err := n.client.Gateways(ctx, number)
	if err != nil {
		return number, nil, err
	}
	for serial, v := range poll.Voters {
		group := max(slices.Index(spec.Groups, v.Group), 0)
		link, _ := inner.Links(gateways, n.client.DerivePass(key, number, uint32(serial), max(v.Weight, 1), uint32(group)))
		links = append(links, link)
	}
	return number, links, nil
}

// Vote waits for the poll to open, and returns nil once the ballot is proved to be counted. There is an answer for each
// question: the indexes of the options picked, or else a value for each option, which in a ranking is its place from 1.
func (n *Network) Vote(ctx context.Context, link string, answers ...[]int) error {
	pass, err := inner.ParsePass(link[strings.LastIndex(link, "#")+1:])
	if err != nil {
		return fmt.Errorf("this is not a voting link: %w", err)
	}
	poll, err := n.client.Open(ctx, pass.Job)
	if err != nil {
		return err
	}
	given := make([]inner.Answer, len(answers))
	for i, answer := range answers {
		given[i] = answer
	}
	ballot, err := poll.Make(pass, given)
	if err != nil {
		return err
	}
	_, err = n.client.Cast(ctx, ballot.Data)
	return err
}
