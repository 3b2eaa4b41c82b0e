package shortproof

import (
	"errors"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/merkle"
)

// cubedSystem is [randomSystem] with uniform first entries, and the y that they have.
func cubedSystem(committed, checked, cubes int) (system, vector) {
	s, x := randomSystem(committed, checked)
	y, _ := randomSystem(committed, cubes)
	for i, constant := range uniform(cubes) {
		s.rows[i].constant = constant
	}
	z := s.apply(x)
	for i, value := range y.apply(x) {
		y.rows[i].constant = field.Add(y.rows[i].constant, field.Sub(field.Sub(field.Pow(z[i], 3), z[i]), value))
	}
	s.defects = y.rows
	return s, x
}

func TestTrueCubesHold(t *testing.T) {
	for _, size := range [][3]int{{1, 2, 1}, {3, 2, 2}, {40, 300, 200}, {40, 700, 257}, {7000, 10000, 200}} {
		s, x := cubedSystem(size[0], size[1], size[2])
		if err := Verify(Standard, s.statement(), s.prove(t, Standard, x)); err != nil {
			t.Errorf("%v: %v", size, err)
		}
	}
}

func TestEachFalseCubeIsRefused(t *testing.T) {
	s, x := cubedSystem(10, 20, 7)
	refused := func(bad system) bool {
		return errors.Is(Verify(Toy, bad.statement(), bad.prove(t, Toy, x)), ErrInvalid)
	}
	for i := range s.defects {
		bad := s
		bad.defects = slices.Clone(s.defects)
		bad.defects[i].constant = field.Add(bad.defects[i].constant, 1)
		if !refused(bad) {
			t.Errorf("cube %d may be false", i)
		}
	}
	if s.defects = s.defects[:6]; !refused(s) {
		t.Error("the entry after the cubes need not be a trit")
	}
}

func TestTheChainBindsTheNumberOfCubes(t *testing.T) {
	seen := map[[32]byte]bool{}
	for cubes := range 3 {
		d := dialogue{statement: Statement{Cubes: cubes}}
		d.absorbRoot(merkle.Hash{})
		seen[d.chain.Digest()] = true
	}
	if len(seen) != 3 {
		t.Error("two numbers of cubes give the same challenges")
	}
}
