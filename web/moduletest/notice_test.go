package moduletest

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
)

func TestAChangeFromAnotherDeviceGivesNotice(t *testing.T) { runTests(t, "notice.test.js") }

func TestANoticeIsSignedAsInGo(t *testing.T) {
	t.Parallel()
	const folder = "../../internal/crypto/ballot/testdata/"
	var vectors []struct {
		Pass string
		File string `json:"ballot_file"`
	}
	must(0, json.Unmarshal(must(os.ReadFile(folder+"ballots-3.json")), &vectors))
	got := ask[[2][]byte](t, "notice", []object{{"ballot": must(os.ReadFile(folder + vectors[0].File)), "pass": vectors[0].Pass}})[0]
	notice, err := ballot.ParseStub(got.Value[0])
	if err != nil || !notice.IsNotice() || notice.IsWithdrawal() {
		t.Fatalf("it is no notice: %v %s", err, got.Error)
	}
	if !bytes.Equal(got.Value[1], notice.Withdrawal(must(ballot.ParsePass(vectors[0].Pass))).Bytes()) {
		t.Error("its withdrawal is not Go's")
	}
}
