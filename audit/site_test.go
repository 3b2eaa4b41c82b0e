package audit_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

func TestMain(m *testing.M) {
	// These tests mostly wait for polls to close, so overlap them even on two cores.
	flag.Set("test.parallel", "10")
	os.Exit(m.Run())
}

// A site is an honest network of real processes.
type site struct {
	*devnet.Network
	t      *testing.T
	honest *client.Client
}

func startSite(t *testing.T, config devnet.Config) *site {
	s := &site{Network: devnettest.Start(t, config), t: t}
	s.honest = s.via(s.GatewayURLs()...)
	return s
}

func (s *site) via(gateways ...string) *client.Client {
	c := must(client.New(client.Config{Genesis: s.Genesis, Gateways: gateways}))
	s.t.Cleanup(c.Close)
	return c
}

// vote requests a poll, and casts a ballot for each of the groups given. It returns the last receipt.
func (s *site) vote(spec *api.JobSpec, groups ...uint32) (id uint64, receipt *api.Receipt) {
	ctx := s.t.Context()
	id = must(organising.New(s.honest).Request(ctx, s.Treasury, spec))
	poll := must(voting.New(s.honest).Open(ctx, id))
	for serial, group := range groups {
		made := must(poll.Make(organising.New(s.honest).IssueInGroup(s.Treasury, id, uint32(serial), 1, group), []voting.Answer{{0}}))
		receipt = must(voting.New(s.honest).Cast(ctx, made.Data))
	}
	return id, receipt
}

// smallPoll stays open until [site.close], however long a slow machine takes to make its key and take its votes.
func (s *site) smallPoll() *api.JobSpec {
	request := spec(s.Network, 3, 10, time.Hour)
	request.EarliestCloseMs = time.Now().UnixMilli()
	return request
}

// close has a poll close in some three seconds, and returns its record.
func (s *site) close(id uint64) *api.Job {
	return must(organising.New(s.honest).CloseNow(s.t.Context(), s.Treasury, id))
}

func (s *site) await(id uint64, stage api.Stage) *api.Job {
	for {
		if job := must(s.honest.Job(s.t.Context(), id)); job.GetStage() >= stage {
			return job
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (s *site) export(via *client.Client, id uint64) string {
	var archive bytes.Buffer
	if lacks := must(audit.Export(s.t.Context(), via, id, &archive, audit.Options{})); len(lacks) > 0 {
		s.t.Logf("the export lacks %v", lacks)
	}
	name := filepath.Join(s.t.TempDir(), "poll.zip")
	must(0, os.WriteFile(name, archive.Bytes(), 0o600))
	return name
}

// startLiar starts a gateway that passes all calls on, and changes the answers to one, in protobuf or in JSON.
func startLiar[T any, M interface {
	*T
	proto.Message
}](t *testing.T, honestURL, call string, change func(M)) string {
	honest := httputil.NewSingleHostReverseProxy(must(url.Parse(honestURL)))
	honest.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		if path.Base(r.URL.Path) != call {
			honest.ServeHTTP(w, r)
			return
		}
		r.Header.Del("Accept-Encoding")
		answer, message := httptest.NewRecorder(), M(new(T))
		honest.ServeHTTP(answer, r)
		w.Header().Set("Content-Type", answer.Header().Get("Content-Type"))
		switch {
		case answer.Code != http.StatusOK:
			w.WriteHeader(answer.Code)
			w.Write(answer.Body.Bytes())
		case strings.Contains(r.Header.Get("Content-Type"), "json"):
			must(0, api.FromJSON(answer.Body.Bytes(), message))
			change(message)
			w.Write(must(api.ToJSON(message, "")))
		default:
			must(0, proto.Unmarshal(answer.Body.Bytes(), message))
			change(message)
			w.Write(must(proto.Marshal(message)))
		}
	}))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server.URL
}

// omitting is a gateway that leaves some leaves out of a poll's proof. It forges nothing.
func (s *site) omitting(omit func(*api.Event) bool) string {
	return startLiar(s.t, s.GatewayURLs()[0], "GetJob", func(r *api.GetJobResponse) {
		if r.Proof == nil {
			return
		}
		r.Proof.Leaves = slices.DeleteFunc(r.Proof.Leaves, func(leaf *api.LogProof_Leaf) bool {
			event := new(api.Event)
			must(0, proto.Unmarshal(leaf.Data, event))
			if omit(event) && event.GetKeyed() != nil {
				r.Key = nil
			}
			if omit(event) && event.GetClosed() != nil {
				r.Total = nil
			}
			return omit(event)
		})
	})
}

// A secondReport is what web/verifier prints.
type secondReport struct {
	Verdict  string
	Findings []audit.Finding
	Checks   []audit.Check
	ShutOut  []string
}

func askSecondVerifier(t *testing.T, genesis string, args ...string) (report secondReport) {
	command := exec.CommandContext(t.Context(), bugtest.Tool(t, "node"), append([]string{"../web/verifier/audit.mjs", "--json", "--genesis", genesis}, args...)...)
	var complaint strings.Builder
	command.Stderr = &complaint
	output, _ := command.Output() // the verdict tells
	if json.Unmarshal(output, &report) != nil {
		report.Verdict = "no report: " + strings.TrimSpace(complaint.String())
	}
	return report
}
