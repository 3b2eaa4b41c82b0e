package audit

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
)

func TestASeriesIsGivenUpOnlyWhenSeveralPartsAreHeldBack(t *testing.T) {
	const parts = 1000
	for _, test := range []struct{ held, atOnce, timeouts int }{{1, 1, 1}, {1, 3, 1}, {parts, 1, 2}, {parts, 3, 1}} {
		synctest.Test(t, func(t *testing.T) {
			limit, began := new(series).within(&patience{probe: func(context.Context) error { return nil }}), time.Now()
			var fetching errgroup.Group
			var got atomic.Int64
			fetching.SetLimit(test.atOnce)
			for part := range parts {
				fetching.Go(func() error {
					one, err := fetch(t.Context(), limit, time.Minute, func(ctx context.Context) (int64, error) {
						if part < test.held {
							<-ctx.Done()
						}
						return 1, ctx.Err()
					})
					got.Add(one)
					return err
				})
			}
			if err := fetching.Wait(); err != nil || int(got.Load()) != parts-test.held || int(time.Since(began).Minutes()) != test.timeouts {
				t.Errorf("%+v: %d came in %v: %v", test, got.Load(), time.Since(began), err)
			}
		})
	}
}
