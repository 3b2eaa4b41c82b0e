package moduletest

import (
	"testing"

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
