package rogue

import (
	"context"
	"crypto/ed25519"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/faults"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/node/gateway/members"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// seizeGateway kills the network's last gateway, and returns its key and its port for members.
// Members take batches only from a poll's gateways, so a rogue must be one to reach them.
func seizeGateway(scene *lab.Scene) (ed25519.PrivateKey, net.Listener, error) {
	victim := lastGateway(scene)
	scene.Begin(workload.Kill, scene.Nodes[slices.IndexFunc(scene.Nodes, func(n *faults.Node) bool { return n.Name == victim.Name })])
	identity, err := keyfile.Read(filepath.Join(victim.KeysDir, "identity.key"))
	if err != nil {
		return nil, nil, err
	}
	listener, err := net.Listen("tcp", victim.MemberAddress)
	return identity, listener, err
}

func lastGateway(scene *lab.Scene) *devnet.Node {
	return scene.Network.Gateways[len(scene.Network.Gateways)-1]
}

// poseAsGateway takes the members' streams in a seized gateway's place, until ctx ends.
func poseAsGateway(ctx context.Context, scene *lab.Scene) (*members.Hub, error) {
	identity, listener, err := seizeGateway(scene)
	if err != nil {
		return nil, err
	}
	hub := members.New(members.Config{Identity: identity})
	go hub.Serve(ctx, listener, nil)
	return hub, nil
}

// honestURLs are those of the gateways that were not seized.
func honestURLs(scene *lab.Scene) []string {
	urls := scene.Network.GatewayURLs()
	return slices.Clip(urls[:len(urls)-1])
}

// awaitMember returns once a member is ready for the target's batches.
func (t *target) awaitMember(ctx context.Context, operator ed25519.PublicKey) error {
	for {
		_, err := t.hub.Certify(ctx, operator, t.Number, nil)
		if err == nil || api.ReasonOf(err) == api.Reason_REASON_TOO_LATE || sleep.For(ctx, 20*time.Millisecond) != nil {
			return err
		}
	}
}
