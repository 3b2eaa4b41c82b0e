package client

import (
	"context"
	"fmt"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	inner "github.com/quorumglass/quorumglass/internal/net/client"
)

// NoAnswer is the value of an option that the voter passes over, where the question allows that.
const NoAnswer = inner.NoAnswer

// Vote waits for the poll to open, and returns once the ballot is proved to be counted. There is an answer for each
// question: the indexes of the options picked, or else a value for each option, which in a ranking is its place from 1.
//
// The receipt is the file that "quorumglass receipt check" takes. It does not reveal the vote.
func (n *Network) Vote(ctx context.Context, link string, answers ...[]int) (receipt []byte, err error) {
	pass, err := inner.ParsePass(link[strings.LastIndex(link, "#")+1:])
	if err != nil {
		return nil, fmt.Errorf("this is not a voting link: %w", err)
	}
	poll, err := n.client().Open(ctx, pass.Job)
	if err != nil {
		return nil, err
	}
	given := make([]inner.Answer, len(answers))
	for i, answer := range answers {
		given[i] = answer
	}
	ballot, err := poll.Make(pass, given)
	if err != nil {
		return nil, err
	}
	proof, err := n.client().Cast(ctx, ballot.Data)
	if err != nil {
		return nil, err
	}
	return api.ToJSON(proof, "  ")
}
