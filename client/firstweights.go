package client

// The ledger has no weights. So an election's nonce ends with a keyed digest of those that it was launched with,
// and a program that has restarted can tell that a list gives nobody more. web/module/organising/stakes.js makes the same.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// nonceWith keeps the first half of a nonce.
func (r *StandingRoll) nonceWith(list []Voter, nonce records.Nonce) records.Nonce {
	const half = len(nonce) / 2
	mac := hmac.New(sha256.New, r.registrar.Seed())
	fmt.Fprintf(mac, "quorumglass/v4/first-weights\n%x\n", nonce[:half])
	for _, voter := range list {
		fmt.Fprintf(mac, "%d\n", cmp.Or(voter.Weight, 1))
	}
	copy(nonce[half:], mac.Sum(nil))
	return nonce
}

// wasLaunchedWith is false unless a poll is of an election that a library launched with just these weights.
func (r *StandingRoll) wasLaunchedWith(ctx context.Context, job *api.Job, list []Voter) (bool, error) {
	if !election.MayBePart(job) {
		return false, nil
	}
	details, err := r.network.client().Details(ctx, job)
	var nonce records.Nonce
	copy(nonce[:], details.GetElection().GetNonce())
	want := r.nonceWith(list, nonce)
	return bytes.Equal(details.GetElection().GetNonce(), want[:]), err
}
