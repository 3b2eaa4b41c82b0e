package pollcmd

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

type pollView struct {
	resultview.Summary
	ShutOut         bool                  `json:"shut_out,omitempty"`
	Requester       display.HexBytes      `json:"requester"`
	Registrar       display.HexBytes      `json:"registrar"`
	Requested       time.Time             `json:"requested"`
	Opened          time.Time             `json:"opened,omitzero"`
	Opens           time.Time             `json:"opens,omitzero"`
	EarliestClose   time.Time             `json:"earliest_close"`
	LatestClose     time.Time             `json:"latest_close"`
	Moves           resultview.CloseMoves `json:"close_moves,omitempty"`
	Changes         uint32                `json:"changes,omitempty"`
	HasLock         bool                  `json:"has_lock,omitempty"`
	TakesPaper      bool                  `json:"takes_paper,omitempty"`
	Roll            uint64                `json:"roll_id,omitempty"`
	For             string                `json:"for,omitempty"`
	Ended           time.Time             `json:"ended,omitzero"`
	Deadline        time.Time             `json:"deadline,omitzero"`
	Spare           uint32                `json:"spare"`
	MinBallots      uint32                `json:"min_ballots"`
	DecryptWindowMs int64                 `json:"decrypt_window_ms"`
	Threshold       uint32                `json:"threshold"`
	Fee             uint64                `json:"fee"`
	Refund          uint64                `json:"refund"`
	Groups          []string              `json:"groups,omitempty"`
	GroupMinimum    uint32                `json:"group_minimum,omitempty"`
	CellMinimum     uint32                `json:"cell_min,omitempty"`
	Quorum          json.Number           `json:"quorum,omitempty"`
	TieBreak        string                `json:"tie_break,omitempty"`
	Questions       []resultview.Question `json:"questions"`
	Committee       []memberView          `json:"committee"`
	// CanDecrypt counts the members that have not reported their keys lost, and are not known to be away.
	// Present is the same, but nil if their presence is not known, or the poll no longer needs them.
	CanDecrypt int    `json:"can_decrypt"`
	Present    *int   `json:"present,omitempty"`
	Warning    string `json:"warning,omitempty"`

	explanation string
}

type memberView struct {
	Member   uint32           `json:"member"`
	Operator display.HexBytes `json:"operator"`
	Dealt    bool             `json:"dealt"`
	Batches  uint32           `json:"batches_signed"`
	Shared   bool             `json:"gave_share"`
	Absent   bool             `json:"absent"`
	Away     bool             `json:"away"`
	LostKey  bool             `json:"lost_key"`
	Paid     uint64           `json:"paid"`
}

func newPollView(job *api.Job) pollView {
	spec := job.Spec()
	used := job.Voters()
	if spec.GetVersion() == 0 { // where each replacement takes a number
		used += job.GetRoll().GetRevoked()
	}
	v := pollView{
		Summary:         resultview.Summarize(job),
		Requester:       job.GetRequested().GetRequester(),
		Registrar:       spec.GetRegistrar(),
		Requested:       display.LedgerTime(job.GetRequested().GetTimeMs()),
		Opened:          display.LedgerTime(job.GetKeyed().GetTimeMs()),
		Ended:           display.LedgerTime(job.GetFinal().GetTimeMs()),
		Deadline:        display.LedgerTime(job.GetDeadlineMs()),
		Spare:           spec.GetMaxVoters() - min(used, spec.GetMaxVoters()),
		DecryptWindowMs: spec.GetDecryptWindowMs(),
		MinBallots:      spec.GetMinBallots(),
		Threshold:       spec.GetThreshold(),
		Fee:             spec.GetFee(),
		Refund:          job.GetPayment().GetRefund(),
		Questions:       resultview.Questions(spec),
		Committee:       []memberView{},
		CanDecrypt:      job.CanDecrypt(),
		Warning:         describeDanger(records.PresenceOf(job, nil)),
		explanation:     resultview.DescribeProgress(job),
	}
	earliest, latest := spec.CloseRange()
	v.Opens, v.EarliestClose, v.LatestClose = display.LedgerTime(spec.GetOpensMs()), display.LedgerTime(earliest), display.LedgerTime(latest)
	v.Moves, v.Changes, v.Roll = organising.Moves(job), spec.GetChanges(), spec.GetRoll()
	if v.HasLock, v.TakesPaper = spec.Locked(), spec.GetPaper(); spec.GetElectorate() != nil {
		v.For = plan.DescribeElectorate(spec)
	}
	if v.Opens.After(v.Opened) { // when it got its key is then of no interest
		v.Opened = time.Time{}
	}
	for _, name := range records.GroupNames(spec) {
		v.Groups, v.GroupMinimum, v.CellMinimum = append(v.Groups, resultview.GroupLabel(name.Breakdown, name.Name)), spec.GetGroupMinimum(), spec.GetCellMinimum()
	}
	written := plan.Copy(spec, nil, "")
	v.Quorum, v.TieBreak = json.Number(written.Quorum), written.TieBreak
	if v.Failure != "" {
		v.explanation = command.FailureHints[job.GetFinal().GetFailure()]
	}
	signs := seal.Examine(job, nil)
	v.ShutOut, v.explanation = signs.Possible(), v.explanation+signs.Clause()
	for i := range job.GetDrawn().GetCommittee() {
		v.Committee = append(v.Committee, newMemberView(job, i))
	}
	return v
}

// setAway adds what the ledger says of the members' operators, which is not in the poll's own record.
func (v *pollView) setAway(job *api.Job, away []uint32) {
	presence := records.PresenceOf(job, away)
	v.CanDecrypt, v.Present, v.Warning = presence.Present, &presence.Present, describeDanger(presence)
	for _, member := range away {
		v.Committee[member-1].Away = true
	}
}

func newMemberView(job *api.Job, index int) memberView {
	member := uint32(index + 1)
	v := memberView{
		Member:   member,
		Operator: job.GetDrawn().GetCommittee()[index].GetOperator(),
		Dealt:    slices.ContainsFunc(job.GetDealings(), func(d *api.Dealing) bool { return d.GetMember() == member }),
		Shared:   slices.ContainsFunc(job.GetShares(), func(s *api.Share) bool { return s.GetMember() == member }),
		Absent:   slices.Contains(job.GetFinal().GetAbsent(), member),
		LostKey:  job.HasLost(int(member)),
	}
	if signed := job.GetBatchesSigned(); index < len(signed) {
		v.Batches = signed[index]
	}
	for _, payout := range job.GetPayment().GetPayouts() {
		if slices.Equal(payout.GetAccount(), v.Operator) {
			v.Paid += payout.GetAmount()
		}
	}
	return v
}

func (v pollView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Poll %d: %s\n\n", v.Poll, v.Title)
	display.Table(w, func(w io.Writer) {
		fmt.Fprintf(w, "Stage\t%s: %s\n", v.State(), v.explanation)
		for _, moment := range []struct {
			name string
			time time.Time
		}{{"Requested", v.Requested}, {"Opened", v.Opened}, {"Opens", v.Opens}, {"Closes", v.Closes}, {"Next deadline", v.Deadline}, {"Ended", v.Ended}} {
			if !moment.time.IsZero() {
				fmt.Fprintf(w, "%s\t%s\n", moment.name, display.LocalTime(moment.time))
			}
		}
		if v.EarliestClose.Before(v.LatestClose) {
			fmt.Fprintf(w, "May close\tfrom %s to %s\n", display.LocalTime(v.EarliestClose), display.LocalTime(v.LatestClose))
		}
		for _, move := range v.Moves.Sentences() {
			fmt.Fprintf(w, "Moved\t%s\n", move)
		}
		if v.TakesPaper {
			fmt.Fprintln(w, "Paper\tadded after the close, but not that of a member who votes online")
		}
		if v.HasLock {
			fmt.Fprintln(w, "Result\tlocked unless its organiser has released it")
		}
		if v.Changes > 0 {
			fmt.Fprintf(w, "Changes\teach voter may make %s\n", display.Count(v.Changes, "change"))
		}
		if v.Roll != 0 {
			fmt.Fprintf(w, "Roll\tstanding roll %d\n", v.Roll)
		}
		if v.For != "" {
			fmt.Fprintf(w, "Only for\t%s\n", v.For)
		}
		fmt.Fprintf(w, "Ballots\t%d of %d, weighing %s; it takes %d to decrypt\n", v.Ballots, v.Voters, v.Weight, v.MinBallots)
		fmt.Fprintf(w, "Spare\t%s\n", display.Count(v.Spare, "voter number"))
		if v.Present != nil {
			fmt.Fprintf(w, "Members\t%d of %d are present with their keys; it takes %d to decrypt\n", *v.Present, len(v.Committee), v.Threshold)
		}
		if v.Groups != nil {
			fmt.Fprintf(w, "Groups\t%s; each needs %d ballots for results of its own\n", strings.Join(v.Groups, ", "), v.GroupMinimum)
		}
		if v.Quorum != "" {
			fmt.Fprintf(w, "Quorum\t%s; with less weight, nothing is decided\n", v.Quorum)
		}
		if v.TieBreak != "" {
			fmt.Fprintf(w, "Ties\tare broken by %s\n", v.TieBreak)
		}
		fmt.Fprintf(w, "Fee\t%s\n", v.describeFee())
		fmt.Fprintf(w, "Paid by\t%s\n", v.Requester)
	})
	if v.Warning != "" {
		fmt.Fprintf(w, "\nWarning: %s\n", v.Warning)
	}
	resultview.WriteQuestions(w, v.Questions)
	if len(v.Committee) == 0 {
		return
	}
	fmt.Fprintf(w, "\nCommittee, of which any %d can decrypt:\n", v.Threshold)
	display.Table(w, func(w io.Writer) {
		fmt.Fprintln(w, "  MEMBER\tOPERATOR\tPAID\tWORK")
		for _, m := range v.Committee {
			fmt.Fprintf(w, "  %d\t%s\t%d\t%s\n", m.Member, m.Operator.Short(), m.Paid, m.work())
		}
	})
}

func describeDanger(p records.Presence) string {
	lost := display.Count(p.Lost, "member")
	var causes []string
	if p.Lost > 0 {
		causes = append(causes, lost+" can no longer decrypt")
	}
	if p.Away == 1 {
		causes = append(causes, "1 member is away")
	} else if p.Away > 1 {
		causes = append(causes, fmt.Sprintf("%d members are away", p.Away))
	}
	missing := strings.Join(causes, " and ")
	switch p.Danger {
	case records.AtRisk:
		return fmt.Sprintf("%s. The poll will fail if it loses %s. Tell whoever runs the network.", missing, display.Count(p.Present-p.Threshold+1, "more member"))
	case records.TooFewPresent:
		return fmt.Sprintf("%s, which leaves too few to decrypt. The poll will fail unless it gets %s back, with the same keys folder: tell whoever runs the network now.",
			missing, display.Count(p.Threshold-p.Present, "member"))
	case records.Doomed:
		return fmt.Sprintf("%s can no longer decrypt, which leaves too few. The poll will fail: open a new one.", lost)
	}
	return ""
}

func (v pollView) describeFee() string {
	switch {
	case v.Ended.IsZero():
		return fmt.Sprintf("%d, held until the poll ends", v.Fee)
	case v.Failure != "":
		return fmt.Sprintf("%d, refunded; the charge is not", v.Refund)
	}
	return fmt.Sprintf("%d, paid to the committee", v.Fee)
}

func (m memberView) work() string {
	var done []string
	if m.Dealt {
		done = append(done, "dealing")
	}
	if m.Batches > 0 {
		done = append(done, display.Count(m.Batches, "signature"))
	}
	if m.Shared {
		done = append(done, "share")
	}
	if m.LostKey {
		done = append(done, "lost its key")
	}
	if m.Away {
		done = append(done, "away now")
	}
	if m.Absent {
		done = append(done, "missed the deadline")
	}
	if len(done) == 0 {
		return "-"
	}
	return strings.Join(done, ", ")
}
