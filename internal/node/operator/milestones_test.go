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
