package store

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// Whatever a store keeps must be listed here under what a restore does with it. Unless the network can tell it again,
// or it is part of a draft, it probably belongs among the decisions: a restore would otherwise undo it in silence.

// These are the tables that are not among replacedTables.
const (
	joinedTables = "actions attendance departures history new_links renamed signins successions"
	// The later decision says whose row of these holds.
	decidedTables = "decisions settings staff"
	ownTables     = "sendings sessions sqlite_sequence vault"
)

// These are the fields of a poll's records.
const (
	decidedFields = "Inquorate.AtOpening Inquorate.AtClose Inquorate.MeetingEnded Public.Shown Public.MeetingQuorum Poll.MarkedAside Standing.MostProxies"
	// A restore holds these against the digests among the decisions.
	checkedFields = "Election.Paper Election.PaperOutdated"
	// Package backup adds the console's to the backup's.
	mergedFields = `Poll.Admitted State.Issuing State.Recalled State.Replaced State.Corrected
		Standing.Members Standing.Amendment Standing.Former Standing.ProxiesEndMs Standing.HistoryFrom Standing.HistoryTo Standing.BeforeGap`
	// The desk reads these from the network or the disk again, or asks the organiser.
	relearntFields = `Poll.Request Poll.Record Poll.Batches Poll.Sites Poll.SitesAsOf Poll.ResetMs Poll.NextLeaf Poll.Marked Poll.Notes Poll.Released Poll.Called
		Public.Number Public.HasResult Public.Archive Public.Trouble Public.MailTrouble Public.Notice Public.CallbackTrouble
		Election.Launching Election.Message Election.Marked Election.Unread Election.Open Election.Outsiders Election.Rendered
		State.Ledger State.Revocations State.Told State.Reached State.Former State.Revoking Standing.Number Standing.LeaversDated`
	// These are what a backup is for: drafts, and the mail, which a restore pauses so that the organiser can look it over.
	restoredFields = "Public.Plan Public.Reading Public.Wording Public.Inviting Public.Paused Public.Reminders"
	// These never change, or are only in a register.
	fixedFields = `Public.ID Public.IsRoll Public.IsElection Public.PartOf Public.Place Public.ForElection Public.InMeeting
		Standing.Front Standing.Decimals Poll.CallbackURL Roll.Nonce Roll.Columns`
)

// These are the columns of members.
const (
	// The copy with the later link has the last word on these.
	linkColumns = "roll id serial generation email weight grouping source_row member_no holder"
	// These change with no new link, and go by the later decision.
	profileColumns = "name language postal other"
)

func wantDeclared(t *testing.T, found []string, declared ...string) {
	t.Helper()
	want := strings.Fields(strings.Join(declared, " "))
	for _, name := range found {
		if !slices.Contains(want, name) {
			t.Errorf("nothing says what a restore does with %s", name)
		}
	}
	for _, name := range want {
		if !slices.Contains(found, name) {
			t.Errorf("%s is declared, and is not there", name)
		}
	}
}

// storedFields goes into the parts that are declared field by field.
func storedFields(record reflect.Type) (names []string) {
	for field := range record.Fields() {
		switch part := field.Type; part {
		case reflect.TypeFor[*rollchange.Standing]():
			names = append(names, storedFields(part.Elem())...)
		case reflect.TypeFor[Public](), reflect.TypeFor[Roll](), reflect.TypeFor[rollchange.State](), reflect.TypeFor[Election](), reflect.TypeFor[Inquorate]():
			names = append(names, storedFields(part)...)
		default:
			if field.IsExported() && field.Tag.Get("json") != "-" {
				names = append(names, record.Name()+"."+field.Name)
			}
		}
	}
	return names
}

func TestEverythingThatIsStoredHasAFateInARestore(t *testing.T) {
	s := newCountedStore(t)
	wantDeclared(t, succeeds(column[string](s.db, "SELECT name FROM sqlite_schema WHERE type = 'table'")),
		strings.Join(replacedTables, " "), joinedTables, decidedTables, ownTables)
	wantDeclared(t, succeeds(column[string](s.db, "SELECT name FROM pragma_table_info('members')")), linkColumns, profileColumns)
	wantDeclared(t, storedFields(reflect.TypeFor[Poll]()), decidedFields, checkedFields, mergedFields, relearntFields, restoredFields, fixedFields)

	p := new(Poll)
	p.Standing = new(rollchange.Standing)
	if dated, declared := len(p.decidedFields()), len(strings.Fields(decidedFields)); dated != declared {
		t.Errorf("%d fields are declared to be decisions, and %d are dated", declared, dated)
	}
}
