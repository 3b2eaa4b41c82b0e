package rules_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

func TestASealWarnsOnlyOfThoseWhomTheCapStillKeepsOut(t *testing.T) {
	for _, c := range []struct{ edition, heavy, want uint32 }{{rules.FifthEdition, 1, 2}, {rules.SixthEdition, 1, 0}, {rules.SixthEdition, 3, 2}} {
		w := worldOfEdition(t, rules.FifthEdition)
		w.must(beginEdition(c.edition))
		id := w.keyed(w.specV3())
		w.expectVerdicts(w.bundle("a", rowOf(id, 0, 0), rowOf(id, 1, 0)), "", "")
		for try := range 2 * c.heavy {
			heavy := rowOf(id, 2+try/2, 0)
			heavy.Weight = 19
			w.expectVerdicts(w.bundle("a", heavy), "OverWeight")
		}
		w.expectVerdicts(w.bundle("a", rowOf(id, 2, 0)), "")
		w.passTo(id, time.Second, "a", "b")
		job, got := w.decrypt(id), uint32(0)
		for _, trouble := range job.Sealed.Troubles {
			got += trouble.GivenUp
		}
		if got != c.want || job.Sealed.Warns() != (c.want > 0) || job.KeptOut != nil {
			t.Errorf("%+v: the seal has %v, and the record %v", c, job.Sealed.Troubles, job.KeptOut)
		}
	}
}
