package proof

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

func TestTheRunsFixEveryPolynomialThatTheProverTakesFromThem(t *testing.T) {
	forEachTableRow(t, func(t *testing.T, _ Profile, s shape) {
		for length, runs := range map[int][]run{s.testLen(): s.codeRuns(s.testLen()), s.rowLen + s.polyLen() - 1: s.productRuns()} {
			scratch := proving.Get()
			defer scratch.Release()
			poly, values := make([]field.Element, s.testLen()), scratch.Matrix(len(runs), s.rowLen)
			transcript.Secret().Elements(poly[:length])
			for b, run := range runs {
				run.Evaluate(values.Row(b)[:run.points], poly)
			}
			got := make([]field.Element, len(poly))
			if newInterpolator(runs, scratch).addTo(got, values); !slices.Equal(got, poly) {
				t.Errorf("%d runs do not give back %d coefficients", len(runs), length)
			}
		}
	})
}
