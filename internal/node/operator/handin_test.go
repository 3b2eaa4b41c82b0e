package operator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A farBox has a lot after thirty strides, which it reports as a real box's client does.
type farBox struct {
	apiconnect.HandInServiceClient
	stride time.Duration
}

func (b farBox) HandIn(ctx context.Context, _ *api.HandInRequest) (*api.HandInResponse, error) {
	for range 30 {
		if err := sleep.For(ctx, b.stride); err != nil {
			return nil, err
		}
		hedge.Moved(ctx)
	}
	return new(api.HandInResponse), nil
}

func TestAHandInIsGivenUpOnlyIfItStandsStill(t *testing.T) {
	for stride, arrives := range map[time.Duration]bool{time.Minute: true, 11 * time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			o := &offer{box: farBox{stride: stride}, lot: &api.HandInRequest{Pieces: make([]*api.HandInRequest_Piece, 1)}}
			if err := o.send(t.Context()); (err == nil) != arrives {
				t.Errorf("with a stride in each %v: %v", stride, err)
			}
		})
	}
}
