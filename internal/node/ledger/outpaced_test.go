package ledger

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
)

// newHangingCluster has three replicas and three operators. A replica's syncs hang while its flag is set.
func newHangingCluster(t *testing.T) (*cluster, *[3]atomic.Bool) {
	c := newCluster(t, 3, nil)
	hung := new([3]atomic.Bool)
	for i, r := range c.replicas {
		r.stop()
		r.adjust = func(cfg *replica.Config) {
			cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				for hung[i].Load() && c.ctx.Err() == nil && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
					time.Sleep(10 * time.Millisecond)
				}
				return nil
			}))
		}
	}
	for i := range c.replicas {
		c.start(i)
	}
	c.register(3)
	return c, hung
}

// In a rush a gateway waits for the replica that it has asked, so that must send it on.
// How soon it does is for the test of the core.
func TestInARushABundleWaitsOutAHungLeader(t *testing.T) {
	t.Parallel()
	c, hung := newHangingCluster(t)
	p := c.request(c.spec(time.Now().Add(time.Hour))).makeKey()
	bundle, leader := &api.SubmitBundleRequest{Bundle: p.bundleOf(0)}, c.settle()

	hung[leader].Store(true)
	ctx, cancel := context.WithTimeout(hedge.Pin(c.ctx, leader), time.Minute)
	defer cancel()
	_, bundleErr := c.intake.SubmitBundle(ctx, bundle)
	_, lookUpErr := c.client.GetFates(ctx, &api.GetFatesRequest{Job: p.job.Id, Serials: []uint32{0}})
	for _, err := range []error{bundleErr, lookUpErr} {
		if api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE || !strings.Contains(err.Error(), "fallen behind the others") {
			t.Errorf("the hung leader's answer was %v", err)
		}
	}
	must(c.intake.SubmitBundle(c.at(leader), bundle))

	hung[leader].Store(false)
	must(only(c.world, leader, c.intake.SubmitBundle, bundle))
	if counted := p.fetchKey().job.Turnout.Ballots; counted != 1 {
		t.Errorf("%d ballots were counted", counted)
	}
}

func TestAReplicaWhoseDiskHasJustHungSendsADealingOn(t *testing.T) {
	t.Parallel()
	c, hung := newHangingCluster(t)
	p := c.request(c.spec(time.Now().Add(time.Hour)))
	dealing, leader := p.dealBy(1), c.settle()

	hung[leader].Store(true)
	defer hung[leader].Store(false)
	ctx, cancel := context.WithTimeout(hedge.Pin(c.ctx, leader), time.Minute)
	defer cancel()
	_, err := c.client.Submit(ctx, dealing)
	if api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE || !strings.Contains(err.Error(), "fallen behind the others") {
		t.Errorf("the hung leader's answer was %v", err)
	}
	must(c.client.Submit(c.at(leader), dealing))
}

func TestAPaymentWaitsOutAHungLog(t *testing.T) {
	t.Parallel()
	c, hung := newHangingCluster(t)
	payee := newKey()
	payment, leader := c.signed(c.treasury, transfer(payee, 7), nil), c.settle()

	hung[leader].Store(true)
	defer hung[leader].Store(false)
	ctx, cancel := context.WithTimeout(hedge.Pin(c.ctx, leader), time.Minute)
	defer cancel()
	_, err := c.client.Submit(ctx, payment)
	if api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE || !strings.Contains(err.Error(), "fallen behind the others") {
		t.Errorf("the hung leader's answer was %v", err)
	}
	must(c.client.Submit(c.at(leader), payment))
	if got := c.balance(payee); got != 7 {
		t.Errorf("the payee has %d", got)
	}
}
