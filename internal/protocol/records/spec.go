package records

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// The limits of a request. Texts are measured in bytes of UTF-8.
const (
	MaxTitle       = 256
	MaxQuestion    = 1024
	MaxOption      = 256
	MaxDescription = 4096
	// MaxOwnGateways is how many gateways a request may add to the network's.
	MaxOwnGateways = 4
	// MaxText bounds all of a poll's texts together, since they travel with its record.
	MaxText = 32 << 10
	// MaxVoters bounds the ledger's map of who has voted to 128 KiB.
	MaxVoters = 1 << 20

	// MinWindow is below any network's own least, which is one of its settings.
	MinWindow = 100 * time.Millisecond
	MaxWindow = 24 * time.Hour
	// MaxDuration is how far ahead a poll may close. Its members must stay, and
	// keep their keys, until then.
	MaxDuration = 90 * 24 * time.Hour
)

const requestLabel = "quorumglass/v2/request"

// Params checks all of a request that does not depend on the ledger's state or
// time, and returns the job's parameters. It refuses as InvalidJob.
//
// They give every size and tally. Only those of [ParamsOf] give the job digest too.
func Params(profile bfv.Profile, spec *api.JobSpec) (*bfv.Params, error) {
	return ParamsOf(profile, 0, spec)
}

// ParamsOf is [Params] for the job that has this number.
func ParamsOf(profile bfv.Profile, id uint64, spec *api.JobSpec) (*bfv.Params, error) {
	plain, err := cryptoSpec(profile, id, spec)
	if err != nil {
		return nil, err
	}
	params, err := bfv.NewParams(*plain)
	return params, Refusal(err)
}

// CheckFit is [bfv.CheckFit] for a request. Unlike [Params] it says what would fit, which is too dear for a node.
func CheckFit(profile bfv.Profile, spec *api.JobSpec, narrow bool) error {
	plain, err := cryptoSpec(profile, 0, spec)
	if err != nil {
		return err
	}
	return Refusal(bfv.CheckFit(*plain, narrow))
}

// cryptoSpec checks a request but for its size, and returns what the cryptography needs of it.
func cryptoSpec(profile bfv.Profile, id uint64, spec *api.JobSpec) (*bfv.Spec, error) {
	if spec.GetVersion() != 0 {
		return cryptoSpecV3(profile, id, spec)
	}
	if NeedsBoxEdition(spec) {
		return nil, invalid("the request uses a field of version 3, and does not name that version")
	}
	if err := checkLimits(spec, MaxVoters); err != nil {
		return nil, err
	}
	questions := Questions(spec)
	if err := question.CheckV2(questions); err != nil {
		return nil, Refusal(err)
	}
	if err := cmp.Or(checkLabels(spec), checkGroups(spec)); err != nil {
		return nil, err
	}
	if err := checkTexts(spec); err != nil {
		return nil, err
	}
	if err := checkGateways(spec.Gateways, genesis.CheckGatewaysV2); err != nil {
		return nil, err
	}
	return &bfv.Spec{
		Profile:    profile,
		Members:    int(spec.Committee),
		Threshold:  int(spec.Threshold),
		MaxBallots: spec.MaxVoters,
		MaxWeight:  spec.MaxWeight,
		Groups:     len(spec.Groups),
		Questions:  questions,
	}, nil
}

func checkLimits(spec *api.JobSpec, maxVoters uint32) error {
	fits := func(ms int64) bool { return ms >= MinWindow.Milliseconds() && ms <= MaxWindow.Milliseconds() }
	switch {
	case len(spec.GetRegistrar()) != ed25519.PublicKeySize:
		return invalid("the registrar is not an Ed25519 public key")
	case spec.MaxVoters < 1 || spec.MaxVoters > maxVoters:
		return invalid("a poll has 1 to %d voters, not %d", maxVoters, spec.MaxVoters)
	case spec.RollSize > spec.MaxVoters:
		return invalid("the roll has %d voters, and there are serials for %d", spec.RollSize, spec.MaxVoters)
	case spec.MinWeight > spec.MaxWeight:
		return invalid("the least weight, %d, is more than the %d that the poll can hold", spec.MinWeight, spec.MaxWeight)
	case spec.OpensMs < 0 || (spec.OpensMs != 0 && spec.OpensMs >= spec.ClosesMs):
		return invalid("a poll must open before it closes")
	case len(spec.Gateways) > MaxOwnGateways:
		return invalid("a poll may have %d gateways of its own, not %d", MaxOwnGateways, len(spec.Gateways))
	case !fits(spec.KeygenWindowMs) || !fits(spec.DecryptWindowMs):
		return invalid("the key and decryption windows must each last from %v to %v", MinWindow, MaxWindow)
	}
	return nil
}

func checkTexts(spec *api.JobSpec) error {
	if err := checkText(spec.Title, MaxTitle); err != nil {
		return invalid("the title %v", err)
	}
	total := len(spec.Title) + len(spec.Description)
	if err := checkLines(spec.Description); err != nil {
		return invalid("the description %v", err)
	}
	for _, name := range slices.Concat([]string{spec.Organiser, spec.Contact}, spec.Groups, namesV3(spec)) {
		if err := checkText(name, MaxOption); err != nil {
			return invalid("the organiser, the contact and each group's name: one %v", err)
		}
		total += len(name)
	}
	for i, q := range spec.Questions {
		if err := checkText(q.Text, MaxQuestion); err != nil {
			return invalid("question %d %v", i+1, err)
		}
		if err := checkLines(q.Description); err != nil {
			return invalid("the description of question %d %v", i+1, err)
		}
		total += len(q.Text) + len(q.Description)
		for j, option := range q.Options {
			if err := checkText(option, MaxOption); err != nil {
				return invalid("option %d of question %d %v", j+1, i+1, err)
			}
			total += len(option)
		}
		for j, label := range q.Labels {
			if err := checkText(label, MaxOption); err != nil {
				return invalid("label %d of question %d %v", j+1, i+1, err)
			}
			total += len(label)
		}
	}
	if total > MaxText {
		return invalid("the poll's texts have %d bytes in all; the limit is %d", total, MaxText)
	}
	return nil
}

func checkLines(text string) error {
	return checkText(strings.ReplaceAll(text, "\n", " "), MaxDescription)
}

// checkText keeps out control characters, with which a poll could take over the
// terminal that shows it. That set is the same in every version of Unicode, so
// replicas of different builds agree.
func checkText(text string, limit int) error {
	switch {
	case len(text) > limit:
		return fmt.Errorf("has %d bytes; the limit is %d", len(text), limit)
	case !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl):
		return fmt.Errorf("must be one line of UTF-8 with no control characters")
	}
	return nil
}

// RequestDigest commits to the network, the job's number and all of a request
// but the digest itself. It goes field by field because a message has no one encoding.
func (n Network) RequestDigest(id uint64, requested *api.Requested) [32]byte {
	spec := requested.GetSpec()
	if spec.GetVersion() != 0 {
		return n.requestDigestV3(id, requested)
	}
	state := transcript.New(requestLabel)
	absorb := func(numbers ...uint64) {
		for _, number := range numbers {
			state.AbsorbUint(number)
		}
	}
	state.Absorb(n.ID[:])
	absorb(id, uint64(requested.GetTimeMs()))
	state.Absorb(requested.GetRequester())
	state.Absorb(requested.GetRegistryHash())
	absorbGateways(&state, requested.GetGateways())

	state.AbsorbString(spec.GetTitle())
	absorb(uint64(len(spec.GetQuestions())))
	for _, q := range spec.GetQuestions() {
		state.AbsorbString(q.GetText())
		state.AbsorbString(q.GetDescription())
		absorb(uint64(len(q.GetOptions())))
		for _, option := range q.GetOptions() {
			state.AbsorbString(option)
		}
		absorb(uint64(q.GetMin()), uint64(q.GetMax()), uint64(q.GetKind()), bit(q.GetOptional()), bit(q.GetVariance()), bit(q.GetTies()))
		absorb(uint64(len(q.GetLabels())))
		for _, label := range q.GetLabels() {
			state.AbsorbString(label)
		}
	}
	absorb(uint64(spec.GetCommittee()), uint64(spec.GetThreshold()))
	state.Absorb(spec.GetRegistrar())
	absorb(uint64(spec.GetMaxVoters()), spec.GetMaxWeight(), uint64(spec.GetMinBallots()))
	absorb(uint64(spec.GetClosesMs()), uint64(spec.GetKeygenWindowMs()), uint64(spec.GetDecryptWindowMs()))
	absorb(spec.GetFee())

	absorb(uint64(spec.GetRollSize()), spec.GetMinWeight(), uint64(spec.GetOpensMs()))
	absorb(uint64(len(spec.GetGroups())))
	for _, group := range spec.GetGroups() {
		state.AbsorbString(group)
	}
	absorb(uint64(spec.GetGroupMinimum()))
	absorbGateways(&state, spec.GetGateways())
	state.AbsorbString(spec.GetDescription())
	state.AbsorbString(spec.GetOrganiser())
	state.AbsorbString(spec.GetContact())
	absorb(bit(spec.GetShuffle()), bit(spec.GetUnlisted()), spec.GetMaxCharge())
	return state.Digest()
}

func absorbGateways(state *transcript.Chain, gateways []*api.Gateway) {
	state.AbsorbUint(uint64(len(gateways)))
	for _, gateway := range gateways {
		state.Absorb(gateway.GetKey())
		state.AbsorbString(gateway.GetUrl())
		state.AbsorbString(gateway.GetAddress())
	}
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}
