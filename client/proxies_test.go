package client_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

func TestAMeetingWithProxiesAndMemberNumbers(t *testing.T) {
	t.Parallel()
	want := func(reason string, err error) {
		t.Helper()
		if client.Reason(err) != reason || (reason == "" && err != nil) {
			t.Fatalf("want the reason %q, and got %v", reason, err)
		}
	}
	running := devnettest.Start(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(3)})
	ctx, key := t.Context(), running.Treasury
	network, err := client.Connect(running.GenesisPath, running.GatewayURLs()...)
	want("", err)
	defer network.Close()
	members := client.Members{Voters: []client.Voter{{MemberNo: "001"}, {MemberNo: "002"}, {MemberNo: "003"}, {MemberNo: "004"}, {MemberNo: "005"}}}
	if _, err := network.CreateRoll(ctx, key, client.Members{Voters: append(members.Voters, client.Voter{MemberNo: "4"})}); err == nil {
		t.Fatal("a member is on a roll twice")
	}
	id, err := network.CreateRoll(ctx, key, members)
	want("", err)
	roll, err := network.StandingRoll(ctx, key, id)
	want("", err)
	old, _, err := roll.Link(1, client.Voter{})
	want("", err)
	until := time.Now().Add(time.Hour)
	want("", errors.Join(roll.GiveProxy(ctx, 1, until), roll.GiveProxy(ctx, 2, until), roll.GiveProxy(ctx, 3, until), roll.Replace(ctx, 2), roll.WithdrawProxy(ctx, 3)))
	if givers, ends := roll.Givers(); !slices.Equal(givers, []uint32{1, 2}) || ends.UnixMilli() != until.UnixMilli() {
		t.Fatalf("the givers are %v, until %v", givers, ends)
	}
	_, _, giversLink := roll.Link(1, client.Voter{})
	if _, _, notGiven := roll.HolderLink(0, client.Voter{}, client.Giver{Place: 3}); giversLink == nil || notGiven == nil {
		t.Fatalf("a giver's link gives %v, and a withdrawn proxy %v", giversLink, notGiven)
	}
	link, _, err := roll.HolderLink(0, client.Voter{}, client.Giver{Place: 1, Name: "Bo & Co #1"}, client.Giver{Place: 2})
	want("", err)
	proxies, err := client.Proxies(link)
	if want("", err); len(proxies) != 2 || proxies[0].Giver != "Bo & Co #1" {
		t.Fatalf("the link holds %v", proxies)
	}

	motions := []client.Question{{Text: "Sell", Kind: client.Motion, MajorityOf: client.OfPresent}, {Text: "Buy", Kind: client.Motion, MajorityOf: client.OfRoll}}
	poll := client.Poll{Questions: motions, Voters: members.Voters, Committee: 3, MinBallots: 1, EarliestClose: time.Now(), Closes: time.Now().Add(2 * time.Hour)}
	_, err = roll.Price(ctx, poll)
	want("InvalidJob", err)
	poll.Present = 3
	number, err := roll.Create(ctx, poll)
	want("", err)
	vote := func(link string, side int) error {
		_, err := network.Vote(ctx, link, []int{side}, []int{side})
		return err
	}
	want("Revoked", vote(old, 0))
	want("", errors.Join(vote(link, 0), vote(proxies[0].Link, 0)))
	until = time.Now().Add(time.Second)
	want("", roll.MoveProxiesEnd(ctx, until))
	time.Sleep(time.Until(until)) // the meeting is then over
	want("Revoked", vote(proxies[1].Link, 0))
	want("TooLate", roll.GiveProxy(ctx, 4, time.Now().Add(time.Hour)))
	want("", roll.EndProxies(ctx))
	own, _, err := roll.Link(2, client.Voter{})
	want("", errors.Join(err, vote(own, 1), network.CloseEarly(ctx, key, number)))
	result, err := network.Result(ctx, number)
	if want("", err); !slices.Equal(result.Questions[0].Totals, []int64{2, 1, 0}) || !*result.Decisions[0].Carried || *result.Decisions[1].Carried {
		t.Errorf("got %+v", result)
	}
	report, err := audit.Live(ctx, network, number, audit.Options{})
	if want("", err); !report.Established {
		t.Errorf("the audit gives %+v", report)
	}
}

func TestAnExportIsMatchedByMemberNumbers(t *testing.T) {
	list := client.Members{Voters: []client.Voter{{MemberNo: "007"}, {MemberNo: "a1", Group: "North"}, {MemberNo: "0"}}}
	c, err := list.Compare([]client.Voter{{MemberNo: "70"}, {MemberNo: " A1", Group: "South"}, {MemberNo: "7", Weight: 1}})
	if err != nil || !slices.Equal(c.Joined, []uint32{3}) || !slices.Equal(c.Absent, []uint32{2}) || !slices.Equal(slices.Collect(maps.Keys(c.Changed)), []uint32{1}) {
		t.Fatalf("got %+v: %v", c, err)
	}
	if place, found := c.Members.Place("070"); place != 3 || !found {
		t.Errorf("the newcomer is at %d", place)
	}
	for _, bad := range [][]client.Voter{{{MemberNo: "1"}, {}}, {{}, {MemberNo: "1"}}, {{}}, {{MemberNo: "1"}, {MemberNo: "01"}}} {
		if _, err := list.Compare(bad); err == nil {
			t.Errorf("%v is taken", bad)
		}
	}
}
