package audit_test

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// An opinion is what a verifier makes of an archive.
type opinion struct {
	Verdict     string
	Established bool
	// Warns is what it says first if voters may have been shut out.
	Warns  string
	Faults []string
	Detail string
}

// A docket keeps each archive that was given a full audit, for the verifier in web/verifier.
type docket struct {
	dir      string
	tests    []string
	opinions []opinion
}

// examine audits the forgery's files, and puts them on the docket if the audit is a full one.
func (g *forgery) examine(t *testing.T, options audit.Options) (*audit.Report, error) {
	return g.docket.examine(t, g.network.Genesis, g.files, options)
}

func (d *docket) examine(t *testing.T, g *audit.Genesis, files fs.FS, options audit.Options) (*audit.Report, error) {
	report, err := audit.Archive(t.Context(), g, files, options)
	if options.Depth == audit.Quick {
		return report, err
	}
	archive := filepath.Join(d.dir, fmt.Sprint(len(d.opinions)))
	must(0, os.CopyFS(archive, files))
	if options.Receipt != nil {
		must(0, os.WriteFile(archive+".receipt", must(api.ToJSON(options.Receipt, "")), 0o600))
	}
	if options.Paper != nil {
		must(0, os.WriteFile(archive+".paper", must(api.ToJSON(options.Paper, "")), 0o600))
	}
	d.tests, d.opinions = append(d.tests, t.Name()), append(d.opinions, opinionOf(report, err))
	return report, err
}

// addWithGaps puts an archive of version 3 on the docket: whole, and then with each kind of file unavailable.
func (d *docket) addWithGaps(t *testing.T, g *audit.Genesis, name string, archive []byte) {
	for _, lost := range []string{"nothing", "key", "total", "registry", "*.key", "*.dealing", "*.share-proof", "bundles/*/0-0.ballot"} {
		t.Run(name+" without "+lost, func(t *testing.T) {
			dir := t.TempDir()
			must(0, os.CopyFS(dir, openZip(archive)))
			for _, file := range must(fs.Glob(os.DirFS(dir), lost)) {
				file = filepath.Join(dir, file)
				must(0, os.Remove(file))
				must(0, os.WriteFile(file+".unavailable", nil, 0o600))
			}
			must(d.examine(t, g, os.DirFS(dir), audit.Options{}))
		})
	}
}

func opinionOf(report *audit.Report, err error) opinion {
	if api.ReasonOf(err) != api.Reason_REASON_UNSPECIFIED {
		return opinion{Verdict: "refused", Detail: err.Error()} // which has an exit code of its own
	}
	if err != nil {
		return opinion{Verdict: "unreadable", Detail: err.Error()}
	}
	o := opinion{Verdict: fmt.Sprint(report.Verdict), Established: report.Established, Warns: report.ShutOut.Headline(), Detail: fmt.Sprint(report.Findings)}
	for _, finding := range report.Findings {
		o.Faults = append(o.Faults, string(finding.Fault))
	}
	slices.Sort(o.Faults)
	o.Faults = slices.Compact(o.Faults)
	return o
}

func (f *fixture) testTheSecondVerifierAgrees(t *testing.T) {
	f.docket.compare(t, f.network.Genesis)
}

func (d *docket) compare(t *testing.T, g *audit.Genesis) {
	node := bugtest.Tool(t, "node")
	// Copying it also makes a change to it run this test again.
	must(0, os.CopyFS(filepath.Join(d.dir, "verifier"), os.DirFS("../web/verifier")))
	must(0, os.WriteFile(filepath.Join(d.dir, "genesis.json"), g.Marshal(), 0o600))
	command := exec.CommandContext(t.Context(), node, "testdata/verdicts.mjs", d.dir)
	command.Stderr = t.Output()
	var theirs []opinion
	must(0, json.Unmarshal(must(command.Output()), &theirs))
	if len(theirs) != len(d.opinions) {
		t.Fatalf("it gave %d verdicts on %d archives", len(theirs), len(d.opinions))
	}
	verdicts := map[string]int{}
	for i, ours := range d.opinions {
		second := theirs[i]
		name := strings.ReplaceAll(path.Base(d.tests[i]), "_", " ")
		if name == namedOtherwise && ours.Verdict == "faulty" {
			ours = opinion{Verdict: "faulty", Faults: []string{string(audit.BrokenRule)}}
		}
		if name == "standing: weights that wrap" { // its sums are BigInts, and so also differ from the record's
			ours.Faults = slices.Insert(ours.Faults, 0, string(audit.BallotAltered))
		}
		agreed := ours.Verdict == second.Verdict && ours.Established == second.Established && slices.Equal(ours.Faults, second.Faults)
		if ours.Verdict == "ok" && ours.Warns != second.Warns {
			agreed = false
		}
		if strings.Contains(d.tests[i], "/every_ending/") && ours.Verdict == "faulty" {
			agreed = second.Verdict == "faulty" // most of these are wrong in several ways
		}
		if strings.Contains(d.tests[i], "/every_field/") && (ours.Verdict == "faulty" || ours.Verdict == "unreadable") {
			// One changed field breaks several checks, and each verifier skips others after the first.
			sharesAFault := slices.ContainsFunc(ours.Faults, func(fault string) bool { return slices.Contains(second.Faults, fault) })
			agreed = second.Verdict == ours.Verdict && !second.Established && (sharesAFault || ours.Verdict == "unreadable")
		}
		if strings.HasPrefix(name, "a field too") {
			agreed = second.Verdict == ours.Verdict // half a record breaks most checks, in whichever way a verifier first meets it
		}
		if !agreed {
			t.Errorf("%s:\n        Go: %+v\nJavaScript: %+v", d.tests[i], ours, second)
		}
		verdicts[second.Verdict]++
	}
	t.Logf("compared %d archives: %v", len(theirs), verdicts)
}
