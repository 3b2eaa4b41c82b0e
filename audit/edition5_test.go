package audit_test

import (
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

var liesOfEdition5 = map[string]map[string]lie[*history]{
	"extended": {
		"nothing": {"", "", func(*history) {}},
		"one gateway out while another served": {"", "", func(h *history) {
			h.job.Sealed.Troubles, h.seal().GatewaysServed = []*api.Trouble{{Gateway: make([]byte, 32), Url: "https://a", Absent: true}}, 1
		}},
		"voters given up": {"", "", func(h *history) {
			h.job.Sealed.Troubles, h.seal().GatewaysServed = []*api.Trouble{{Gateway: make([]byte, 32), Url: "https://a", GivenUp: 2}}, 1
		}},
		"an extension taken back": {audit.BrokenRule, "not everybody had voted", func(h *history) {
			h.put(leafOf(h, (*api.Event).GetMoved, 1), h.bundleOf(2, 0))
		}},
		"the same in edition 4": {"", "", func(h *history) {
			h.put(leafOf(h, (*api.Event).GetMoved, 1), h.bundleOf(2, 0))
			h.request().JobEdition = 0
		}},
	},
	"set-aside": {
		"nothing": {"", "", func(*history) {}},
		"set aside after the close": {audit.BrokenRule, "cancelled after 1 ballots", func(h *history) {
			h.job.Final.TimeMs = h.job.ClosesMs()
		}},
	},
	"capped": {"nothing": {"", "", func(*history) {}}},
}

func TestEdition5(t *testing.T) {
	t.Parallel()
	polls := map[string]*rowPoll{}
	withSiteOfEdition(t, genesis.FifthEdition, func(t *testing.T, s *rowSite) {
		polls["extended"], polls["set-aside"], polls["capped"] = s.extendedPoll(), s.setAsidePoll(), s.cappedPoll()
		polls["no turn left"] = s.ownPoll()
		for _, p := range polls {
			p.archive, _ = p.export(s.Client)
		}
		if report := must(audit.Log(s.Context(), s.Client, nil)); len(report.Findings) > 0 {
			t.Errorf("the log has %v", report.Findings)
		}
	})
	if t.Failed() {
		return
	}
	g, d := polls["capped"].site.Genesis, &docket{dir: t.TempDir()}
	for name, p := range polls {
		report := must(d.examine(t, g, openZip(p.archive), audit.Options{}))
		if report.Verdict != audit.OK || report.Job.Edition < genesis.FifthEdition || report.Job.Edition != p.Job.Edition || (report.ShutOut.OverWeight == 1) != (name == "capped") {
			t.Errorf("%s: the audit gives %+v", name, report)
		}
		if record := string(must(fs.ReadFile(openZip(p.archive), "poll.json"))); strings.Contains(record, "edition") || strings.Contains(record, "overWeight") {
			t.Errorf("%s: version 3.1 would refuse the record %s", name, record)
		}
		for told, l := range liesOfEdition5[name] {
			// The network has gone on to a later edition by itself, so each lie is also told of a poll of the fifth.
			for _, edition := range []uint32{genesis.FifthEdition, p.Job.Edition} {
				t.Run(fmt.Sprint(name, " in edition ", edition, ": ", told), func(t *testing.T) {
					h := p.history()
					h.request().JobEdition = edition
					l.tell(h)
					l.check(t, d, g, h.sign())
				})
			}
		}
	}
	t.Run("the second verifier agrees", func(t *testing.T) { d.compare(t, g) })
}

// extendedPoll is put off by a minute, and closed sooner than that once everybody has voted.
func (s *rowSite) extendedPoll() *rowPoll {
	p := s.request(10*time.Second, func(spec *api.JobSpec) { spec.RollSize, spec.LatestCloseMs = 3, spec.ClosesMs+60_000 })
	p.closeIn(time.Minute)
	for serial := range uint32(3) {
		p.cast(p.first(organising.Voter{Serial: serial}, 0))
	}
	s.write(&api.Write{Action: &api.Write_Move{Move: &api.Move{Job: p.ID, Number: 2, ClosesMs: p.Job.Spec().ClosesMs + 1000}}})
	return p
}

func (s *rowSite) setAsidePoll() *rowPoll {
	p := s.request(time.Minute, func(spec *api.JobSpec) { spec.MaySetAside = true })
	p.cast(p.first(organising.Voter{}, 0))
	s.write(&api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: p.ID}}})
	return p
}

// cappedPoll refuses its last voter as too heavy.
func (s *rowSite) cappedPoll() *rowPoll {
	p := s.plainPoll(2)
	voting.New(s.Client).Cast(s.Context(), p.first(organising.Voter{Serial: 2, Weight: 99}, 0))
	return p
}
