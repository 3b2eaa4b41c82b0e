package evidence

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Fates is what the log shows to have become of some of a job's serials. It says
// nothing of what it leaves out, unless Ended is set.
type Fates struct {
	// Batches have been acknowledged.
	Batches []ProvedBatch
	Revoked []uint32
	// Ended is set if the job takes no more ballots. Then exactly those serials
	// were counted whose bits are set in Counted, which may be short.
	Ended   bool
	Counted []byte
	// Sealed is nil if the job ended with no seal, and so with no ballots.
	Sealed *api.Sealed
}

// Spent returns those of some serials that are shown to be counted or revoked.
func (f *Fates) Spent(serials []uint32) (spent []uint32) {
	shown := map[uint32]bool{}
	for _, serial := range f.Revoked {
		shown[serial] = true
	}
	for _, batch := range f.Batches {
		for _, entry := range records.Counted(batch.Batch) {
			shown[entry.Serial] = true
		}
	}
	for _, serial := range serials {
		if shown[serial] {
			spent = append(spent, serial)
		}
	}
	return spent
}

// EndedWithout reports whether the job takes no more ballots, and has counted none of a serial.
func (f *Fates) EndedWithout(serial uint32) bool {
	return f.Ended && (int(serial/8) >= len(f.Counted) || f.Counted[serial/8]>>(serial%8)&1 == 0)
}

// A ProvedBatch is a batch, and the proof that goes into its ballots' receipts.
type ProvedBatch struct {
	*api.Batch
	Proof *api.LogProof
}

// Fates checks an answer to GetFates.
func (n *Network) Fates(id uint64, proof *api.LogProof, serials []byte) (*Fates, error) {
	if len(proof.GetLeaves()) == 0 {
		return new(Fates), nil
	}
	events, err := n.Events(proof)
	if err != nil {
		return nil, err
	}
	return ReadFates(id, events, proof, serials)
}

// ReadFates is [Network.Fates] for the events of a proof that has been checked.
func ReadFates(id uint64, events []Event, proof *api.LogProof, serials []byte) (*Fates, error) {
	fates := new(Fates)
	for i, event := range events {
		if event.GetJob() != id {
			return nil, fmt.Errorf("%w: event %d is not of poll %d", ErrWrongJob, event.Index, id)
		}
		switch kind := event.GetKind().(type) {
		case *api.Event_Batch:
			alone := &api.LogProof{Checkpoint: proof.Checkpoint, Leaves: proof.Leaves[i : i+1]}
			fates.Batches = append(fates.Batches, ProvedBatch{kind.Batch, alone})
		case *api.Event_Revoked:
			fates.Revoked = append(fates.Revoked, kind.Revoked.GetSerials()...)
		case *api.Event_Sealed:
			hash := sha256.Sum256(serials)
			if !bytes.Equal(hash[:], kind.Sealed.GetSerialsHash()) {
				return nil, fmt.Errorf("%w: these are not the serials that poll %d counted", ErrWrongJob, id)
			}
			fates.Ended, fates.Sealed, fates.Counted = true, kind.Sealed, serials
		case *api.Event_Final:
			fates.Ended = fates.Ended || kind.Final.GetTurnout().GetBallots() == 0
		}
	}
	return fates, nil
}

// Notes checks what a job's gateways have logged of the ballots that they left in line.
func (n *Network) Notes(id uint64, proof *api.LogProof) ([]*api.LeftInLine, error) {
	if len(proof.GetLeaves()) == 0 {
		return nil, nil
	}
	events, err := n.Events(proof)
	if err != nil {
		return nil, err
	}
	var notes []*api.LeftInLine
	for _, event := range events {
		if event.GetJob() != id || event.GetLeftInLine() == nil {
			return nil, fmt.Errorf("%w: event %d is not a gateway's note on poll %d", ErrWrongJob, event.Index, id)
		}
		// Or one that is given twice could pass for another that is kept back.
		if slices.ContainsFunc(notes, func(note *api.LeftInLine) bool { return note.Gateway == event.GetLeftInLine().Gateway }) {
			return nil, fmt.Errorf("%w: event %d is a gateway's second note on poll %d", ErrWrongJob, event.Index, id)
		}
		notes = append(notes, event.GetLeftInLine())
	}
	return notes, nil
}
