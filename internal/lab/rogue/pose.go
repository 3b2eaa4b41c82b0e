package rogue

import (
	"context"
	"crypto/ed25519"
	"path/filepath"
	"slices"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// seize kills a node, and returns its key. The history has it as dead, so the checker counts on the others alone.
func seize(scene *lab.Scene, victim *devnet.Node) (ed25519.PrivateKey, error) {
	scene.Begin(workload.Kill, scene.Named(victim.Name))
	return keyfile.Read(filepath.Join(victim.KeysDir, "identity.key"))
}

// poseAsGateway seizes the network's last gateway.
func poseAsGateway(ctx context.Context, scene *lab.Scene) (*impostor.Gateway, error) {
	key, err := seize(scene, scene.Network.Gateways[len(scene.Network.Gateways)-1])
	if err != nil {
		return nil, err
	}
	return impostor.NewGateway(ctx, scene.Network.Genesis, key), nil
}

// honestURLs are those of the gateways that were not seized.
func honestURLs(scene *lab.Scene) []string {
	urls := scene.Network.GatewayURLs()
	return slices.Clip(urls[:len(urls)-1])
}
