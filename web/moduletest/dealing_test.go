package moduletest

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

// A dealt is a locked job, with the dealings of its first members.
type dealt struct {
	Spec     bfv.Spec
	ID       []byte
	Members  []bfv.Member
	Keys     [][]byte
	Dealings [][]byte
}

func deal(spec bfv.Spec) (d dealt, verify func(first []byte) error) {
	id := [32]byte{1}
	var keys []*bfv.OperatorKey
	for seat := range spec.Members + 1 {
		version := bfv.V3
		if seat == 1 { // an operator's key can be the longer one, which serves version 2 too
			version = bfv.V2
		}
		key := must(bfv.GenerateOperatorSecret(bfv.Toy, id)).PublicFor(version)
		keys, d.Keys = append(keys, key), append(d.Keys, key.Bytes())
		d.Members = append(d.Members, bfv.Member{Identity: bytes.Repeat([]byte{byte(seat)}, ed25519.PublicKeySize), KeyDigest: key.Digest()})
	}
	spec.Version, spec.Profile, spec.LockKey = bfv.V3, bfv.Toy, keys[spec.Members].Digest()
	d.Spec, d.ID, d.Members = spec, id[:], d.Members[:spec.Members]
	job := must(bfv.NewJob(id, id, must(bfv.NewParams(spec)), d.Members))
	for dealer := range spec.Threshold {
		d.Dealings = append(d.Dealings, must(job.Deal(dealer+1, keys)))
	}
	return d, func(first []byte) error { return job.VerifyDealing(1, keys, first) }
}

func TestTheModuleTakesTheDealingsThatGoMakes(t *testing.T) {
	pick, stv := question.Question{Kind: question.Pick, Options: 30, Min: 1, Max: 1}, question.Question{Kind: question.STV, Options: 4, Min: 1, Max: 4}
	var cases []dealt
	for _, spec := range []bfv.Spec{
		{Members: 2, Threshold: 2, MaxBallots: 3, MaxWeight: 1 << 40, Questions: []question.Question{pick}},
		{Members: 32, Threshold: 17, MaxBallots: 1_000_000, MaxWeight: 1_000_000, Questions: []question.Question{pick}},
		{Members: 5, Threshold: 3, MaxBallots: 50, MaxWeight: 50, IgnoreWeights: true, Questions: []question.Question{stv, pick}},
		{Members: 6, Threshold: 6, MaxBallots: 3000, MaxWeight: 3000, Breakdowns: []uint32{60}, Uses: []uint32{0}, GroupMin: 3, CellMin: 3, Questions: []question.Question{pick}},
	} {
		d, _ := deal(spec)
		cases = append(cases, d)
	}
	for i, got := range ask[bool](t, "dealings", cases) {
		if !got.Value {
			t.Errorf("those of %+v are refused: %s", cases[i].Spec, got.Error)
		}
	}
}

// The opened columns go into no chain, so only their reader can refuse a second spelling of them.
func TestTheModuleRefusesADealingWithPaddingSet(t *testing.T) {
	d, verify := deal(bfv.Spec{Members: 3, Threshold: 2, MaxBallots: 3, MaxWeight: 3, Questions: []question.Question{{Kind: question.Pick, Options: 2, Min: 1, Max: 1}}})
	honest := d.Dealings[0]
	for at := len(honest) - 1; !errors.Is(verify(d.Dealings[0]), field.ErrPadding); at-- {
		d.Dealings[0] = slices.Clone(honest)
		d.Dealings[0][at] ^= 0x80
	}
	if err := verify(d.Dealings[0]); !strings.Contains(err.Error(), "columns") {
		t.Fatalf("this job's columns have no padding: %v", err)
	}
	if got := ask[bool](t, "dealings", []dealt{d})[0]; got.Value || got.Error != "" {
		t.Errorf("Go refuses it, and the module gives %+v", got)
	}
}
