package records

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/outcome"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
)

// TakesPaper reports whether all of a poll's questions are picks or motions, whose totals can be counted by hand and added.
func TakesPaper(spec *api.JobSpec) bool {
	return spec.GetVersion() != 0 && !slices.ContainsFunc(spec.Questions, func(q *api.Question) bool { return !isPick(q) })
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

// CheckPaper returns a complete job's part of a return, having checked that its registrar signed it, that nobody who is
// struck off has a row in the job, and that the totals are no more than those voters could have given.
func CheckPaper(job *api.Job, paper *api.Paper, hasVoted func(serial uint32) bool) (*api.Paper_Contest, error) {
	spec := job.Spec()
	at := slices.IndexFunc(paper.GetContests(), func(c *api.Paper_Contest) bool { return c.GetJob() == job.GetId() })
	switch {
	case !(signature.Claim{Key: spec.GetRegistrar(), Message: paperMessage(paper), Signature: paper.GetSignature()}).Holds():
		return nil, api.Refuse(api.Reason_REASON_BAD_SIGNATURE, "the registrar of poll %d did not sign this return of paper ballots", job.GetId())
	case at < 0 || !bytes.Equal(paper.Contests[at].Digest, job.Requested.Digest):
		return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "the return has no paper ballots of poll %d", job.Id)
	case !risesBy(paper.Contests, (*api.Paper_Contest).GetJob) || !risesBy(paper.StruckOff, (*api.Paper_Voter).GetSerial):
		return nil, invalid("the return has a poll or a voter twice, or out of order")
	case job.Stage != api.Stage_STAGE_COMPLETE || !TakesPaper(spec):
		return nil, invalid("paper can be added only to a complete poll of picks and motions")
	}
	voters, weight, err := struckOff(job, paper.StruckOff, hasVoted)
	contest := paper.Contests[at]
	switch online := job.Final.GetTurnout().GetBallots(); {
	case err != nil:
		return nil, err
	case voters > job.Voters()-min(online, job.Voters()):
		return nil, invalid("%d are struck off and %d voted online, yet poll %d has only %d voters", voters, online, job.Id, job.Voters())
	case contest.Ballots > voters || contest.Weight > min(weight, spec.MaxWeight):
		return nil, invalid("poll %d has %d papers of weight %d, from only %d voters of weight %d", job.Id, contest.Ballots, contest.Weight, voters, weight)
	case contest.Weight < uint64(contest.Ballots) || contest.Weight-uint64(contest.Ballots) > weight-uint64(voters) || (contest.Ballots == 0 && contest.Weight > 0):
		return nil, invalid("%d papers of poll %d cannot weigh %d", contest.Ballots, job.Id, contest.Weight)
	case len(contest.Questions) != len(spec.Questions):
		return nil, invalid("the return needs totals for each question of poll %d", job.Id)
	}
	for i, totals := range contest.Questions {
		if !couldGive(spec.Questions[i], totals, contest.Weight) {
			return nil, invalid("papers of weight %d cannot give these totals for question %d of poll %d", contest.Weight, i+1, job.Id)
		}
	}
	return contest, nil
}

// struckOff adds up those of a job's electorate. All are looked for among its rows, since their cells are only the registrar's word.
func struckOff(job *api.Job, all []*api.Paper_Voter, hasVoted func(serial uint32) bool) (voters uint32, weight uint64, err error) {
	spec := job.Spec()
	for _, voter := range all {
		switch {
		case voter.GetSerial() >= job.RollSize() || voter.GetWeight() == 0:
			return 0, 0, invalid("voter number %d is struck off, and is not on the roll or has no weight", voter.GetSerial())
		case hasVoted(voter.Serial):
			return 0, 0, api.Refuse(api.Reason_REASON_ALREADY_VOTED, "voter number %d is struck off, and voted online in poll %d", voter.Serial, job.Id)
		case !InElectorate(spec, voter.Cell):
		case spec.Unweighted:
			voters, weight = voters+1, weight+1
		default:
			voters, weight = voters+1, weight+min(voter.Weight, spec.MaxWeight)
		}
	}
	return voters, weight, nil
}

func couldGive(q *api.Question, totals *api.Paper_Totals, weight uint64) bool {
	if len(totals.GetOptions()) != len(q.Options) || totals.GetBlank() > weight || (totals.GetBlank() > 0 && !mayBeBlank(q)) {
		return false
	}
	answered, picks := weight-totals.GetBlank(), uint64(0)
	for _, total := range totals.GetOptions() {
		if picks += total; total > answered {
			return false
		}
	}
	return picks >= answered*uint64(max(q.Min, 1)) && picks <= answered*uint64(q.Max)
}

// DecideWithPaper is [Decide] for the online and the paper ballots together, given a part that [CheckPaper] has returned.
// The quorum and any base go by both. Nothing proves the paper's totals, and so nothing proves these.
func DecideWithPaper(ctx context.Context, job *api.Job, opened Opened, paper *api.Paper_Contest) ([]outcome.Question, []Decision, error) {
	counts, rest := []uint64{}, opened.Counts
	for i, q := range job.Spec().GetQuestions() {
		totals := paper.Questions[i]
		own := totals.Options
		if q.Optional { // its last counter has the weight that answered
			own = append(slices.Clip(own), paper.Weight-totals.Blank)
		}
		for j, count := range own {
			counts = append(counts, rest[j]+count)
		}
		rest = rest[len(own):]
	}
	return decideAll(ctx, job, counts, nil, job.GetFinal().GetTurnout().GetWeight()+paper.Weight)
}
