package audit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// checkKey verifies the dealings, and that the poll's key is their sum.
func (e *examination) checkKey(c *check) {
	if !e.bound(c) {
		return
	}
	keys, haveKeys := e.operatorKeys(c)
	dealings, haveDealings := e.dealings(c)
	if !haveKeys || !haveDealings {
		return
	}
	named := e.record.GetKeyed().GetDealings()
	errs := make([]error, len(named))
	var verifying sync.WaitGroup
	for i, dealing := range named {
		verifying.Go(func() { errs[i] = e.verifyDealing(dealing, keys, dealings[i]) })
	}
	verifying.Wait()
	for i, err := range errs {
		if err != nil {
			c.find(WrongDealing, "member %d: %v", named[i].GetMember(), err)
		}
	}
	if errors.Join(errs...) != nil {
		return
	}
	if key, err := sumKey(e.job.Crypto.Params(), dealings); err != nil || !equal(key.Digest(), e.record.GetKeyed().GetKeyDigest()) {
		c.find(WrongKey, "the poll's key is not the sum of its dealings")
	}
	c.show("the key is the sum of %d proved dealings", len(dealings))
}

// verifyDealing also checks the hash by which members have proved their slices.
func (e *examination) verifyDealing(named *api.Dealing, keys []*bfv.OperatorKey, dealing []byte) error {
	parts, err := e.job.Crypto.Params().SplitDealing(dealing)
	if err != nil {
		return err
	}
	if !equal(sha256.Sum256(records.SliceHashes(parts.Slices)), named.GetSlicesHash()) {
		return errors.New("the log names other slices than the dealing has")
	}
	return e.job.Crypto.VerifyDealing(int(named.GetMember()), keys, dealing)
}

func equal(digest bfv.Digest, claimed []byte) bool { return bytes.Equal(digest[:], claimed) }

func sumKey(params *bfv.Params, dealings [][]byte) (*bfv.Key, error) {
	parts := make([][]byte, len(dealings))
	for i, dealing := range dealings {
		split, err := params.SplitDealing(dealing)
		if err != nil {
			return nil, err
		}
		parts[i] = split.KeyPart
	}
	return bfv.SumKey(params.Profile, parts...)
}

func (e *examination) operatorKeys(c *check) (keys []*bfv.OperatorKey, ok bool) {
	for i := range e.record.GetDrawn().GetCommittee() {
		member := uint32(i + 1)
		data, ok := e.file(c, operatorKeyFile(member))
		if !ok {
			return nil, false
		}
		key, err := e.job.OperatorKey(member, data)
		if err != nil {
			c.find(WrongKey, "%v", err)
			return nil, false
		}
		keys = append(keys, key)
	}
	keys, err := records.SeatKeys(e.network.Profile, e.record.Spec(), keys)
	if err != nil {
		c.find(WrongKey, "%v", err)
	}
	return keys, err == nil
}

// dealings returns the dealings that the record names, in its order, unverified.
func (e *examination) dealings(c *check) (dealings [][]byte, ok bool) {
	dealers := map[uint32]bool{}
	for _, dealing := range e.record.GetKeyed().GetDealings() {
		data, ok := e.blob(c, dealingFile(dealing.GetMember()), dealing.GetHash(), WrongDealing)
		if !ok {
			return nil, false
		}
		dealers[dealing.GetMember()], dealings = true, append(dealings, data)
	}
	if t := e.job.Crypto.Params().Threshold; len(dealings) != t || len(dealers) != t {
		c.find(WrongDealing, "the key has %d dealings from %d members, and takes one each from %d", len(dealings), len(dealers), t)
		return nil, false
	}
	return dealings, true
}

// slice returns a member's slice of the summed dealings: the ledger's, if a
// quick audit fetched that, and otherwise our own sum.
func (e *examination) slice(c *check, member uint32, dealings [][]byte) ([]byte, bool) {
	if slice, ok := e.files[sliceFile(member)]; ok && e.depth == Quick {
		return slice, true
	}
	slice, err := e.job.Crypto.Params().SumSlice(dealings, int(member))
	if err != nil {
		c.cannot("slice %d of the dealings could not be had", member)
	}
	return slice, err == nil
}

func (e *examination) checkShares(c *check) {
	if !e.bound(c) {
		return
	}
	total, ok := e.total(c)
	if !ok {
		return
	}
	result, err := e.job.NewResultCheck()
	if err != nil {
		c.find(WrongKey, "%v", err)
		return
	}
	dealings, _ := e.dealings(new(check)) // what is wrong with them is for checkKey to say
	shares := e.record.GetFinal().GetShares()
	for _, share := range shares {
		member := share.GetMember()
		key, haveKey := []byte(nil), true
		if result.NeedsKeys() {
			key, haveKey = e.file(c, operatorKeyFile(member))
		}
		slice, haveSlice := e.slice(c, member, dealings)
		proof, haveProof := e.blob(c, shareProofFile(member), share.GetProofHash(), WrongShare)
		if !haveKey || !haveSlice || !haveProof {
			continue
		}
		if err := result.Prepare(member, key, slice); err != nil {
			c.find(WrongKey, "%v", err)
		} else if e.checkAnchor(c, result, share) && result.VerifyShare(total, e.record.GetClosed().GetWithheld(), share, proof) != nil {
			c.find(WrongShare, "the proof of member %d's share does not hold", member)
		}
	}
	c.show("%d shares are proved to be of the committed total", len(shares))
}

// checkAnchor reports whether a share's anchor, if it has one, is there and holds.
func (e *examination) checkAnchor(c *check, result *evidence.ResultCheck, share *api.Share) bool {
	if !result.LacksAnchor(share) {
		return true
	}
	member := share.GetMember()
	anchor, ok := e.blob(c, anchorFile(member), share.GetAnchorHash(), WrongShare)
	if ok && result.VerifyAnchor(member, anchor) != nil {
		c.find(WrongShare, "the proof of member %d's anchor does not hold", member)
		return false
	}
	return ok
}

// total returns the ciphertext that the record commits to.
func (e *examination) total(c *check) ([]byte, bool) {
	data, ok := e.file(c, totalFile)
	if !ok {
		return nil, false
	}
	if !e.isTotal(data) {
		c.find(WrongTotal, "the total is not the one that was committed at the close")
		return nil, false
	}
	return data, true
}

func (e *examination) isTotal(data []byte) bool {
	if hasRows(e.record) {
		return e.isBoxedTotal(data)
	}
	params, closed := e.job.Crypto.Params(), e.record.GetClosed()
	total, err := bfv.ParseCiphertext(params.Profile, params.Slots, data)
	return err == nil && equal(total.Digest(), closed.GetTotalDigest()) && bytes.Equal(total.C0(), closed.GetTotalC0())
}

func (e *examination) checkResult(ctx context.Context, c *check) error {
	if !e.bound(c) {
		return nil
	}
	total, blobs, ok := e.wideParts(c)
	if !ok {
		return nil
	}
	opened, err := evidence.Open(e.job.Crypto.Params(), e.record, total, blobs, e.pad)
	if err == nil {
		err = e.recount(ctx, opened)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err != nil {
		c.find(WrongResult, "%v", err)
	}
	c.show("the shares give the published counts")
	return nil
}

// wideParts returns the total and the shares' blobs of a wide poll, whose record is not enough for a tally.
func (e *examination) wideParts(c *check) (total []byte, blobs [][]byte, ok bool) {
	if !records.Wide(e.job.Crypto.Params()) {
		return nil, nil, true
	}
	total, ok = e.total(c)
	for _, share := range e.record.GetFinal().GetShares() {
		blob, found := e.blob(c, shareProofFile(share.GetMember()), share.GetProofHash(), WrongShare)
		blobs, ok = append(blobs, blob), ok && found
	}
	return total, blobs, ok
}
