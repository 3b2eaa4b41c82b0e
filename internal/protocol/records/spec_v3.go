package records

import (
	"cmp"
	"crypto/sha256"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// Version is that of the polls that are requested from edition 3 on.
const Version = 3

// MaxWeightDecimals is the most that a poll's weights can have.
const MaxWeightDecimals = 6

func cryptoSpecV3(profile bfv.Profile, id uint64, spec *api.JobSpec) (*bfv.Spec, error) {
	switch needed := VersionFor(spec); {
	case spec.Version > LatestVersion:
		return nil, invalid("the poll is of version %d, and this build knows only up to %d", spec.Version, LatestVersion)
	case spec.Version != needed:
		return nil, invalid("the poll is of version %d, and what it asks for is of version %d", spec.Version, needed)
	}
	questions, policy := Questions(spec), Policy(spec)
	err := cmp.Or(checkLimits(spec, MaxRollSize), checkLimitsV3(spec), CheckRoll(spec.RollSize, spec.ListDigest, spec.Breakdowns), Refusal(question.Check(questions)))
	if err != nil {
		return nil, err
	}
	if err := policy.Check(); err != nil {
		return nil, invalid("%v", err)
	}
	if err := cmp.Or(checkLabels(spec), checkElectorate(spec), checkTakesPaper(spec), checkDecisions(spec), checkTexts(spec), checkGateways(spec.Gateways, genesis.CheckGateways)); err != nil {
		return nil, err
	}
	plain := bfv.Spec{
		Version: bfv.V3, Profile: profile, Members: int(spec.Committee), Threshold: int(spec.Threshold),
		MaxBallots: spec.MaxVoters, MaxWeight: spec.MaxWeight, MinBallots: spec.MinBallots, MinWeight: spec.MinWeight,
		Questions: questions, Roll: cmp.Or(spec.Roll, id), IgnoreWeights: spec.Unweighted, Changes: uint8(spec.Changes),
		Breakdowns: policy.Roll, Uses: policy.Uses, GroupMin: policy.GroupMinimum, CellMin: policy.CellMinimum,
	}
	if spec.Locked() {
		key, err := lockKey(profile, spec)
		if err != nil {
			return nil, err
		}
		plain.LockKey = key.Digest()
	}
	return &plain, nil
}

func checkLimitsV3(spec *api.JobSpec) error {
	switch earliest, latest := spec.CloseRange(); {
	case spec.DrawWindowMs != 0 && (spec.DrawWindowMs < MinWindow.Milliseconds() || spec.DrawWindowMs > MaxDuration.Milliseconds()):
		return invalid("the draw window must last from %v to %d days", MinWindow, int(MaxDuration.Hours()/24))
	case len(spec.Groups) > 0:
		return invalid("a poll of version 3 has breakdowns in place of groups")
	case spec.Roll != 0 && (spec.RollSize != 0 || spec.RollBeginsEmpty || len(spec.ListDigest) > 0):
		return invalid("a poll that names a standing roll cannot describe a roll of its own")
	case spec.Roll == 0 && spec.RollRevision != 0:
		return invalid("the poll names a revision, and no standing roll")
	case spec.RollBeginsEmpty && spec.RollSize != 0:
		return invalid("a roll that begins empty has no size")
	case earliest > spec.ClosesMs || latest < spec.ClosesMs:
		return invalid("the close must lie between the earliest and the latest")
	case earliest <= spec.OpensMs:
		return invalid("a poll must open before its earliest close")
	case spec.Changes > math.MaxUint8:
		return invalid("a vote can be changed at most %d times", math.MaxUint8)
	case spec.WeightDecimals > MaxWeightDecimals:
		return invalid("weights can have at most %d decimals", MaxWeightDecimals)
	case spec.Quorum > spec.MaxWeight:
		return invalid("the quorum, %d, is more than the weight of %d that the poll can hold", spec.Quorum, spec.MaxWeight)
	case len(spec.DetailsHash) != 0 && len(spec.DetailsHash) != sha256.Size:
		return invalid("the hash of the details has %d bytes, not %d", len(spec.DetailsHash), sha256.Size)
	case (len(spec.DetailsHash) == 0) != (spec.DetailsSize == 0):
		return invalid("the details need both a hash and a size")
	case spec.DetailsSize > MaxDetails:
		return invalid("the options' descriptions and links take %d bytes, and the limit is %d", spec.DetailsSize, MaxDetails)
	}
	return nil
}

// checkDecisions checks the fields that say who wins, on which no ballot depends.
func checkDecisions(spec *api.JobSpec) error {
	for i, q := range spec.Questions {
		if fault := decisionFault(q, spec.MaxWeight); fault != "" {
			return invalid("question %d %s", i+1, fault)
		}
	}
	return nil
}

func decisionFault(q *api.Question, maxWeight uint64) string {
	pick, borda := q.Kind == api.Question_KIND_UNSPECIFIED, q.Kind == api.Question_KIND_BORDA
	motion, stv := q.Kind == api.Question_KIND_MOTION, q.Kind == api.Question_KIND_STV
	switch {
	case motion && (len(q.Options) != 3 || q.Min != 1 || q.Max != 1 || q.Optional || len(q.Costs)+len(q.Categories) > 0):
		return "is a motion, so the voter picks just one of three options: for, against and abstain"
	case q.Majority != nil && !motion:
		return "has a majority, which only a motion can"
	case q.Majority != nil && (q.Majority.Numerator == 0 || q.Majority.Numerator > q.Majority.Denominator):
		return "needs a majority above 0 and no more than 1"
	case q.Base != nil && (!motion || (q.Base.Of != api.Question_Base_OF_PRESENT && q.Base.Of != api.Question_Base_OF_ROLL)):
		return "has a base, so it must be a motion whose majority is of those present or of the roll"
	case q.Base != nil && (q.Base.Weight == 0 || q.Base.Weight > maxWeight):
		return "needs a base above 0, and no more than the weight that the poll can hold"
	case q.Rule != api.Question_RULE_UNSPECIFIED && (!stv || q.Rule != api.Question_RULE_MEEK):
		return "has a counting rule that its kind does not know"
	case q.Seats > 0 && !(pick || borda || stv || q.Kind == api.Question_KIND_RANKING):
		return "has seats, which its kind cannot fill"
	case uint64(q.Seats) > uint64(len(q.Options)):
		return "has more seats than options"
	case len(q.Costs) > 0 && len(q.Costs) != len(q.Options):
		return "needs a cost for every option, or for none"
	case q.Funds > 0 && (len(q.Costs) == 0 || q.Seats > 0 || !(pick || borda || q.Kind == api.Question_KIND_BUDGET)):
		return "has funds, so it must be a pick, a budget or a Borda count, with costs and no seats"
	}
	return ""
}

// namesV3 returns the short texts that version 3 adds to a request.
func namesV3(spec *api.JobSpec) (names []string) {
	for _, breakdown := range spec.Breakdowns {
		names = append(append(names, breakdown.GetName()), breakdown.GetGroups()...)
	}
	for _, q := range spec.Questions {
		for _, category := range q.GetCategories() {
			names = append(names, category.GetName())
		}
	}
	return names
}

// requestDigestV3 takes the spec in the one encoding that its requester signed, and so covers every field.
func (n Network) requestDigestV3(id uint64, requested *api.Requested) [32]byte {
	chain := transcript.New("quorumglass/v3/request")
	chain.Absorb(n.ID[:])
	chain.AbsorbUint(id)
	chain.AbsorbUint(uint64(requested.TimeMs))
	chain.Absorb(requested.Requester)
	chain.Absorb(requested.RegistryHash)
	absorbGateways(&chain, requested.Gateways)
	chain.AbsorbUint(uint64(requested.Shard))
	// Only text that is not UTF-8 cannot be encoded, and such a spec cannot be decoded or admitted either.
	spec, _ := proto.MarshalOptions{Deterministic: true}.Marshal(requested.Spec)
	chain.Absorb(spec)
	return chain.Digest()
}
