package audit_test

import (
	"bytes"
	"flag"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// It gains nothing but files. Turn it on only with a new format: the archives show that old ones still open (journal/audit-of-rows.md).
var rewriteArchives = flag.Bool("rewrite-archives", false, "have TestVersion3 replace the archives in "+savedArchives)

const savedArchives = "testdata/version3"

func TestVersion3(t *testing.T) {
	t.Parallel()
	polls := map[string]*rowPoll{}
	withRowSite(t, func(t *testing.T, s *rowSite) {
		s.runPolls(polls, func() {
			polls["standing"].testLyingGateways(t)
			polls["standing"].testALostBallot(t)
		})
		for name, p := range polls {
			var unavailable []string
			if p.archive, unavailable = p.export(s.Client); len(unavailable) > 0 {
				t.Errorf("the archive of %s lacks %v", name, unavailable)
			}
			checkEnding(t, name, func(options audit.Options) (*audit.Report, error) {
				return audit.Live(s.Context(), s.Client, p.ID, options)
			})
		}
		if report := must(audit.Log(s.Context(), s.Client, nil)); len(report.Findings) > 0 {
			t.Errorf("the log has %v", report.Findings)
		}
	})
	if t.Failed() {
		return
	}
	g := polls["own"].site.Genesis
	d := &docket{dir: t.TempDir()}
	for name, p := range polls {
		checkArchive(t, g, name, p.archive)
		d.addWithGaps(t, g, name, p.archive)
		if *rewriteArchives {
			must(0, os.WriteFile(filepath.Join(savedArchives, name+".zip"), p.archive, 0o644))
			must(0, os.WriteFile(filepath.Join(savedArchives, "genesis.json"), g.Marshal(), 0o644))
		}
	}
	testForgedHistories(t, d, polls)
	t.Run("receipts", func(t *testing.T) { polls["standing"].testReceipts(t, d) })
	t.Run("the second verifier agrees", func(t *testing.T) { d.compare(t, g) })
}

func TestSavedArchivesOfVersion3(t *testing.T) {
	g := must(audit.LoadGenesis(filepath.Join(savedArchives, "genesis.json")))
	for name := range rowEndings {
		checkArchive(t, g, name, must(os.ReadFile(filepath.Join(savedArchives, name+".zip"))))
	}
}

// runPolls runs those of rowEndings, and calls whileWhole when the first have ended and no node has yet been stopped.
func (s *rowSite) runPolls(polls map[string]*rowPoll, whileWhole func()) {
	polls["standing"], polls["own"], polls["too-few"], polls["cancelled"] = s.standingPoll(), s.ownPoll(), s.plainPoll(1), s.plainPoll(0)
	s.write(&api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: polls["cancelled"].ID}}})
	for _, p := range polls {
		s.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
	}
	s.changeRoll(&api.ChangeRoll{Roll: polls["standing"].Job.RollID(), Follows: 3}, 4)
	whileWhole()

	// From edition 5 its shares need the boxes, so it must outlast the other.
	polls["false-sum"] = s.request(8*time.Second, func(spec *api.JobSpec) { spec.DecryptWindowMs = 60_000 })
	polls["false-sum"].cast(polls["false-sum"].first(organising.Voter{}, 0))
	polls["false-sum"].cast(polls["false-sum"].first(organising.Voter{Serial: 1}, 0))
	polls["no-total"] = s.plainPoll(2)
	for _, box := range s.Boxes {
		box.Stop()
	}
	polls["false-sum"].signFalseSum()
	s.AwaitStage(polls["no-total"].ID, api.Stage_STAGE_FAILED)
	s.Start()
	s.AwaitStage(polls["false-sum"].ID, api.Stage_STAGE_COMPLETE)

	polls["no-shares"] = s.plainPoll(2)
	s.Operators[0].Kill()
	s.Operators[1].Kill()
}

var rowEndings = map[string]struct {
	failure api.Failure
	counts  []uint64
	ballots int
	counted []uint32
}{
	"standing":  {0, []uint64{3, 4, 1, 1, 3, 1, 0, 0, 0, 0, 0, 0}, 8, []uint32{0, 1, 2, 3, 4, 10}},
	"own":       {0, []uint64{1, 0, 2}, 3, []uint32{0, 1, 2}},
	"false-sum": {0, []uint64{0, 0, 2}, 2, []uint32{0, 1}},
	"too-few":   {api.Failure_FAILURE_TOO_FEW_BALLOTS, nil, 1, []uint32{0}},
	"cancelled": {api.Failure_FAILURE_CANCELLED, nil, 0, nil},
	"no-total":  {api.Failure_FAILURE_LEDGER_UNAVAILABLE, nil, 2, []uint32{0, 1}},
	"no-shares": {api.Failure_FAILURE_DECRYPTION_TIMEOUT, nil, 2, []uint32{0, 1}},
}

func checkArchive(t *testing.T, g *audit.Genesis, name string, archive []byte) {
	if format := must(fs.ReadFile(openZip(archive), "format")); string(format) != "2\n" {
		t.Errorf("the format of %s is %q", name, format)
	}
	checkEnding(t, name, func(options audit.Options) (*audit.Report, error) {
		return audit.Archive(t.Context(), g, openZip(archive), options)
	})
}

func checkEnding(t *testing.T, name string, examine func(audit.Options) (*audit.Report, error)) {
	t.Helper()
	want, full, quick := rowEndings[name], must(examine(audit.Options{})), must(examine(audit.Options{Depth: audit.Quick}))
	if quick.Verdict != audit.OK || quick.Established {
		t.Errorf("%s: a quick audit gives %v, with %v", name, quick.Checks, quick.Findings)
	}
	if full.Job.Final.Failure != want.failure || !slices.Equal(full.Counts, want.counts) || full.Ballots != want.ballots || !slices.Equal(full.Counted, want.counted) {
		t.Errorf("%s ended as %v, with counts %v, and %d ballots of %v", name, full.Job.Final.Failure, full.Counts, full.Ballots, full.Counted)
	}
	sound := full.Verdict == audit.OK && full.Established == (want.failure == 0) && len(full.Keepers) == 0
	if name == "false-sum" {
		sound = !full.Established && len(full.Findings) == 1 && finds(full, audit.WrongTotal, "not the sum")
	}
	if !sound {
		t.Errorf("%s: a full audit gives %v, with %v", name, full.Checks, full.Findings)
	}
}

func finds(report *audit.Report, fault audit.Fault, words string) bool {
	return report.Verdict == audit.Faulty &&
		slices.ContainsFunc(report.Findings, func(f audit.Finding) bool { return f.Fault == fault && strings.Contains(f.Detail, words) })
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// pastLiars returns a client to which the first few gateways give changed answers to one call.
func pastLiars[T any, M interface {
	*T
	proto.Message
}](t *testing.T, s *rowSite, liars int, call string, change func(M)) *client.Client {
	config, honest := client.Config{Genesis: s.Genesis}, s.NewHTTPClient().Transport
	for _, gateway := range s.Genesis.Gateways {
		config.Gateways = append(config.Gateways, gateway.URL)
	}
	config.HTTPClient = &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		r = r.Clone(r.Context())
		r.Header.Del("Accept-Encoding")
		response, err := honest.RoundTrip(r)
		if err != nil || response.StatusCode != http.StatusOK || path.Base(r.URL.Path) != call || !slices.Contains(config.Gateways[:liars], "http://"+r.URL.Host) {
			return response, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil {
			return nil, err
		}
		message := M(new(T))
		must(0, proto.Unmarshal(body, message))
		change(message)
		response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(must(proto.Marshal(message)))), -1
		return response, nil
	})}
	c := must(client.New(config))
	t.Cleanup(c.Close)
	return c
}

// One honest gateway is enough, and with none the poll is still not called faulty.
func (p *rowPoll) testLyingGateways(t *testing.T) {
	s := p.site
	for liars := 1; liars <= 2; liars++ {
		for lie, via := range map[string]*client.Client{
			"a row left out":    pastLiars(t, s, liars, "ListRows", func(r *api.ListRowsResponse) { r.Rows = slices.Delete(r.Rows, 0, min(1, len(r.Rows))) }),
			"a page skipped":    pastLiars(t, s, liars, "ListRows", func(r *api.ListRowsResponse) { skipRows(r) }),
			"a change left out": pastLiars(t, s, liars, "GetRoll", func(r *api.GetRollResponse) { r.Proof.Leaves = r.Proof.Leaves[:1] }),
			"a ballot altered":  pastLiars(t, s, liars, "GetBallots", func(r *api.GetBallotsResponse) { r.Ballots[0][500] ^= 1 }),
			"a ballot denied":   pastLiars(t, s, liars, "GetBallots", func(r *api.GetBallotsResponse) { r.Ballots[0] = nil }),
			"another total":     pastLiars(t, s, liars, "GetJob", func(r *api.GetJobResponse) { r.Total[100] ^= 1 }),
		} {
			report, err := audit.Live(s.Context(), via, p.ID, audit.Options{Timeout: 3 * time.Second, MemberWait: time.Second})
			if (err == nil && report.Verdict == audit.Faulty) || (err == nil && report.Established) != (liars == 1) {
				t.Errorf("with %s by %d gateways: %+v, %v", lie, liars, report, err)
			}
			if liars == 1 {
				archive, _ := p.export(via)
				checkArchive(t, s.Genesis, "standing", archive)
			}
		}
	}
}

func skipRows(r *api.ListRowsResponse) {
	if len(r.Rows) > 2 {
		r.Rows, r.Next = r.Rows[:1], r.Rows[len(r.Rows)-1].Leaf
	}
}

func (p *rowPoll) testALostBallot(t *testing.T) {
	s := p.site
	via := pastLiars(t, s, 2, "GetBallots", func(r *api.GetBallotsResponse) {
		for i, data := range r.Ballots {
			if must(ballot.RowOf(data)).Serial == 3 {
				r.Ballots[i] = nil
			}
		}
	})
	archive, unavailable := p.export(via)
	if len(unavailable) != 1 || path.Base(unavailable[0]) != "3-0.ballot" {
		t.Errorf("the export lacks %v", unavailable)
	}
	leaf := new(api.Event)
	must(0, proto.Unmarshal(p.receipts[3].Proof.Leaves[0].Data, leaf))
	live := must(audit.Live(s.Context(), via, p.ID, audit.Options{MemberWait: time.Second}))
	for _, report := range []*audit.Report{live, must(audit.Archive(t.Context(), s.Genesis, openZip(archive), audit.Options{}))} {
		var named uint32
		for _, keeper := range report.Keepers {
			named |= uint32(keeper.Ballots) << (keeper.Keeper - 1)
		}
		if report.Verdict != audit.Unavailable || !slices.Equal(report.UnavailableSerials, []uint32{3}) || named != leaf.GetBundled().Holders {
			t.Errorf("with a ballot lost by keepers %b, the report is %+v", leaf.GetBundled().Holders, report)
		}
	}
}

func (p *rowPoll) testReceipts(t *testing.T, d *docket) {
	search := func(files fs.FS, receipt int) *audit.Report {
		return must(d.examine(t, p.site.Genesis, files, audit.Options{Receipt: p.receipts[receipt]}))
	}
	for receipt, want := range map[int]string{0: "was replaced", 4: "so in the result", 6: "was replaced", 7: "so in the result"} {
		if report := search(openZip(p.archive), receipt); report.Verdict != audit.OK || !strings.Contains(report.Checks[len(report.Checks)-1].Detail, want) {
			t.Errorf("receipt %d: %v", receipt, report.Checks)
		}
	}
	const blame = "both histories are signed by replica"
	h := p.history()
	h.take(h.bundleOf(4, 0))
	if report := search(h.reseal().sign(), 4); !finds(report, audit.ReceiptNotCounted, "no ballot for voter number 4; "+blame) {
		t.Errorf("in a history without the row: %v", report.Findings)
	}
	h = p.history()
	h.swap(4, 0, p.first(organising.Voter{Serial: 4, Group: 1}, 2))
	if report := search(h.sign(), 4); !finds(report, audit.ReceiptNotCounted, "another ballot for voter number 4; "+blame) {
		t.Errorf("in a history with another row: %v", report.Findings)
	}
	h = p.history()
	h.size = must(strconv.ParseInt(strings.Split(p.receipts[7].Proof.Checkpoint, "\n")[1], 10, 64))
	h.entries = slices.DeleteFunc(h.entries, func(e *entry) bool { return e.rows != nil }) // so that it is surely no longer
	if report := must(audit.Archive(t.Context(), p.site.Genesis, h.sign(), audit.Options{Receipt: p.receipts[7]})); !finds(report, audit.Forked, "signed by replica") {
		t.Errorf("in another history of the receipt's size: %v", report.Findings)
	}
	files := p.history().sign()
	delete(files, path.Dir(fileOf(files, "4-0.ballot"))+"/rows.json")
	if report := search(files, 4); !finds(report, audit.ReceiptNotCounted, "") || finds(report, audit.ReceiptNotCounted, blame) {
		t.Errorf("in an archive that only lacks the row: %v", report.Findings)
	}
}
