package rules

// What the rules remember, from edition 4, of the gateways' runs and listings. All of it is
// kept for as long as it can bear on a seal, and is judged only then, by the final close.

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// heardMs is when a run's last beat was logged.
func heardMs(run *rulespb.Runs_Run) int64 { return run.LiveUntilMs - intake.W.Milliseconds() }

// lapseOf returns when a run has been silent for W of served time.
func (s *State) lapseOf(run *rulespb.Runs_Run) int64 {
	return s.unserved().After(heardMs(run), intake.W.Milliseconds())
}

func (s *State) isLive(run *rulespb.Runs_Run) bool { return s.step.now < s.lapseOf(run) }

func (s *State) hearService(beat *api.Beat) {
	now, record := s.step.now, s.runs.edit(beat.Gateway)
	run := newRun(beat, now)
	run.FirstMs = now
	switch at := placeOfRun(record, beat.Run); {
	case at < 0:
		record.Runs = append(record.Runs, run)
	case isOvertaken(record, at, beat):
		run.FirstMs, run.LiveUntilMs, record.Runs[at] = record.Runs[at].FirstMs, record.Runs[at].LiveUntilMs, run
		run.LiveUntilMs = max(run.LiveUntilMs, record.Runs[at+1].FirstMs+intake.W.Milliseconds())
	case s.isLive(record.Runs[at]):
		run.FirstMs, record.Runs[at] = record.Runs[at].FirstMs, run
	default: // a lapse is a break, whatever the run says
		record.SteadySinceMs, record.Runs[at] = now, run
	}
	if len(record.Runs) > maxRuns {
		s.forgetRun(record, slices.MinFunc(record.Runs, func(a, b *rulespb.Runs_Run) int { return cmp.Compare(heardMs(a), heardMs(b)) }))
	}
	if len(beat.Unreachable) > 0 {
		noteUnreachable(record, s.knownUnreachable(beat), s.sealsLookBackTo(), now)
	}
}

// isOvertaken reports whether a beat is from before the gateway's next run was heard, as when a paused replica has kept it.
// It then shows no life since.
func isOvertaken(record *rulespb.Runs, at int, beat *api.Beat) bool {
	return at+1 < len(record.Runs) && beat.TimeMs < min(record.Runs[at+1].FirstMs, record.Runs[at+1].Beat.Service.GetSinceMs())
}

// forgetRun keeps of a run only the time at which it was lost.
func (s *State) forgetRun(record *rulespb.Runs, run *rulespb.Runs_Run) {
	record.SteadySinceMs = max(record.SteadySinceMs, min(s.lapseOf(run), s.step.now))
	record.Runs = slices.DeleteFunc(record.Runs, func(other *rulespb.Runs_Run) bool { return other == run })
}

// sealsLookBackTo returns the earliest time at which a gateway's trouble can still bear on a seal.
func (s *State) sealsLookBackTo() int64 {
	closes := s.step.now
	for _, j := range s.closing {
		closes = min(closes, j.record.ClosesMs())
	}
	return closes - intake.Lead.Milliseconds()
}

// forgetService forgets the runs and the listings that can bear on no seal.
func (s *State) forgetService() {
	horizon := s.sealsLookBackTo()
	isOld := func(l *rulespb.Past_Listing) bool {
		return max(l.ListedMs+intake.W.Milliseconds(), l.DroppedMs) < horizon
	}
	if listings := s.past.GetListings(); slices.ContainsFunc(listings, isOld) {
		s.editPast().Listings = slices.DeleteFunc(slices.Clone(listings), isOld)
	}
	if horizon < s.runs.firstLapseMs {
		return
	}
	s.runs.firstLapseMs = s.step.now
	for gateway, record := range s.runs.byGateway {
		for _, run := range record.Runs {
			if lapse := s.lapseOf(run); horizon < lapse {
				s.runs.firstLapseMs = min(s.runs.firstLapseMs, lapse)
			} else {
				s.forgetRun(s.runs.edit(record.Gateway), run)
			}
		}
		if len(s.runs.byGateway[gateway].Runs) == 0 {
			delete(s.runs.byGateway, gateway)
		}
	}
}

// listingOf returns nil unless a gateway has lately joined the settings, or left them.
func (s *State) listingOf(gateway []byte) *rulespb.Past_Listing {
	for _, listing := range s.past.GetListings() {
		if bytes.Equal(listing.Gateway, gateway) {
			return listing
		}
	}
	return nil
}

// LatelyDropped returns the gateways whose leaving the settings can still bear on a seal.
func (s *State) LatelyDropped() (dropped []*api.GetSettingsResponse_Dropped) {
	for _, listing := range s.past.GetListings() {
		if listing.DroppedMs != 0 {
			dropped = append(dropped, &api.GetSettingsResponse_Dropped{Gateway: listing.Gateway, TimeMs: listing.DroppedMs})
		}
	}
	return dropped
}

// putListing takes zero for a time that is to stay as it is.
func (s *State) putListing(gateway []byte, url string, listedMs, droppedMs int64) {
	old := s.listingOf(gateway)
	others := slices.DeleteFunc(slices.Clone(s.past.GetListings()), func(l *rulespb.Past_Listing) bool { return l == old })
	s.editPast().Listings = append(others, &rulespb.Past_Listing{
		Gateway: gateway, Url: url, ListedMs: max(listedMs, old.GetListedMs()), DroppedMs: max(droppedMs, old.GetDroppedMs()),
	})
}

// noteListings is called when the settings have just replaced some that had other gateways.
func (s *State) noteListings(before []genesis.Gateway) {
	for _, gateway := range before {
		switch {
		case s.isNetworkGateway(gateway.Key):
		case s.edition < FourthEdition:
			s.runs.drop(gateway.Key, gateway.URL)
		default:
			s.putListing(gateway.Key, gateway.URL, 0, s.step.now)
		}
	}
	for _, gateway := range s.settings.Gateways {
		if s.edition >= FourthEdition && !hasGateway(before, gateway.Key) {
			s.putListing(gateway.Key, gateway.URL, s.step.now, 0)
		}
	}
}

// carryRuns puts what edition 3 remembered of the gateways into the form of edition 4.
func (s *State) carryRuns() {
	for _, left := range s.runs.dropped() {
		if !s.isNetworkGateway(left.Gateway) {
			s.putListing(left.Gateway, left.DroppedUrl, 0, s.step.now)
		}
	}
	for _, old := range s.runs.byGateway {
		record := s.runs.edit(old.Gateway)
		record.DroppedUrl = ""
		for i, run := range record.Runs {
			record.Runs[i] = &rulespb.Runs_Run{Beat: run.Beat, LiveUntilMs: run.LiveUntilMs, FirstMs: record.SteadySinceMs}
		}
	}
}
