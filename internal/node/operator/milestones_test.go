package operator_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestAMembersStreamProvesEachLeafOnceOnlyIfAsked(t *testing.T) {
	inEdition3(t, bubble.Config{}, 0, func(t *testing.T, r *rig) {
		member, ctx, errEnded := keyfile.Public(surely(r.Operators[0].Identity())), r.Context(), errors.New("ended")
		watch := func(onlyNew bool) <-chan []uint64 {
			all := make(chan []uint64, 1)
			go func() {
				var leaves []uint64
				request := &api.WatchJobsRequest{Operator: member, WithProof: true, Brief: true, OnlyNewLeaves: onlyNew}
				r.Ledger.Watch(ctx, request, func(response *api.WatchJobsResponse) (err error) {
					for _, update := range response.Updates {
						if !onlyNew && update.Proof != nil {
							leaves = nil // each is whole
						}
						for _, leaf := range update.Proof.GetLeaves() {
							leaves = append(leaves, leaf.Index)
						}
						if update.Job.Stage.Final() {
							err = errEnded
						}
					}
					return err
				})
				all <- leaves
			}()
			return all
		}
		inParts, whole := watch(true), watch(false)
		want := r.voted(4*time.Second, nil).Result().Job.Leaves
		if parts, last := <-inParts, <-whole; !slices.Equal(parts, want) || !slices.Equal(last, want) {
			t.Errorf("the parts have leaves %v, and the last whole proof %v; want %v", parts, last, want)
		}
	})
}

func TestANewStreamProvesOnlyWhatEarlierOnesHaveNot(t *testing.T) {
	inEdition3(t, bubble.Config{}, 0, func(t *testing.T, r *rig) {
		member, errShown := keyfile.Public(surely(r.Operators[0].Identity())), errors.New("shown")
		// proofAt returns the leaves that come with the poll, once a new stream shows that it has reached a stage.
		proofAt := func(stage api.Stage, had ...uint64) (leaves []uint64) {
			request := &api.WatchJobsRequest{Operator: member, WithProof: true, Brief: true, OnlyNewLeaves: true, ProvedLeaves: had}
			err := r.Ledger.Watch(r.Context(), request, func(response *api.WatchJobsResponse) error {
				for _, update := range response.Updates {
					for _, leaf := range update.Proof.GetLeaves() {
						leaves = append(leaves, leaf.Index)
					}
					if update.Job.Stage >= stage {
						return errShown
					}
				}
				return nil
			})
			if !errors.Is(err, errShown) {
				t.Fatal(err)
			}
			return leaves
		}
		poll := r.voted(time.Minute, nil)
		keyed := proofAt(api.Stage_STAGE_VOTING)
		if len(keyed) != 3 {
			t.Fatalf("a poll with its key has leaves %v", keyed)
		}
		// The longest list that an operator sends, in a log of many years.
		many := slices.Clone(keyed)
		for leaf := uint64(1 << 41); len(many) < 8000; leaf-- {
			many = append(many, leaf)
		}
		for _, test := range []struct{ had, want []uint64 }{
			{many, nil},
			{keyed[:2], keyed[2:]},
			{[]uint64{keyed[2], keyed[0]}, keyed[1:]}, // as if a liar had left one out
		} {
			if got := proofAt(api.Stage_STAGE_VOTING, test.had...); !slices.Equal(got, test.want) {
				t.Errorf("with %d leaves of %v it was proved %v, not %v", len(test.had), keyed, got, test.want)
			}
		}
		if rest, all := proofAt(api.Stage_STAGE_COMPLETE, keyed...), poll.Result().Job.Leaves; !slices.Equal(rest, all[3:]) {
			t.Errorf("after %v it was proved %v, of %v", keyed, rest, all)
		}
	})
}
