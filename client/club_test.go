package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	inner "github.com/quorumglass/quorumglass/internal/net/client"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A club is a standing roll of twenty on simulated time, kept by a program whose link can fail.
type club struct {
	*bubble.Network
	program *client.Network
	roll    *client.StandingRoll

	sound http.RoundTripper
	// The link is down once it has carried a call of the method last.
	last                              atomic.Pointer[string]
	isDown, losesBallots, losesWrites atomic.Bool
	// afterList is called once, and holds back a list of polls that has been read.
	afterList atomic.Pointer[func()]
}

const members = 20

func inClub(t *testing.T, test func(*testing.T, *club)) {
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		c := &club{Network: n, sound: n.NewHTTPClient().Transport}
		c.program = client.Over(must(inner.New(inner.Config{Genesis: n.Genesis, Gateways: []string{n.Genesis.Gateways[0].URL}, HTTPClient: &http.Client{Transport: c}})))
		defer c.program.Close()
		id := must(c.program.CreateRoll(n.Context(), n.Treasury, client.Members{Voters: make([]client.Voter, members)}))
		c.roll = must(c.program.StandingRoll(n.Context(), n.Treasury, id))
		test(t, c)
	})
}

func (c *club) RoundTrip(request *http.Request) (*http.Response, error) {
	if c.isDown.Load() || (c.losesBallots.Load() && strings.HasPrefix(request.URL.Path, "/cast")) {
		return nil, errors.New("the link is down")
	}
	if c.losesWrites.Load() && strings.HasSuffix(request.URL.Path, "Submit") {
		return nil, errors.New("the write is lost")
	}
	if last := c.last.Load(); last != nil && strings.HasSuffix(request.URL.Path, *last) {
		c.isDown.Store(true)
	}
	if strings.HasSuffix(request.URL.Path, "ListJobs") {
		if hold := c.afterList.Swap(nil); hold != nil {
			defer (*hold)()
		}
	}
	return c.sound.RoundTrip(request)
}

func (c *club) failingAfter(method string, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(c.Context(), 3*time.Second)
	defer cancel()
	defer c.isDown.Store(false)
	defer c.last.Store(nil)
	c.last.Store(&method)
	return call(ctx)
}

func (c *club) move(open time.Duration) *api.Job {
	motion := client.Poll{Questions: []client.Question{{Text: "Adopt", Kind: client.Motion}}, Voters: make([]client.Voter, c.roll.Size()), Closes: time.Now().Add(open), Committee: 3}
	return c.Open(must(c.roll.Create(c.Context(), motion))).Job
}

func (c *club) link(place uint32) (string, error) {
	link, _, err := c.roll.Link(place, client.Voter{})
	return link, err
}

func TestNobodyJoinsWhomAnOpenPollWouldNotCountInFull(t *testing.T) {
	inClub(t, func(t *testing.T, c *club) {
		for place := uint32(8); place < members; place++ {
			must(0, c.roll.Revoke(c.Context(), place))
		}
		poll := c.move(time.Hour)
		if spec := poll.Spec(); spec.MinBallots != 4 || spec.MaxVoters != 28 {
			t.Errorf("a poll of 8 needs %d ballots, and has room for %d", spec.MinBallots, spec.MaxVoters)
		}
		must(0, c.roll.Revoke(c.Context(), 0)) // who may have voted, and so frees no room
		enlarge := func(joiners int, weight uint64, want string) {
			t.Helper()
			list := make([]client.Voter, members+joiners)
			for i := range joiners {
				list[members+i].Weight = weight
			}
			if err := c.roll.Enlarge(c.Context(), client.Members{Voters: list, VotesMayShow: true}); client.Reason(err) != want || (want == "" && err != nil) {
				t.Errorf("%d of weight %d get %v", joiners, weight, err)
			}
		}
		enlarge(5, 3, "InvalidJob")
		enlarge(20, 1, "")
		enlarge(21, 1, "InvalidJob")
		must(0, c.program.Cancel(c.Context(), c.Treasury, poll.Id))
		enlarge(21, 1, "")
	})
}

func TestAWriteThatWasMadeIsToldAsMade(t *testing.T) {
	inClub(t, func(t *testing.T, c *club) {
		poll, old := c.move(time.Hour).Id, must(c.link(0))
		if err := c.failingAfter("GetLeaves", func(ctx context.Context) error {
			return c.program.Extend(ctx, c.Treasury, poll, time.Now().Add(90*time.Minute))
		}); err != nil {
			t.Errorf("a move that was proved gives %v", err)
		}
		unsettled, ok := errors.AsType[*client.UnsettledError](c.failingAfter("Submit", func(ctx context.Context) error { return c.roll.Replace(ctx, 0) }))
		if _, err := c.link(0); !ok || err == nil {
			t.Fatalf("the replacement is unsettled: %t, and Link gives the error %v", ok, err)
		}
		must(c.link(1))
		must(c.program.Settle(c.Context(), unsettled.Write))
		link := must(c.link(0))
		if _, err := c.program.Vote(c.Context(), link, []int{0}); err != nil || link == old {
			t.Errorf("the link is the old one: %t, and gets %v", link == old, err)
		}
	})
}

func TestARepeatedVoteIsNotTakenForOneInTheNextMotion(t *testing.T) {
	inClub(t, func(t *testing.T, c *club) {
		first := c.move(30 * time.Second).Id
		vote := func(place uint32, patience time.Duration) error {
			ctx, cancel := context.WithTimeout(c.Context(), patience)
			defer cancel()
			_, err := c.program.Vote(ctx, must(c.link(place)), []int{0})
			return err
		}
		c.isDown.Store(true)
		vote(0, time.Second) // which makes no ballot
		c.isDown.Store(false)
		c.losesBallots.Store(true)
		vote(1, 5*time.Second)
		c.losesBallots.Store(false)

		next := c.move(time.Minute).Id
		wantMovedOn := func(place uint32, counted uint64) {
			t.Helper()
			err := vote(place, time.Minute)
			if movedOn, ok := errors.AsType[*client.MovedOnError](err); !ok || movedOn.Open.Id != next || movedOn.Counted != counted || client.Reason(err) != "Stale" {
				t.Errorf("member %d gets %v", place, err)
			}
		}
		wantMovedOn(1, first)
		c.AwaitStage(first, api.Stage_STAGE_COMPLETE)
		wantMovedOn(0, 0)
		for range 2 {
			wantMovedOn(0, 0)
			wantMovedOn(1, first)
		}
		must(c.program.Cast(c.Context(), client.Ballot{Link: must(c.link(0)), Poll: next, Answers: [][]int{{0}}}))
		c.AwaitStage(next, api.Stage_STAGE_COMPLETE)
		third := c.move(time.Hour).Id
		for place := range uint32(2) {
			must(0, vote(place, time.Minute))
			must(c.program.LastReceipt(c.Context(), third, must(c.link(place))))
		}
	})
}

func TestNoNewWeightIsAdmittedThatAnOpenPollWouldNotCountInFull(t *testing.T) {
	inClub(t, func(t *testing.T, c *club) {
		list := make([]client.Voter, members)
		for _, weight := range []uint64{2, 200} { // in a poll with no weights, and then in one with too little room
			poll := must(c.roll.Create(c.Context(), client.Poll{Questions: []client.Question{{Text: "Adopt", Kind: client.Motion}}, Voters: list, Closes: time.Now().Add(time.Hour), Committee: 3, VotesMayShow: true}))
			for place := range uint32(5) {
				list[place].Weight = weight
				must(0, c.roll.Replace(c.Context(), place))
			}
			if err := c.roll.Enlarge(c.Context(), client.Members{Voters: list, VotesMayShow: true}); client.Reason(err) != "InvalidJob" {
				t.Errorf("the weight %d gets %v", weight, err)
			}
			must(0, c.program.Cancel(c.Context(), c.Treasury, poll))
			must(0, c.roll.Enlarge(c.Context(), client.Members{Voters: list, VotesMayShow: true}))
		}
	})
}

func TestASecondUnsettledChangeDoesNotHideTheFirst(t *testing.T) {
	inClub(t, func(t *testing.T, c *club) {
		c.losesWrites.Store(true)
		for place := range uint32(2) {
			c.failingAfter("nothing", func(ctx context.Context) error { return c.roll.Replace(ctx, place) })
		}
		for place, isInDoubt := range []bool{true, true, false} {
			if _, err := c.link(uint32(place)); (err != nil) != isInDoubt {
				t.Errorf("place %d gives the error %v", place, err)
			}
		}
	})
}
