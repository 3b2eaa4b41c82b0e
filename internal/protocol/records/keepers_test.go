package records

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

func TestKeepers(t *testing.T) {
	job := &api.Job{Drawn: new(api.Drawn), Final: &api.Final{Turnout: &api.Turnout{Batches: 1}}}
	for _, name := range []string{"a", "b", "c"} {
		job.Drawn.Committee = append(job.Drawn.Committee, &api.Member{Operator: []byte(name)})
	}
	var keepers Keepers
	// Each step wants the holders of the seats, with ? for a keeper and ! for a whole one; or a refusal.
	for i, step := range []struct{ from, keeper, want string }{
		{"x", "y", "NotAllowed"}, // a stranger has nothing to give
		{"", "b", "NotAllowed"},  // nobody has asked b
		{"a", "b", "a b? c"},
		{"c", "b", "Duplicate"},
		{"", "b", "a b! c"},
		{"", "b", "Duplicate"},
		{"a", "x", "x? b! c"},
		{"c", "x", "Duplicate"},  // one operator never holds two seats
		{"x", "y", "NotAllowed"}, // x has nothing yet
		{"a", "y", "y? b! c"},    // a replaces its heir, and gains no other seat
		{"", "x", "NotAllowed"},
		{"", "y", "y! b! c"},
		{"a", "x", "NotAllowed"}, // the seat is y's now
		{"y", "x", "x? b! c"},
		{"b", "a", "x? a? c"}, // a has come back, and is an outsider
	} {
		after, err := keepers.After(job, &api.Custody{From: []byte(step.from), Keeper: []byte(step.keeper)})
		got := api.ReasonOf(err).Name()
		if err == nil {
			keepers = after
			got = describeKeepers(job, keepers)
		}
		if got != step.want {
			t.Fatalf("step %d: got %s, want %s", i, got, step.want)
		}
	}
	job.Final = nil
	if _, err := keepers.After(job, &api.Custody{From: []byte("c"), Keeper: []byte("z")}); err == nil {
		t.Error("an open job was handed over")
	}
}

func describeKeepers(job *api.Job, keepers Keepers) string {
	var seats []string
	for seat := 1; seat <= 3; seat++ {
		mark := ""
		if keeper := keepers.At(seat); keeper != nil {
			mark = map[bool]string{false: "?", true: "!"}[keeper.Whole]
		}
		seats = append(seats, fmt.Sprintf("%s%s", keepers.Holder(job, seat), mark))
	}
	return strings.Join(seats, " ")
}
