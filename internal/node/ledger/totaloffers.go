package ledger

// Boxes offer a total by signing it. It is logged once Q have signed the same one at this replica, and one has brought its bytes.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reads"
	"github.com/quorumglass/quorumglass/internal/node/ledger/totals"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// offeredTotals is what a replica has gathered of the totals that are not yet in the log.
type offeredTotals struct {
	signatures totals.Signatures
	brought    totals.Brought
	// logging has the jobs whose totals are on their way there.
	logging sync.Map
}

func (all *offeredTotals) keepOnly(awaits func(job uint64) bool) {
	all.signatures.KeepOnly(awaits)
	all.brought.KeepOnly(awaits)
}

// A totalOffer is one box's, as a call works on it.
type totalOffer struct {
	*api.SubmitTotalRequest
	record *api.Job
	claim  signature.Claim
	err    error
	// unbacked says that Q boxes had signed, and none had brought the bytes.
	unbacked bool
}

func (n *node) SubmitTotal(ctx context.Context, request *api.SubmitTotalRequest) (*api.SubmitTotalResponse, error) {
	return new(api.SubmitTotalResponse), n.takeTotals(ctx, []*api.SubmitTotalRequest{request}, false)[0].err
}

// SubmitTotals is only for the network's own boxes, since it is charged as one call.
func (n *node) SubmitTotals(ctx context.Context, request *api.SubmitTotalsRequest) (*api.SubmitTotalsResponse, error) {
	if role := n.limits.roleOf(callerOf(ctx)); role != outerBox && role != peer {
		return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "only a ballot box may bring several totals")
	}
	if len(request.Totals) > intake.MaxTotals {
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "bring at most %d totals at a time", intake.MaxTotals)
	}
	response := new(api.SubmitTotalsResponse)
	for i, o := range n.takeTotals(ctx, request.Totals, true) {
		verdict := api.ReasonOf(o.err)
		if o.err != nil {
			verdict = cmp.Or(verdict, api.Reason_REASON_UNAVAILABLE)
		}
		response.Taken, response.Verdicts = append(response.Taken, o.err == nil), append(response.Verdicts, verdict)
		// The bytes have often come while the call's other totals were being logged.
		if o.unbacked && n.wantsOffers(o.record.Id) {
			response.Lacking = append(response.Lacking, uint32(i))
		}
	}
	return response, nil
}

func (n *node) wantsOffers(job uint64) bool {
	_, logging := n.totals.logging.Load(job)
	return !logging && awaitsTotal(n.state.Hub().Open(job).Job)
}

// takeTotals returns once the totals that these offers complete are logged. In company, an offer may lack its
// bytes, and one that comes too late to be needed is not even verified. A lone one learns what becomes of its total.
func (n *node) takeTotals(ctx context.Context, requests []*api.SubmitTotalRequest, inCompany bool) []totalOffer {
	began, offers := time.Now(), n.lookUpOffers(ctx, requests)
	var needed []*totalOffer
	var claims []signature.Claim
	for i := range offers {
		o := &offers[i]
		switch {
		case o.err != nil:
		case o.record.Closed != nil && !bytes.Equal(o.record.Closed.TotalDigest, o.Summed.TotalDigest):
			o.err = api.Refuse(api.Reason_REASON_DUPLICATE, "job %d has another total", o.record.Id)
		case !awaitsTotal(o.record), inCompany && !n.wantsOffers(o.record.Id):
		default:
			if o.claim, o.err = n.claimOfOffer(o, inCompany); o.err == nil {
				needed, claims = append(needed, o), append(claims, o.claim)
			}
		}
	}
	var commits sync.WaitGroup
	for i, holds := range n.checker.ScreenClaims(claims) {
		if o := needed[i]; !holds {
			o.err = api.Refuse(api.Reason_REASON_BAD_CERTIFICATE, "the box of keeper %d did not sign this", o.Signature.Keeper)
		} else if total, data := n.gather(o); total != nil {
			commits.Go(func() { o.err = n.logTotal(o, total, data, inCompany) })
		}
	}
	commits.Wait()
	for _, o := range offers {
		n.metrics.observe("total", began, o.err)
	}
	return offers
}

// lookUpOffers finds each offer's job. It catches up, once for all, before it refuses any.
func (n *node) lookUpOffers(ctx context.Context, requests []*api.SubmitTotalRequest) []totalOffer {
	offers := make([]totalOffer, len(requests))
	_, err := reads.LookUp(ctx, n.reads, func() (_ any, allFound bool, _ error) {
		allFound = true
		for i, request := range requests {
			offers[i].SubmitTotalRequest = request
			offers[i].record, offers[i].err = n.sealedHere(request.Summed.GetJob())
			allFound = allFound && offers[i].err == nil
		}
		return nil, allFound, nil
	})
	for i := range offers {
		offers[i].err = cmp.Or(err, offers[i].err)
	}
	return offers
}

// claimOfOffer checks all of an offer but its signature.
func (n *node) claimOfOffer(o *totalOffer, mayBeBare bool) (signature.Claim, error) {
	keys, keeper := n.boxesOf(o.record), o.Signature.GetKeeper()
	if keeper < 1 || keeper > uint32(len(keys)) {
		return signature.Claim{}, api.Refuse(api.Reason_REASON_BAD_CERTIFICATE, "there is no keeper %d", keeper)
	}
	if len(o.Total) > 0 || !mayBeBare {
		if hash := sha256.Sum256(o.Total); !bytes.Equal(hash[:], o.Summed.TotalHash) {
			return signature.Claim{}, api.Refuse(api.Reason_REASON_BAD_CERTIFICATE, "the total is not the one that the box signed")
		}
	}
	return signature.Claim{Key: keys[keeper-1], Message: n.scope.Summed(o.record, o.Summed), Signature: o.Signature.Signature, Recurs: true}, nil
}

// gather notes a verified offer, and returns the total and its bytes if nothing more is lacking.
func (n *node) gather(o *totalOffer) (*rulespb.Total, []byte) {
	all, job, data := &n.totals, o.record.Id, o.Total
	// The bytes are noted first, so that whoever brings the last signature meanwhile finds them.
	if len(data) > 0 {
		all.brought.Keep(job, totals.Box{Shard: o.record.Requested.Shard, Keeper: o.Signature.Keeper}, o.Summed.TotalHash, data)
	}
	agreed := all.signatures.Add(job, o.claim.Message, o.Signature, n.genesis.Signers)
	if agreed == nil {
		return nil, nil
	}
	if len(data) == 0 {
		data = all.brought.Find(job, o.Summed.TotalHash)
	}
	if o.unbacked = data == nil; o.unbacked {
		return nil, nil
	}
	o.Summed.ProtoReflect().SetUnknown(nil) // no signature covers those fields
	return &rulespb.Total{Summed: o.Summed, Signatures: agreed}, data
}

// logTotal lets the boxes beyond Q join the first attempt, which therefore outlives its own caller.
func (n *node) logTotal(o *totalOffer, total *rulespb.Total, data []byte, inCompany bool) error {
	_, err, _ := n.inFlight.Do(string(o.claim.Message), func() (any, error) {
		n.totals.logging.Store(o.record.Id, nil)
		defer n.totals.logging.Delete(o.record.Id)
		work, cancel := context.WithTimeout(n.life, writeTimeout)
		defer cancel()
		// Boxes in a rush turn to a follower when the log is late. The leader has then often logged the total already.
		if inCompany && !n.leads() {
			if err := n.barrier(work); err != nil || !awaitsTotal(n.state.Hub().Open(o.record.Id).Job) {
				return nil, err
			}
		}
		err := n.commitTotal(work, o.record, total, data)
		if err == nil {
			n.totals.brought.Forget(o.record.Id)
		}
		return nil, err
	})
	return err
}
