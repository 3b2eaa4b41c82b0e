package operator

import (
	"context"
	"fmt"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/operator/piecestore"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A custodian runs all that an operator does with the ballots of version 2's polls: the streams to gateways,
// certifying, the data folder, repair and handing over. A network that was founded in edition 3
// has no such polls. Its operators' custodian is nil, and does nothing.
type custodian struct {
	node      *node
	certifier *certifier
	repairer  *repairer
	leaver    *leaver
}

func openCustodian(n *node) (_ *custodian, err error) {
	if n.config.Genesis.Edition >= genesis.BoxEdition {
		return nil, nil
	}
	// Job numbers repeat from network to network.
	if n.store, err = piecestore.Open(filepath.Join(n.config.DataDir, fmt.Sprintf("pieces-%x", n.network.ID[:8]))); err != nil {
		return nil, err
	}
	n.dataFolder = folder{name: "data", probe: n.store.Probe}
	return &custodian{node: n}, nil
}

func (c *custodian) close() {
	if c != nil {
		c.node.store.Close()
	}
}

// serve starts to answer gateways. It comes before the methods below.
func (c *custodian) serve(ctx context.Context, group *errgroup.Group) {
	if c == nil {
		return
	}
	c.repairer, c.leaver = newRepairer(c.node), newLeaver(c.node)
	stored, _ := c.node.store.Jobs() // the repairer reports a folder that cannot be read
	c.repairer.beganEmpty, c.repairer.lostUpTo = len(stored) == 0, c.repairer.notedLoss()
	c.certifier = newCertifier(c.node, c.repairer)
	group.Go(func() error { return c.node.links.run(ctx, c.certifier.handlers()) })
}

// tend starts to repair, drop and hand over pieces.
func (c *custodian) tend(ctx context.Context, group *errgroup.Group, isNewcomer func(context.Context) bool) {
	if c != nil {
		group.Go(func() error { return c.node.handIn(ctx) })
		group.Go(func() error { return c.leaver.run(ctx) })
		group.Go(func() error { return c.repairer.run(ctx, isNewcomer(ctx)) })
	}
}

func (c *custodian) jobChanged(job *api.Job) {
	if c == nil || job.Spec().GetVersion() != 0 {
		return
	}
	if job.Stage > api.Stage_STAGE_VOTING {
		c.certifier.close(job.Id)
	}
	c.repairer.jobChanged(job)
	c.node.links.jobChanged(job)
	c.node.closes.jobChanged(job)
}

// heard takes the hints in the answer to a heartbeat.
func (c *custodian) heard(outcome *api.Outcome) {
	if c == nil {
		return
	}
	c.repairer.heard(outcome)
	if outcome.GetLeaving() {
		sleep.Wake(c.leaver.wake)
	}
}
