package evidence

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// ErrUnsigned reports a leaf that lacks the signature of someone in whose name it speaks.
var ErrUnsigned = errors.New("not signed by its author")

// A deed is a write that a leaf says somebody made.
type deed struct {
	what   string
	author []byte
	// write has the action. If it is nil the leaf keeps that, and fits judges it.
	write *api.Write
	fits  func(*api.Write) bool
}

// CheckAuthors checks that everybody in whose name a leaf speaks has signed what
// it says, and returns how many signatures that took. The job is the leaf's, as
// far as the log has shown it, or nil if it has none. Batches are not its business,
// and a change to a roll needs [Network.CheckRollChange].
func (n *Network) CheckAuthors(job *api.Job, event *api.Event) (int, error) {
	if amendment := event.GetAmended(); amendment != nil {
		return len(amendment.Signatures), n.checkAmendment(amendment)
	}
	if event.GetSealed() != nil && event.VotersLeft != signedVotersLeft(job, event) {
		return 0, fmt.Errorf("the number of voters left is %w", ErrUnsigned)
	}
	deeds, signatures := deedsOf(job, event), event.GetSigned()
	if operator := event.GetOperator(); operator != nil {
		signatures = append([]*api.Signed{operator.KeySigned}, signatures...)
	}
	for i, d := range deeds {
		if i >= len(signatures) || !n.signed(d, signatures[i]) {
			return 0, fmt.Errorf("%s is %w", d.what, ErrUnsigned)
		}
	}
	return len(deeds), nil
}

func (n *Network) signed(d deed, signed *api.Signed) bool {
	if d.write != nil {
		return records.CheckSigned(n.ID, d.author, d.write, signed) == nil
	}
	w, err := records.ActionOf(signed)
	return err == nil && d.fits(w) && records.CheckSigned(n.ID, d.author, w, signed) == nil
}

// deedsOf lists a leaf's writes in the order of its signatures.
func deedsOf(job *api.Job, event *api.Event) (deeds []deed) {
	id, registrar := event.GetJob(), job.Spec().GetRegistrar()
	switch kind := event.GetKind().(type) {
	case *api.Event_Requested:
		request := &api.Write{Action: &api.Write_Request{Request: kind.Requested.GetSpec()}}
		return []deed{{what: "the request", author: kind.Requested.GetRequester(), write: request}}
	case *api.Event_Drawn:
		for i, member := range kind.Drawn.GetCommittee() {
			deeds = append(deeds, keyDeed(fmt.Sprintf("member %d's key", i+1), member.GetOperator(), member.GetKey()))
		}
	case *api.Event_Keyed:
		for _, dealing := range kind.Keyed.GetDealings() {
			deal := &api.Write{Action: &api.Write_Deal{Deal: &api.Deal{Job: id, Hash: dealing.GetHash()}}}
			deeds = append(deeds, memberDeed(job, dealing.GetMember(), "dealing", deal))
		}
	case *api.Event_Final:
		return finalDeeds(job, id, kind.Final)
	case *api.Event_Transferred:
		transfer := &api.Transfer{To: kind.Transferred.GetTo(), Amount: kind.Transferred.GetAmount()}
		return []deed{{what: "the transfer", author: kind.Transferred.GetFrom(), write: &api.Write{Action: &api.Write_Transfer{Transfer: transfer}}}}
	case *api.Event_Operator:
		return operatorDeeds(kind.Operator, len(event.GetSigned()) > 0)
	case *api.Event_Lost:
		report := &api.Write{Action: &api.Write_ReportLoss{ReportLoss: &api.ReportLoss{Job: id}}}
		return []deed{memberDeed(job, kind.Lost.GetMember(), "report of a lost key", report)}
	case *api.Event_Custody:
		return []deed{custodyDeed(kind.Custody)}
	case *api.Event_Relieved:
		handed := &api.Write{Action: &api.Write_HandedOver{HandedOver: &api.HandedOver{KeepsUntilMs: kind.Relieved.GetKeepsUntilMs()}}}
		return []deed{{what: "the end of the hand-over", author: kind.Relieved.GetOperator(), write: handed}}
	case *api.Event_Enlarged:
		enlarge := &api.Enlarge{Job: id, RollSize: kind.Enlarged.GetRollSize()}
		return []deed{{what: "the larger roll", author: registrar, write: &api.Write{Action: &api.Write_Enlarge{Enlarge: enlarge}}}}
	case *api.Event_Revoked:
		return []deed{{what: "the revocation", author: registrar, fits: func(w *api.Write) bool {
			return w.GetRevoke().GetJob() == id && within(kind.Revoked.GetSerials(), w.GetRevoke().GetSerials())
		}}}
	case *api.Event_Moved:
		move := &api.Move{Job: id, Number: kind.Moved.GetNumber(), ClosesMs: kind.Moved.GetClosesMs()}
		return []deed{{what: "the move of the close", author: job.GetRequested().GetRequester(), write: &api.Write{Action: &api.Write_Move{Move: move}}}}
	case *api.Event_ElectorateSet:
		return []deed{electorateDeed(id, registrar, kind.ElectorateSet, event)}
	case *api.Event_Sealed:
		if set := job.GetFinal().GetRoll().GetElectorate(); set != nil {
			return []deed{electorateDeed(id, registrar, set, event)}
		}
	case *api.Event_Unlocked:
		unlock := &api.Unlock{Job: id, ReleaseHash: kind.Unlocked.GetReleaseHash()}
		return []deed{{what: "the release", author: at(event.Signed, 0).GetSigner(), write: &api.Write{Action: &api.Write_Unlock{Unlock: unlock}}}}
	case *api.Event_RollMade:
		roll := kind.RollMade.GetRoll()
		made := &api.MakeRoll{Registrar: roll.GetRegistrar(), Size: roll.GetSize(), ListDigest: roll.GetListDigest(), Breakdowns: roll.GetBreakdowns()}
		return []deed{{what: "the roll", author: at(event.Signed, 0).GetSigner(), write: &api.Write{Action: &api.Write_MakeRoll{MakeRoll: made}}}}
	case *api.Event_RollChanged:
		return []deed{rollChangeDeed(kind.RollChanged, at(event.Signed, 0).GetSigner())}
	case *api.Event_LeftInLine:
		count := &api.CountLine{Job: id, Ballots: kind.LeftInLine.GetBallots()}
		gateway := at(job.GetRequested().GetGateways(), kind.LeftInLine.GetGateway()).GetKey()
		return []deed{{what: "the gateway's count", author: gateway, write: &api.Write{Action: &api.Write_CountLine{CountLine: count}}}}
	}
	return deeds
}

// CheckRollChange is [Network.CheckAuthors] for a RollChanged, given the roll's registrar. Without
// that, a change shows only that it has the word of whichever registrar its write names.
func (n *Network) CheckRollChange(registrar []byte, event *api.Event) error {
	if w, _ := records.ActionOf(at(event.GetSigned(), 0)); event.GetRollChanged() == nil || !bytes.Equal(w.GetChangeRoll().GetRegistrar(), registrar) {
		return fmt.Errorf("the change to the roll is %w", ErrUnsigned)
	}
	_, err := n.CheckAuthors(nil, event)
	return err
}

// rollChangeDeed may be anybody's who pays. The write then has the registrar's countersignature.
func rollChangeDeed(changed *api.RollChanged, payer []byte) deed {
	return deed{what: "the change to the roll", author: payer, fits: func(w *api.Write) bool {
		change := w.GetChangeRoll()
		return change != nil && proto.Equal(changed, &api.RollChanged{
			TimeMs: changed.GetTimeMs(), Roll: change.Roll, Revision: change.Follows + 1, Size: cmp.Or(change.Size, changed.GetSize()),
			Generations: change.Generations, ListDigest: change.ListDigest, ProxiesEndMs: change.ProxiesEndMs,
		})
	}}
}

// electorateDeed may be anybody's too.
func electorateDeed(id uint64, registrar []byte, set *api.ElectorateSet, event *api.Event) deed {
	write := &api.SetElectorate{Job: id, Registrar: registrar, RollRevision: set.GetRollRevision(), Size: set.GetSize()}
	return deed{what: "the size of the electorate", author: at(event.Signed, 0).GetSigner(), write: &api.Write{Action: &api.Write_SetElectorate{SetElectorate: write}}}
}

// signedVotersLeft returns what must be beside a seal, going by its SetElectorate.
func signedVotersLeft(job *api.Job, seal *api.Event) uint32 {
	if job.GetEdition() < genesis.SixthEdition {
		return 0
	}
	return records.VotersLeftIn(at(seal.Signed, 0).GetNonce())
}

func custodyDeed(c *api.Custody) deed {
	if len(c.GetFrom()) == 0 {
		return deed{what: "the keeper's word", author: c.GetKeeper(), write: &api.Write{Action: &api.Write_Keep{Keep: &api.Keep{Job: c.GetJob()}}}}
	}
	entrust := &api.Entrust{Job: c.GetJob(), Keeper: c.GetKeeper()}
	return deed{what: "the hand-over", author: c.GetFrom(), write: &api.Write{Action: &api.Write_Entrust{Entrust: entrust}}}
}

func finalDeeds(job *api.Job, id uint64, final *api.Final) (deeds []deed) {
	for _, share := range final.GetShares() {
		give := &api.GiveShare{Job: id, Value: share.GetValue(), ProofHash: share.GetProofHash(), AnchorHash: share.GetAnchorHash()}
		deeds = append(deeds, memberDeed(job, share.GetMember(), "share", &api.Write{Action: &api.Write_GiveShare{GiveShare: give}}))
	}
	if len(final.GetPublisher()) > 0 {
		publish := &api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: id, Counts: final.GetCounts()}}}
		deeds = append(deeds, deed{what: "the publishing of the result", author: final.GetPublisher(), write: publish})
	}
	if final.GetFailure() == api.Failure_FAILURE_CANCELLED {
		cancel := &api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: id}}}
		deeds = append(deeds, deed{what: "the cancellation", author: job.GetRequested().GetRequester(), write: cancel})
	}
	return deeds
}

// operatorDeeds begins with the key. A leaf with no write of its own is the
// ledger's doing: the operator is marked away, or is let go.
func operatorDeeds(op *api.Operator, written bool) []deed {
	deeds := []deed{keyDeed("the operator's key", op.GetIdentity(), op.GetKey())}
	if !written && (op.GetAway() || op.GetLeft()) {
		return deeds
	}
	return append(deeds, deed{what: "the change to the operator", author: op.GetIdentity(), fits: func(w *api.Write) bool {
		switch action := w.Action.(type) {
		case *api.Write_Register:
			return action.Register.GetStake() <= op.GetStake() && (action.Register.GetName() == "" || action.Register.GetName() == op.GetName())
		case *api.Write_Rotate:
			return proto.Equal(action.Rotate.GetKey(), op.GetKey())
		case *api.Write_Leave:
			return op.GetLeaving()
		}
		return w.GetHeartbeat() != nil && !op.GetAway()
	}})
}

func keyDeed(what string, operator []byte, key *api.EpochKey) deed {
	return deed{what: what, author: operator, fits: func(w *api.Write) bool {
		brought := records.EpochKeyOf(w)
		return brought != nil && brought.Epoch == key.GetEpoch() && brought.LossMs == key.GetLossMs() && bytes.Equal(brought.Digest, key.GetDigest()) && bytes.Equal(brought.Hash, key.GetHash())
	}}
}

func memberDeed(job *api.Job, member uint32, what string, w *api.Write) deed {
	author := at(job.GetDrawn().GetCommittee(), member-1).GetOperator()
	return deed{what: fmt.Sprintf("member %d's %s", member, what), author: author, write: w}
}

// at returns nil for a place that a list does not have.
func at[T any](list []*T, place uint32) *T {
	if uint64(place) >= uint64(len(list)) {
		return nil
	}
	return list[place]
}

func within(some, all []uint32) bool {
	named := make(map[uint32]bool, len(all))
	for _, serial := range all {
		named[serial] = true
	}
	for _, serial := range some {
		if !named[serial] {
			return false
		}
	}
	return true
}
