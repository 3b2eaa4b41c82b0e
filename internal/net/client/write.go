package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

const (
	// WriteLifetime lies halfway to the most that the ledger allows, which
	// forgives this machine's clock some minutes in either direction.
	WriteLifetime = records.MaxLifetime / 2
	// WriteTimeout bounds one call of Settle.
	WriteTimeout = 2 * time.Minute
)

// An UnsettledError says that a write may have been made, or may yet be. Its reason
// is Unavailable. Do not sign another in its place: give this one to [Client.Settle].
type UnsettledError struct {
	// Write is the signed write.
	Write []byte
	// Expires is when it can no longer be made. From then on, a ledger that works settles it, unless it is a
	// cancellation, revocation or enlargement whose work another write has done, or an amendment whose number is still free.
	Expires time.Time

	cause error
}

func (e *UnsettledError) Error() string { return e.refusal().Error() }

func (e *UnsettledError) Unwrap() []error { return []error{e.refusal(), e.cause} }

func (e *UnsettledError) refusal() error {
	return api.Refuse(api.Reason_REASON_UNAVAILABLE, "it is not known yet whether this was done, and it may be until %s (%v)",
		e.Expires.UTC().Format("2006-01-02 15:04:05 UTC"), e.cause)
}

// Sign signs a write, of which only the action need be set, and does not send it.
// A program that must not pay twice saves the result, and then calls [Client.Settle].
// It asks the network for the time first, and may give a [*ClockError].
func (c *Client) Sign(ctx context.Context, key ed25519.PrivateKey, w *api.Write) ([]byte, error) {
	return c.SignWith(ctx, key, records.NewNonce(), w)
}

// SignWith is [Client.Sign] with a nonce of the caller's.
func (c *Client) SignWith(ctx context.Context, key ed25519.PrivateKey, nonce Nonce, w *api.Write) ([]byte, error) {
	return c.Countersign(ctx, key, key, nonce, w)
}

// Countersign is [Client.SignWith] for a write that needs a registrar's word too.
func (c *Client) Countersign(ctx context.Context, payer, registrar ed25519.PrivateKey, nonce Nonce, w *api.Write) ([]byte, error) {
	if err := c.CheckClock(ctx); err != nil {
		return nil, err
	}
	expires := time.Now().Add(WriteLifetime)
	w, err := c.withLockKey(w, payer, nonce, expires)
	if err != nil {
		return nil, err
	}
	signed, err := records.CountersignWrite(payer, registrar, c.network.ID, expires, nonce, w)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(signed)
}

// ReadWrite checks and decodes what [Client.Sign] returned.
func (c *Client) ReadWrite(data []byte) (w *api.Write, signer ed25519.PublicKey, err error) {
	opened, err := c.OpenWrite(data)
	return opened.Write, opened.Signed.GetSigner(), err
}

// An openWrite is a signed write, and what it says.
type openWrite struct {
	*api.Write
	Signed     *api.SignedWrite
	attachment []byte
}

// OpenWrite decodes a signed write.
func (c *Client) OpenWrite(data []byte) (openWrite, error) {
	signed := new(api.SignedWrite)
	if wire.Unmarshal(data, signed) != nil {
		return openWrite{}, api.Refuse(api.Reason_REASON_MALFORMED, "this is not a signed write")
	}
	w, err := records.OpenWrite(signed, c.network.ID)
	attachment := signed.SavedAttachment
	signed.SavedAttachment = nil
	return openWrite{w, signed, attachment}, err
}

// A settlement is what one gateway has shown of a write.
type settlement struct {
	// job is the one that the write made or changed, if any.
	job uint64
	// refusal is set if the write was not made, and never will be.
	refusal error
	// unproved is set if that it was made is only the gateway's word.
	unproved bool
	// raised is set if the write is an enlargement, and is proved to be the one that raised the roll.
	raised bool
}

// Settle sends a signed write, and returns the number of the poll or roll that it made or
// changed, if any. It may be called again at any time: a write is made at most once.
//
// With no error the write was made. A refusal means that it was not and never
// will be, which Q replicas have signed. Otherwise the error is an [*UnsettledError].
func (c *Client) Settle(ctx context.Context, data []byte) (uint64, error) {
	settled, err := c.settle(ctx, data)
	return settled.job, err
}

// SettleEnlarge is [Client.Settle] for an enlargement. It also reports whether this very write
// is proved to have raised the roll. If not, another may have, whose author has then given out the new voter numbers.
func (c *Client) SettleEnlarge(ctx context.Context, data []byte) (own bool, err error) {
	settled, err := c.settle(ctx, data)
	return settled.raised, err
}

func (c *Client) settle(ctx context.Context, data []byte) (settlement, error) {
	w, err := c.OpenWrite(data)
	if err != nil {
		return settlement{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, WriteTimeout)
	defer cancel()
	isLeave := w.GetLeave() != nil // nothing follows from believing it: the operator's record says when it has left
	settled, err := Ask(ctx, c, Question[settlement]{
		First:  rand.Uint64(),
		Grave:  !isLeave,
		Mild:   isLeave,
		AskAll: true,
		Put:    func(ctx context.Context, g *Gateway) (settlement, error) { return c.settleAt(ctx, g, w) },
		Doubt:  func(s settlement) bool { return s.unproved },
	})
	if err != nil {
		return settlement{}, &UnsettledError{Write: data, Expires: time.UnixMilli(w.GetExpiresMs()), cause: err}
	}
	return settled, settled.refusal
}

// Submit is [Client.Sign] and then [Client.Settle].
func (c *Client) Submit(ctx context.Context, key ed25519.PrivateKey, w *api.Write) error {
	signed, err := c.Sign(ctx, key, w)
	if err == nil {
		_, err = c.Settle(ctx, signed)
	}
	return err
}

func (c *Client) settleAt(ctx context.Context, g *Gateway, w openWrite) (settlement, error) {
	response, err := g.Ledger.Submit(ctx, &api.SubmitRequest{Write: w.Signed, Attachment: w.attachment})
	isFinal := func() bool {
		return records.IsFinalRefusal(c.network.ID, c.network.Era().Network.Roster(), w.Signed, err)
	}
	refusal, _ := errors.AsType[*api.Refusal](err)
	if isFinal() || (len(refusal.GetSignatures()) > 0 && c.learnEras(ctx, g.URL) == nil && isFinal()) { // signatures do not name their era
		if refusal.FirstLeaf != nil {
			return c.withFirst(ctx, g, w, refusal)
		}
		return settlement{refusal: err}, nil
	}
	if err != nil {
		return settlement{}, err
	}
	proved, err := c.prove(ctx, g, w, response.GetOutcome())
	return settlement{job: jobOf(w, response.GetOutcome()), unproved: !proved, raised: proved && w.GetEnlarge() != nil}, unproved(err)
}

// unproved is for the error of fetching a proof. It was a read that was refused, perhaps by one replica, and not the write.
func unproved(err error) error {
	if reason := api.ReasonOf(err); err != nil && !reason.Retryable() && reason != api.Reason_REASON_UNSPECIFIED {
		return api.Refuse(api.Reason_REASON_UNAVAILABLE, "it says that this was done, but gives no proof: %v", err)
	}
	return err
}

// jobOf takes a gateway's word only for a request or a new roll, whose proof shows the number.
func jobOf(w openWrite, outcome *api.Outcome) uint64 {
	if w.GetRequest() != nil || w.GetMakeRoll() != nil {
		return outcome.GetJob()
	}
	return cmp.Or(w.GetCancel().GetJob(), w.GetRevoke().GetJob(), w.GetEnlarge().GetJob(), w.GetChangeRoll().GetRoll(), w.GetMove().GetJob(), w.GetSetElectorate().GetJob())
}

var errNotLogged = FalseAnswer(errors.New("the log does not show the write that it claims to have made"))

// prove has a gateway prove that a write had the outcome which it claims. It
// returns false, with no error, where the log has no proof to give.
func (c *Client) prove(ctx context.Context, g *Gateway, w openWrite, outcome *api.Outcome) (bool, error) {
	switch action := w.GetAction().(type) {
	case *api.Write_Transfer:
		return true, c.proveTransfer(ctx, g, w, outcome.GetLeaf())
	case *api.Write_Request:
		return true, c.proveRequest(ctx, g, w, outcome.GetJob())
	case *api.Write_Cancel:
		return true, c.proveCancel(ctx, g, action.Cancel.GetJob())
	case *api.Write_Revoke:
		err := c.proveRevoke(ctx, g, action.Revoke)
		if api.ReasonOf(err) != api.Reason_REASON_GONE || !c.isOutlivedAt(ctx, g, action.Revoke.GetJob()) {
			return true, err
		}
	case *api.Write_Enlarge:
		if outcome.GetLeaf() != 0 {
			return true, c.proveLeaf(ctx, g, w, outcome)
		}
	case *api.Write_MakeRoll, *api.Write_ChangeRoll, *api.Write_Move, *api.Write_SetElectorate:
		return true, c.proveLeaf(ctx, g, w, outcome)
	case *api.Write_Unlock:
		return true, c.proveUnlock(ctx, g, action.Unlock)
	case *api.Write_Amend:
		return c.proveAmend(ctx, g, action.Amend)
	}
	return false, nil
}

// leafFrom returns a leaf that a gateway has proved.
func (c *Client) leafFrom(ctx context.Context, g *Gateway, leaf uint64) (*api.Event, error) {
	response, err := g.Ledger.GetLeaves(ctx, &api.GetLeavesRequest{From: leaf, Limit: 1})
	if err != nil {
		return nil, err
	}
	events, err := c.network.Events(response.GetProof())
	if err != nil {
		return nil, FalseAnswer(err)
	}
	if len(events) != 1 {
		return nil, errNotLogged
	}
	return events[0].Event, nil
}

func (c *Client) proveTransfer(ctx context.Context, g *Gateway, w openWrite, leaf uint64) error {
	event, err := c.leafFrom(ctx, g, leaf)
	id := records.WriteID(w.Signed)
	if err == nil && !bytes.Equal(event.GetTransferred().GetWriteId(), id[:]) {
		return errNotLogged
	}
	return err
}

// proveLeaf wants this very write in the leaf that the outcome names.
func (c *Client) proveLeaf(ctx context.Context, g *Gateway, w openWrite, outcome *api.Outcome) error {
	event, err := c.leafFrom(ctx, g, outcome.GetLeaf())
	if made := event.GetRollMade(); made != nil && made.GetRoll().GetId() != outcome.GetJob() {
		return errNotLogged
	}
	want := records.Abridge(w.Signed.Signer, w.Write, w.Signed.Signature)
	if err == nil && !slices.ContainsFunc(event.GetSigned(), func(signed *api.Signed) bool { return proto.Equal(signed, want) }) {
		return errNotLogged
	}
	return err
}

// proveRequest wants this very write in the poll's first leaf. An earlier poll may
// have the same requester and the same spec.
func (c *Client) proveRequest(ctx context.Context, g *Gateway, w openWrite, id uint64) error {
	job, err := c.JobFrom(ctx, g, &api.GetJobRequest{Id: id, AtLeast: api.Stage_STAGE_DRAWING})
	if err != nil {
		return err
	}
	events, err := c.network.Events(job.Answer.GetProof())
	if err != nil {
		return FalseAnswer(err)
	}
	if !isRequest(events[0], w) {
		return fmt.Errorf("%w: poll %d was made by another request", errNotLogged, id)
	}
	return nil
}

func isRequest(event evidence.Event, w openWrite) bool {
	requested := event.GetRequested()
	return bytes.Equal(requested.GetRequester(), w.Signed.GetSigner()) && proto.Equal(requested.GetSpec(), w.GetRequest()) && IsBehind(event, w)
}

// IsBehind tells a write from others that ask for the same.
func IsBehind(event evidence.Event, w openWrite) bool {
	signed := event.GetSigned()
	return len(signed) > 0 && bytes.Equal(signed[0].GetNonce(), w.GetNonce()) && signed[0].GetExpiresMs() == w.GetExpiresMs()
}

func (c *Client) proveCancel(ctx context.Context, g *Gateway, id uint64) error {
	job, err := c.JobFrom(ctx, g, &api.GetJobRequest{Id: id, AtLeast: api.Stage_STAGE_FAILED})
	if err == nil && job.Record.GetFinal().GetFailure() != api.Failure_FAILURE_CANCELLED {
		return errNotLogged
	}
	return err
}

func (c *Client) proveRevoke(ctx context.Context, g *Gateway, revoke *api.Revoke) error {
	response, err := g.Ledger.GetFates(ctx, &api.GetFatesRequest{Job: revoke.GetJob(), Serials: revoke.GetSerials()})
	if err != nil {
		return err
	}
	fates, err := c.network.Fates(revoke.GetJob(), response.GetProof(), response.GetSerials())
	if err != nil || slices.ContainsFunc(revoke.GetSerials(), func(serial uint32) bool { return !slices.Contains(fates.Revoked, serial) }) {
		return errNotLogged
	}
	return nil
}

// isOutlivedAt reports whether a gateway proves that a poll is past its retention. Before that, Gone is no reason to do without a proof.
func (c *Client) isOutlivedAt(ctx context.Context, g *Gateway, id uint64) bool {
	job, err := c.JobFrom(ctx, g, &api.GetJobRequest{Id: id, AtLeast: api.Stage_STAGE_COMPLETE})
	return err == nil && Outlived(c.genesis, job.Record)
}

// proveAmend can prove only the last amendment. An earlier number may have gone to a rival.
func (c *Client) proveAmend(ctx context.Context, g *Gateway, amendment *api.Amendment) (bool, error) {
	settings, err := c.SettingsFrom(ctx, g)
	switch {
	case err != nil, settings.Number > amendment.GetNumber():
		return false, err
	case settings.Number < amendment.GetNumber(), settings.Text() != amendment.GetSettings():
		return false, errNotLogged
	}
	return true, nil
}

// A Nonce tells a write from others that ask for the same. The log keeps it.
type Nonce = records.Nonce
