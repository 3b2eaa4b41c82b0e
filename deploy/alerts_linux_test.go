package deploy

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// The nodes are fresh, since a rule misses the first event of a counter that
// appears only with it.
func TestAlertsUseMetricsThatAreServed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	var served string
	for _, m := range s.machines() {
		served += m.admin("/metrics")
	}
	names := regexp.MustCompile(`quorumglass_\w+`).FindAllString(read("alerts.yml"), -1)
	if len(names) == 0 {
		t.Fatal("the rules name no metric")
	}
	for _, name := range names {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(served) {
			t.Errorf("no node serves %s", name)
		}
	}
}

func TestRunbookExplainsEveryAlert(t *testing.T) {
	runbook := read("../docs/runbook.md")
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(read("alerts.yml"), -1) {
		if !strings.Contains(runbook, "`"+alert[1]+"`") {
			t.Errorf("the runbook lacks %s", alert[1])
		}
	}
}

func TestAlertsFire(t *testing.T) {
	out, err := exec.Command(bugtest.Tool(t, "promtool"), "test", "rules", "testdata/alerts_test.yml", "testdata/long_outage_test.yml").CombinedOutput()
	if err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
