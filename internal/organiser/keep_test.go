//go:build unix

package organiser

import (
	"archive/zip"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// Nobody lies. One gateway of two stands still across the close after giving a voter a ticket.
func TestTheConsolesReportAndArchiveWarnOfVotersShutOut(t *testing.T) {
	t.Parallel()
	o, network := newLoneOffice(t)
	o.config.Render = func(r *observing.Result) (map[string][]byte, error) {
		return map[string][]byte{"txt": fmt.Append(nil, r.Counts, r.ShutOut.Sentences())}, nil
	}
	o.must(o.SaveDraft(o.id, draft("25s")))
	o.open()
	o.must(o.vote(o.link(0)))
	status, _ := o.Status(o.id)
	poll, err := voting.New(o.config.Client).Open(o.Context(), status.Number)
	o.must(err)
	signal := func(signal syscall.Signal, nodes ...*devnet.Node) {
		for _, node := range nodes {
			node.Signal(signal)
		}
	}
	defer signal(syscall.SIGCONT, network.Nodes()...)
	_, text, _ := strings.Cut(o.link(1), organising.VotePath)
	pass, _ := client.ParsePass(text)
	made, err := poll.Make(pass, []voting.Answer{{0}})
	o.must(err)
	stub, err := ballot.StubOf(made.Data)
	o.must(err)
	_, err = rpc.Post{Path: rpc.StubPath, Body: stub.Bytes(), Held: func(rpc.Place, string) {}}.To(o.Context(), http.DefaultClient, network.GatewayURLs()[1])
	o.must(err)
	signal(syscall.SIGSTOP, network.Gateways[1])
	o.await(func(s Status) bool { return s.Archive.Path != "" })
	signal(syscall.SIGCONT, network.Gateways[1])

	result, err := observing.New(o.config.Client).Result(o.Context(), status.Number)
	o.must(err)
	report, err := o.Result(o.id, "txt")
	o.must(err)
	if !result.ShutOut.Possible() {
		t.Fatalf("the setup went wrong: %+v", result.ShutOut)
	}
	if !strings.Contains(string(report), "shut out") {
		t.Errorf("\"results\" says %q, and the console's report is still %q", result.ShutOut.Sentences(), report)
	}
	saved := o.await(func(s Status) bool { return s.Archive.Path != "" && !s.Archive.Stale }).Archive
	file, err := zip.OpenReader(saved.Path)
	o.must(err)
	defer file.Close()
	audited, err := audit.Archive(o.Context(), network.Genesis, file, audit.Options{})
	o.must(err)
	if !slices.Equal(audited.ShutOut.Sentences(), result.ShutOut.Sentences()) {
		t.Errorf("the archive has %+v, and the network %+v", audited.ShutOut, result.ShutOut)
	}
}

func TestAnArchiveIsTriedAgainAfterAClockThatWasFast(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.config.Render = func(*observing.Result) (map[string][]byte, error) { return nil, nil }
	o.open()
	o.stop()
	p, err := o.db.Polls.Get(o.id)
	o.must(err)
	p.Job.Stage, p.Job.Final = api.Stage_STAGE_COMPLETE, &api.Final{TimeMs: time.Now().UnixMilli()}
	p.HasResult, p.Archive.TriedMs = true, time.Now().AddDate(1, 0, 0).UnixMilli()
	o.keep(t.Context(), p)
	p, err = o.db.Polls.Get(o.id)
	o.must(err)
	if since := time.Since(time.UnixMilli(p.Archive.TriedMs)); since < 0 || since > time.Hour {
		t.Errorf("it was not tried: %+v", p.Archive)
	}
}
