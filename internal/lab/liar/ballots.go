package liar

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// These lies are told to gateways, about ballots that are on their way.

// refuseFalsely has the liars' boxes and replicas give a gateway every reason there is to give up on a good ballot.
// Gateways need honest boxes, so they cannot be herded. Voters come until each lie has been told.
func (t *town) refuseFalsely(ctx context.Context) error {
	log, err := t.copyLog(ctx)
	if err != nil {
		return err
	}
	nobody := new(intake.Turns).Tree()
	sealed := log.add(t.long.Job.Id, &api.Event{Kind: &api.Event_Sealed{Sealed: &api.Sealed{Turnout: new(api.Turnout), TurnsRoot: nobody.Root()}}})
	const taken = api.Reason_REASON_UNSPECIFIED
	reasons := []api.Reason{taken, api.Reason_REASON_TOO_LATE, api.Reason_REASON_ALREADY_VOTED, api.Reason_REASON_OVER_WEIGHT, api.Reason_REASON_REVOKED, badCertificate}
	next := func(told *atomic.Int64, count int) []api.Reason {
		return slices.Repeat([]api.Reason{reasons[int(told.Add(1))%len(reasons)]}, count)
	}

	var stores, bundles, seals atomic.Int64
	defer tell(&t.lies.toBundles, func(bundle *api.Bundle) []api.Reason { return next(&bundles, len(bundle.Rows)) })()
	defer tell(&t.lies.toCallers, func(_ context.Context, request any, truth func() (any, error)) error {
		answer, err := truth()
		switch response := answer.(type) {
		case *api.StoreResponse:
			// The others can do without the first liar's box, though not always without every liar's.
			if response.Held.GetKeeper() == 1 {
				response.Held, response.Verdicts = nil, next(&stores, len(request.(*api.StoreRequest).Ballots))
			}
		case *api.GetFatesResponse:
			response.Proof, response.Rows, response.Turns = t.prove(log, t.liarKeys(), sealed...), nil, nil
			for _, serial := range request.(*api.GetFatesRequest).Serials {
				response.Turns = append(response.Turns, nobody.ProveNext(serial))
			}
			seals.Add(1)
		}
		return err
	})()
	// Bundles go to the leader, so a liar that follows gets none.
	enough := func() bool {
		return stores.Load() >= int64(len(reasons)) && (!t.Leading || (bundles.Load() >= int64(len(reasons)) && seals.Load() > 0))
	}
	voters, err := t.voteUntil(ctx, enough)
	t.Expect(err == nil, "good ballots are refused, and their poll said to be sealed",
		"after false verdicts on %d stores and %d bundles, and %d forged seals, %d voters have cast%s", stores.Load(), bundles.Load(), seals.Load(), voters, trial.Problem(err))
	return nil
}

// A gateway passes by a leader that has lied about a bundle. So after promptVoters, each waits until it has forgotten that.
const promptVoters = 20

// voteUntil has one voter after another vote in the long poll, until the liars have had their chance.
func (t *town) voteUntil(ctx context.Context, enough func() bool) (voters int, err error) {
	for ; err == nil && !enough(); voters++ {
		if voters == maxVoters/3 {
			return voters, errors.New("the liars were not asked")
		}
		// On a crowded machine a liar may lose the lead, or be shunned for some seconds.
		pause := time.Duration(voters) * lookAgain
		if voters >= promptVoters {
			pause = ledgerclient.DistrustLife
		}
		sleep.For(ctx, pause)
		if _, _, err = t.takePlace(ctx); err == nil {
			err = t.voteInLongPoll(ctx)
		}
	}
	return voters, err
}

// forgeRows changes the rows beside truly cosigned leaves, to say that each voter's turn went to another ballot.
func (t *town) forgeRows(ctx context.Context) error {
	var followers tally
	var forged atomic.Int64
	defer tell(&t.lies.inLogs, func(caller ed25519.PublicKey, news *api.FollowLogResponse) {
		followers.add(string(caller))
		for _, bundled := range news.Rows {
			for _, row := range bundled.Rows {
				row.Digest = hashOf(row.Digest)
				forged.Add(1)
			}
		}
	})()
	t.switchboard.herd(devnet.Gateway)
	err := until(ctx, "every gateway follows a liar's log", func() (bool, error) {
		return !slices.ContainsFunc(t.Genesis.Gateways, func(g genesis.Gateway) bool {
			_, follows := followers.Load(string(g.Key))
			return !follows
		}), nil
	})
	if t.switchboard.herd(); err != nil {
		return err
	}
	voters, err := t.voteUntil(ctx, func() bool { return forged.Load() > 0 })
	t.ExpectNo(err, "false rows beside a true leaf", fmt.Sprintf("%d were sent, and all %d voters have receipts", forged.Load(), voters))
	return nil
}
