package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
	err := ahead(t.Context(), send, func(_ context.Context, unread *unread) error {
		defer close(over)
		for revision := range uint64(1000) {
			want = append(want, revision)
			if err := unread.add(&api.WatchJobsResponse{Revision: revision}); err != nil {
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
	err := ahead(t.Context(), func(*api.WatchJobsResponse) error { return errGone }, func(ctx context.Context, unread *unread) error {
		unread.add(new(api.WatchJobsResponse))
		<-ctx.Done()
		return ctx.Err()
	})
	if err != errGone {
		t.Errorf("it ended with %v", err)
	}
}

func TestAWatchFetchesOnlySoFarAheadOfItsReader(t *testing.T) {
	const responses = 100
	var fetched, read atomic.Int64
	send := func(*api.WatchJobsResponse) error {
		time.Sleep(time.Second)
		if lead := fetched.Load() - read.Add(1); lead > mostUnread/mib+1 {
			return fmt.Errorf("it is %d MiB ahead", lead)
		}
		return nil
	}
	synctest.Test(t, func(t *testing.T) {
		err := ahead(t.Context(), send, func(ctx context.Context, unread *unread) error {
			for ctx.Err() == nil && fetched.Add(1) <= responses {
				unread.add(&api.WatchJobsResponse{Updates: []*api.WatchJobsResponse_Update{{Total: make([]byte, mib)}}})
				if emptied := unread.tooMuch(); emptied != nil {
					select {
					case <-emptied:
					case <-ctx.Done():
					}
				}
			}
			return nil
		})
		if err != nil || read.Load() != responses {
			t.Errorf("it ended with %v, having sent %d of %d", err, read.Load(), responses)
		}
	})
}
