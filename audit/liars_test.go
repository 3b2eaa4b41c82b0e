package audit_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func failedWhileDecrypting(t *testing.T) (*site, uint64, *api.Receipt) {
	s := startSite(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	request := s.smallPoll()
	request.DecryptWindowMs = 20_000
	id, receipt := s.vote(request, 0, 0)

	// The members are down at the close, and then the ledger is down for the rest of the window.
	for _, node := range s.Operators {
		node.Kill()
	}
	closesMs := s.close(id).ClosesMs()
	s.await(id, api.Stage_STAGE_DECRYPTING)
	s.Ledgers[0].Kill()
	time.Sleep(time.Until(time.UnixMilli(closesMs + request.DecryptWindowMs + 500)))
	for _, node := range slices.Concat(s.Ledgers, s.Operators) {
		must(0, node.Start())
	}
	if job := s.await(id, api.Stage_STAGE_COMPLETE); job.GetFinal().GetFailure() != api.Failure_FAILURE_LEDGER_UNAVAILABLE || job.GetClosed() == nil {
		t.Fatalf("the setup went wrong: %v", job.GetFinal())
	}
	return s, id, receipt
}

func TestAGatewayHidesThatAFailedPollHadATotal(t *testing.T) {
	t.Parallel()
	s, id, _ := failedWhileDecrypting(t)
	liar := s.omitting(func(e *api.Event) bool { return e.GetClosed() != nil })
	report, err := audit.Live(t.Context(), s.via(liar), id, audit.Options{})
	if err == nil && report.Verdict == audit.OK && report.Job.GetClosed() == nil {
		i := slices.IndexFunc(report.Checks, func(c audit.Check) bool { return c.Name == "ballots" })
		t.Errorf("the poll failed while decrypting, and the audit is ok and says %q", report.Checks[i].Detail)
	}
}

// auditors.md: "A gateway that lies can make a full audit unavailable, but not faulty."
func TestAGatewayCanCutMilestonesOutOfAFailedPoll(t *testing.T) {
	t.Parallel()
	s, id, receipt := failedWhileDecrypting(t)
	options := audit.Options{Receipt: receipt}
	if report := must(audit.Live(t.Context(), s.honest, id, options)); report.Verdict != audit.OK {
		t.Fatalf("the setup went wrong: through the honest gateway, got %s with %v", report.Verdict, report.Checks)
	}

	t.Run("it accuses the ledger of dropping a counted ballot", func(t *testing.T) {
		liar := s.omitting(func(e *api.Event) bool { return e.GetKeyed() != nil || e.GetSealed() != nil || e.GetClosed() != nil })
		// The honest gateway is named too. Either may be asked first.
		for range 20 {
			report, err := audit.Live(t.Context(), s.via(liar, s.GatewayURLs()[0]), id, options)
			if err == nil && report.Verdict == audit.Faulty {
				t.Fatalf("a gateway made the full audit of an honest poll faulty: %v", report.Findings)
			}
		}
	})
}

// web/verifier: what gateways say against the log "by themselves make no poll faulty".
func TestOneGatewayMakesTheSecondVerifiersQuickCheckFaulty(t *testing.T) {
	t.Parallel()
	s := startSite(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(3)})
	id, _ := s.vote(s.smallPoll(), 0, 0)
	s.close(id)
	s.await(id, api.Stage_STAGE_COMPLETE)
	quick := func(gateways ...string) secondReport {
		return askSecondVerifier(t, s.GenesisPath, fmt.Sprint(id), "--quick", "--gateway", strings.Join(gateways, ","))
	}
	if report := quick(s.GatewayURLs()...); report.Verdict != "ok" {
		t.Fatalf("the setup went wrong: %+v", report)
	}
	liar := s.omitting(func(e *api.Event) bool { return e.GetSealed() != nil })
	gateways := append([]string{liar}, s.GatewayURLs()...)
	if report := must(audit.Live(t.Context(), s.via(gateways...), id, audit.Options{Depth: audit.Quick})); report.Verdict != audit.OK {
		t.Errorf("Go: %s with %v", report.Verdict, report.Findings)
	}
	if report := quick(gateways...); report.Verdict != "ok" {
		t.Errorf("with one lying gateway and two honest ones, an honest poll is %s: %v", report.Verdict, report.Findings)
	}

	// The log does not name the slices, but it names the dealings that they are summed from.
	liar = startLiar(t, s.GatewayURLs()[0], "GetSlices", func(r *api.GetSlicesResponse) { slices.Reverse(r.Slices) })
	if report := must(audit.Live(t.Context(), s.via(liar, s.GatewayURLs()[1]), id, audit.Options{Depth: audit.Quick})); report.Verdict != audit.OK {
		t.Errorf("with false slices, Go: %s with %v", report.Verdict, report.Checks)
	}
	if report := quick(liar, s.GatewayURLs()[1]); report.Verdict != "ok" {
		t.Errorf("with false slices, web/verifier: %s with %v", report.Verdict, report.Checks)
	}
	if report := quick(liar); report.Verdict != "ok" {
		t.Errorf("with false slices from the only gateway, web/verifier: %s with %v", report.Verdict, report.Findings)
	}
}

// An export holds only what was compared with the log, so no gateway can plant a finding in it.
func TestAGatewayCanPlantAFindingInAnExport(t *testing.T) {
	t.Parallel()
	s := startSite(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	ctx := t.Context()
	id, _ := s.vote(s.smallPoll(), 0, 0)
	s.close(id)
	s.await(id, api.Stage_STAGE_COMPLETE)
	// The liar keeps today's true proof of the poll. Then the log grows.
	proof := must(s.honest.Record(ctx, id)).Proof
	must(0, s.honest.Transfer(ctx, s.Treasury, []byte(s.Operators[0].Identity), 1))
	stale := startLiar(t, s.GatewayURLs()[0], "GetJob", func(r *api.GetJobResponse) { r.Proof = proof })
	if report := askSecondVerifier(t, s.GenesisPath, s.export(s.via(stale), id)); report.Verdict != "ok" {
		t.Fatalf("the setup went wrong: %+v", report)
	}

	liar := startLiar(t, stale, "GetCheckpoint", func(r *api.GetCheckpointResponse) { r.SinceRoot = make([]byte, 32) })
	archive := s.export(s.via(liar), id)
	first := must(audit.Archive(ctx, s.Genesis, openZip(must(os.ReadFile(archive))), audit.Options{}))
	if second := askSecondVerifier(t, s.GenesisPath, archive); second.Verdict == "faulty" {
		t.Errorf("the export of an honest poll is %s to Go, and %s to web/verifier: %v", first.Verdict, second.Verdict, second.Findings)
	}
}

// Request "returns the poll's number once the log shows the request".
func TestAGatewayCanPassOffAnOlderPollAsTheNewOne(t *testing.T) {
	t.Parallel()
	s := startSite(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	// Two branches are asked the same question, each in a poll of its own.
	request := spec(s.Network, 3, 10, time.Hour)
	first := must(organising.New(s.honest).Request(ctx, s.Treasury, request))
	before := must(s.honest.Balance(ctx, keyfile.Public(s.Treasury)))

	liar := startLiar(t, s.GatewayURLs()[0], "Submit", func(r *api.SubmitResponse) { r.Outcome.Job = first })
	second, err := organising.New(s.via(liar)).Request(ctx, s.Treasury, request)
	if err == nil && second == first {
		paid := before - must(s.honest.Balance(ctx, keyfile.Public(s.Treasury)))
		t.Errorf("the second request cost %d and made poll %d, and Request says that it made poll %d", paid, first+1, second)
	}
}

// A gateway of version 2 lapsed, and then logged that it had left 7 voters in line.
func TestTheWarningOfVotersLeftInLineIsLost(t *testing.T) {
	t.Parallel()
	archive, network := loneArchive(t, "left-in-line.zip")
	signs := must(audit.Archive(t.Context(), network.Genesis, openZip(must(os.ReadFile(archive))), audit.Options{})).ShutOut
	if len(signs.Sentences()) == 0 || signs.LeftInLine != 7 {
		t.Errorf("Go says %+v", signs)
	}
	if report := askSecondVerifier(t, network.GenesisPath, archive); !strings.Contains(fmt.Sprint(report.ShutOut), "own counts: 7.") {
		t.Errorf("web/verifier says %+v", report)
	}
}
