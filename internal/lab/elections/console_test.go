package elections

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/client"
	inner "github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/vault"
	"github.com/quorumglass/quorumglass/internal/resultview"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A console makes the calls that the console's pages do. Its background work runs only between them, since a wait for its lock would stop simulated time.
type console struct {
	t      *testing.T
	config organiser.Config
	desk   *organiser.Desk
	// roll and election are ids.
	roll, election string
}

func newConsole(t *testing.T, s stage, gateways []string) front {
	g := must(inner.LoadGenesis(s.genesisPath))
	c := &console{t: t, config: organiser.Config{
		Path: filepath.Join(t.TempDir(), "console.sqlite"), Keys: vault.Keeper{Store: new(vault.Memory)}.Key,
		Client: must(inner.New(inner.Config{Genesis: g, Gateways: gateways})), Render: renderResult, RenderElection: renderElection,
	}}
	c.desk = must(organiser.Open(c.config))
	t.Cleanup(func() {
		c.desk.Close()
		c.config.Client.Close()
	})
	check(c.desk.Join(t.Context(), gateways[0], organiser.DescribeNetwork(g).ID))
	return c
}

func renderResult(r *observing.Result) (map[string][]byte, error) {
	text, err := json.Marshal(resultview.New(r))
	return map[string][]byte{"json": text}, err
}

func renderElection(e *election.Election, results []*observing.Result, failure error) (map[string][]byte, error) {
	text, err := json.Marshal(resultview.NewElectionResult(e, results, failure))
	return map[string][]byte{"json": text}, err
}

func (c *console) account() ed25519.PublicKey {
	return must(keyfile.ParsePublic(must(c.desk.Network()).Account))
}

// runUntil lets the background work go on until something is so.
func (c *console) runUntil(ctx context.Context, isSo func() bool) error {
	ctx, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { c.desk.Run(ctx) })
	for ; !isSo() && ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
	}
	return ctx.Err()
}

func (c *console) prepare(s step) {
	switch s.action {
	case makeRoll:
		c.roll = must(c.desk.NewRoll(plan.Poll{Title: "Members", Committee: 3, VotesMayShow: true}))
		check(c.desk.Import(c.roll, "members.csv", rollFile(s.after)))
		check(c.desk.SetReading(c.roll, organiser.Reading{File: "members.csv", Layout: roll.Layout{Header: true, Member: 1, Email: 2, Weight: 3, Group: 4}}))
	case launch:
		written := plan.Poll{Title: s.title, Closes: s.closes.Format(time.RFC3339), Committee: 3, MinBallots: 1, VotesMayShow: true, Paper: s.paper}
		written.EarliestClose = "0s"
		for _, seat := range s.seats {
			entry := plan.Entry{Poll: plan.Poll{Title: seat.title, Unweighted: !seat.weighted, Questions: []plan.Question{{Options: plan.Options(options...)}}}}
			if seat.region != "" {
				entry.For = map[string]plan.Names{"Group": {seat.region}}
			}
			written.Contests = append(written.Contests, entry)
		}
		c.election = must(c.desk.NewElectionOn(c.roll, written))
	}
}

func (c *console) do(ctx context.Context, s step) error {
	switch s.action {
	case makeRoll:
		return c.launch(ctx, c.roll)
	case launch:
		return c.launch(ctx, c.election)
	case giveProxy:
		return c.desk.Delegate(ctx, c.roll, rollchange.Delegation{Giver: memberNo(s.who), Holder: memberNo(s.holder), OtherPollsToo: true})
	case withdrawProxy:
		return c.desk.Delegate(ctx, c.roll, rollchange.Delegation{Giver: memberNo(s.who)})
	case endProxies:
		return c.desk.EndProxies(ctx, c.roll)
	case closeContest:
		return c.desk.CloseNow(ctx, must(c.desk.Contests(c.election))[s.who].ID)
	case cancelContest:
		return c.desk.Cancel(ctx, must(c.desk.Contests(c.election))[s.who].ID)
	case closeElection:
		return c.desk.CloseNow(ctx, c.election)
	case cancelElection:
		return c.desk.Cancel(ctx, c.election)
	}
	return c.amend(ctx, s)
}

func (c *console) launch(ctx context.Context, id string) error {
	if must(c.desk.Status(id)).Stage == organiser.Draft {
		if err := c.desk.Launch(ctx, id, funds); err != nil {
			return err
		}
	}
	var status organiser.Status
	err := c.runUntil(ctx, func() bool {
		status = must(c.desk.Status(id))
		return status.Stage != organiser.Launching && status.Stage != organiser.Opening
	})
	if err == nil && status.Stage != organiser.Voting {
		return fmt.Errorf("its stage is %s: %s", status.Stage, status.Notice)
	}
	return err
}

func (c *console) amend(ctx context.Context, s step) error {
	if s.byFile {
		file := rollFile(s.after)
		planned, err := c.desk.PlanUpdate(ctx, c.roll, file, rollchange.Consent{})
		if err != nil {
			return err
		}
		return c.desk.Update(ctx, c.roll, file, rollchange.Consent{}, planned.Revision)
	}
	m, request := s.after[s.who], rollchange.Request{Renew: &rollchange.Renewal{Who: memberNo(s.who)}}
	switch s.action {
	case join, rejoin:
		request = rollchange.Request{Join: roll.Roll{{MemberNo: memberNo(s.who), Email: address(s.who), Weight: m.weight, Group: m.region}}}
	case leave:
		request = rollchange.Request{Leave: []string{memberNo(s.who)}}
	case move:
		request.Renew.Group = m.region
	case reweigh:
		request.Renew.Weight = m.weight
	}
	return c.desk.Amend(ctx, c.roll, request)
}

// restart lets the console finish by itself what it had begun.
func (c *console) restart(ctx context.Context) {
	check(c.desk.Close())
	c.desk = must(organiser.Open(c.config))
	for meanwhile := 2 * time.Second; c.isChanging(ctx); meanwhile *= 2 {
		began := time.Now()
		check(c.runUntil(ctx, func() bool { return time.Since(began) > meanwhile }))
	}
}

// isChanging asks what an update would do, which changes nothing, and is refused while a change is under way.
func (c *console) isChanging(ctx context.Context) bool {
	_, err := c.desk.PlanUpdate(ctx, c.roll, rollFile([]member{{regions[0], 1, true}}), rollchange.Consent{})
	return errors.Is(err, rollchange.Error{Obstacle: rollchange.BeingAmended})
}

// resume asks again, since the organiser cannot tell how far it got.
func (c *console) resume(ctx context.Context, s step, _ error) error { return c.do(ctx, s) }

func (c *console) keep() (restore func()) {
	const passphrase = "guards nothing"
	var backup bytes.Buffer
	check(c.desk.Backup(&backup, passphrase))
	return func() { must(c.desk.Restore(&backup, func() (string, error) { return passphrase, nil })) }
}

func (c *console) polls() (polls []uint64) {
	for _, contest := range must(c.desk.Contests(c.election)) {
		polls = append(polls, contest.Number)
	}
	return polls
}

func (c *console) links([]member) map[int]string {
	links := map[int]string{}
	for _, v := range must(c.desk.Voters(c.roll, "all", "")) {
		if v.Weight == 0 || v.Proxy.Given {
			continue
		}
		link := must(c.desk.Link(c.roll, v.ID))
		links[whoHas(v.MemberNo)] = link
		for _, proxy := range must(client.Proxies(link)) {
			_, number, _ := strings.Cut(strings.TrimSuffix(proxy.Giver, ")"), "(")
			links[whoHas(number)] = proxy.Link
		}
	}
	return links
}

func (c *console) strike(_ context.Context, senders []int) ([]int, error) {
	paper := must(c.desk.Paper(c.election))
	if err := paper.StrikeOff(sendersFile(senders)); err != nil {
		return nil, err
	}
	return notSetAside(senders, must(paper.State())), nil
}

func notSetAside(senders []int, state organiser.PaperState) []int {
	return slices.DeleteFunc(slices.Clone(senders), func(who int) bool {
		return slices.ContainsFunc(state.SetAside, func(v organiser.Sender) bool { return v.MemberNo == memberNo(who) })
	})
}

// paperCounts fills in the form that the console and the commands share.
func paperCounts(contests []*contest) (counts []organiser.PaperCount) {
	for _, c := range contests {
		question := organiser.PaperQuestion{Text: c.title}
		for i, option := range options {
			question.Options = append(question.Options, organiser.PaperOption{Option: option, Total: fmt.Sprint(c.paper.Totals[i])})
		}
		if c.hasResult() {
			counts = append(counts, organiser.PaperCount{Contest: c.title, Papers: fmt.Sprint(c.paper.Ballots), Weight: new(fmt.Sprint(c.paper.weight())), Questions: []organiser.PaperQuestion{question}})
		}
	}
	return counts
}

func (c *console) results(ctx context.Context, contests []*contest, hasPaper bool) (map[string]outcome, error) {
	if hasPaper {
		if err := c.desk.AddPaper(ctx, c.election, paperCounts(contests)); err != nil {
			return nil, err
		}
	}
	var text []byte
	var lacking error
	if c.runUntil(ctx, func() bool {
		text, lacking = c.desk.Result(c.election, "json")
		return lacking == nil
	}) != nil {
		return nil, lacking
	}
	return parseResults(text)
}

func parseResults(text []byte) (map[string]outcome, error) {
	var all struct{ Contests []resultJSON }
	err := json.Unmarshal(text, &all)
	return byTitle(all.Contests), err
}
