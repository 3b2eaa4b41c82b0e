package ledger

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// Every replica proposes its beats at the same multiples of beatsEvery in ledger time, as gateways
	// do their steady stores. They share one round, which takes the place of an idle leader's tick.
	beatsEvery = 200 * time.Millisecond
	// maxBeatCommands is how many commands of gathered beats may be on their way to the log.
	maxBeatCommands = 32
)

func beatsCommand(beats *rulespb.Beats) *rulespb.Command {
	return &rulespb.Command{Kind: &rulespb.Command_Beats{Beats: beats}}
}

func (n *node) SubmitBeat(ctx context.Context, request *api.SubmitBeatRequest) (*api.SubmitBeatResponse, error) {
	began := time.Now()
	response, err := unlessOutpaced(ctx, n, n.submitBeat, request)
	n.metrics.observe("beat", began, err)
	return response, err
}

func (n *node) submitBeat(ctx context.Context, request *api.SubmitBeatRequest) (*api.SubmitBeatResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, intake.W)
	defer cancel()
	beat := request.Beat
	if err := cmp.Or(checkSender(ctx, beat.GetGateway()), checkLists(beat)); err != nil {
		return nil, err
	}
	n.hearGateway(beat.GetGateway(), request.LatestEdition)
	if n.replica.Status().Leader < 0 {
		return nil, errOutOfTouch
	}
	alone := beatsCommand(&rulespb.Beats{Beats: []*api.Beat{beat}})
	if err := paused(n.limits.falsehoods, beat.Gateway, "beats that do not hold"); err != nil {
		return nil, err
	}
	if _, err := n.screen(ctx, alone); err != nil {
		// Anybody can pay to be a poll's gateway, and its beats wait at no door.
		if api.ReasonOf(err) == api.Reason_REASON_BAD_SIGNATURE && n.limits.roleOf(beat.Gateway) != gateway {
			n.limits.falsehoods.Spend(limit.Key(beat.Gateway), 1)
		}
		return nil, err
	}
	if n.limits.roleOf(beat.Gateway) == gateway {
		n.crowds.Note(beat, time.Now())
	}
	response := &api.SubmitBeatResponse{Edition: n.state.Summary().Edition}
	if !request.News || n.limits.newsOf(beat.Gateway).Take(limit.Key(beat.Gateway), 1) > 0 {
		n.beats.Add(beat)
		return response, nil
	}
	result, err := n.propose(ctx, alone)
	return response, cmp.Or(err, result.Err)
}

// checkLists refuses the empty entries by which a beat could make a command too dense to decode, and so spoil others' beats.
func checkLists(beat *api.Beat) error {
	isEmpty := func(poll *api.Beat_Poll) bool { return poll.Job == 0 || poll.Awaited|poll.GivenUp == 0 }
	isNoKey := func(key []byte) bool { return len(key) != ed25519.PublicKeySize }
	isNoBreak := func(b *api.Service_Break) bool { return isNoKey(b.Gateway) }
	isNoMiss := func(miss *api.Service_Miss) bool { return miss.Number == 0 || miss.FromMs == 0 || miss.UntilMs == 0 }
	if slices.ContainsFunc(beat.GetPolls(), isEmpty) || slices.ContainsFunc(beat.GetUnreachable(), isNoKey) ||
		slices.ContainsFunc(beat.GetService().GetBreaks(), isNoBreak) || slices.ContainsFunc(beat.GetService().GetMisses(), isNoMiss) {
		return api.Refuse(api.Reason_REASON_MALFORMED, "the beat lists a poll with no count or time, or a gateway with no key")
	}
	return nil
}

// logBeats proposes those that have no news. One that is lost is made up for by its run's next.
func (n *node) logBeats(ctx context.Context) {
	var proposals errgroup.Group
	proposals.SetLimit(maxBeatCommands)
	defer proposals.Wait()
	for sleep.For(ctx, beatsEvery-time.Duration(n.replica.Now().UnixNano())%beatsEvery) == nil {
		for _, beats := range n.beats.Take(func(key []byte) bool { return n.limits.roleOf(key) == gateway }) {
			proposals.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
				defer cancel()
				_, err := n.proposeWith(ctx, n.replica.ProposeUnhurried, beatsCommand(beats))
				return err
			})
		}
	}
}
