package moduletest

import (
	"reflect"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func TestAPollHasTheSameRoomAsInGo(t *testing.T) {
	type roll struct {
		Size   organising.Size
		Places uint32
	}
	type room struct {
		Own, Standing organising.Size
		MinBallots    uint32
	}
	var cases []roll
	for _, voters := range []uint32{1, 3, 7, 10, 11, 19, 20, 199, 201, 219, 1999, 2001, 1_000_000, records.MaxVoters} {
		for _, weight := range []uint64{uint64(voters), uint64(voters)*15 + 1, 1<<46 + 7} {
			for _, places := range []uint32{voters, records.MaxRollSize - 3} {
				cases = append(cases, roll{organising.Size{Voters: voters, Weight: weight}, places})
			}
		}
	}
	for i, got := range ask[room](t, "room", cases) {
		size := cases[i].Size
		want := room{
			size.WithSpare(organising.Spare(size.Voters)), size.WithSpare(organising.StandingSpare(size.Voters, cases[i].Places)),
			organising.WithDefaults(new(client.Genesis), &api.JobSpec{RollSize: size.Voters}).MinBallots,
		}
		if got.Value != want {
			t.Errorf("%+v has %+v in Go, and %+v in JavaScript", cases[i], want, got)
		}
	}
}

func TestAPollHasTheSameCommitteeAndWindowAsInGo(t *testing.T) {
	type plan struct {
		CloseInMs, LatestInMs int64
		Threshold, Least      uint32
		Present               int
	}
	type defaults struct {
		Sizes    []uint32
		WindowMs int64
	}
	const hour, week = 3_600_000, 7 * 24 * 3_600_000
	var cases []plan
	for _, times := range [][2]int64{{hour / 60, hour}, {hour, hour}, {week, 2 * week}, {week + hour, week + hour}, {hour, 2*week + hour}} {
		for _, present := range []int{0, 29, 30, 44, 45} {
			for _, threshold := range []uint32{0, 11, 12} {
				for _, least := range []uint32{3, 25, 31, 33} {
					cases = append(cases, plan{times[0], times[1], threshold, least, present})
				}
			}
		}
	}
	for i, got := range ask[defaults](t, "committees", cases) {
		p, now := cases[i], time.Now().UnixMilli()
		spec := &api.JobSpec{ClosesMs: now + p.CloseInMs, LatestCloseMs: now + p.LatestInMs, Threshold: p.Threshold}
		want := defaults{organising.DefaultCommittees(spec, p.Present, p.Least), organising.WithDefaults(new(client.Genesis), spec).DecryptWindowMs}
		if !reflect.DeepEqual(got.Value, want) {
			t.Errorf("%+v has %+v in Go, and %+v in JavaScript", p, want, got)
		}
	}
}

func TestAPassHasTheSameLinksAsInGo(t *testing.T) {
	var cases []object
	var want [][2]string
	all := []string{"https://a.example", "https://b.example", "https://c.example", "https://d.example"}
	for i := range 120 {
		var pass client.Pass
		pass.Roll, pass.Serial = uint64(1+i%3), uint32(i/4)
		link, second := organising.Links(all[:1+i%4], pass)
		cases, want = append(cases, object{"sites": all[:1+i%4], "poll": pass.Roll, "serial": pass.Serial, "pass": pass.Text()}), append(want, [2]string{link, second})
	}
	for i, got := range ask[[2]string](t, "links", cases) {
		if got.Value != want[i] {
			t.Errorf("Go gives %v, and JavaScript %v", want[i], got)
		}
	}
}

func TestWeightsAndUnsettledChanges(t *testing.T) { runTests(t, "organising.test.js") }
