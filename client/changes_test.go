package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func (u *union) want(reason string, err error) {
	u.t.Helper()
	if client.Reason(err) != reason || (reason == "" && err != nil) {
		u.t.Errorf("want the reason %q, and got %v", reason, err)
	}
}

// restart goes on with a program that knows only the key and the list.
func (u *union) restart() {
	u.program = client.Over(u.Client)
	u.roll = must(u.program.StandingRoll(u.Context(), u.Treasury, u.id))
}

// reweigh gives the first members these weights.
func (u *union) reweigh(weights ...uint64) error {
	list := u.members
	list.Voters = slices.Clone(list.Voters)
	for place, weight := range weights {
		list.Voters[place].Weight = weight
	}
	err := u.roll.Enlarge(u.Context(), list)
	if err == nil {
		u.members = list
	}
	return err
}

func (u *union) wantVoters(poll uint64, want uint32) {
	u.t.Helper()
	if got := must(u.program.Status(u.Context(), poll)).Voters; got != want {
		u.t.Errorf("poll %d has %d voters, and not %d", poll, got, want)
	}
}

func TestWeightThatHasVotedDoesNotVoteAgain(t *testing.T) {
	for name, play := range map[string]func(*union){
		"at once": func(u *union) {
			u.vote(u.north, 0)
			u.want("", u.roll.Replace(u.Context(), 0))
			u.want("InvalidJob", u.reweigh(1, 69))
			u.want("InvalidJob", u.reweigh(1, 10, 69)) // in another constituency
			u.restart()
			u.want("InvalidJob", u.reweigh(1, 69))
		},
		"added first": func(u *union) {
			u.want("", u.reweigh(60, 69))
			u.want("InvalidJob", u.reweigh(1, 69)) // the first link is still good
			u.vote(u.north, 0)
			u.want("AlreadyVoted", u.roll.Revoke(u.Context(), 0))
			u.want("", u.roll.Replace(u.Context(), 1))
			u.restart()
			u.want("AlreadyVoted", u.roll.Revoke(u.Context(), 0))
			u.want("", u.roll.Revoke(u.Context(), 3))
		},
		"taken away first": func(u *union) {
			u.vote(u.north, 0)
			u.want("", u.roll.Revoke(u.Context(), 0))
			u.want("InvalidJob", u.join("North", 60))
			u.restart()
			u.want("InvalidJob", u.join("North", 60))
		},
		"the seller's constituency has closed": func(u *union) {
			u.vote(u.north, 0)
			u.weightCast(u.north)
			u.want("", u.roll.Replace(u.Context(), 0))
			u.want("InvalidJob", u.reweigh(1, 10, 69))
			u.want("", u.reweigh(60, 10, 69))
			u.want("AlreadyVoted", u.roll.Revoke(u.Context(), 0))
			u.want("", u.roll.Revoke(u.Context(), 1))
		},
		"sold before the vote": func(u *union) {
			u.want("", errors.Join(u.roll.Replace(u.Context(), 0), u.roll.Replace(u.Context(), 1), u.reweigh(1, 69)))
			if _, _, err := u.roll.Link(0, client.Voter{Weight: 60, Group: "North"}); err == nil {
				u.t.Error("the seller gets a link with the weight that they sold")
			}
			u.vote(u.north, 0)
			u.vote(u.north, 1)
			u.want("", u.join("North", 5))
			if cast := u.weightCast(u.north); cast != 70 {
				u.t.Errorf("%d were counted", cast)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inUnion(t, []uint64{60, 10, 10, 10}, func(_ *testing.T, u *union) {
				u.elect(seat("North"), seat("South"))
				play(u)
			})
		})
	}
}

func TestAMoveIsFinishedWhereverItsLinkBreaks(t *testing.T) {
	for _, last := range []string{"Submit", "GetLeaves"} {
		for _, restarts := range []bool{false, true} {
			inUnion(t, make([]uint64, 4), func(t *testing.T, u *union) {
				u.elect(seat("North"), seat("South"))
				err := u.failingAfter(last, func(ctx context.Context) error { return u.roll.Move(ctx, 0, "South", u.members) })
				unsettled, ok := errors.AsType[*client.UnsettledError](err)
				if !ok {
					t.Fatalf("after %s, a move that was made gives %v", last, err)
				}
				if restarts {
					u.program = client.Over(u.Client)
				}
				must(u.program.Settle(u.Context(), unsettled.Write))
				u.roll = must(u.program.StandingRoll(u.Context(), u.Treasury, u.id))
				u.wantVoters(u.south, 3)
				u.members.Voters[0].Group = "South"
				u.vote(u.south, 0)
			})
		}
	}
}

func TestALaterChangeLosesNoSizeThatIsOwed(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		inUnion(t, make([]uint64, 4), func(t *testing.T, u *union) {
			u.elect(seat("North"), seat("South"))
			u.members.Voters = append(u.members.Voters, client.Voter{Group: "South"})
			unsettled, _ := errors.AsType[*client.UnsettledError](u.failingAfter("Submit", func(ctx context.Context) error { return u.roll.Enlarge(ctx, u.members) }))
			if restarts {
				u.restart()
			}
			must(0, u.roll.Replace(u.Context(), 0))
			if restarts {
				time.Sleep(time.Until(unsettled.Expires) + time.Second)
				must(u.program.Settle(u.Context(), unsettled.Write))
			}
			u.wantVoters(u.south, 3)
		})
	}
}

func TestNoLinkIsGivenInAnotherGroupThanWasListed(t *testing.T) {
	inUnion(t, make([]uint64, 4), func(t *testing.T, u *union) {
		u.elect(seat("North"), seat("South"))
		wantNoLink := func(place uint32) {
			t.Helper()
			if _, _, err := u.roll.Link(place, client.Voter{Group: "South"}); err == nil {
				t.Errorf("place %d has a link for each constituency", place)
			}
		}
		must(0, u.join("North", 1))
		wantNoLink(4)
		u.vote(u.north, 0)
		u.restart()
		u.want("AlreadyVoted", u.roll.Move(u.Context(), 0, "South", u.members))
		wantNoLink(0)
		u.restart()
		u.members.Voters[0].Group = "South" // the list as it is to be, and not as it was
		u.want("AlreadyVoted", u.roll.Move(u.Context(), 0, "South", u.members))
	})
}

// voteAs casts a ballot with a link that a program gives when it has been shown no list.
func (u *union) voteAs(group string, poll uint64, place uint32) error {
	u.restart()
	link, _, err := u.roll.Link(place, client.Voter{Group: group})
	_, err = u.program.Cast(u.Context(), client.Ballot{Link: must(link, err), Poll: poll, Answers: [][]int{{0}}})
	return err
}

func TestALinkInAnotherGroupCountsInNoSecondConstituency(t *testing.T) {
	inUnion(t, make([]uint64, 4), func(t *testing.T, u *union) {
		u.elect(seat("North"), seat("South"))
		u.vote(u.north, 0)
		u.vote(u.north, 1)
		err := u.voteAs("South", u.south, 0)
		if u.want("Revoked", err); !strings.Contains(fmt.Sprint(err), "another constituency") {
			t.Errorf("the voter is told only %v", err)
		}

		u.weightCast(u.north)
		for _, replica := range u.Replicas {
			replica.Stop()
		}
		for _, replica := range u.Replicas {
			replica.Start()
		}
		u.want("Revoked", u.voteAs("South", u.south, 1))
		u.vote(u.south, 2)
		if cast := u.weightCast(u.south); cast != 1 || must(u.Client.Job(u.Context(), u.south)).Sealed.Warns() {
			t.Errorf("the South counts %d, or warns", cast)
		}
	})
}

func TestALinkThatIsReplacedAfterOneConstituencyHasClosedVotesInNoOther(t *testing.T) {
	inUnion(t, make([]uint64, 4), func(t *testing.T, u *union) {
		u.elect(seat("North"), seat("South"))
		u.vote(u.north, 0)
		u.weightCast(u.north)
		must(0, u.roll.Replace(u.Context(), 0))
		u.want("Revoked", u.voteAs("South", u.south, 0))
	})
}

func TestARestartedProgramMovesAMemberOnceAVoterHasLeft(t *testing.T) {
	inUnion(t, []uint64{60, 10, 10, 10}, func(_ *testing.T, u *union) {
		u.elect(seat("North"), seat("South"))
		u.vote(u.north, 0)
		u.want("", u.roll.Revoke(u.Context(), 0))
		u.restart()
		bought := u.members
		bought.Voters = slices.Clone(bought.Voters)
		bought.Voters[1].Weight += 60
		u.want("InvalidJob", u.roll.Move(u.Context(), 1, "South", bought))
		u.want("", u.roll.Move(u.Context(), 1, "South", u.members))
		u.want("InvalidJob", u.roll.Enlarge(u.Context(), bought))
	})
}

func TestBugARestartedProgramMovesNobodyOnceAVoterHasLeftAndALinkWasReplaced(t *testing.T) {
	if bugtest.Open(t, `want the reason "", and got InvalidJob: .*weight could vote twice`) {
		return
	}
	inUnion(t, []uint64{60, 10, 10, 10}, func(_ *testing.T, u *union) {
		u.elect(seat("North"), seat("South"))
		u.vote(u.north, 0)
		u.want("", errors.Join(u.roll.Revoke(u.Context(), 0), u.roll.Replace(u.Context(), 2)))
		u.restart()
		u.want("", u.roll.Move(u.Context(), 1, "South", u.members))
	})
}

func TestBugAProgramKeepsAMembersGroupAfterAnEarlyClose(t *testing.T) {
	if bugtest.Open(t, `an election that may be open has place 0 in another group`) {
		return
	}
	inUnion(t, make([]uint64, 4), func(t *testing.T, u *union) {
		u.elect(seat("North"), seat("South"))
		u.want("", errors.Join(u.program.Cancel(u.Context(), u.Treasury, u.north), u.program.Cancel(u.Context(), u.Treasury, u.south), u.roll.Replace(u.Context(), 0)))
		if _, _, err := u.roll.Link(0, client.Voter{Group: "South"}); err != nil {
			t.Error(err)
		}
	})
}

func TestAContestNoLongerCountsThoseWhoWereMovedOut(t *testing.T) {
	inUnion(t, make([]uint64, 8), func(t *testing.T, u *union) {
		promised := seat("North")
		promised.EarliestClose = time.Time{}
		u.elect(promised, seat("South"))
		move := func(ctx context.Context, place uint32) error {
			err := u.roll.Move(ctx, place, "South", u.members)
			u.members.Voters[place].Group = "South"
			return err
		}
		must(0, move(u.Context(), 0))
		u.wantVoters(u.north, 3)
		u.wantVoters(u.south, 5)

		unsettled, _ := errors.AsType[*client.UnsettledError](u.failingAfter("Submit", func(ctx context.Context) error { return move(ctx, 1) }))
		u.restart()
		must(u.program.Settle(u.Context(), unsettled.Write))
		must(0, u.roll.Replace(u.Context(), 2))
		u.wantVoters(u.north, 2)

		u.vote(u.north, 2)
		u.vote(u.north, 3)
		u.want("InvalidJob", u.program.CloseEarly(u.Context(), u.Treasury, u.north))
	})
}

func TestNoCloseIsPutOffBeyondTheProxiesEnd(t *testing.T) {
	inUnion(t, make([]uint64, 4), func(t *testing.T, u *union) {
		u.elect(seat("North"), seat("South"))
		ends := time.Now().Add(70 * time.Minute)
		must(0, u.roll.GiveProxy(u.Context(), 0, ends))
		u.want("InvalidJob", u.program.Extend(u.Context(), u.Treasury, u.north, ends.Add(time.Second)))
		u.want("InvalidJob", u.program.ExtendElection(u.Context(), u.Treasury, u.north, ends.Add(time.Second)))
		u.want("", u.program.ExtendElection(u.Context(), u.Treasury, u.north, ends))
		u.want("InvalidJob", u.roll.MoveProxiesEnd(u.Context(), ends.Add(-time.Second)))
		u.want("InvalidJob", u.roll.GiveProxy(u.Context(), 1, ends.Add(-time.Second)))
		must(0, u.roll.EndProxies(u.Context()))
		u.want("", u.program.ExtendElection(u.Context(), u.Treasury, u.north, ends.Add(time.Second)))
	})
}

func TestNoLinkIsEndedBetweenACloseAndItsSeal(t *testing.T) {
	inClub(t, func(t *testing.T, c *club) {
		must(0, c.roll.GiveProxy(c.Context(), 0, time.Now().Add(time.Hour)))
		poll := c.move(time.Minute)
		holder, _, err := c.roll.HolderLink(1, client.Voter{}, client.Giver{Place: 0})
		proxy := must(client.Proxies(must(holder, err)))[0].Link
		time.Sleep(time.Until(time.UnixMilli(poll.ClosesMs())) - 5*time.Second)
		c.losesBallots.Store(true) // its stub comes in time, and the ballot after the close
		voted := make(chan error)
		go func() {
			_, err := c.program.Vote(c.Context(), proxy, []int{0})
			voted <- err
		}()
		time.Sleep(6 * time.Second)
		time.AfterFunc(3*time.Second, func() { c.losesBallots.Store(false) })
		if err := errors.Join(c.roll.EndProxies(c.Context()), <-voted); err != nil {
			t.Error(err)
		}
	})
}

func TestMoreProxiesThanOneWriteHoldsAreAllEnded(t *testing.T) {
	inUnion(t, make([]uint64, records.MaxGenerations+2), func(t *testing.T, u *union) {
		c, ends := organising.New(u.Client), time.Now().Add(time.Hour)
		_, nonce, err := c.StandingRollAsMade(u.Context(), u.id)
		given := &api.ChangeRoll{Roll: must(u.id, err), ProxiesEndMs: ends.UnixMilli()}
		for place := range uint32(records.MaxGenerations) {
			given.Generations = append(given.Generations, &api.Generation{Serial: u.roll.PublicNumber(2 + place), Generation: records.AsProxy(1)})
		}
		slices.SortFunc(given.Generations, func(a, b *api.Generation) int { return int(a.Serial) - int(b.Serial) })
		must(c.Settle(u.Context(), must(c.SignChange(u.Context(), u.Treasury, organising.DeriveRegistrar(u.Treasury, nonce[:]), given))))
		must(0, u.roll.GiveProxy(u.Context(), 1, ends))

		unsettled, _ := errors.AsType[*client.UnsettledError](u.failingAfter("Submit", u.roll.EndProxies))
		must(0, u.roll.GiveProxy(u.Context(), 0, ends))
		must(u.program.Settle(u.Context(), unsettled.Write))
		if givers, _ := u.roll.Givers(); !slices.Equal(givers, []uint32{0}) {
			t.Errorf("the givers are %v", givers)
		}
	})
}
