package browsertest

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A union has a standing roll by regions, and one election.
type union struct {
	*network
	t       testing.TB
	roll    *organising.VoterRoll
	specs   []*api.JobSpec
	details []*api.Details
	// polls has those that have been launched, by place.
	polls []*voting.Poll
}

// The places of a union's contests. Those of the other regions follow.
const (
	president = iota
	board
	firstSeat
)

// unite drafts an election of a president, a board by transferable vote, and a seat for each region.
func (n *network) unite(t testing.TB, regions int, changes uint32) *union {
	u, organiser := &union{network: n, t: t}, organising.New(n.client)
	breakdowns := []*api.Breakdown{{Name: "region"}}
	for i := range regions {
		breakdowns[0].Groups = append(breakdowns[0].Groups, fmt.Sprint("Region ", i))
	}
	id, err := organiser.MakeRoll(t.Context(), n.Treasury, &api.MakeRoll{Registrar: keyfile.Public(n.Treasury), Size: 64, Breakdowns: breakdowns})
	must(t, err)
	u.roll, err = organiser.GetRoll(t.Context(), id)
	must(t, err)
	u.specs = []*api.JobSpec{
		u.spec("President", &api.Question{Options: []string{"Ada", "Bram"}, Min: 1, Max: 1, Seats: 1}),
		u.spec("The board", &api.Question{Text: "Who shall sit on it?", Kind: api.Question_KIND_STV, Options: []string{"Eli", "Fay", "Gus"}, Min: 1, Max: 3, Seats: 2}),
	}
	for _, region := range breakdowns[0].Groups {
		seat := u.spec("Seat for "+region, &api.Question{Options: []string{"Chen", "Dara"}, Min: 1, Max: 1, Seats: 1})
		seat.Electorate = &api.Electorate{Size: 32}
		seat.Electorate.Limits, err = organising.Limits(breakdowns, map[string][]string{"region": {region}})
		must(t, err)
		u.specs = append(u.specs, seat)
	}
	// A new network takes no contest until its operators' first heartbeats have told their version.
	eventually(func() bool {
		_, err = organiser.QuoteOnRoll(t.Context(), u.roll, u.specs[firstSeat])
		return api.ReasonOf(err) != api.Reason_REASON_NETWORK_FULL
	})
	must(t, err)
	election := records.NewElection("Elections 2027", "Three posts are to be filled.", u.specs)
	for place, spec := range u.specs {
		spec.Changes, spec.ClosesMs = changes, u.specs[0].ClosesMs
		u.details = append(u.details, &api.Details{Election: election, Contest: uint32(place)})
	}
	u.polls = make([]*voting.Poll, len(u.specs))
	return u
}

func (u *union) spec(title string, questions ...*api.Question) *api.JobSpec {
	spec := chaired()
	spec.Title, spec.Questions, spec.Roll, spec.Breakdowns = title, questions, u.roll.Id, u.roll.Breakdowns
	spec.Committee, spec.Threshold, spec.MinBallots, spec.Unweighted = 3, 2, 1, true
	spec.RollSize, spec.MaxVoters, spec.MaxWeight, spec.Fee = 0, 0, 0, 0
	return spec
}

func (u *union) request(spec *api.JobSpec, details *api.Details) (*voting.Poll, error) {
	if _, err := organising.Describe(spec, details); err != nil {
		return nil, err
	}
	id, err := organising.New(u.client).RequestDescribedOnRoll(u.t.Context(), u.Treasury, u.Treasury, u.roll, spec, details)
	if err != nil {
		return nil, err
	}
	return voting.New(u.client).Open(u.t.Context(), id)
}

// launch opens all the contests that are left, but for some.
func (u *union) launch(but ...int) *union {
	var all errgroup.Group
	all.SetLimit(16)
	for place, spec := range u.specs {
		if u.polls[place] == nil && !slices.Contains(but, place) {
			all.Go(func() (err error) {
				u.polls[place], err = u.request(spec, u.details[place])
				return err
			})
		}
	}
	must(u.t, all.Wait())
	u.awaitListed(u.polls...)
	return u
}

// move opens an ordinary motion on the same roll.
func (u *union) move(title string) *voting.Poll {
	spec := u.spec(title, &api.Question{Text: "Is it agreed?", Options: []string{"Yes", "No"}, Min: 1, Max: 1})
	spec.ClosesMs = time.Now().Add(3 * time.Hour).UnixMilli()
	poll, err := u.request(spec, nil)
	must(u.t, err)
	u.awaitListed(poll)
	return poll
}

// awaitListed returns once every gateway lists the polls as open.
func (u *union) awaitListed(polls ...*voting.Poll) {
	for _, url := range u.GatewayURLs() {
		gateway, err := client.NewGateway(url, http.DefaultClient)
		must(u.t, err)
		if !eventually(func() bool {
			list, _ := gateway.Ballots.GetAgenda(u.t.Context(), &api.GetAgendaRequest{Roll: u.roll.Id})
			return !slices.ContainsFunc(polls, func(poll *voting.Poll) bool {
				return poll != nil && !slices.ContainsFunc(list.GetItems(), func(item *api.GetAgendaResponse_Item) bool {
					return item.Id == poll.Job.Id && item.Stage == api.Stage_STAGE_VOTING
				})
			})
		}) {
			u.t.Fatal("a gateway does not list the polls as open")
		}
	}
}

func (u *union) passOf(serial, region int) client.Pass {
	poll := cmp.Or(u.polls...)
	return organising.New(u.client).PassFor(u.Treasury, poll.Job, organising.Voter{Serial: uint32(serial), Group: uint32(region), Weight: 1})
}

func (u *union) pathOf(serial, region int) string { return "/vote#" + u.passOf(serial, region).Text() }

// wantCounted checks a page's confirmation against the ledger's receipts.
func (u *union) wantCounted(page *tab, serial int, places ...int) {
	u.t.Helper()
	var counted []string
	for _, place := range places {
		receipt, err := voting.New(u.client).Receipt(u.t.Context(), u.polls[place].Job.Id, uint32(serial))
		must(u.t, err)
		counted = append(counted, fmt.Sprintf("%x", receipt.BallotDigest))
	}
	if shown := page.texts(".fingerprint code"); !slices.Equal(shown, counted) {
		u.t.Errorf("the page has the fingerprints %v, and the ledger %v", shown, counted)
	}
}

func (page *tab) texts(selector string) []string {
	return evaluate[[]string](page, fmt.Sprintf("[...document.querySelectorAll(%q)].map(e => e.textContent)", selector))
}

func (page *tab) wantTexts(selector string, want ...string) {
	page.t.Helper()
	var got []string
	if !eventually(func() bool {
		got = page.texts(selector)
		return slices.Equal(got, want)
	}) {
		page.t.Fatalf("%s has %q, and not %q; the page says: %s", selector, got, want, page.text("main"))
	}
}

// mark picks an option in each of some contests.
func (page *tab) mark(option int, places ...int) {
	page.t.Helper()
	for _, place := range places {
		if place == board {
			page.click(fmt.Sprintf("#c%d-q0 button.option", place))
		} else {
			page.click(input(fmt.Sprintf("c%d-q0", place), option))
		}
	}
}
