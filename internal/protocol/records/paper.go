package records

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/crypto/outcome"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
)

// checkTakesPaper refuses paper unless all of a poll's totals can be counted by hand and added.
func checkTakesPaper(spec *api.JobSpec) error {
	if other := slices.IndexFunc(spec.Questions, func(q *api.Question) bool { return !isPick(q) }); spec.Paper && other >= 0 {
		return invalid("question %d cannot take paper, since only the totals of picks and motions can be added", other+1)
	}
	return nil
}

func paperMessage(paper *api.Paper) []byte {
	rest := &api.Paper{StruckOff: paper.GetStruckOff(), Contests: paper.GetContests()}
	message, _ := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte("quorumglass/v3/paper\n"), rest) // it has no text
	return message
}

// SignPaper gives a return the registrar's word.
func SignPaper(registrar ed25519.PrivateKey, paper *api.Paper) {
	paper.Signature = ed25519.Sign(registrar, paperMessage(paper))
}

// CheckPaper returns a job's part of a return, having checked that its registrar signed it, that nobody who is struck off
// has a row in the job, and that the totals are no more than those voters could have given. A job that failed must have no part.
func CheckPaper(job *api.Job, paper *api.Paper, hasVoted func(serial uint32) bool) (*api.Paper_Contest, error) {
	spec, contest, isComplete := job.Spec(), PaperOf(paper, job.GetId()), job.GetStage() == api.Stage_STAGE_COMPLETE
	switch {
	case !(signature.Claim{Key: spec.GetRegistrar(), Message: paperMessage(paper), Signature: paper.GetSignature()}).Holds():
		return nil, api.Refuse(api.Reason_REASON_BAD_SIGNATURE, "the registrar of poll %d did not sign this return of paper ballots", job.GetId())
	case isComplete && (contest == nil || !bytes.Equal(contest.Digest, job.Requested.Digest)):
		return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "the return has no paper ballots of poll %d", job.Id)
	case !risesBy(paper.Contests, (*api.Paper_Contest).GetJob) || !risesBy(paper.StruckOff, (*api.Paper_Voter).GetSerial) || !risesBy(contest.GetAtClose(), (*api.Paper_Voter).GetSerial):
		return nil, invalid("the return has a poll or a voter twice, or out of order")
	case (!isComplete && contest != nil) || !spec.GetPaper():
		return nil, invalid("paper can be added only to a complete poll that was launched to take it")
	}
	if err := checkStruckOff(job, paper.StruckOff, hasVoted); err != nil || !isComplete {
		return nil, err
	}
	if err := checkMembers(job, paper); err != nil {
		return nil, err
	}
	weights := weightsIn(spec, StruckOffAtClose(paper, job.Id))
	voters, weight := uint32(len(weights)), count.Format(contest.Weight, count.Decimals(spec.WeightDecimals))
	switch online := job.Final.GetTurnout().GetBallots(); {
	case voters > job.Voters()-min(online, job.Voters()):
		return nil, invalid("%d are struck off and %d voted online, yet poll %d has only %d voters", voters, online, job.Id, job.Voters())
	case contest.Ballots > voters:
		return nil, invalid("poll %d has %d papers, from only %d voters", job.Id, contest.Ballots, voters)
	case contest.Weight < sumOf(weights[:contest.Ballots]) || contest.Weight > min(sumOf(weights[voters-contest.Ballots:]), spec.MaxWeight):
		return nil, invalid("%d papers of poll %d cannot weigh %s, given the weights of those who are struck off", contest.Ballots, job.Id, weight)
	case len(contest.Questions) != len(spec.Questions):
		return nil, invalid("the return needs totals for each question of poll %d", job.Id)
	}
	for i, totals := range contest.Questions {
		if err := CheckTotals(spec, i, totals, contest.Weight); err != nil {
			return nil, invalid("papers of weight %s cannot give these totals for question %d of poll %d: %v", weight, i+1, job.Id, err)
		}
	}
	return contest, nil
}

// checkStruckOff looks for all of them among a job's rows, since their cells are only the registrar's word.
func checkStruckOff(job *api.Job, all []*api.Paper_Voter, hasVoted func(serial uint32) bool) error {
	for _, voter := range all {
		switch {
		case voter.GetWeight() == 0:
			return invalid("voter number %d is struck off, and has no weight", voter.GetSerial())
		case hasVoted(voter.Serial):
			return api.Refuse(api.Reason_REASON_ALREADY_VOTED, "voter number %d is struck off, and voted online in poll %d", voter.Serial, job.Id)
		}
	}
	return nil
}

func checkMembers(job *api.Job, paper *api.Paper) error {
	for _, voter := range PaperOf(paper, job.Id).AtClose {
		if _, isStruck := findVoter(paper.StruckOff, voter.GetSerial()); !isStruck {
			return invalid("poll %d has voter number %d, who is not struck off", job.Id, voter.GetSerial())
		}
	}
	cells := Breakdowns(job.Spec().GetBreakdowns())
	for _, voter := range StruckOffAtClose(paper, job.Id) {
		if voter.Serial >= job.RollSize() || cells.CheckCell(voter.Cell) != nil {
			return invalid("voter number %d is struck off, and they or their groups are not on the roll", voter.Serial)
		}
	}
	return nil
}

// PaperOf returns a poll's part of a return, or nil.
func PaperOf(paper *api.Paper, poll uint64) *api.Paper_Contest {
	if at := slices.IndexFunc(paper.GetContests(), func(c *api.Paper_Contest) bool { return c.GetJob() == poll }); at >= 0 {
		return paper.Contests[at]
	}
	return nil
}

// StruckOffAtClose returns those who were members at a poll's close, with the cells and weights that they had then.
func StruckOffAtClose(paper *api.Paper, poll uint64) (members []*api.Paper_Voter) {
	otherwise := PaperOf(paper, poll).GetAtClose()
	for _, voter := range paper.GetStruckOff() {
		if at, differs := findVoter(otherwise, voter.GetSerial()); differs {
			voter = otherwise[at]
		}
		if voter.GetWeight() > 0 {
			members = append(members, voter)
		}
	}
	return members
}

func findVoter(rising []*api.Paper_Voter, serial uint32) (int, bool) {
	return slices.BinarySearchFunc(rising, serial, func(voter *api.Paper_Voter, serial uint32) int { return cmp.Compare(voter.GetSerial(), serial) })
}

// StruckOffIn adds up those whom a poll admitted at its close.
func StruckOffIn(job *api.Job, paper *api.Paper) (voters uint32, weight uint64) {
	weights := weightsIn(job.Spec(), StruckOffAtClose(paper, job.GetId()))
	return uint32(len(weights)), sumOf(weights)
}

// weightsIn returns, in rising order, the weights that a poll would have given those whom it admits.
func weightsIn(spec *api.JobSpec, all []*api.Paper_Voter) (weights []uint64) {
	admits := map[uint32]bool{}
	for _, voter := range all {
		if _, ok := admits[voter.Cell]; !ok {
			admits[voter.Cell] = InElectorate(spec, voter.Cell)
		}
		switch {
		case !admits[voter.Cell]:
		case spec.Unweighted:
			weights = append(weights, 1)
		default:
			weights = append(weights, min(voter.Weight, spec.MaxWeight))
		}
	}
	slices.Sort(weights)
	return weights
}

// sumOf stops far above any poll's weight, and below an overflow.
func sumOf(weights []uint64) (total uint64) {
	for _, weight := range weights {
		total = min(total+weight, math.MaxInt64)
	}
	return total
}

// CheckTotals says why papers of some weight could not give one question's totals.
func CheckTotals(spec *api.JobSpec, question int, totals *api.Paper_Totals, weight uint64) error {
	q, blank := spec.Questions[question], totals.GetBlank()
	shown := func(units uint64) string { return count.Format(units, count.Decimals(spec.WeightDecimals)) }
	switch {
	case len(totals.GetOptions()) != len(q.Options):
		return errors.New("each option needs a total")
	case blank > 0 && !MayBeBlank(q):
		return errors.New("it cannot be left blank")
	case blank > weight:
		return fmt.Errorf("%s are blank, of only %s", shown(blank), shown(weight))
	}
	answered, picks := weight-blank, uint64(0)
	for option, total := range totals.GetOptions() {
		if picks += total; total > answered {
			return fmt.Errorf("%q has %s, and only %s answered", q.Options[option], shown(total), shown(answered))
		}
	}
	switch least, most := answered*uint64(max(q.Min, 1)), answered*uint64(q.Max); {
	case picks >= least && picks <= most:
		return nil
	case least == most:
		return fmt.Errorf("these add up to %s, not %s", shown(picks), shown(most))
	default:
		return fmt.Errorf("these add up to %s, which is not from %s to %s", shown(picks), shown(least), shown(most))
	}
}

// DecideWithPaper is [Decide] for the online and the paper ballots together, given a part that [CheckPaper] has returned.
// The quorum and any base go by both. Nothing proves the paper's totals, and so nothing proves these.
func DecideWithPaper(ctx context.Context, job *api.Job, opened Opened, paper *api.Paper_Contest) ([]outcome.Question, []Decision, error) {
	counts := paperCounts(job.Spec(), paper)
	for i := range counts {
		counts[i] += opened.Counts[i]
	}
	return decideAll(ctx, job, counts, nil, job.GetFinal().GetTurnout().GetWeight()+paper.Weight)
}

// ReadPaper returns the results of such a part by itself.
func ReadPaper(spec *api.JobSpec, paper *api.Paper_Contest) ([]outcome.Question, error) {
	results, err := outcome.Read(Questions(spec), paperCounts(spec, paper), paper.Weight)
	return results, Refusal(err)
}

// paperCounts lays the totals out as a ballot's counters.
func paperCounts(spec *api.JobSpec, paper *api.Paper_Contest) (counts []uint64) {
	for i, q := range spec.Questions {
		if counts = append(counts, paper.Questions[i].Options...); q.Optional { // its last counter has the weight that answered
			counts = append(counts, paper.Weight-paper.Questions[i].Blank)
		}
	}
	return counts
}
