package moduletest

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/outcome"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// Any gateway can add a line to a true checkpoint. The voter's saved receipt must then still be good for "receipt check" and "audit --receipt".
func TestThePageTakesReceiptsThatTheAuditRefuses(t *testing.T) {
	g := genesis.New("test", "toy")
	keys := checkpointtest.Enrol(g, 2, 3)
	format := must(checkpoint.NewFormat(g.ID(), g.Roster()))
	var log checkpointtest.Log
	log.Append(must(proto.Marshal(batchEvent(1))))
	honest := checkpointtest.Sign(g, log.Head(), keys[0], keys[1])
	extras := []string{"— witness AAAA\n", "— a+b AAAAAAAA\n", strings.Repeat("— witness AAAAAAAA\n", 101),
		"— witness AAAAAAA\n", "— a\x01b AAAAAAAA\n", "— a\u0085b AAAAAAAA\n", "— " + strings.Repeat("é", 4500) + " AAAAAAAA\n"}
	var cases []object
	for _, extra := range extras {
		receipt := &api.Receipt{Job: 1, BallotDigest: digestOf(10), Proof: log.Prove(honest+extra, 0)}
		cases = append(cases, object{"genesis": string(g.Marshal()), "receipt": asJSON(receipt)})
	}
	for i, got := range ask[string](t, "receipt", cases) {
		if _, err := format.Open(honest + extras[i]); got.Error == "" && err != nil {
			t.Errorf("with %.20q added, the page shows a verified receipt, and Go says: %v", extras[i], err)
		}
	}
}

// JavaScript reads much as a number or as bytes that the API's JSON does not allow.
func TestASavedReceiptHasOnlyWhatWasChecked(t *testing.T) {
	g := genesis.New("test", "toy")
	keys := checkpointtest.Enrol(g, 2, 3)
	var log checkpointtest.Log
	log.Append(must(proto.Marshal(batchEvent(2))))
	log.Append(must(proto.Marshal(batchEvent(1))))
	want := &api.Receipt{Job: 1, BallotDigest: digestOf(10), Proof: log.Prove(checkpointtest.Sign(g, log.Head(), keys[0], keys[1]), 1)}
	var given object
	json.Unmarshal(must(json.Marshal(asJSON(want))), &given)
	leaf := given["proof"].(map[string]any)["leaves"].([]any)[0].(map[string]any)
	given["job"], given["surplus"], leaf["index"], leaf["data"] = []int{1}, true, "0x1", " "+leaf["data"].(string)

	file := ask[string](t, "receiptFile", []object{{"genesis": string(g.Marshal()), "receipt": given}})[0]
	got := new(api.Receipt)
	if err := api.FromJSON([]byte(file.Value), got); err != nil || !proto.Equal(got, want) {
		t.Errorf("the file is %s%s (%v)", file.Value, file.Error, err)
	}
}

func TestThePageRoundsATotalBeyond2To53(t *testing.T) {
	const weight = 1<<50 - 1
	q := question.Question{Kind: question.Scale, Options: 1, Min: 254, Max: 255}
	must(bfv.NewParams(bfv.Spec{Profile: bfv.Standard, Members: 11, Threshold: 6, MaxBallots: 100, MaxWeight: weight, Questions: []question.Question{q}}))
	counts := []uint64{0, weight}
	want := must(outcome.Read([]question.Question{q}, counts, weight))[0].Totals[0]
	got := ask[struct{ Totals []json.Number }](t, "outcome", []object{{"question": q, "counts": counts, "weight": weight}})[0]
	if got.Error != "" || got.Value.Totals[0].String() != fmt.Sprint(want) {
		t.Errorf("the total is %d, and the page has %v %s", want, got.Value.Totals, got.Error)
	}
}
