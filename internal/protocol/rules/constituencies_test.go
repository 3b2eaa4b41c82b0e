package rules_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// worldOfSixth is [worldOfContests] in edition 6.
func worldOfSixth(t *testing.T) *world {
	w := worldOfContests(t, 5)
	w.must(beginEdition(rules.SixthEdition))
	return w
}

// seatOf opens a contest of some regions, which closes so long after the usual time.
func (w *world) seatOf(later time.Duration, regions ...uint32) uint64 {
	spec := w.contest()
	spec.Electorate.Limits, spec.Changes, spec.MaySetAside = []*api.Electorate_Limit{{Groups: regions}}, 1, true
	spec.ClosesMs += later.Milliseconds()
	return w.keyed(spec)
}

func (w *world) wantSealedContests(want int) {
	w.t.Helper()
	w.require(len(w.disk.saved().SealedContests) == want, "%d sealed contests are kept, not %d", len(w.disk.saved().SealedContests), want)
}

const north, south, east = 0, 1, 2

func TestNobodyVotesInTwoConstituencies(t *testing.T) {
	w := worldOfSixth(t)
	inNorth, inSouth, inBoth := w.seatOf(0, north), w.seatOf(0, south), w.seatOf(0, north, south)
	atLarge := w.specV3()
	atLarge.Roll, atLarge.Breakdowns = 1, regionsAndGrades
	forAll := w.keyed(atLarge)

	w.expectVerdicts(w.bundle("a", rowIn(inNorth, 1, north), rowIn(inSouth, 1, south), rowIn(inSouth, 2, south)), "", "Revoked", "")
	if refused := w.log[len(w.log)-2].GetRefused().GetRevoked(); len(refused) != 1 || refused[0].Job != inSouth || refused[0].Cell != south {
		t.Errorf("the log proves the refusal of %v", refused)
	}
	w.expectVerdicts(w.bundle("a", rowIn(inNorth, 2, north), rowIn(inBoth, 1, south), rowIn(forAll, 1, south)), "Revoked", "Revoked", "")
	// Another grade is in the same contests, and a refused pass has not used up its voter's turn.
	w.expectVerdicts(w.bundle("a", rowIn(inBoth, 1, seniorNorth), rowIn(inBoth, 3, north)), "", "")
	// One who has voted only where both regions may can still be moved, and one who has voted can change that vote.
	change := rowIn(inNorth, 1, north)
	change.Turn = 1
	w.expectVerdicts(w.bundle("a", change, rowIn(inSouth, 3, south)), "", "")
	// A new link is no way round it.
	w.must(w.changeRoll("alice", raising(1, 0, 1, 1)))
	w.expectVerdicts(w.bundle("a", ofGeneration(1, rowIn(inSouth, 1, south))), "Revoked")

	w.passTo(inNorth, time.Minute, "a", "b")
	w.wantSealedContests(0)
}

func TestARefusalOutlastsTheOtherContestButALaterMoveDoesNot(t *testing.T) {
	for name, end := range map[string]func(w *world, id uint64){
		"closed":    func(w *world, id uint64) { w.passTo(id, 0) },
		"sealed":    func(w *world, id uint64) { w.passTo(id, time.Second, "a", "b") },
		"counted":   func(w *world, id uint64) { w.passTo(id, time.Second, "a", "b"); w.decrypt(id) },
		"set aside": func(w *world, id uint64) { w.must(w.cancel("alice", id)) },
	} {
		t.Run(name, func(t *testing.T) {
			w := worldOfSixth(t)
			inNorth, inSouth := w.seatOf(0, north), w.seatOf(time.Minute, south)
			w.expectVerdicts(w.bundle("a", rowIn(inNorth, 999, north)), "")
			if name != "set aside" {
				w.expectVerdicts(w.bundle("a", rowIn(inNorth, 2, north)), "")
			}
			end(w, inNorth)
			w.expectVerdicts(w.bundle("a", rowIn(inSouth, 3, south), rowIn(inSouth, 999, south)), "", "Revoked")
			w.pass(time.Millisecond)
			inEast := w.seatOf(0, east) // which was never open beside it
			w.expectVerdicts(w.bundle("a", rowIn(inEast, 2, east)), "")

			w.must(w.changeRoll("alice", raising(1, 0, 999, 1)))
			w.expectVerdicts(w.bundle("a", ofGeneration(1, rowIn(inSouth, 999, south))), "")
			w.passTo(inSouth, 2*time.Minute, "a", "b")
			w.wantSealedContests(0)
		})
	}
}

func TestOnlyEdition6LooksAtOtherContests(t *testing.T) {
	w := worldOfContests(t, 5)
	inNorth, inSouth := w.seatOf(0, north), w.seatOf(time.Minute, south)
	for serial := range uint32(2) {
		w.expectVerdicts(w.bundle("a", rowIn(inNorth, serial, north)), "")
	}
	w.expectVerdicts(w.bundle("a", rowIn(inSouth, 0, south)), "")
	w.must(beginEdition(rules.SixthEdition))
	w.expectVerdicts(w.bundle("a", rowIn(inSouth, 1, south)), "Revoked")
	w.passTo(inNorth, time.Second, "a", "b")
	w.wantSealedContests(1)
}

func TestAContestLosesOnlyAsManyVotersAsLinksWereEndedForIt(t *testing.T) {
	w := worldOfContests(t, 5)
	ofFour := func() *api.JobSpec {
		spec := w.contest()
		spec.Electorate.Size = 4
		return spec
	}
	leaving := func(id, revision uint64, left uint32) *rulespb.Command {
		command, nonce := w.setElectorate(id, revision, 4), records.NewNonceOfVotersLeft(left)
		command.GetWrite().Write.Nonce = nonce[:]
		return command
	}
	wantVoters := func(id uint64, want uint32) {
		t.Helper()
		if job := w.disk.job(id); job.Voters() != want || job.ElectorateNow().Size != 4 {
			t.Errorf("poll %d has %d voters, and %v; want %d of 4", id, job.Voters(), job.Roll, want)
		}
	}
	old := w.keyed(ofFour())
	w.must(beginEdition(rules.SixthEdition))
	id, cancelled := w.keyed(ofFour()), w.keyed(ofFour())
	w.must(w.changeRoll("alice", raising(1, 0, 7, 1)))
	w.expectRefusal(leaving(id, 1, 3), "InvalidJob")
	w.must(w.changeRoll("alice", raising(1, 1, 8, 1, old, id, id, cancelled)))
	w.must(leaving(old, 2, 3))
	wantVoters(old, 4)
	w.expectRefusal(w.setElectorate(id, 2, 3), "InvalidJob")
	w.expectRefusal(leaving(id, 2, 2), "InvalidJob")
	w.expectRefusal(leaving(id, 2, 5), "InvalidJob")
	w.must(leaving(id, 2, 3))
	w.must(leaving(cancelled, 2, 3))
	w.must(w.changeRoll("alice", raising(1, 2, 9, 1)))
	wantVoters(id, 3)
	w.expectRefusal(leaving(id, 3, 2), "InvalidJob")
	w.must(leaving(id, 3, 3))

	// The ended links need not have been of its members, so they bring no early close nearer.
	w.expectVerdicts(w.bundle("a", rowIn(id, 1, seniorNorth), rowIn(id, 2, seniorNorth), rowIn(id, 3, seniorEast)), "", "", "")
	w.expectRefusal(w.move(id, 1, 5*time.Second), "InvalidJob")

	w.must(w.cancel("alice", cancelled))
	w.passTo(id, time.Second, "a", "b")
	w.decrypt(id)
	wantVoters(id, 3)
	wantVoters(cancelled, 4)
	for _, job := range []*api.Job{w.disk.job(id), w.disk.job(cancelled)} {
		if roll := job.Final.Roll; roll.EndedLinks+roll.VotersLeft != 0 {
			t.Errorf("the end of poll %d has fields that version 4.0 faults: %v", job.Id, roll)
		}
	}
}

func TestNoNewLinkIsExemptWithinOneElection(t *testing.T) {
	for _, gateways := range [][]string{nil, {"a", "b"}} { // with which the first is sealed
		w := worldOfSixth(t)
		seat := func(election string, later time.Duration, region uint32) uint64 {
			spec := w.contest()
			spec.Electorate.Limits, spec.ClosesMs = []*api.Electorate_Limit{{Groups: []uint32{region}}}, spec.ClosesMs+later.Milliseconds()
			id := w.must(named(fmt.Sprint(region), election, w.request("alice", spec))).Job
			w.makeKey(id)
			return id
		}
		inNorth, inSouth, inEast := seat("2027", 0, north), seat("2027", time.Minute, south), seat("another", time.Minute, east)
		w.expectVerdicts(w.bundle("a", rowIn(inNorth, 1, north), rowIn(inNorth, 2, north)), "", "")
		w.passTo(inNorth, time.Second, gateways...)
		w.must(w.changeRoll("alice", raising(1, 0, 1, 1)))
		w.expectVerdicts(w.bundle("a", ofGeneration(1, rowIn(inSouth, 1, south)), ofGeneration(1, rowIn(inEast, 1, east))), "Revoked", "")
		w.passTo(inSouth, time.Second, "a", "b")
		for _, event := range w.log {
			w.require(event.GetFinal().GetRoll().GetElection() == 0, "a milestone has a field that version 4.0 would fault")
		}
	}
}
