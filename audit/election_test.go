package audit_test

import (
	"crypto/sha256"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

var smallPNG = []byte("\x89PNG\r\n\x1a\n and the rest")

// northernSeat is the second of an election's three contests, and has details of every kind. Voters 0 to 2 of its six vote online.
func (s *rowSite) northernSeat() (*rowPoll, *api.Details) {
	ctx, organiser := s.Context(), organising.New(s.Client)
	regions := []*api.Breakdown{{Name: "region", Groups: []string{"North", "South"}}}
	roll := must(organiser.GetRoll(ctx, must(organiser.MakeRoll(ctx, s.Treasury, &api.MakeRoll{Registrar: keyfile.Public(s.registrar), Size: 40, Breakdowns: regions}))))
	seat := func(region string) *api.JobSpec {
		spec := s.Spec(8 * time.Second)
		spec.Title, spec.Roll, spec.Breakdowns, spec.Quorum, spec.Paper = region, roll.Id, regions, 5, true
		spec.Electorate = &api.Electorate{Size: 6, Limits: must(organising.Limits(regions, map[string][]string{"region": {region}}))}
		spec.Questions[0].Seats = 1
		spec.Questions = append(spec.Questions, &api.Question{Text: "Which red?", Options: []string{"dark", "light"}, Min: 1, Max: 1, Optional: true})
		return spec
	}
	spec := seat("North")
	details := &api.Details{
		Election: records.NewElection("Elections", "", []*api.JobSpec{{Title: "President"}, spec, seat("South")}), Contest: 1,
		Options:    []*api.Details_Option{{Description: "As of roses", Picture: smallPNG}},
		Conditions: []*api.Condition{{Question: 1, Options: []uint32{0}}},
		Logo:       smallPNG, Language: "en",
		Translations: []*api.Translation{{
			Language: "fr", Title: "Nord", ElectionTitle: "Élections", Options: []*api.Details_Option{{Description: "Comme les roses"}},
			Questions: []*api.Translation_Texts{{Options: []string{"rouge", "", "bleu"}}, {Text: "Quel rouge ?"}},
		}},
	}
	must(organising.Describe(spec, details))
	p := &rowPoll{Poll: s.Open(must(organiser.RequestDescribedOnRoll(ctx, s.Treasury, s.registrar, roll, spec, details))), site: s}
	for serial, answers := range [][]voting.Answer{{{0}, {1}}, {{0}, {0}}, {{2}, {}}} {
		must(p.VoteWith(p.pass(organising.Voter{Serial: uint32(serial)}), answers...))
	}
	return p, details
}

// falseDetails are by what is said of them.
var falseDetails = map[string]func(*api.Details){
	"the title and the electorate":   func(d *api.Details) { d.Contest = 2 },
	"must be one of them":            func(d *api.Details) { d.Election = nil },
	"a nonce":                        func(d *api.Details) { d.Election.Nonce = nil },
	"a title of its own":             func(d *api.Details) { d.Election.Contests[2].Title = "President" },
	"must admit some groups":         func(d *api.Details) { d.Election.Contests[2].Limits[0].Groups = []uint32{2} },
	"the logo must be a PNG":         func(d *api.Details) { d.Logo = []byte("<svg/>") },
	"its picture has":                func(d *api.Details) { d.Options[0].Picture = append(smallPNG, make([]byte, records.MaxPicture)...) },
	"the poll's own language":        func(d *api.Details) { d.Language = "" },
	"a language of its own":          func(d *api.Details) { d.Translations[0].Language = "en" },
	"a list of another length":       func(d *api.Details) { d.Translations[0].Questions[0].Options = []string{"rouge"} },
	"texts that the poll does not":   func(d *api.Details) { d.Translations[0].Options[0].Option = 1 },
	"in fr: question 2 must be one":  func(d *api.Details) { d.Translations[0].Questions[1].Text = "\x1b[2J" },
	"an earlier one":                 func(d *api.Details) { d.Conditions[0].Earlier = 1 },
	"some options of question 1":     func(d *api.Details) { d.Conditions[0].Options = []uint32{3} },
	"the conditions are not by risi": func(d *api.Details) { d.Conditions = append(d.Conditions, d.Conditions[0]) },
}

// paperOf has three northerners, of whom two voted for blue and one spoilt their paper, and a southerner.
func paperOf(job *api.Job) *api.Paper {
	return &api.Paper{
		StruckOff: []*api.Paper_Voter{{Serial: 3, Weight: 1}, {Serial: 4, Weight: 1}, {Serial: 5, Weight: 1}, {Serial: 30, Cell: south, Weight: 1}},
		Contests: []*api.Paper_Contest{{
			Job: job.Id, Digest: job.Requested.Digest, Ballots: 2, Weight: 2,
			Questions: []*api.Paper_Totals{{Options: []uint64{0, 0, 2}}, {Options: []uint64{0, 0}, Blank: 2}},
		}},
	}
}

var falsePapers = map[string]func(*api.Paper){
	"":                      func(*api.Paper) {},
	"did not sign":          func(*api.Paper) {},
	"voted online":          func(p *api.Paper) { p.StruckOff[0] = &api.Paper_Voter{Serial: 2, Cell: south, Weight: 1} },
	"a voter twice":         func(p *api.Paper) { p.StruckOff[1].Serial = 3 },
	"not on the roll":       func(p *api.Paper) { p.StruckOff[3].Serial = 40 },
	"has only 6 voters":     func(p *api.Paper) { p.StruckOff[3].Cell = north },
	"from only 1 voters":    func(p *api.Paper) { p.StruckOff = p.StruckOff[2:] },
	"cannot weigh 2":        func(p *api.Paper) { p.StruckOff[0].Weight, p.StruckOff[1].Weight = 2, 2 },
	"cannot weigh 3":        func(p *api.Paper) { p.Contests[0].Weight = 3 },
	"no paper ballots of":   func(p *api.Paper) { p.Contests[0].Digest = nil },
	"totals for each":       func(p *api.Paper) { p.Contests[0].Questions = p.Contests[0].Questions[:1] },
	"totals for question 1": func(p *api.Paper) { p.Contests[0].Questions[0].Options[0] = 1 },
	"these totals for questi": func(p *api.Paper) {
		p.Contests[0].Questions[0] = &api.Paper_Totals{Options: []uint64{0, 0, 1}, Blank: 1}
	},
	"totals for question 2": func(p *api.Paper) { p.Contests[0].Questions[1].Blank = 1 },
}

func TestAPartOfAnElection(t *testing.T) {
	t.Parallel()
	var p *rowPoll
	var details *api.Details
	var ended *api.Job
	withSiteOfEdition(t, genesis.FifthEdition, func(t *testing.T, s *rowSite) {
		p, details = s.northernSeat()
		ended = p.Result().Job
		p.archive, _ = p.export(s.Client)
		if listed := must(s.Ledger.ListJobs(s.Context(), &api.ListJobsRequest{Brief: true})).Jobs[0]; listed.Voters() != 6 {
			t.Errorf("a list gives it %d voters", listed.Voters())
		}
	})
	if t.Failed() {
		return
	}
	g, d := p.site.Genesis, &docket{dir: t.TempDir()}
	for said, spoil := range falsePapers {
		t.Run("paper: "+said, func(t *testing.T) {
			paper := paperOf(ended)
			spoil(paper)
			if records.SignPaper(p.site.registrar, paper); said == "did not sign" {
				paper.Contests[0].Questions[0].Options = []uint64{2, 0, 0}
			}
			findings := must(d.examine(t, g, openZip(p.archive), audit.Options{Paper: paper})).Findings
			if (said == "") != (len(findings) == 0) || (said != "" && (findings[0].Fault != audit.WrongPaper || !strings.Contains(findings[0].Detail, said))) {
				t.Errorf("the audit finds %v", findings)
			}
		})
	}
	for said, spoil := range falseDetails {
		t.Run("details: "+said, func(t *testing.T) {
			spoilt, h := proto.CloneOf(details), p.history()
			spoil(spoilt)
			h.describeAs(must(proto.Marshal(spoilt)))
			findings := must(d.examine(t, g, h.sign(), audit.Options{})).Findings
			if !slices.ContainsFunc(findings, func(f audit.Finding) bool { return f.Fault == audit.BrokenRule && strings.Contains(f.Detail, said) }) {
				t.Errorf("the audit finds %v", findings)
			}
		})
	}
	t.Run("the second verifier agrees", func(t *testing.T) { d.compare(t, g) })

	t.Run("paper meets the quorum, and turns the result", func(t *testing.T) {
		results, decisions, err := records.DecideWithPaper(t.Context(), ended, records.Opened{Counts: ended.Final.Counts}, paperOf(ended).Contests[0])
		if err != nil || !slices.Equal(results[0].Totals, []int64{2, 0, 3}) || !slices.Equal(decisions[0].Winners, []int{2}) || results[1].Blank != 3 {
			t.Errorf("got %v, %v, %v", results, decisions, err)
		}
	})
}

// describeAs puts other details in the request, and mends nothing that rests on its digest.
func (h *history) describeAs(details []byte) {
	hash := sha256.Sum256(details)
	h.job.Spec().DetailsHash, h.job.Spec().DetailsSize, h.top["details"] = hash[:], uint32(len(details)), &fstest.MapFile{Data: details}
	h.signAs(h.request(), h.site.registrar, &api.Write{Action: &api.Write_Request{Request: h.job.Spec()}})
}
