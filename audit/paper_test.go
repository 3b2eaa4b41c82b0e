package audit_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const leftBefore, leftMeanwhile, joinedAfter = 7, 8, 10

// paperPolls are on a roll of ten. Voters 0 to 2 vote in the first, and only voter 3 in the second, which so fails.
func (s *rowSite) paperPolls() (polls [2]*rowPoll, ends [2]*api.Job) {
	ctx, organiser := s.Context(), organising.New(s.Client)
	regions := []*api.Breakdown{{Name: "region", Groups: []string{"North", "South"}}}
	roll := must(organiser.GetRoll(ctx, must(organiser.MakeRoll(ctx, s.Treasury, &api.MakeRoll{Registrar: keyfile.Public(s.registrar), Size: 10, Breakdowns: regions}))))
	withdraw := func(serial uint32) {
		must(organiser.ChangeRoll(ctx, s.Treasury, s.registrar, roll, func(*organising.VoterRoll) (*api.ChangeRoll, error) {
			return &api.ChangeRoll{Generations: []*api.Generation{{Serial: serial, Generation: organising.Withdrawn}}}, nil
		}))
		roll = must(organiser.GetRoll(ctx, roll.Id))
	}
	withdraw(leftBefore)
	for i, voters := range [][]uint32{{0, 1, 2}, {3}} {
		spec := s.Spec(20 * time.Second)
		spec.Roll, spec.RollRevision, spec.Breakdowns, spec.Paper, spec.MinBallots = roll.Id, roll.Revision, regions, true, 2
		polls[i] = &rowPoll{Poll: s.Open(must(organiser.RequestDescribedOnRoll(ctx, s.Treasury, s.registrar, roll, spec, nil))), site: s}
		for _, serial := range voters {
			must(polls[i].VoteWith(polls[i].pass(organising.Voter{Serial: serial}), voting.Answer{0}))
		}
	}
	withdraw(leftMeanwhile)
	for i, p := range polls {
		for job, err := range s.Client.Follow(ctx, p.Job.Id) {
			if ends[i] = must(job, err); job.Stage.Final() {
				break
			}
		}
		p.archive, _ = p.export(s.Client)
	}
	return polls, ends
}

func TestBothVerifiersHoldPaperToTheRollAndPassAFailedContest(t *testing.T) {
	t.Parallel()
	var polls [2]*rowPoll
	var ends [2]*api.Job
	withSiteOfEdition(t, genesis.FifthEdition, func(_ *testing.T, s *rowSite) { polls, ends = s.paperPolls() })
	if t.Failed() {
		return
	}
	const complete, failed = 0, 1
	// alsoStruck adds a voter, who may have been another at this poll's close.
	alsoStruck := func(serial, cell uint32, atClose ...*api.Paper_Voter) func(*api.Paper) {
		return func(p *api.Paper) {
			p.StruckOff, p.Contests[0].AtClose = append(p.StruckOff, &api.Paper_Voter{Serial: serial, Cell: cell, Weight: 1}), atClose
		}
	}
	ofTwoContests := func(edit func(*api.Paper)) func(*api.Paper) {
		return func(p *api.Paper) {
			edit(p)
			p.Contests = append(p.Contests, &api.Paper_Contest{Job: 99})
		}
	}
	g, d := polls[0].site.Genesis, &docket{dir: t.TempDir()}
	for _, c := range []struct {
		name string
		poll int
		edit func(*api.Paper)
		said string
	}{
		{"honest", complete, func(*api.Paper) {}, ""},
		{"honest, beside a failed poll", failed, func(*api.Paper) {}, ""},
		{"a voter of the failed poll", failed, func(p *api.Paper) { p.StruckOff[0].Serial = 3 }, "voted online"},
		{"a part for the failed poll", failed, func(p *api.Paper) { p.Contests[0].Job = ends[failed].Id }, "only to a complete poll"},
		{"a cell that the roll lacks", complete, alsoStruck(5, 2), "their groups are not on the roll"},
		{"a number that was always vacant", complete, ofTwoContests(alsoStruck(leftBefore, 0)), "no member's"},
		{"a leaver in the only contest", complete, alsoStruck(leftMeanwhile, 0), "no member's"},
		{"a leaver, as version 4.0 had one who saw the first close", complete, ofTwoContests(alsoStruck(leftMeanwhile, 0)), ""},
		{"a leaver who counts only elsewhere", complete, alsoStruck(leftBefore, 0, &api.Paper_Voter{Serial: leftBefore}), ""},
		{"a joiner who counts only elsewhere", complete, alsoStruck(joinedAfter, 0, &api.Paper_Voter{Serial: joinedAfter}), ""},
		{"a joiner who counts here", complete, alsoStruck(joinedAfter, 0), "not on the roll"},
		{"a paper with nobody behind it here", complete, func(p *api.Paper) { p.Contests[0].AtClose = []*api.Paper_Voter{{Serial: 4}} }, "from only 0 voters"},
		{"a weight of another close", complete, func(p *api.Paper) { p.Contests[0].AtClose = []*api.Paper_Voter{{Serial: 4, Weight: 2}} }, "cannot weigh 1"},
		{"one who is only in this part", complete, alsoStruck(5, 0, &api.Paper_Voter{Serial: 6, Weight: 1}), "who is not struck off"},
	} {
		t.Run(c.name, func(t *testing.T) {
			paper := &api.Paper{StruckOff: []*api.Paper_Voter{{Serial: 4, Weight: 1}}, Contests: []*api.Paper_Contest{{
				Job: ends[complete].Id, Digest: ends[complete].Requested.Digest, Ballots: 1, Weight: 1, Questions: []*api.Paper_Totals{{Options: []uint64{0, 0, 1}}},
			}}}
			c.edit(paper)
			records.SignPaper(polls[0].site.registrar, paper)
			report := must(d.examine(t, g, openZip(polls[c.poll].archive), audit.Options{Paper: paper}))
			if (c.said == "") != (report.Verdict == audit.OK) || (c.said != "" && (len(report.Findings) == 0 || !strings.Contains(report.Findings[0].Detail, c.said))) {
				t.Errorf("the audit is %s, and finds %v", report.Verdict, report.Findings)
			}
		})
	}
	t.Run("the second verifier agrees", func(t *testing.T) { d.compare(t, g) })
}
