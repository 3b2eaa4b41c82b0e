package audit

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// checkSeal checks that the voting did not end before every gateway had released
// the poll or fallen silent, or else that it ran for as long as it may.
func (e *examination) checkSeal(c *check) {
	spec, sealed := e.record.Spec(), e.record.GetSealed()
	claims, err := seal.NewNetwork(e.genesis).Claims(e.record, sealed.GetHolds())
	switch {
	case err != nil:
		c.find(WrongSeal, "%v", err)
	case len(claims) > 0 && slices.Contains(signature.WhichHold(claims), false):
		c.find(WrongSeal, "a release or a lapse was not signed by the gateway or replica that it names")
	case sealed.GetTimeMs() < spec.GetClosesMs():
		c.find(WrongSeal, "the poll was sealed %d ms before its close", spec.GetClosesMs()-sealed.GetTimeMs())
	case !seal.AllEnded(sealed.GetHolds()) && sealed.GetTimeMs() < records.SealsBy(spec):
		c.find(WrongSeal, "the poll was sealed while a gateway still held it")
	case sealed.GetCutShort() != seal.CutShort(e.record, sealed.GetHolds()):
		c.find(WrongSeal, "the seal misstates whether the poll was cut short")
	}
	notes, err := e.notes()
	if err != nil {
		c.find(NotInLog, "%v", err)
	}
	r := e.report
	r.ShutOut = seal.Examine(e.record, notes)
	r.CountedAfterClose = e.record.GetFinal().GetTurnout().GetAfterClose()
	r.Revoked = e.record.GetFinal().GetRoll().GetRevoked()
	released := len(sealed.GetHolds()) - len(r.ShutOut.Held) - len(r.ShutOut.Lapsed)
	c.show("%d of %d gateways released the poll; ballots counted after its close: %d", released, len(sealed.GetHolds()), r.CountedAfterClose)
}

func (e *examination) notes() ([]*api.LeftInLine, error) {
	proof := new(api.LogProof)
	if _, ok := e.files[notesFile]; !ok {
		return nil, nil
	}
	if err := e.files.getJSON(notesFile, proof); err != nil {
		return nil, err
	}
	return e.network.Notes(e.record.GetId(), proof)
}

// A skip is a serial that a batch left out, and that no revocation explains.
type skip struct {
	serial, batch uint32
	// unsure means that the batch's revocations could not be had.
	unsure bool
}

// skipsOf takes a batch's revocations out of its files, and returns the skipped
// serials that must have been counted before it.
func (r *recount) skipsOf(count *batchCount, files folder) []skip {
	revoked, err := r.revokedBefore(count.leaf, files)
	if err != nil {
		count.find(BallotDropped, "the revocations of batch %d: %v", count.logged.GetNumber(), err)
	}
	_, unsure := files[revokedFile+unavailableSuffix]
	delete(files, revokedFile)
	delete(files, revokedFile+unavailableSuffix)
	for _, entry := range records.Counted(count.logged) {
		if slices.Contains(revoked, entry.GetSerial()) {
			count.find(BallotAdded, "batch %d counts voter number %d, which had been revoked", count.logged.GetNumber(), entry.GetSerial())
		}
	}
	var skips []skip
	for _, serial := range count.logged.GetSkipped() {
		if !slices.Contains(revoked, serial) {
			skips = append(skips, skip{serial, count.logged.GetNumber(), unsure})
		}
	}
	return skips
}

func (r *recount) revokedBefore(leaf uint64, files folder) (serials []uint32, err error) {
	proof := new(api.LogProof)
	if _, ok := files[revokedFile]; !ok {
		return nil, nil
	}
	if err := files.getJSON(revokedFile, proof); err != nil {
		return nil, err
	}
	events, err := r.network.Events(proof)
	isOther := func(event evidence.Event) bool {
		return event.GetJob() != r.record.GetId() || event.GetRevoked() == nil
	}
	if err == nil && (len(events) == 0 || slices.ContainsFunc(events, isOther)) {
		return nil, errors.New("it is the proof of something else")
	}
	for _, event := range events {
		if event.Index > leaf {
			continue
		}
		if _, err := r.network.CheckAuthors(r.record, event.Event); err != nil {
			return nil, err
		}
		serials = append(serials, event.GetRevoked().GetSerials()...)
	}
	return serials, err
}

// checkSkips needs every batch to have been seen.
func (r *recount) checkSkips() {
	for _, s := range r.skips {
		switch first, counted := r.serials[s.serial]; {
		case counted && first < s.batch:
		case s.unsure:
			r.check.cannot("batch %d skipped voter number %d, and nothing could be had that shows it to be revoked", s.batch, s.serial)
		default:
			r.check.find(BallotDropped, "batch %d skipped voter number %d, which had not voted and was not revoked", s.batch, s.serial)
		}
	}
}

// serialsHash is what the seal must say of the serials that were counted.
func (r *recount) serialsHash() [32]byte {
	bitmap := make([]byte, (r.record.Spec().GetMaxVoters()+7)/8)
	for serial := range r.serials {
		if int(serial/8) < len(bitmap) {
			bitmap[serial/8] |= 1 << (serial % 8)
		}
	}
	return sha256.Sum256(bitmap)
}
