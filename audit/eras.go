package audit

// What eras add to an audit. All of an archive's proofs are of one era, in which it is checked. The
// beacon, the boxes and the keepers that count at a leaf are those of the era that was in force there.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

const erasFile = "eras.json"

// trustedEra is what an audit of an old archive takes on trust.
const trustedEra = "that this archive was made before its era ended: the replicas of a past era could still sign another log"

func (s *liveSource) addEras(files folder) error {
	records := s.network.Eras().Records()
	if len(records) == 0 {
		return nil
	}
	files[formatFile] = fmt.Appendln(nil, erasFormat)
	return files.putJSON(erasFile, &api.GetErasResponse{Records: records})
}

// checkOneEra keeps proofs of two eras from passing for a fault of the poll.
func (s *liveSource) checkOneEra() error {
	if s.network.Era().ID != s.client.Evidence().Era().ID {
		return api.Refuse(api.Reason_REASON_UNAVAILABLE, "the network entered another era meanwhile; begin again")
	}
	return nil
}

// enterEra leaves a proof whose era has no record for checkLog to report.
func (e *examination) enterEra() (err error) {
	given := new(api.GetErasResponse)
	_ = e.files.getJSON(erasFile, given) // an archive of era 0 has none
	if then, err := e.network.Then(e.proof().GetCheckpoint(), given.Records...); err == nil {
		e.network = then
	} else {
		e.network = e.network.In(e.network.Era())
	}
	if e.lineage, err = e.network.Eras().Lineage(e.network.Era()); err != nil {
		return errors.New("the record of one of the log's eras is missing")
	}
	return nil
}

// atRequest returns the network as it was when the poll was requested. No handover comes between that and its draw.
func (e *examination) atRequest() *era.Era { return e.lineage.At(timelineOf(e.record).requested) }

// checkKept finds that a reset has undone the poll's end, if the auditor's own genesis file shows that.
func (e *examination) checkKept(c *check, logged *api.Job) {
	if lost := e.network.In(e.network.Eras().Present()).Lost(e.network.Era(), slices.Max(logged.Leaves)); lost != nil {
		c.find(Lost, "the end of this poll was %v, so its result does not stand", lost)
	}
}

// resetWhileOpen returns the first loss between the poll's request and its end, or nil.
func (e *examination) resetWhileOpen() (first *era.Era) {
	leaves := e.record.GetLeaves()
	for _, later := range e.lineage {
		if later.IsLoss() && len(leaves) > 0 && leaves[0] < later.FirstLeaf() && later.FirstLeaf() < slices.Max(leaves) {
			first = later
		}
	}
	return first
}

// checkReset holds a loss to failing every open poll, and no other.
func (e *examination) checkReset(c *check) {
	switch reset := e.resetWhileOpen(); {
	case reset == nil:
		c.find(BrokenRule, "the poll failed as LedgerReset, and the log has no reset while it was open")
	case !e.failedByReset():
		c.find(BrokenRule, "the poll went on after the ledger was reset")
	default:
		c.show("the poll failed because the ledger was reset on %s; ballots may have been lost with it, and its sum may have been disclosed",
			time.UnixMilli(reset.TimeMs()).UTC().Format(time.DateOnly))
	}
}

func (e *examination) failedByReset() bool {
	return e.record.GetFinal().GetFailure() == api.Failure_FAILURE_LEDGER_RESET
}

// checkRenewed finds a key from before the last loss, which may have decrypted in the log that was lost.
func checkRenewed(c *check, drawn *api.Drawn, lossMs int64) {
	for i, member := range drawn.GetCommittee() {
		if member.GetKey().GetLossMs() != lossMs {
			c.find(WrongCommittee, "member %d's key was not made after the ledger's last reset", i+1)
		}
	}
}

// orLost excuses the replicas for a receipt that the history lacks, if a reset came between the two and failed the poll.
func (e *examination) orLost(checkReceipt func(*check)) func(*check) {
	return func(c *check) {
		checkReceipt(c)
		if lost := e.network.LossSince(e.search.era); len(c.findings) > 0 && lost != nil && e.failedByReset() {
			c.findings = nil
			c.find(Lost, "voter number %d's ballot was %v", e.search.receipt.GetSerial(), lost)
		}
	}
}

// followEra takes up the charter in a leaf of the whole log.
func (r *logReader) followEra(event evidence.Event) {
	leaf, before := event.GetEra(), r.network.Era()
	if leaf == nil {
		return
	}
	known := r.network.Eras().All()
	at := slices.IndexFunc(known, func(e *era.Era) bool { return e.Leaf != nil && e.ID == genesis.CharterID(leaf.GetCharter()) })
	if at < 0 || known[at].Record.Leaves[0].Index != event.Index || !bytes.Equal(leaf.Follows, before.ID[:]) {
		r.find(BrokenRule, "event %d: this charter begins no era of the log", event.Index)
		return
	}
	next := known[at]
	// A loss may be signed by the keepers of an era that it took away.
	signedBy := func(e *era.Era) bool {
		return (e == before || (next.IsLoss() && e.TimeMs() < next.TimeMs())) && era.CheckSigned(leaf, e.Network.Roster()) == nil
	}
	if !slices.ContainsFunc(known, signedBy) {
		r.find(Unsigned, "event %d: %v", event.Index, era.ErrUnsigned)
	}
	if err := era.CheckHandover(before.Network, r.settings, next.Network); !next.IsLoss() && (err != nil || leaf.Charter.SettingsNumber != r.amendments+1) {
		r.find(BrokenRule, "event %d: this handover changes too many seats, or has not the next number of the settings", event.Index)
	}
	r.signatures += len(leaf.Signatures)
	r.network, r.genesis = r.network.In(next), next.Network
	r.settings, r.amendments = next.Network.Settings, leaf.Charter.SettingsNumber
	if next.IsLoss() {
		r.resets = append(r.resets, time.UnixMilli(next.TimeMs()).UTC())
	}
}

// countHolders adds a ballot to each keeper that held it in an era. The list stays in order.
func countHolders(keepers []Keeper, in *era.Era, holders uint32) []Keeper {
	for seat, replica := range in.Network.Replicas {
		if holders>>seat&1 == 0 {
			continue
		}
		holder := Keeper{Keeper: uint32(seat + 1), Key: replica.Keeper}
		at, found := slices.BinarySearchFunc(keepers, holder, func(a, b Keeper) int {
			return cmp.Or(cmp.Compare(a.Keeper, b.Keeper), bytes.Compare(a.Key, b.Key))
		})
		if !found {
			keepers = slices.Insert(keepers, at, holder)
		}
		keepers[at].Ballots++
	}
	return keepers
}
