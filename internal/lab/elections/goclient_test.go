package elections

import (
	"context"
	"crypto/ed25519"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// goClient is organiser.js in Go.
type goClient struct {
	genesisPath string
	gateways    []string
	key         ed25519.PrivateKey

	network *client.Network
	roll    *client.StandingRoll
}

func newGoProgram(t *testing.T, s stage, gateways []string) front {
	dir := t.TempDir()
	c := &goClient{genesisPath: s.genesisPath, gateways: gateways, key: must(keyfile.Generate(filepath.Join(dir, "organiser.key")))}
	t.Cleanup(c.stop)
	return &program{library: c, key: keyfile.Public(c.key), made: request{File: filepath.Join(dir, "launch")}}
}

func (c *goClient) stop() {
	if c.network != nil {
		c.network.Close()
	}
	c.network, c.roll = nil, nil
}

func (c *goClient) call(ctx context.Context, r request) (answer reply, err error) {
	if c.network == nil {
		c.network = must(client.Connect(c.genesisPath, c.gateways...))
	}
	if c.roll == nil && r.Roll != 0 {
		if c.roll, err = c.network.StandingRoll(ctx, c.key, r.Roll); err != nil {
			return answer, err
		}
	}
	answer, err = c.dispatch(ctx, r)
	if u, ok := errors.AsType[*client.UnsettledError](err); ok {
		err = unsettled{err, string(u.Write)}
	}
	return answer, err
}

func asVoters(list []voter) (voters []client.Voter) {
	for _, v := range list {
		voters = append(voters, client.Voter{Weight: v.Weight, Group: v.Group})
	}
	return voters
}

func (c *goClient) dispatch(ctx context.Context, r request) (answer reply, err error) {
	place, members := uint32(r.Place), client.Members{Voters: asVoters(r.Voters), VotesMayShow: true}
	switch r.Call {
	case "createRoll":
		answer.Number, err = c.network.CreateRoll(ctx, c.key, members)
	case "settle":
		answer.Number, err = c.network.Settle(ctx, []byte(r.Write))
	case "createElection":
		answer.Polls, err = c.roll.CreateElection(ctx, electionOf(r), r.File)
	case "enlarge":
		err = c.roll.Enlarge(ctx, members)
	case "revoke":
		err = c.roll.Revoke(ctx, place)
	case "move":
		err = c.roll.Move(ctx, place, r.Group, members)
	case "replace":
		err = c.roll.Replace(ctx, place)
	case "giveProxy":
		err = c.roll.GiveProxy(ctx, place, time.UnixMilli(r.ClosesMs))
	case "withdrawProxy":
		err = c.roll.WithdrawProxy(ctx, place)
	case "endProxies":
		err = c.roll.EndProxies(ctx)
	case "close":
		err = c.network.CloseEarly(ctx, c.key, r.Polls[place])
	case "cancel":
		err = c.network.Cancel(ctx, c.key, r.Polls[place])
	case "closeElection":
		err = c.network.CloseElection(ctx, c.key, r.Polls[0])
	case "cancelElection":
		err = c.network.CancelElection(ctx, c.key, r.Polls[0])
	case "links":
		answer.Links = c.links(r.Present, members.Voters)
	case "sortPaper":
		answer.StruckOff, err = c.sortPaper(ctx, r)
	case "results":
		answer.Results, err = c.results(ctx, r)
	}
	return answer, err
}

func electionOf(r request) client.Election {
	e := client.Election{Title: r.Title, Voters: asVoters(r.Voters), Closes: time.UnixMilli(r.ClosesMs), Paper: r.Paper}
	for _, seat := range r.Seats {
		contest := client.Contest{Unweighted: !seat.Weighted, Poll: client.Poll{
			Title: seat.Title, Questions: []client.Question{{Text: seat.Title, Options: r.Options}},
			Committee: 3, MinBallots: 1, VotesMayShow: true, EarliestClose: e.Closes.Add(-electionLasts),
		}}
		if seat.Region != "" {
			contest.For = map[string][]string{"Group": {seat.Region}}
		}
		e.Contests = append(e.Contests, contest)
	}
	return e
}

// links gives every proxy to the first member who has given none, since it is for a program to say who holds what.
func (c *goClient) links(present []int, voters []client.Voter) map[int]string {
	links := map[int]string{}
	givers, _ := c.roll.Givers()
	holder := present[slices.IndexFunc(present, func(who int) bool { return !slices.Contains(givers, uint32(who)) })]
	for _, who := range present {
		var err error
		if slices.Contains(givers, uint32(who)) {
			link, _, err := c.roll.HolderLink(uint32(holder), voters[holder], client.Giver{Place: uint32(who), Voter: voters[who], Name: memberNo(who)})
			links[who] = must(client.Proxies(must(link, err)))[0].Link
		} else {
			links[who], _, err = c.roll.Link(uint32(who), voters[who])
		}
		check(err)
	}
	return links
}

func paperOf(r request) client.Paper {
	paper := client.Paper{Voters: asVoters(r.Voters), VotersAt: map[uint64][]client.Voter{}, Counts: map[uint64]client.PaperCount{}}
	for _, who := range r.Senders {
		paper.StruckOff = append(paper.StruckOff, uint32(who))
	}
	for poll, list := range r.VotersAt {
		paper.VotersAt[poll] = asVoters(list)
	}
	for poll, t := range r.Counts {
		paper.Counts[poll] = client.PaperCount{Papers: uint32(t.Ballots), Weight: t.weight(), Questions: []client.PaperTotals{{Options: t.Totals[:]}}}
	}
	return paper
}

func (c *goClient) sortPaper(ctx context.Context, r request) (struckOff []int, _ error) {
	paper := paperOf(r)
	counted, err := c.roll.SortPaperByContest(ctx, r.Polls[0], paper.StruckOff, paper.Voters, paper.VotersAt)
	for place := range counted {
		struckOff = append(struckOff, int(place))
	}
	return struckOff, err
}

func (c *goClient) results(ctx context.Context, r request) (map[string]outcome, error) {
	results, err := c.network.ElectionResults(ctx, c.key, r.Polls[0])
	if r.Paper {
		results, err = c.network.ResultsWithPaper(ctx, c.key, r.Polls[0], must(c.roll.SignPaper(ctx, r.Polls[0], paperOf(r))))
	}
	if _, isPartial := errors.AsType[*client.PartialError](err); err != nil && !isPartial {
		return nil, err
	}
	outcomes := map[string]outcome{}
	for place, status := range must(c.network.Contests(ctx, r.Polls[0])) {
		if result := results[place]; result != nil {
			totals := result.Questions[0].Totals
			outcomes[status.Title] = outcome{tally{int(result.Ballots), [2]uint64{uint64(totals[0]), uint64(totals[1])}}, int(status.Voters)}
		}
	}
	return outcomes, nil
}
