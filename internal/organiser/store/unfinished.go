package store

import (
	"encoding/json"
	"fmt"

	"github.com/ncruces/go-sqlite3"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// To have voted is to count in the turnout, which one contest is enough for. To have finished is another matter: whoever has
// an open contest or a proxy left to cast has not. Mail, its counts and the lists all take that from here.

// A ballot says who may vote in each contest of an election. A poll by itself has one contest.
type ballot struct {
	Breakdowns []*api.Breakdown
	Contests   []ballotContest
}

type ballotContest struct {
	// Poll is the row whose turnout says who has voted in it. It is empty if it takes no votes.
	Poll string
	// Electorate is nil if everybody may vote.
	Electorate *api.Electorate
}

func ballotOf(p *Poll) ballot {
	b := ballot{Breakdowns: p.Job.Spec().GetBreakdowns()}
	if !p.IsElection {
		b.Contests = []ballotContest{{p.ID, p.Job.Spec().GetElectorate()}}
		return b
	}
	for place, contest := range p.Election.Ballot().Contests {
		poll := p.ID // until its contests have been read
		if place < len(p.Election.Open) {
			poll = p.Election.Open[place]
		}
		b.Contests = append(b.Contests, ballotContest{poll, &api.Electorate{Limits: contest.Limits}})
	}
	return b
}

// contestsOf returns the Poll of each contest that admits a member with these groups.
func (b ballot) contestsOf(group string) []string {
	polls := []string{}
	for _, contest := range b.Contests {
		if (roll.Voter{Group: group}).IsAdmitted(&api.JobSpec{Breakdowns: b.Breakdowns, Electorate: contest.Electorate}) {
			polls = append(polls, contest.Poll)
		}
	}
	return polls
}

// conditions are SQL about a row v of the view voters. Each counts the proxies that v holds as their own.
type conditions struct {
	// admitted have a vote of some sort, and unfinished have yet to cast one.
	admitted, unfinished string
	// needsLink adds those who have finished, and have had their link replaced: it is their way to change a vote, or to the results.
	needsLink string
}

func conditionsOf(p *Poll) conditions {
	admitted, unfinished := "true", "NOT v.voted"
	if p.IsElection || p.Job.Spec().GetElectorate() != nil {
		text, _ := json.Marshal(ballotOf(p)) // it has only strings and numbers
		contests := fmt.Sprintf("json_each(contests_of(X'%x', v.grouping)) c", text)
		admitted = "EXISTS (SELECT 1 FROM " + contests + ")"
		unfinished = "EXISTS (SELECT 1 FROM " + contests + " WHERE c.value != '' AND NOT EXISTS (SELECT 1 FROM turnout t WHERE t.poll = c.value AND t.serial = v.serial))"
	}
	orForAGiver := func(condition string) string {
		if p.Job.Spec().GetRoll() == 0 { // only a standing roll has proxies
			return condition
		}
		return fmt.Sprintf(`(%[1]s OR EXISTS (SELECT 1 FROM (
			SELECT g.grouping, g.serial, EXISTS (SELECT 1 FROM turnout t WHERE t.poll = v.poll AND t.serial = g.serial) AS voted
			FROM members g INDEXED BY members_by_holder WHERE g.roll = v.roll AND g.holder = v.id AND g.weight > 0) v WHERE %[1]s))`, condition)
	}
	c := conditions{admitted: orForAGiver(admitted), unfinished: orForAGiver(unfinished)}
	if c.needsLink = c.unfinished; p.MayVoteAgain() {
		c.needsLink = fmt.Sprintf("(%s OR (v.generation > 0 AND %s))", c.unfinished, c.admitted)
	}
	return c
}

// conditionsIn spares itself the poll's roll, which may be large.
func conditionsIn(s source, poll string) (conditions, error) {
	p := &Poll{Job: new(api.Job)}
	if err := getJSON(s, p, "SELECT record FROM polls WHERE id = ?", poll); err != nil {
		return conditions{}, err
	}
	err := proto.Unmarshal(p.Record, p.Job)
	return conditionsOf(p), err
}

// attachContestsOf gives a connection the function contests_of, which is [ballot.contestsOf] in JSON.
// It remembers its answers, since a roll of millions has few groups.
func attachContestsOf(conn *sqlite3.Conn) error {
	const mostBallots = 512
	type known struct {
		ballot
		byGroup map[string]string
	}
	ballots := map[string]*known{}
	return conn.CreateFunction("contests_of", 2, sqlite3.DIRECTONLY, func(call sqlite3.Context, args ...sqlite3.Value) {
		b := ballots[string(args[0].RawBlob())]
		if b == nil {
			b = &known{byGroup: map[string]string{}}
			if err := json.Unmarshal(args[0].RawBlob(), &b.ballot); err != nil {
				call.ResultError(err)
				return
			}
			if len(ballots) >= mostBallots {
				clear(ballots)
			}
			ballots[string(args[0].RawBlob())] = b
		}
		group := args[1].Text()
		if b.byGroup[group] == "" {
			b.byGroup[group] = asJSON(b.contestsOf(group))
		}
		call.ResultText(b.byGroup[group])
	})
}
