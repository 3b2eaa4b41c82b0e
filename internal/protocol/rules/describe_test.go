package rules_test

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

// describe writes a result as the scenarios show it: the new leaves, then the answer.
func describe(result rules.Result) string {
	var lines []string
	for _, event := range result.Events {
		line := describeEvent(event)
		if event.Job != 0 {
			line = fmt.Sprintf("job %d %s", event.Job, line)
		}
		// The nominal charge for a request would be in every scenario.
		if charge := event.Charge; charge.GetAmount() > 1 {
			line += fmt.Sprintf("; %s is charged %d", nameOf(charge.Account), charge.Amount)
		}
		lines = append(lines, "+ "+line)
	}
	for i, verdict := range result.Verdicts {
		if verdict != api.Reason_REASON_UNSPECIFIED {
			lines = append(lines, fmt.Sprintf("number %d: %s", i+1, verdict.Name()))
		}
	}
	outcome := result.Outcome
	switch refusal, refused := errors.AsType[*api.Refusal](result.Err); {
	case refused && refusal.Serials != nil:
		lines = append(lines, fmt.Sprintf("%v %v", refusal, refusal.Serials))
	case refused:
		lines = append(lines, refusal.Error())
	case outcome.GetAlreadyFinal():
		lines = append(lines, "ok, already "+describeFinal(outcome.Final))
	case outcome.GetFinal() != nil:
		lines = append(lines, "ok, "+describeFinal(outcome.Final))
	case outcome.GetJob() != 0:
		lines = append(lines, fmt.Sprint("ok, job ", outcome.Job))
	case outcome != nil:
		lines = append(lines, "ok")
	}
	return cmp.Or(strings.Join(lines, "\n"), "nothing happens")
}

func describeEvent(event *api.Event) string {
	switch kind := event.Kind.(type) {
	case *api.Event_Transferred:
		return fmt.Sprintf("%s pays %s %d", nameOf(kind.Transferred.From), nameOf(kind.Transferred.To), kind.Transferred.Amount)
	case *api.Event_Operator:
		return nameOf(kind.Operator.Identity) + ": " + describeOperator(kind.Operator)
	case *api.Event_Amended:
		return fmt.Sprint("settings number ", kind.Amended.Number)
	case *api.Event_Edition:
		return fmt.Sprint("edition ", kind.Edition.Number)
	case *api.Event_SetAside:
		if kind.SetAside.UntilMs == 0 {
			return nameOf(kind.SetAside.Operator) + " is back in the draw"
		}
		return fmt.Sprintf("%s is set aside until %v", nameOf(kind.SetAside.Operator), time.UnixMilli(kind.SetAside.UntilMs).Sub(epoch))
	case *api.Event_Freed:
		return describeFreed(kind.Freed)
	case *api.Event_Lost:
		return fmt.Sprintf("member %d can no longer decrypt", kind.Lost.Member)
	case *api.Event_Custody:
		return fmt.Sprintf("custody of job %d from %q to %s", kind.Custody.Job, nameOf(kind.Custody.From), nameOf(kind.Custody.Keeper))
	case *api.Event_Relieved:
		return nameOf(kind.Relieved.Operator) + " has handed over"
	case *api.Event_Requested:
		return "requested by " + nameOf(kind.Requested.Requester)
	case *api.Event_Drawn:
		var members []string
		for _, member := range kind.Drawn.Committee {
			members = append(members, fmt.Sprintf("%s (epoch %d)", nameOf(member.Operator), member.Key.Epoch))
		}
		return "drawn: " + strings.Join(members, ", ")
	case *api.Event_Keyed:
		return fmt.Sprint("keyed by members ", membersOf(kind.Keyed.Dealings))
	case *api.Event_Batch:
		var serials []uint32
		for _, entry := range kind.Batch.Certificate.Entries {
			serials = append(serials, entry.Serial)
		}
		if kind.Batch.Skipped != nil {
			return fmt.Sprintf("batch %d: serials %v, less %v", kind.Batch.Number, serials, kind.Batch.Skipped)
		}
		return fmt.Sprintf("batch %d: serials %v", kind.Batch.Number, serials)
	case *api.Event_Bundled:
		return fmt.Sprintf("rows taken: %d", kind.Bundled.Rows)
	case *api.Event_Worked:
		var pieces []string
		for _, piece := range kind.Worked.Pieces {
			pieces = append(pieces, fmt.Sprintf("job %d's %s of member %d", piece.Job, strings.ToLower(api.ShortName(piece.Kind.String())), piece.Member))
		}
		return "boxes hold " + strings.Join(pieces, ", ")
	case *api.Event_Crowded:
		return fmt.Sprintf("shard %d has been crowded for %d ms", kind.Crowded.Shard, kind.Crowded.UntilMs-kind.Crowded.FromMs)
	case *api.Event_Refused:
		return fmt.Sprintf("rows refused for good: %d", len(kind.Refused.Revoked)+len(kind.Refused.OverWeight))
	case *api.Event_Moved:
		return fmt.Sprint("now closes at ", time.UnixMilli(kind.Moved.ClosesMs).Sub(epoch))
	case *api.Event_RollMade:
		return fmt.Sprintf("roll %d has %d voters", kind.RollMade.Roll.Id, kind.RollMade.Roll.Size)
	case *api.Event_RollChanged:
		return fmt.Sprintf("roll %d is at revision %d", kind.RollChanged.Roll, kind.RollChanged.Revision)
	case *api.Event_Revoked:
		return fmt.Sprint("revokes ", kind.Revoked.Serials)
	case *api.Event_LeftInLine:
		return fmt.Sprintf("note: gw%d left %d in line", kind.LeftInLine.Gateway+1, kind.LeftInLine.Ballots)
	case *api.Event_Sealed:
		return describeSeal(kind.Sealed)
	case *api.Event_Enlarged:
		return fmt.Sprint("has a roll of ", kind.Enlarged.RollSize)
	case *api.Event_Closed:
		return fmt.Sprintf("closed with %d ballots of weight %d", kind.Closed.Turnout.Ballots, kind.Closed.Turnout.Weight)
	case *api.Event_Final:
		return describeFinal(kind.Final)
	}
	var payouts []string
	for _, payout := range event.GetPayment().Payouts {
		payouts = append(payouts, fmt.Sprintf("%s %d", nameOf(payout.Account), payout.Amount))
	}
	if payouts == nil {
		return fmt.Sprint("refunds ", event.GetPayment().Refund)
	}
	return "pays " + strings.Join(payouts, ", ")
}

func describeSeal(sealed *api.Sealed) string {
	text := "sealed"
	for i, hold := range sealed.Holds {
		word := "held"
		if hold.Release != nil {
			word = "released"
		}
		if hold.Lapses != nil {
			word = "lapsed"
		}
		text += fmt.Sprintf(", gw%d %s", i+1, word)
	}
	if sealed.TurnsRoot != nil {
		text += fmt.Sprint(" at ", time.UnixMilli(sealed.TimeMs).Sub(epoch))
	}
	for _, trouble := range sealed.Troubles {
		text += "; " + describeTrouble(trouble)
	}
	if sealed.CutShort {
		text += "; cut short"
	}
	return text
}

func describeTrouble(trouble *api.Trouble) string {
	if trouble.Gateway == nil {
		return fmt.Sprint("the cap kept out ", trouble.GivenUp)
	}
	text := nameOf(trouble.Gateway)
	if trouble.Absent {
		text += " absent"
	}
	if trouble.Unreachable {
		text += " unreachable"
	}
	if trouble.Awaited+trouble.GivenUp > 0 {
		text += fmt.Sprintf(" awaited %d and gave up %d", trouble.Awaited, trouble.GivenUp)
	}
	return text
}

func describeFinal(final *api.Final) string {
	if final.Failure != api.Failure_FAILURE_UNSPECIFIED {
		return fmt.Sprintf("failed: %s, absent %v", final.Failure.Name(), final.Absent)
	}
	publisher := cmp.Or(nameOf(final.Publisher), "the ledger")
	return fmt.Sprintf("complete: %v from the shares of %v, published by %s", final.Counts, membersOf(final.Shares), publisher)
}

func describeOperator(op *api.Operator) string {
	text := fmt.Sprintf("stake %d, epoch %d", op.Stake, op.Key.Epoch)
	if op.Away {
		text += ", away"
	}
	if op.Leaving {
		text += ", leaving"
	}
	if op.Left {
		text += ", left"
	}
	return text
}

func describeJob(j *api.Job) string {
	return fmt.Sprintf("job %d is %s until %v, with %d ballots", j.Id, j.Stage.Name(), time.UnixMilli(j.DeadlineMs).Sub(epoch), j.Turnout.Ballots)
}

func membersOf[M interface{ GetMember() uint32 }](messages []M) (members []uint32) {
	for _, m := range messages {
		members = append(members, m.GetMember())
	}
	return members
}
