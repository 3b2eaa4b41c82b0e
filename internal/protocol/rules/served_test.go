package rules_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// Gateways a and b share a site, and reach each other's URLs from inside it. Only c, which has trouble of its own, can see that voters do not.
func TestTheMilderWarningNeedsNoWordAgainstTheOthers(t *testing.T) {
	findsOthersDead := func(c *closing) { c.sawBreak("c", "a", -10, 0); c.sawBreak("c", "b", -10, 0) }
	for name, story := range map[string]struct {
		play   func(*closing)
		oneOut bool
	}{
		"it restarted":                          {func(c *closing) { c.start("c") }, true},
		"it restarted, and found them dead":     {func(c *closing) { c.start("c"); findsOthersDead(c) }, false},
		"it restarted, and found one dead":      {func(c *closing) { c.start("c"); c.sawBreak("c", "a", -10, 0) }, false},
		"it found them dead while it was cut":   {func(c *closing) { c.sawBreak("c", "c", -9, 0); findsOthersDead(c) }, true},
		"it found them dead long after its cut": {func(c *closing) { c.sawBreak("c", "c", -55, -50); findsOthersDead(c) }, false},
	} {
		g := boxedGenesis()
		g.Edition, g.Gateways = rules.FifthEdition, networkGateways("a", "b", "c")
		c := &closing{world: boxedWorld(t, g), says: map[string]*api.Beat{}}
		c.start("a", "b", "c")
		spec := c.specV3()
		spec.ClosesMs, spec.DecryptWindowMs = c.now.Add(2*time.Minute).UnixMilli(), time.Hour.Milliseconds()
		c.keyed(spec)
		c.expectVerdicts(c.bundle("a", rowOf(1, 0, 0), rowOf(1, 1, 0)), "", "")
		c.until(-45, "a", "b", "c")
		story.play(c)
		c.until(1, "a", "b", "c")
		if signs := seal.Examine(c.disk.job(1), nil); !signs.Possible() || signs.OneOut != story.oneOut {
			t.Errorf("%s: readers are told %q", name, signs.Headline())
		}
	}
}
