package check

import (
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
)

// The refusals that a good ballot may get.
const (
	tooEarly     = "TooEarly"
	tooLate      = "TooLate"
	notCounted   = "NotCounted"
	overloaded   = "Overloaded"
	alreadyVoted = "AlreadyVoted"
	overWeight   = "OverWeight"
)

// receipts checks each answer that a voter got, and finds the acknowledged ballots.
func (j *judge) receipts(p *Poll) {
	var wrong, unfair offenders
	for _, cast := range p.Casts {
		if cast.Receipt == "" {
			continue
		}
		first, seen := p.receiptFor(turnOf(cast))
		switch {
		case cast.Kind.Invalid() || cast.Kind == plan.Late:
			wrong.add(fmt.Sprintf("%s ballots that were acknowledged", cast.Kind), cast.Serial)
		case seen && first.Ballot != cast.Ballot:
			wrong.add("voters with receipts for two different ballots", cast.Serial)
		case seen && first.Receipt != cast.Receipt:
			unfair.add("ballots that got another receipt when sent again", cast.Serial)
		case !seen || cast.Answered < first.Answered:
			p.acknowledge(cast)
		}
	}
	for _, cast := range p.Casts {
		if what := p.wrongChange(cast); what != "" {
			wrong.add(what, cast.Serial)
		}
		if what := p.unfairAnswer(cast); what != "" {
			unfair.add(what, cast.Serial)
		}
		for _, try := range cast.Tries {
			_, ours := j.troubled[try.Gateway]
			if what := p.unfairWord(cast, try); ours && what != "" {
				unfair.add(what, cast.Serial)
			}
		}
	}
	j.violateAll(p, RightResult, &wrong)
	j.violateAll(p, Receipts, &unfair)
}

// unfairAnswer describes what is wrong with a refusal, or with the lack of any answer.
func (p *Poll) unfairAnswer(cast history.Cast) string {
	counted, voted := p.receiptFor(turnOf(cast))
	switch {
	case cast.Receipt != "":
		return ""
	case cast.Refusal == "":
		return fmt.Sprintf("%s ballots that got neither a receipt nor a named refusal (%.80s)", cast.Kind, cast.Error)
	case cast.Kind.Invalid():
		return ""
	case voted && counted.Ballot == cast.Ballot:
		return fmt.Sprintf("ballots that were acknowledged and also refused as %s", cast.Refusal)
	case cast.Refusal == alreadyVoted && voted:
		return ""
	case cast.Refusal == tooEarly && p.lacksParent(cast):
		return ""
	case cast.Refusal == tooLate && cast.WasInLine():
		return "ballots that were in line, and were refused as " + tooLate
	case cast.Refusal == tooLate && cast.Answered >= p.Closes-clockSpread:
		return ""
	case cast.Refusal == notCounted && cast.Answered >= p.Closes-clockSpread && cast.Kind != plan.Late:
		return ""
	}
	return fmt.Sprintf("%s ballots that were wrongly refused as %s", cast.Kind, cast.Refusal)
}

// clockSpread is how far a voter's clock may lag the ledger's.
const clockSpread = 0.25

// unfairWord describes what is wrong with the refusal that one of the network's own
// gateways gave, which the voter may have got past by asking another.
func (p *Poll) unfairWord(cast history.Cast, try history.Try) string {
	switch counted, _ := p.receiptFor(turnOf(cast)); {
	case try.Refusal != tooLate && try.Refusal != notCounted:
		return ""
	case counted.Ballot == cast.Ballot:
		return fmt.Sprintf("ballots that were acknowledged and also refused as %s by %s", try.Refusal, try.Gateway)
	case try.Refusal == tooLate && try.InLine != nil:
		return fmt.Sprintf("ballots that were in line at %s, and that it refused as %s", try.Gateway, tooLate)
	}
	return ""
}

// result checks promise 2.
func (j *judge) result(p *Poll) {
	j.covers(p)
	switch {
	case p.Tally == nil:
		j.violateIn(p, RightResult, "is final, and the observer never came to hold its record")
	case p.Tally.Error != "":
		j.violateIn(p, RightResult, "could not be verified: %s", p.Tally.Error)
	case p.Tally.Fingerprint != p.Record.Fingerprint:
		j.violateIn(p, OneFinalState, "has one final record in the log, and another in the ledger's answers")
	case p.Complete() && !slices.Equal(p.Tally.Counts, p.published()):
		j.violateIn(p, RightResult, "has the result %v, and its shares give %v", p.Record.Counts, p.Tally.Counts)
	case p.Complete() && !sameRankings(p.Tally.Rankings, p.rankings()):
		j.violateIn(p, RightResult, "opened %d rankings, which are not the %d that were cast", len(p.Tally.Rankings), len(p.rankings()))
	}
	if sum := p.sum(); p.Complete() && !slices.Equal(p.published(), sum) {
		j.violateIn(p, RightResult, "has the tally %v, and its acknowledged votes add up to %v", p.published(), sum)
	}
	if due := p.withheld(); p.Record.Closed != nil && !slices.Equal(p.Record.Withheld, due) {
		j.violateIn(p, RightResult, "withholds the groups %v, and should withhold %v", p.Record.Withheld, due)
	}
}

// published returns the counts in a poll's record, or if it is too wide to have any, those that a reader got.
func (p *Poll) published() []uint64 {
	if p.Tally != nil && p.Tally.Wide && len(p.Record.Counts) == 0 {
		return p.Tally.Counts
	}
	return p.Record.Counts
}

// covers compares the ballots that the ledger lists with those that voters hold
// receipts for. The tally alone could hide a blank ballot, or two errors that cancel.
func (j *judge) covers(p *Poll) {
	if p.Record.Ballots != len(p.Acknowledged) {
		j.violateIn(p, RightResult, "has a turnout of %d, and %d voters hold receipts", p.Record.Ballots, len(p.Acknowledged))
	}
	if p.counted == nil || len(p.counted.Serials) != len(p.counted.Ballots) {
		j.violateIn(p, RightResult, "has no list of its counted ballots")
		return
	}
	var wrong offenders
	listed := map[turn]bool{}
	for i, serial := range p.counted.Serials {
		row := turn{serial: serial}
		if i < len(p.counted.Turns) {
			row.number = p.counted.Turns[i]
		}
		if counted, _ := p.receiptFor(row); listed[row] || counted.Ballot != p.counted.Ballots[i] {
			wrong.add("ballots in its sum that no voter has a receipt for", serial)
		}
		listed[row] = true
	}
	for serial, last := range p.Acknowledged {
		if !listed[turnOf(last)] {
			wrong.add("acknowledged ballots that are not in its sum", serial)
		}
	}
	for row := range p.replaced {
		if !listed[row] {
			wrong.add("replaced ballots that are not in its list", row.serial)
		}
	}
	j.violateAll(p, RightResult, &wrong)
}
