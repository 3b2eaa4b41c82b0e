package workload

import (
	"path/filepath"
	"strings"
	"testing"
)

const valid = `{
	"name": "one", "seed": 1, "profile": "toy",
	"network": {"ledgers": 3, "gateways": 1, "operators": 12, "stake_zipf": 0},
	"polls": [{
		"count": 2, "committee": 10, "threshold": 6, "min_ballots": 5,
		"question": {"kind": "single", "options": 3},
		"requested": [1, 2], "closes": [40, 40], "windows": {"keygen": 10, "decrypt": 10},
		"ballots": {"largest": 20, "zipf": 0, "smallest": 20}, "arrival": "even"
	}],
	"faults": [{"at": 20, "do": "pause", "target": "operators", "count": 1, "for": 1}]
}`

func TestPublicWorkloadsLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.json")
	if len(paths) == 0 {
		t.Fatal("found no workloads")
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestParseNamesWhatIsWrong(t *testing.T) {
	if _, err := Parse([]byte(valid)); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ old, new, want string }{
		{`"seed"`, `"sead"`, `unknown field "sead"`},
		{`"keygen"`, `"key_gen"`, `unknown field "key_gen"`},
		{`"ledgers": 3`, `"ledgers": 8`, "not 1 to 7"},
		{`"ledgers": 3`, `"ledgers": 7, "signers": 3`, "not 4 to 7"},
		{`"target": "operators"`, `"target": "box"`, "only 0"},
		{`"pause"`, `"split"`, "only replicas"},
		{`[1, 2]`, `[1, 2, 3]`, "[from, to]"},
		{`[1, 2]`, `[2, 1]`, "[from, to]"},
		{`[40, 40]`, `[2, 2]`, "after the last closing time"},
		{`"single"`, `"ranked"`, `"ranked"`},
		{`"single"`, `"approval"`, "needs a max"},
		{`"even"`, `"odd"`, `"odd"`},
		{`"at": 20,`, ``, "either at or on"},
		{`"at": 20`, `"on": {"poll": 2, "stage": "voting"}`, "poll 2"},
		{`"at": 20`, `"on": {"poll": 1, "stage": "publishing"}`, `"publishing"`},
		{`"at": 20`, `"at": 20, "until": 30`, "positive every"},
		{`"pause"`, `"rollback"`, "age"},
		{`"pause"`, `"burn"`, `"burn"`},
		{`"count": 1,`, `"count": 13,`, "only 12"},
		{`"count": 1,`, `"count": 1, "share": 0.5,`, "either count or share"},
		{`"target": "operators"`, `"target": "committee"`, "needs a poll"},
		{`"target": "operators"`, `"target": "voters"`, "unknown"},
		{"]\n}", "]}{}", "more after"},
	} {
		_, err := Parse([]byte(strings.Replace(valid, test.old, test.new, 1)))
		if err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("with %s for %s: got %v, want an error with %q", test.new, test.old, err, test.want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(valid))
	f.Fuzz(func(t *testing.T, data []byte) {
		if w, err := Parse(data); err == nil && w.Group(w.PollCount()-1) == nil {
			t.Error("a valid workload has no last poll")
		}
	})
}
