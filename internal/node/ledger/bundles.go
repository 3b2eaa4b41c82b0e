package ledger

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reads"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func callerOf(ctx context.Context) ed25519.PublicKey {
	key, _ := ctx.Value(callerKey{}).(ed25519.PublicKey)
	return key
}

// checkSender lets only a gateway bring its own word. Anybody could otherwise replay it, and so use up the gateway's rations.
func checkSender(ctx context.Context, gateway []byte) error {
	if len(gateway) == 0 || !bytes.Equal(callerOf(ctx), gateway) {
		return api.Refuse(api.Reason_REASON_NOT_ALLOWED, "a gateway must dial with the key that it signs with")
	}
	return nil
}

// screen refuses a gateway's or a box's command as every replica would if it were logged.
// It catches up before it refuses. An outcome means that there is nothing left to do.
func (n *node) screen(ctx context.Context, command *rulespb.Command) (*api.Outcome, error) {
	command, err := n.decoded(command)
	if err != nil {
		return nil, err
	}
	return reads.LookUp(ctx, n.reads, func() (*api.Outcome, bool, error) {
		outcome, err := n.state.Check(ctx, command, n.replica.Now())
		if outcome == nil && err == nil {
			err = n.checker.Screen(command, n.state)
		}
		return outcome, err == nil, err
	})
}

// decoded returns a command as the log would give it back.
func (n *node) decoded(command *rulespb.Command) (*rulespb.Command, error) {
	data, err := authority.Encode(command)
	if err != nil {
		return nil, err
	}
	return n.checker.Decode(data)
}

func (n *node) SubmitBundle(ctx context.Context, request *api.SubmitBundleRequest) (*api.SubmitBundleResponse, error) {
	began := time.Now()
	response, err := unlessOutpaced(ctx, n, n.submitBundle, request.Bundle)
	n.metrics.observe("bundle", began, err)
	return response, err
}

func (n *node) submitBundle(ctx context.Context, bundle *api.Bundle) (*api.SubmitBundleResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	command := &rulespb.Command{Kind: &rulespb.Command_Bundle{Bundle: bundle}}
	if err := checkSender(ctx, bundle.GetGateway()); err != nil {
		return nil, err
	}
	if _, err := n.screen(ctx, command); err != nil {
		return nil, err
	}
	// An honest gateway can be made to send rows in vain, by voters who cast everywhere. So it is never refused for that.
	sender := limit.Key(bundle.Gateway)
	if n.limits.vainRows.Take(sender, 0) > 0 {
		leave, err := n.limits.vainBundles.Enter(ctx)
		if err != nil {
			return nil, err
		}
		defer leave()
	}
	result, err := n.proposeInTurn(ctx, command)
	if err != nil {
		return nil, err
	}
	n.limits.vainRows.Spend(sender, len(bundle.Rows)-len(result.Rows))
	return &api.SubmitBundleResponse{Verdicts: result.Verdicts}, nil
}

// beforeClose reports whether a job is open, and has yet to close.
func (n *node) beforeClose(job uint64) bool {
	record := n.state.Hub().Open(job).Job
	return record != nil && n.replica.Now().UnixMilli() < record.ClosesMs()
}

// holdNoSeal reports whether no seal would come sooner if some rows did.
func (n *node) holdNoSeal(rows []*api.Row) bool {
	return !slices.ContainsFunc(intake.JobsOf(rows), func(job uint64) bool { return !n.beforeClose(job) && !n.crowds.Awaited(job, time.Now()) })
}

// proposeInTurn commits a verified bundle, once the intake has room. Its error may be the rules' refusal.
func (n *node) proposeInTurn(ctx context.Context, command *rulespb.Command) (result rules.Result, err error) {
	leave, err := n.intake.Enter(ctx)
	if err != nil {
		return result, err
	}
	defer func() { leave(err == nil) }()
	// A copy may have been counted while it waited, or its time may have run out.
	if err := n.checkCommand(ctx, command); err != nil {
		return result, err
	}
	result, err = n.propose(ctx, command)
	return result, cmp.Or(err, result.Err)
}

func (n *node) checkCommand(ctx context.Context, command *rulespb.Command) error {
	_, err := reads.LookUp(ctx, n.reads, func() (*api.Outcome, bool, error) {
		outcome, err := n.state.Check(ctx, command, n.replica.Now())
		return outcome, err == nil, err
	})
	return err
}
