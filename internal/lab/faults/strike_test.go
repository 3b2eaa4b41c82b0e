package faults

import (
	"fmt"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

func TestTargetsAmongBoxes(t *testing.T) {
	// A node's name is its keeper's number, and then its shard's or r for the replica.
	var nodes []*Node
	for _, place := range "r01" {
		for keeper := range 3 {
			kind := map[bool]string{true: history.Ledger, false: history.Box}[place == 'r']
			nodes = append(nodes, &Node{Name: fmt.Sprintf("%d%c", keeper, place), Kind: kind})
		}
	}
	for target, want := range map[workload.Target]struct{ keepers, places int }{workload.Box: {1, 1}, workload.Shard: {3, 1}, workload.Keeper: {1, 3}} {
		p := plan.New(&workload.Workload{
			Network: workload.Network{Ledgers: 3, Shards: 2},
			Faults:  []workload.Fault{{At: new(0.0), Every: 1, Until: new(50.0), Do: workload.Kill, Target: target}},
		})
		in, boxes := New(Config{Plan: p, Nodes: nodes}), map[string]bool{}
		for _, strike := range p.Strikes {
			struck, keepers, places := in.candidates(strike), map[byte]bool{}, map[byte]bool{}
			for _, node := range struck {
				keepers[node.Name[0]], places[node.Name[1]] = true, true
				if node.Kind == history.Box {
					boxes[node.Name] = true
				}
			}
			if len(keepers) != want.keepers || len(places) != want.places || len(struck) != strike.Size(p.Workload.Network) {
				t.Fatalf("%s struck %d nodes, of %d keepers in %d places", strike, len(struck), len(keepers), len(places))
			}
		}
		if len(boxes) != 6 {
			t.Errorf("the target %s only ever struck the boxes %v", target, boxes)
		}
	}
}
