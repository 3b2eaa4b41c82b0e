package audit_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// An aftermath is what is left of a network that was reset with loss. No gateway, box or operator was restarted for that.
type aftermath struct {
	founded, published *client.Genesis
	archives           map[string][]byte
	kept, lost         *api.Receipt // of the poll that was open
}

func playReset(t *testing.T, n *bubble.Network) *aftermath {
	a := &aftermath{founded: n.Genesis, archives: map[string][]byte{}}
	export := func(name string, p *bubble.Poll) {
		var archive bytes.Buffer
		if lacking, err := audit.Export(n.Context(), n.NewClient(), p.ID, &archive, audit.Options{}); err != nil || len(lacking) > 0 {
			t.Fatalf("the archive of the poll %q lacks %v: %v", name, lacking, err)
		}
		a.archives[name] = archive.Bytes()
	}
	complete := func() *bubble.Poll {
		p := n.Request(n.Spec(5 * time.Second))
		must(p.Vote(0, voting.Answer{1}))
		p.Result()
		return p
	}
	before, open := complete(), n.Request(n.Spec(time.Hour))
	a.kept = must(open.Vote(0, voting.Answer{0}))
	old := n.CopyLedger()
	a.lost = must(open.Vote(1, voting.Answer{0}))
	gone := complete()
	export("gone", gone)
	export("old", before)

	n.ResetTo(old)
	n.Start()
	time.Sleep(20 * time.Second) // for the operators' new keys
	if _, err := open.Vote(1, voting.Answer{0}); err == nil {
		t.Error("a poll that the reset has failed took a ballot")
	}
	if _, err := n.Client.Job(n.Context(), gone.ID); err == nil || !strings.Contains(err.Error(), "reset") {
		t.Errorf("of a lost poll the client says: %v", err)
	}
	if _, err := n.Client.Checkpoint(n.Context(), a.lost.Proof.Checkpoint); !errors.Is(err, client.ErrLost) || n.Client.Fork() != nil {
		t.Errorf("of a lost checkpoint the client says: %v", err)
	}
	must(n.Client.Checkpoint(n.Context(), a.kept.Proof.Checkpoint))
	after := complete()
	if _, err := voting.CheckReceipt(n.Genesis, must(voting.New(n.Client).Receipt(n.Context(), after.ID, 0))); err != nil || after.ID < 1e12 {
		t.Errorf("the receipt of poll %d does not carry its era: %v", after.ID, err)
	}
	export("before", before)
	export("open", open)
	export("after", after)
	if report := must(audit.Log(n.Context(), n.NewClient(), nil)); len(report.Findings) > 0 || len(report.Resets) != 1 {
		t.Errorf("the audit of the whole log gives %+v", report)
	}
	a.published = n.Client.Genesis()
	return a
}

func TestAuditsAcrossAResetWithLoss(t *testing.T) {
	var a *aftermath
	bubble.Run(t, bubble.Config{Replicas: 3, Gateways: 2, Shards: 1}, func(t *testing.T, n *bubble.Network) { a = playReset(t, n) })
	if t.Failed() {
		return
	}
	if _, err := voting.CheckReceipt(a.published, a.lost); !errors.Is(err, client.ErrLost) {
		t.Errorf("of a lost receipt the check says: %v", err)
	}
	must(voting.CheckReceipt(a.published, a.kept))
	for _, test := range []struct {
		name, archive string
		genesis       *client.Genesis
		receipt       *api.Receipt
		fault         audit.Fault
	}{
		{name: "a poll from before", archive: "before", genesis: a.founded},
		{name: "its archive from before", archive: "old", genesis: a.published},
		{name: "a poll from after", archive: "after", genesis: a.founded},
		{name: "a kept ballot", archive: "open", genesis: a.founded, receipt: a.kept},
		{name: "a lost ballot", archive: "open", genesis: a.founded, receipt: a.lost, fault: audit.Lost},
		{name: "a lost poll", archive: "gone", genesis: a.published, fault: audit.Lost},
	} {
		t.Run(test.name, func(t *testing.T) {
			data := a.archives[test.archive]
			archive, options := must(zip.NewReader(bytes.NewReader(data), int64(len(data)))), audit.Options{Receipt: test.receipt}
			report := must(audit.Archive(t.Context(), test.genesis, archive, options))
			if (test.fault == "" && report.Verdict != audit.OK) || (test.fault != "" && (len(report.Findings) != 1 || report.Findings[0].Fault != test.fault)) {
				t.Errorf("got %+v and %v, want %q", report.Checks, report.Findings, test.fault)
			}
			file := func(data []byte) string {
				path := filepath.Join(t.TempDir(), "file")
				return must(path, os.WriteFile(path, data, 0o600))
			}
			args := []string{file(data)}
			if test.receipt != nil {
				args = append(args, "--receipt", file(must(api.ToJSON(test.receipt, ""))))
			}
			second := askSecondVerifier(t, file(test.genesis.Marshal()), args...)
			if second.Verdict != string(report.Verdict) || (test.fault != "" && second.Findings[0].Fault != test.fault) {
				t.Errorf("the second verifier gives %+v", second)
			}
		})
	}
}
