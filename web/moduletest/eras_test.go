package moduletest

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/era/eratest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

func TestGoTheModuleAndTheVerifierFollowTheSameEras(t *testing.T) {
	t.Parallel()
	g, vectors := eratest.Vectors()
	var cases []object
	for _, v := range vectors {
		cases = append(cases, object{"genesis": string(g.Marshal()), "eras": asJSON(&api.GetErasResponse{Records: v.Records}), "proof": asJSON(v.Proof)})
	}
	module, verifier := ask[int](t, "eras", cases), ask[int](t, "verifiersEras", cases)
	for i, v := range vectors {
		network := must(evidence.NewNetwork(g))
		network.Eras().Take(v.Records...)
		if _, err := network.Events(v.Proof); (err == nil) != v.Acts || (module[i].Value == 1) != v.Acts || (verifier[i].Value == 1) != v.Acts {
			t.Errorf("%s: want %t; Go says %v, the module %+v, and the verifier %+v", v.Name, v.Acts, err, module[i], verifier[i])
		}
	}
}
