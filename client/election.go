package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/lockfile"
)

// An Election is several polls of one [StandingRoll], which a member sees as one ballot. Once launched, it is named by the number of any of them.
type Election struct {
	Title, Description string
	// Voters is the roll's whole list.
	Voters []Voter
	// Closes is for each contest that has no close of its own.
	Closes   time.Time
	Contests []Contest
	// So are these, which are as in a [Poll]. They translate the election's own title and description too.
	Language     string
	Translations Translations
	Logo         []byte
	// Paper lets members vote on paper too, in an election of picks and motions. It is off because nobody then wins until
	// [StandingRoll.SignPaper] has added totals that nothing proves; set it if some cannot vote online (journal/paper.md).
	Paper bool
}

// A Contest's Poll needs a Title of its own, and no Voters. Its price, minimum and turnout go by those who may vote in it.
type Contest struct {
	Poll
	// For has the groups that may vote, by the name of their breakdown. A member must be in one group of each. If it is empty, all may.
	For map[string][]string
	// ByGroup gives results by the roll's groups too. It is off because few ballots have room for 60 of those; set it for a
	// contest of several groups. Not measured (journal/election-of-contests.md).
	ByGroup bool
	// Unweighted counts each member once. It is off because a roll's weights are meant to count; set it for one member, one vote.
	Unweighted bool
}

// leavesWeightsOut is true of a transferable vote too, which can count no weights.
func (c Contest) leavesWeightsOut() bool { return c.Unweighted || c.isRanked() }

// A PartialError says that a call failed for some of an election's contests, and was done for the others.
// Its Errors has one for each contest that the call was about, which is nil if it was done.
type PartialError = election.PartialError

func (r *StandingRoll) draftOf(roll *organising.VoterRoll, e Election) (*election.Draft, error) {
	members, err := r.presentNow(roll, e.Voters)
	if err == nil {
		err = checkVoters(members, groupedAs(roll, new(api.JobSpec)), true)
	}
	if err != nil {
		return nil, err
	}
	d := &election.Draft{Title: e.Title, Description: e.Description}
	for _, contest := range e.Contests {
		contest.Closes = cmp.Or(contest.Closes, e.Closes)
		if contest.Language = cmp.Or(contest.Language, e.Language); contest.Translations == nil {
			contest.Translations = e.Translations
		}
		if contest.Logo == nil {
			contest.Logo = e.Logo
		}
		request, err := r.requestOf(roll, contest, members, &api.Election{Title: e.Title, Description: e.Description})
		if err != nil {
			return nil, fmt.Errorf("%q: %w", contest.Title, err)
		}
		request.Spec.Paper = e.Paper
		d.Requests = append(d.Requests, request)
	}
	return d, nil
}

func (r *StandingRoll) requestOf(roll *organising.VoterRoll, c Contest, members []Voter, in *api.Election) (request election.Request, _ error) {
	if c.Voters != nil {
		return request, errors.New("a contest has no Voters of its own: give For")
	}
	limits, err := organising.Limits(roll.Breakdowns, c.For)
	if err != nil {
		return request, err
	}
	electorate := &api.Electorate{Limits: limits}
	c.Voters = admittedBy(roll, &api.JobSpec{Electorate: electorate}, members)
	for i := range c.Voters {
		if !c.ByGroup {
			c.Voters[i].Group = ""
		}
		if c.Unweighted {
			c.Voters[i].Weight = 1
		}
	}
	// Its own voters may all weigh 1 by chance, and one who joins them may not.
	spec, err := r.specFor(roll, c.Poll, c.leavesWeightsOut() || !hasWeights(members))
	if err != nil {
		return request, err
	}
	if electorate.Size = uint32(len(c.Voters)); limits != nil {
		spec.Electorate = electorate
	}
	return election.Request{Spec: r.network.organiser.OnRoll(roll, spec), Details: c.details(spec, in), Voters: crowdsOf(c.Voters, spec).Size()}, nil
}

// PriceElection is [StandingRoll.Price] for [StandingRoll.CreateElection]. Like that, it refuses a contest that is too small for its minimum.
func (r *StandingRoll) PriceElection(ctx context.Context, e Election) (price uint64, err error) {
	err = r.following(ctx, func(roll *organising.VoterRoll) error {
		d, err := r.draftOf(roll, e)
		if err != nil {
			return err
		}
		quotes, err := d.Quote(ctx, r.network.organiser)
		if err == nil {
			price = new(quotes.Sum()).Total()
		}
		return err
	})
	return price, err
}

// CreateElection pays for each contest, waits for their keys, and returns their polls' numbers in order. Members vote with the links that they have.
//
// It keeps what it has paid for in a file, which must be this election's alone. After any error or crash, call it again with
// the same Election and file: it launches the contests that are missing or got no key, and pays for none twice.
// With an error, the numbers are of the polls that are known to exist, and zero for the others.
func (r *StandingRoll) CreateElection(ctx context.Context, e Election, file string) (polls []uint64, err error) {
	unlock, err := lockfile.Lock(ctx, file)
	if err != nil {
		return nil, err
	}
	defer unlock()
	saved, err := os.ReadFile(file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	launch := election.Launch{Client: r.network.organiser, Payer: r.payer, Registrar: r.registrar, Limit: context.WithCancel}
	if launch.Journal, err = election.OpenJournal(saved, func(data []byte) error { return durable.WriteFile(file, data, 0o600) }); err != nil {
		return nil, err
	}
	if saved == nil {
		launch.Journal.UseNonce(r.nonceWith(e.Voters, records.NewNonce()))
	}
	var launched *election.Election
	err = r.following(ctx, func(roll *organising.VoterRoll) error {
		d, err := r.draftOf(roll, e)
		if err == nil && launch.Journal.IsEmpty() {
			err = r.checkWhole(ctx, launch, d)
		}
		if err != nil {
			return err
		}
		if launched, err = launch.Request(ctx, d); launched != nil && !launch.Journal.IsEmpty() {
			r.noteLaunch(roll, e.Voters, d)
			r.book.weighing.noteContests(e, launched.Polls())
		}
		return err
	})
	if launched == nil {
		return nil, err
	}
	if err == nil {
		err = launch.AwaitKeys(ctx, launched)
	}
	return launched.Polls(), err
}

// checkWhole refuses an election of which only a part would be launched.
func (r *StandingRoll) checkWhole(ctx context.Context, launch election.Launch, d *election.Draft) error {
	quotes, err := d.Quote(ctx, launch.Client)
	if err != nil {
		return err
	}
	return cmp.Or(launch.CheckFunds(ctx, quotes, 0), r.forgetClosed(ctx))
}

// Contests returns the status of each of an election's, in order. One that has not been launched has only its Title.
// Until the network's retention has ended, any of their numbers names the election.
func (n *Network) Contests(ctx context.Context, number uint64) ([]Status, error) {
	e, err := election.Find(ctx, n.client(), number)
	if err != nil {
		return nil, err
	}
	return statusesOfContests(e.Contests), nil
}

func statusesOfContests(contests []election.Contest) (all []Status) {
	for _, contest := range contests {
		status := Status{Title: contest.Title}
		if contest.Job != nil {
			status, _ = statusOf(contest.Job, nil)
		}
		all = append(all, status)
	}
	return all
}

func (n *Network) onElection(ctx context.Context, number uint64, do func(*election.Election) error) error {
	e, err := election.Find(ctx, n.client(), number)
	if err != nil {
		return err
	}
	return do(e)
}

// ExtendElection is [Network.Extend] for all its open contests, or for none if one would refuse.
func (n *Network) ExtendElection(ctx context.Context, key ed25519.PrivateKey, number uint64, closes time.Time) error {
	return n.onElection(ctx, number, func(e *election.Election) error { return e.Extend(ctx, n.organiser, key, closes) })
}

// CloseElection is [Network.CloseEarly] likewise.
func (n *Network) CloseElection(ctx context.Context, key ed25519.PrivateKey, number uint64) error {
	return n.onElection(ctx, number, func(e *election.Election) error { return e.CloseNow(ctx, n.organiser, key) })
}

// CancelElection is [Network.Cancel] likewise.
func (n *Network) CancelElection(ctx context.Context, key ed25519.PrivateKey, number uint64) error {
	return n.onElection(ctx, number, func(e *election.Election) error { return e.Cancel(ctx, n.organiser, key) })
}

// ReleaseElection is [Network.Release] for all its locked results, once every contest has ended.
func (n *Network) ReleaseElection(ctx context.Context, key ed25519.PrivateKey, number uint64) error {
	return n.onElection(ctx, number, func(e *election.Election) error {
		locked, err := e.Locked()
		if err != nil {
			return err
		}
		return election.EachPoll(ctx, locked, election.AtOnce, func(ctx context.Context, _ int, job *api.Job) error { return n.Release(ctx, key, job.Id) })
	})
}

// ElectionResults is [Network.PrivateResult] for each contest, in order. The key may be nil. With a [*PartialError], those that have none are nil.
func (n *Network) ElectionResults(ctx context.Context, key ed25519.PrivateKey, number uint64) (results []*Result, err error) {
	err = n.onElection(ctx, number, func(e *election.Election) error {
		results = make([]*Result, len(e.Contests))
		return election.EachPoll(ctx, e.Contests, election.AtOnce, func(ctx context.Context, i int, job *api.Job) (err error) {
			results[i], err = n.PrivateResult(ctx, key, job.Id)
			return err
		})
	})
	return results, err
}
