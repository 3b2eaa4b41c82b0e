package voting

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	policy "github.com/quorumglass/quorumglass/internal/net/casting"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// longestProofGap is the most time between two of a waiting voter's questions to the log.
const longestProofGap = 5 * time.Minute

// A fate is what the log proves of a voter's turn: which ballot took it, or else why theirs never can.
type fate struct {
	receipt *api.Receipt
	revoked bool
	// full says that the poll has no place for them.
	full bool
}

func (d *delivery) outcome(f fate) (*api.Receipt, error) {
	switch {
	case f.receipt != nil:
		return f.receipt, nil
	case f.revoked && records.IsProxy(d.stub.Credential.Generation):
		return nil, api.Refuse(api.Reason_REASON_REVOKED, "this proxy has ended with its meeting, or has been withdrawn")
	case f.revoked && d.route.Request.Spec().GetVersion() == records.LatestVersion: // as every contest is
		return nil, api.Refuse(api.Reason_REASON_REVOKED, "this pass has been revoked, or its member has voted in another constituency")
	case f.revoked:
		return nil, api.Refuse(api.Reason_REASON_REVOKED, "this pass has been revoked")
	case f.full:
		return nil, api.Refuse(api.Reason_REASON_OVER_WEIGHT, "poll %d cannot count any more voters, or so much more weight", d.stub.Poll)
	}
	return nil, d.ended()
}

// provedBy returns nil unless a gateway's refusal comes with a leaf that refuses this very pass.
func (d *delivery) provedBy(err error) *fate {
	refusal, _ := errors.AsType[*api.Refusal](err)
	if refusal.GetProof() == nil {
		return nil
	}
	own := records.Row(d.stub.Row())
	own.Digest = nil
	events, err := d.client.Evidence().Events(refusal.Proof)
	if err != nil {
		return nil
	}
	for _, event := range events {
		for row, reason := range intake.Refusals(event.GetRefused()) {
			if proto.Equal(row, own) {
				return &fate{revoked: reason == api.Reason_REASON_REVOKED, full: reason == api.Reason_REASON_OVER_WEIGHT}
			}
		}
	}
	return nil
}

// ended is the error for a poll that was sealed without the ballot.
func (d *delivery) ended() error {
	timely, disproved := len(d.tickets.texts) > 0, 0
	for _, refusal := range d.refusals {
		if api.ReasonOf(refusal) == api.Reason_REASON_BAD_PROOF {
			if disproved++; disproved == 2 { // the verdict was only waiting for a pause to end
				return refusal
			}
		}
		timely = timely || api.ReasonOf(refusal) == api.Reason_REASON_NOT_COUNTED
	}
	if timely {
		return api.Refuse(api.Reason_REASON_NOT_COUNTED, "the ballot came in time, but poll %d was sealed without it", d.stub.Poll)
	}
	return api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d has closed", d.stub.Poll)
}

// logCanShow reports whether a gateway that is right to refuse for a reason can prove the ballot's fate.
func logCanShow(reason api.Reason) bool {
	switch reason {
	case api.Reason_REASON_ALREADY_VOTED, api.Reason_REASON_REVOKED, api.Reason_REASON_TOO_LATE, api.Reason_REASON_NOT_COUNTED:
		return true
	}
	return false
}

// demandProof asks a gateway that has refused the ballot for its fate, ever less often. The log decides
// in the end whatever the reason was, while a liar could hold the ballot and put a verdict off for ever.
func (d *delivery) demandProof(ctx context.Context, url string, reason api.Reason) {
	g, err := client.NewGateway(url, d.client.Link())
	next := time.Now()
	if !logCanShow(reason) {
		next = next.Add(client.WitnessWait)
	}
	for gap := client.DefaultPatience; err == nil && sleep.For(ctx, time.Until(next)) == nil; gap = min(2*gap, longestProofGap) {
		next = time.Now().Add(gap)
		asking, cancel := client.WithStallTimeout(ctx, client.AttemptTimeout)
		var proved fate
		unproved := d.client.Learning(asking, url, func() (err error) {
			proved, err = d.fateFrom(asking, g)
			return err
		})
		cancel()
		if unproved == nil {
			d.tell(ctx, report{fate: &proved})
			return
		}
	}
}

// fateFrom gives NotFound if what a gateway shows decides nothing. A true proof may leave leaves out, so that is only its own no.
func (d *delivery) fateFrom(ctx context.Context, g *client.Gateway) (fate, error) {
	id, serial, turn := d.stub.Poll, d.stub.Credential.Serial, uint32(d.stub.Turn)
	byReceipt := func() (fate, error) {
		receipt, err := d.client.receiptFrom(ctx, g, id, serial, turn)
		return fate{receipt: receipt}, err
	}
	fates, err := d.client.BoxedFatesFrom(ctx, g, d.route.Request, serial)
	if api.ReasonOf(err) == api.Reason_REASON_GONE {
		return byReceipt() // those may be kept for longer
	}
	if err != nil {
		return fate{}, err
	}
	// A standing roll can revoke a pass that has voted, and only the seal shows that no row is left out.
	unvoted := fates.Ended || d.route.Request.RollID() == id
	switch voter := fates.Voters[serial]; {
	case voter.Turns == turn+1:
		return fate{receipt: voter.Last}, nil
	case voter.Turns > turn:
		return byReceipt()
	case d.route.Request.NeedsCurrentPass(turn) && unvoted && voter.Revokes(d.stub.Credential.Generation):
		return fate{revoked: true}, nil
	case fates.EndedWithout(serial, turn):
		return fate{}, nil
	}
	return fate{}, api.Refuse(api.Reason_REASON_NOT_FOUND, "the log that it shows does not decide the fate of voter %d", serial)
}

// conclude weighs the policy's verdict, which rests on gateways' word.
func (d *delivery) conclude(ctx context.Context, verdict *policy.Refusal) (*api.Receipt, error) {
	select {
	case <-d.client.LookForGateways(ctx):
	case <-ctx.Done():
		return nil, client.Interrupted(ctx, d.lastErr)
	}
	switch {
	case d.rerouted(): // the word of gateways that the keepers have dropped counts for nothing
		return nil, errRerouted
	case verdict == nil:
		return nil, d.lastErr
	}
	url, said := d.urls[verdict.Gateway], d.refusals[verdict.Gateway]
	// It may be this very ballot that has voted, and only a receipt tells.
	doubted := verdict.Lone || verdict.Reason == api.Reason_REASON_ALREADY_VOTED
	hasNoReceipt := false // which is not known once the poll's rows are dropped
	if doubted || verdict.Reason == api.Reason_REASON_GONE {
		asking, cancel := client.WithStallTimeout(ctx, client.GraveWait)
		defer cancel()
		proved, err := client.Read(asking, d.client.Client, d.fateFrom)
		if err == nil {
			return d.outcome(proved)
		}
		hasNoReceipt = api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND
	}
	// A liar's reason must not stand against a true one whose proof is only slow to come.
	for gateway, refusal := range d.refusals {
		if doubted && logCanShow(api.ReasonOf(refusal)) {
			return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "what became of the ballot is not known yet: gateway %s says this, and does not prove it: %v", d.urls[gateway], refusal)
		}
	}
	switch {
	case verdict.Lone:
		return nil, fmt.Errorf("%w (this is the word of only one gateway, %s)", said, url)
	case verdict.Reason == api.Reason_REASON_TOO_LATE, verdict.Reason == api.Reason_REASON_NOT_COUNTED, verdict.Reason == api.Reason_REASON_GONE && hasNoReceipt && len(d.tickets.texts) > 0:
		return nil, d.ended()
	}
	return nil, said
}
