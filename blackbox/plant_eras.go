//go:build linux

package main

import (
	"regexp"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// These lies are told of a run that began with a loss.
var eraLies = []lie{
	eraLie("a charter that too few signed", "keepers signed", func(e *api.Era) { e.Signatures = e.Signatures[1:] }),
	eraLie("a charter that one keeper signed twice", "keepers signed", func(e *api.Era) { e.Signatures[0] = e.Signatures[1] }),
	eraLie("a charter changed after it was signed", "keepers signed", func(e *api.Era) { e.Charter.Signers-- }),
	eraLie("a charter of another log", "not that of a loss", func(e *api.Era) { e.Charter.LogRoot[0]++ }),
	eraLie("a charter of a longer log", "not that of a loss", func(e *api.Era) { e.Charter.LogSize++ }),
	eraLie("a loss called a handover", "not that of a loss", func(e *api.Era) { e.Charter.Cause = api.Charter_CAUSE_HANDOVER }),
	{"a charter that strangers signed", "keepers signed", func(h *History, p *Poll, c *Cast, t *Transfer) { h.Keepers = h.ReplicaKeys }},
	{"an era that nobody asked for", "has a new era: true", func(h *History, p *Poll, c *Cast, t *Transfer) { h.Loss = nil }},
	{"a loss with no era", "has a new era: false", func(h *History, p *Poll, c *Cast, t *Transfer) {
		editLeaf(h, isEra, func(e *api.Event) { e.Kind = nil })
	}},
	{"a checkpoint of the lost log served afterwards", "does not extend", func(h *History, p *Poll, c *Cast, t *Transfer) { h.Heads[h.Loss.LostHead] = true }},
	{"a new checkpoint in the old era", "names the era", func(h *History, p *Poll, c *Cast, t *Transfer) {
		for head := range h.Heads {
			h.Heads[regexp.MustCompile(`\nera \w+`).ReplaceAllString(head, "\nroster 00")] = true
		}
	}},
	{"a poll that outlives the loss", "has 0 ends", func(h *History, p *Poll, c *Cast, t *Transfer) {
		editLeaf(h, isFailedByLoss, func(e *api.Event) { e.Kind = nil })
	}},
	{"members blamed for the loss", "and ended at leaf", func(h *History, p *Poll, c *Cast, t *Transfer) {
		editLeaf(h, isFailedByLoss, func(e *api.Event) { e.GetFinal().Absent = []uint32{1} })
	}},
	{"a lost poll's number used again", "a lost one had", func(h *History, p *Poll, c *Cast, t *Transfer) { h.Loss.Heir = h.Loss.Lost }},
	{"a watch that skips the loss", "across the loss", func(h *History, p *Poll, c *Cast, t *Transfer) { h.Loss.Watched = nil }},
	wrongAnswer(refusedPayment), wrongAnswer(closedRoll), wrongAnswer(lostBallot), wrongAnswer(lostPass), wrongAnswer(lostReceipt), wrongAnswer(keptAudit),
}

func isEra(e *api.Event) bool { return e.GetEra() != nil }

func isFailedByLoss(e *api.Event) bool {
	return e.GetFinal().GetFailure() == api.Failure_FAILURE_LEDGER_RESET
}

func eraLie(name, caught string, edit func(*api.Era)) lie {
	return lie{name, caught, func(h *History, p *Poll, c *Cast, t *Transfer) {
		editLeaf(h, isEra, func(e *api.Event) { edit(e.GetEra()) })
	}}
}

func wrongAnswer(what string) lie {
	return lie{"the wrong answer to " + what, what, func(h *History, p *Poll, c *Cast, t *Transfer) {
		try := &h.Loss.Tries[slices.IndexFunc(h.Loss.Tries, func(t Try) bool { return t.What == what })]
		try.Worked = !try.Worked
	}}
}
