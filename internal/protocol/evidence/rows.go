package evidence

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A ProvedRow is a row that the ledger has taken.
type ProvedRow struct {
	*api.Row
	Leaf    *api.Bundled
	Receipt *api.Receipt
}

// A TakenRow is a [ProvedRow] without its proofs, and so small enough to keep by the million.
type TakenRow struct {
	*api.Row
	// Leaf is the index of its Bundled in the log. The rest is as that has it.
	Leaf           uint64
	TimeMs         int64
	Shard, Holders uint32
}

// Taken drops the proofs.
func (r ProvedRow) Taken() TakenRow {
	return TakenRow{r.Row, r.Receipt.Row.Leaf, r.Leaf.TimeMs, r.Leaf.Shard, r.Leaf.Holders}
}

// proved is the events of a proof that has been checked, or of none.
type proved struct {
	events []Event
	proof  *api.LogProof
}

func (n *Network) proved(proof *api.LogProof) (proved, error) {
	if len(proof.GetLeaves()) == 0 {
		return proved{}, nil
	}
	events, err := n.Events(proof)
	if err == nil && !slices.IsSortedFunc(events, func(a, b Event) int { return cmp.Compare(a.Index, b.Index) }) {
		err = fmt.Errorf("%w: the events are out of order", ErrNotInLog)
	}
	return proved{events, proof}, err
}

// alone returns the proof of the event at some place.
func (p proved) alone(at int) *api.LogProof {
	return &api.LogProof{Checkpoint: p.proof.Checkpoint, Leaves: p.proof.Leaves[at : at+1]}
}

func (p proved) row(job uint64, row *api.RowProof) (ProvedRow, error) {
	at, found := slices.BinarySearchFunc(p.events, row.GetLeaf(), func(e Event, leaf uint64) int { return cmp.Compare(e.Index, leaf) })
	if !found || row.GetRow().GetJob() != job {
		return ProvedRow{}, fmt.Errorf("%w: a row is not of poll %d, or comes without its event", ErrWrongReceipt, job)
	}
	leaf, err := ReadRow(row, p.events[at:at+1])
	if err != nil {
		return ProvedRow{}, err
	}
	row.Row.ProtoReflect().SetUnknown(nil) // which no proof covers
	return ProvedRow{row.Row, leaf, RowReceipt(row, p.alone(at))}, nil
}

// Rows checks an answer to ListRows: that its rows were taken, are in order, and lie between the page's start and
// the next's. That none is left out shows only at the end, if [intake.Chain] of them all gives the turnout's digest.
func (n *Network) Rows(request *api.ListRowsRequest, response *api.ListRowsResponse) (rows []ProvedRow, err error) {
	events, err := n.proved(response.GetProof())
	if err != nil {
		return nil, err
	}
	leaf, place := request.GetFromLeaf(), uint32(0) // the earliest that may come next
	for _, proof := range response.GetRows() {
		row, err := events.row(request.GetJob(), proof)
		if err != nil {
			return nil, err
		}
		if cmp.Or(cmp.Compare(proof.Leaf, leaf), cmp.Compare(proof.Place, place)) < 0 {
			return nil, fmt.Errorf("%w: the rows of poll %d are out of order", ErrWrongJob, row.Job)
		}
		rows, leaf, place = append(rows, row), proof.Leaf, proof.Place+1
	}
	if next := response.GetNext(); next != 0 && (rows == nil || next <= leaf) {
		return nil, fmt.Errorf("%w: the list of the rows of poll %d does not move on", ErrWrongJob, request.GetJob())
	}
	return rows, nil
}

// A page of rows is the last unless it has one of these many.
const LeavesOfAFullPage, RowsOfAFullPage = 500, 4096

// AfterPage returns the leaf to read on from after a page of proved rows, and whether there may be rows there already.
// If that went by the sender's word, a liar's short pages would set the pace.
func AfterPage(from uint64, rows []ProvedRow) (next uint64, more bool) {
	next, leaves := from, 0
	for _, row := range rows {
		if leaf := row.Taken().Leaf; leaf >= next {
			next, leaves = leaf+1, leaves+1
		}
	}
	return next, leaves >= LeavesOfAFullPage || len(rows) >= RowsOfAFullPage
}

// BoxedFates is what the log shows of some voters in a job whose ballots go to boxes.
// Until the job has ended, nothing shows that a row or a revocation is not left out.
type BoxedFates struct {
	// Ended is set if the job takes no more ballots. Each voter's turns are then exactly those shown.
	Ended bool
	// Sealed is nil if the job ended with no seal, and so with no ballots.
	Sealed *api.Sealed
	// Voters has each serial that was asked about.
	Voters map[uint32]*Fate
}

// A Fate is what the log shows of one voter number in one job.
type Fate struct {
	// Turns is how many have been taken, and Last is the receipt of the last, or nil.
	// In a carried job that may be a batch's.
	Turns uint32
	Last  *api.Receipt
	// Generation is the lowest whose passes may still cast a first ballot.
	Generation uint32
	// Withdrawn is set if a carried job has revoked the number.
	Withdrawn bool
}

// Revokes reports whether the passes of a generation have ended: see [api.Job.NeedsCurrentPass]. A ballot that
// was counted earlier stays counted, and only a standing roll allows that: look at Turns first.
func (f *Fate) Revokes(generation uint32) bool { return f.Withdrawn || generation < f.Generation }

// EndedWithout reports whether the job takes no more ballots, and never took this turn of a serial that was asked about.
func (f *BoxedFates) EndedWithout(serial, turn uint32) bool {
	fate := f.Voters[serial]
	return f.Ended && fate != nil && turn >= fate.Turns
}

// BoxedFates checks an answer to GetFates for some serials. Of the job's proved record it needs only the request.
func (n *Network) BoxedFates(record *api.Job, serials []uint32, response *api.GetFatesResponse) (*BoxedFates, error) {
	events, err := n.proved(response.GetProof())
	if err != nil {
		return nil, err
	}
	fates := &BoxedFates{Voters: map[uint32]*Fate{}}
	for _, serial := range serials {
		fates.Voters[serial] = new(Fate)
	}
	for at, event := range events.events {
		if !fates.read(record, event, events.alone(at)) {
			return nil, fmt.Errorf("%w: event %d is not of poll %d, or of its roll", ErrWrongJob, event.Index, record.GetId())
		}
	}
	for _, proof := range response.GetRows() {
		row, err := events.row(record.GetId(), proof)
		if err != nil {
			return nil, err
		}
		fates.of(row.Serial).take(row.Turn, row.Receipt)
	}
	if fates.Sealed == nil {
		return fates, nil
	}
	for i, serial := range serials {
		if !sealLacks(fates.Sealed, response, i, serial, fates.Voters[serial].Turns) {
			return nil, fmt.Errorf("%w: these are not shown to be all the ballots of voter %d", ErrWrongJob, serial)
		}
	}
	return fates, nil
}

// sealLacks reports whether a seal is shown not to have taken a turn of the i-th serial that was asked about.
func sealLacks(sealed *api.Sealed, response *api.GetFatesResponse, i int, serial, turn uint32) bool {
	if len(sealed.GetTurnsRoot()) == 0 { // it is from before the network's upgrade
		hash, old := sha256.Sum256(response.Serials), Fates{Ended: true, Counted: response.Serials}
		return bytes.Equal(hash[:], sealed.GetSerialsHash()) && (turn > 0 || old.EndedWithout(serial))
	}
	taken, err := intake.Taken(sealed, at(response.Turns, uint32(i)), serial, turn)
	return !taken && err == nil
}

// of gives a serial that was not asked about a fate that is thrown away.
func (f *BoxedFates) of(serial uint32) *Fate { return cmp.Or(f.Voters[serial], new(Fate)) }

func (f *Fate) take(turn uint32, receipt *api.Receipt) {
	if turn >= f.Turns {
		f.Turns, f.Last = turn+1, receipt
	}
}

// read takes the next event, and reports whether it can bear on the job.
func (f *BoxedFates) read(record *api.Job, event Event, proof *api.LogProof) bool {
	switch kind := event.GetKind().(type) {
	case *api.Event_Bundled:
		return true
	case *api.Event_RollChanged:
		for _, g := range kind.RollChanged.GetGenerations() {
			f.of(g.GetSerial()).Generation = g.GetGeneration()
		}
		// One that came after the seal kept no ballot out.
		return kind.RollChanged.GetRoll() == record.RollID() && !f.Ended
	case *api.Event_Batch:
		for _, entry := range records.Counted(kind.Batch) {
			f.of(entry.Serial).take(0, &api.Receipt{Job: event.Job, Serial: entry.Serial, BallotDigest: entry.BallotDigest, Proof: proof})
		}
	case *api.Event_Revoked:
		for _, serial := range kind.Revoked.GetSerials() {
			f.of(serial).Withdrawn = true
		}
	case *api.Event_Sealed:
		f.Ended, f.Sealed = true, kind.Sealed
	case *api.Event_Final:
		f.Ended = f.Ended || kind.Final.GetTurnout().GetBallots() == 0
	}
	return event.GetJob() == record.GetId()
}

// A Roll is what the log shows of one. The log may have gone further.
type Roll struct {
	// Made is the roll as it was at revision 0.
	Made *api.VoterRoll
	// Changes are those that follow the revision that was asked for, with none left out between them.
	Changes []*api.RollChanged
}

// Roll checks an answer to GetRoll. The answer's own record is only its sender's word.
func (n *Network) Roll(request *api.GetRollRequest, response *api.GetRollResponse) (*Roll, error) {
	events, err := n.Events(response.GetProof())
	if err != nil {
		return nil, err
	}
	roll, id := new(Roll), request.GetId()
	if len(events) > 0 {
		roll.Made = rollMadeBy(events[0].Event)
	}
	if roll.Made == nil || roll.Made.Id != id {
		return nil, fmt.Errorf("%w: the proof does not begin with the making of roll %d", ErrWrongJob, id)
	}
	for i, event := range events[1:] {
		change := event.GetRollChanged()
		if change.GetRoll() != id || change.GetRevision() != request.AfterRevision+uint64(i)+1 {
			return nil, fmt.Errorf("%w: event %d is not the next change to roll %d", ErrWrongJob, event.Index, id)
		}
		roll.Changes = append(roll.Changes, change)
	}
	return roll, nil
}

func rollMadeBy(event *api.Event) *api.VoterRoll {
	if spec := event.GetRequested().GetSpec(); spec.GetVersion() != 0 && spec.Roll == 0 {
		return records.OwnRoll(event.Job, spec)
	}
	return event.GetRollMade().GetRoll()
}
