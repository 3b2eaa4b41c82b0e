package proof

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// example is a statement with one equation for every four trits, the same on every run.
type example struct {
	witness []int8
	weights []field.Element // trit i has this weight in equation i mod len(y)
	y       []field.Element
}

func newExample(witnessLen int) *example {
	source := transcript.New("example")
	stream := source.Draw()
	e := &example{witness: make([]int8, witnessLen), weights: make([]field.Element, witnessLen)}
	stream.Trits(e.witness)
	stream.Elements(e.weights)
	e.solve()
	return e
}

// solve sets y so that the equations hold for the witness, trits or not.
func (e *example) solve() {
	e.y = make([]field.Element, (len(e.weights)+3)/4)
	for i, weight := range e.weights {
		term := field.Mul(weight, field.FromInt(int64(e.witness[i])))
		e.y[i%len(e.y)] = field.Add(e.y[i%len(e.y)], term)
	}
}

func (e *example) statement() Statement {
	s := Statement{WitnessLen: len(e.weights), Equations: len(e.y), Chain: transcript.New("example statement")}
	s.Chain.AbsorbVector(e.y)
	s.Transpose = func(dst, r []field.Element) field.Element {
		for from := 0; from < len(dst); from += len(r) {
			to := min(from+len(r), len(dst))
			field.MulAddVec(dst[from:to], e.weights[from:to], r[:to-from])
		}
		return field.Dot(r, e.y)
	}
	return s
}

func mustProve(t testing.TB, profile Profile, statement Statement, witness []int8) []byte {
	t.Helper()
	proof, err := Prove(profile, statement, witness)
	if err != nil {
		t.Fatal(err)
	}
	return proof
}

func mustShape(t testing.TB, profile Profile, witnessLen int) shape {
	t.Helper()
	s, err := newShape(profile, witnessLen)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func refused(err error) bool { return errors.Is(err, ErrInvalid) || errors.Is(err, ErrMalformed) }

func TestHonestProofsVerify(t *testing.T) {
	sizes := map[Profile][]int{
		Toy:      {1, 63, 64, 65, 1025, 4096, 4097, 45184, 65536},
		Standard: {1, 4300, 8192, 8193, 131072, 131073, 524288},
		// The last has more rows than one call of a kernel can add up.
		StandardShare: {32768, 32769, 131073}, StandardDealing: {1, 524289}, ToyUncapped: {4096, 200000},
	}
	for profile, lengths := range sizes {
		for _, n := range lengths {
			if testing.Short() && n > 10000 {
				continue
			}
			e := newExample(n)
			proof := mustProve(t, profile, e.statement(), e.witness)
			if err := Verify(profile, e.statement(), proof); err != nil {
				t.Errorf("profile %d, %d trits: %v", profile, n, err)
			}
			if limit := MaxSize(profile, n); len(proof) > limit {
				t.Errorf("profile %d, %d trits: %d bytes, over the bound of %d", profile, n, len(proof), limit)
			}
		}
	}
}

// TestPinnedProofs fixes the wire format, on every platform and set of kernels.
func TestPinnedProofs(t *testing.T) {
	for _, c := range []struct {
		profile    Profile
		witnessLen int
		digest     string
	}{
		{Toy, 700, "c27a429e5192bff8759ecc11ae01cdae6b28e2d838fc9bf549dcf91d997f732e"},
		{Toy, 7000, "ca61fc28dfddb392058b943dbfe868ea68d3f5735f1faab610e054497a213c9e"},
		{Standard, 4300, "5952171f271e6b90b065cc1b0d4d01fb21fee052f6c80f1df8cb796513677feb"},
		{Standard, 20000, "efbeb3afebde37b1370c1697f0cf6ad633b544d9f13f3dd3f8c24cefdb2c9068"},
		{Standard, 131073, "88eaedc491297c8b52eefb886260b4cb7852dd1b4db83f35eb45aa371585110a"},
	} {
		cryptotest.SetGlobalRandom(t, 1)
		e := newExample(c.witnessLen)
		digest := sha256.Sum256(mustProve(t, c.profile, e.statement(), e.witness))
		if got := hex.EncodeToString(digest[:]); got != c.digest {
			t.Errorf("profile %d, %d trits: the proof hashes to %s, want %s", c.profile, c.witnessLen, got, c.digest)
		}
	}
}

func TestMisuseIsNamed(t *testing.T) {
	e := newExample(100)
	if _, err := Commit(0, e.witness); !errors.Is(err, ErrProfile) {
		t.Errorf("Commit with no profile: %v", err)
	}
	if err := Verify(99, e.statement(), nil); !errors.Is(err, ErrProfile) {
		t.Errorf("Verify with an unknown profile: %v", err)
	}
	for _, n := range []int{0, 99, 65537} {
		if _, err := Prove(Toy, e.statement(), make([]int8, n)); !errors.Is(err, ErrWitnessSize) {
			t.Errorf("Prove with %d trits for 100: %v", n, err)
		}
	}
}

func TestCommitmentGivesOneProof(t *testing.T) {
	e := newExample(300)
	witness := slices.Clone(e.witness)
	c, err := Commit(Toy, witness)
	if err != nil {
		t.Fatal(err)
	}
	clear(witness) // The caller may wipe its copy at once.

	var proofs atomic.Int32
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			proof, err := c.Prove(e.statement())
			if errors.Is(err, ErrSpent) {
				return
			}
			proofs.Add(1)
			if err := errors.Join(err, Verify(Toy, e.statement(), proof)); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
	if n := proofs.Load(); n != 1 {
		t.Errorf("one commitment gave %d proofs", n)
	}
}

func TestSpentCommitmentIsWiped(t *testing.T) {
	e := newExample(300)
	for name, spend := range map[string]func(*Commitment){
		"proved":    func(c *Commitment) { c.Prove(e.statement()) },
		"misused":   func(c *Commitment) { c.Prove(newExample(301).statement()) },
		"discarded": (*Commitment).Discard,
	} {
		c, err := Commit(Toy, e.witness)
		if err != nil {
			t.Fatal(err)
		}
		secrets := c.secrets.Load()
		spend(c)
		if !allZero(secrets.trits) || !allZero(secrets.coefficients) || !allZero(secrets.salts) {
			t.Errorf("%s: secrets remain in memory", name)
		}
		if _, err := c.Prove(e.statement()); !errors.Is(err, ErrSpent) {
			t.Errorf("%s: a further proof: %v", name, err)
		}
	}
}

func allZero[T comparable](v []T) bool { return slices.Equal(v, make([]T, len(v))) }

// BenchmarkEngine times the engine under a cheap statement, at the witness
// lengths of a ballot, a share and a dealing for 6 of 10.
func BenchmarkEngine(b *testing.B) {
	for _, n := range []int{4300, 53568, 86672} {
		e := newExample(n)
		statement := e.statement()
		b.Run(fmt.Sprintf("commit/%d", n), func(b *testing.B) {
			for b.Loop() {
				Commit(Standard, e.witness)
			}
		})
		b.Run(fmt.Sprintf("finish/%d", n), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				c, _ := Commit(Standard, e.witness)
				b.StartTimer()
				c.Prove(statement)
			}
		})
		b.Run(fmt.Sprintf("verify/%d", n), func(b *testing.B) {
			proof := mustProve(b, Standard, statement, e.witness)
			for b.Loop() {
				if err := Verify(Standard, statement, proof); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(proof)), "proof-bytes")
		})
	}
}
