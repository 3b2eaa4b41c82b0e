package disclosure

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"testing"
)

var update = flag.Bool("update", false, "write new answers to testdata; old archives may then fail their audit")

// The file has one vector on each line.
const vectorsFile = "testdata/vectors.jsonl"

type vector struct {
	Name    string
	Policy  Policy
	Counts  []uint32 // by the roll's cell
	Rows    string   `json:",omitempty"`
	Serials []uint32 `json:",omitempty"`

	Sums      []Sum
	Withheld  []Group `json:",omitempty"`
	Digest    string
	Precincts []int `json:",omitempty"` // of each serial
}

func TestVectors(t *testing.T) {
	var all []byte
	for line := range bytes.Lines(must(os.ReadFile(vectorsFile))) {
		var v vector
		if err := json.Unmarshal(line, &v); err != nil {
			t.Fatal(err)
		}
		plan := planOf(v.Policy, byCell(v.Counts...))
		digest := plan.Digest()
		if digest != referenceDigest(plan.Sums()) {
			t.Errorf("%s: the digest is not the reference's", v.Name)
		}
		v.Sums, v.Withheld, v.Digest, v.Precincts = plan.Sums(), plan.Withheld(), hex.EncodeToString(digest[:]), nil
		if v.Policy.Ranked {
			assignment := must(plan.Assign([32]byte(must(hex.DecodeString(v.Rows))), v.Serials))
			for _, serial := range v.Serials {
				v.Precincts = append(v.Precincts, must(assignment.AppendSums(nil, serial, 0))[1]-1)
			}
		} else {
			checkTable(t, v.Policy, byCell(v.Counts...), 2)
		}
		got := append(must(json.Marshal(v)), '\n')
		if !*update && !bytes.Equal(got, line) {
			t.Errorf("got\n%swant\n%s", got, line)
		}
		all = append(all, got...)
	}
	if len(all) == 0 {
		t.Fatal("there are no vectors")
	}
	if *update {
		if err := os.WriteFile(vectorsFile, all, 0o644); err != nil {
			t.Fatal(err)
		}
	}
}
