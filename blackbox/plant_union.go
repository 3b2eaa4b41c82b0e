//go:build linux

package main

import "slices"

// These lies are told of a union's first election, in which a proxy is withdrawn, and its second, in which they all lapse.
var unionLies = []lie{
	electionLie("a giver who still votes", 0, votesWithEndedLink, 0, counted),
	electionLie("a withdrawn proxy that votes", 0, votesWithEndedLink, 1, counted),
	electionLie("a proxy refused in its giver's contest", 0, votesByProxy, 1, func(s *Step) { s.Exit, s.Reason = 3, "Ineligible" }),
	electionLie("a proxy that votes in its holder's contest", 0, votesByProxy, 2, counted),
	electionLie("a giver who votes after their proxy", 0, votes, 4, counted),
	electionLie("a proxy that ends too soon", 1, votesByProxy, 0, func(s *Step) { s.Exit, s.Reason = 3, "Revoked" }),
	electionLie("a proxy that outlasts its meeting", 1, votesByProxy, 5, func(s *Step) { counted(s); s.Sent += slack }),
	electionLie("a wrong result of a contest", 0, organiserReads, 0, func(s *Step) { s.Totals[clubOptions]++ }),
	electionLie("a paper that counts beside a proxy's vote", 0, strikes, 0, func(s *Step) { s.SetAside -= weightOf(northGiver) }),
	electionLie("a wrong sum with the papers", 0, strangerReads, 0, func(s *Step) { s.Totals[0]++ }),
	electionLie("an election that no audit establishes after a power cut", 0, strangerAudits, 1, func(s *Step) { s.Established = false }),
	{"a contest's ballot left out", "receipts that weigh", func(h *History, _ *Poll, _ *Cast, _ *Transfer) {
		steps := &h.Elections[0].Steps
		*steps = slices.DeleteFunc(*steps, func(s Step) bool { return s.What == votesByProxy })
	}},
}

func counted(s *Step) { s.Exit, s.Reason = 0, "" }

// electionLie edits one of the steps of a kind, counted from 0.
func electionLie(name string, election int, what string, number int, edit func(*Step)) lie {
	return lie{name, what + " exits", func(h *History, _ *Poll, _ *Cast, _ *Transfer) { edit(h.Elections[election].steps(what)[number]) }}
}
