package gateway

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

// Sixty watches that nobody read once silenced all the others at a gateway for a minute.
func TestAWatchDoesNotWaitForItsReader(t *testing.T) {
	var want, got []uint64
	over, errOver := make(chan struct{}), errors.New("over")
	send := func(response *api.WatchJobsResponse) error {
		<-over
		got = append(got, response.Revision)
		return nil
	}
	err := ahead(t.Context(), send, func(_ context.Context, handle func(*api.WatchJobsResponse) error) error {
		defer close(over)
		for revision := range uint64(1000) {
			want = append(want, revision)
			if err := handle(&api.WatchJobsResponse{Revision: revision}); err != nil {
				return err
			}
		}
		return errOver
	})
	if err != errOver || !slices.Equal(got, want) {
		t.Errorf("it ended with %v, having sent %d of %d", err, len(got), len(want))
	}
}

func TestAWatchEndsWithItsReader(t *testing.T) {
	errGone := errors.New("gone")
	err := ahead(t.Context(), func(*api.WatchJobsResponse) error { return errGone }, func(ctx context.Context, handle func(*api.WatchJobsResponse) error) error {
		handle(new(api.WatchJobsResponse))
		<-ctx.Done()
		return ctx.Err()
	})
	if err != errGone {
		t.Errorf("it ended with %v", err)
	}
}
