// The recorder runs a network of real processes, brings a poll to each stage, and stops it.
// record.sh builds it inside an old commit, so that its passes, ballots and receipts are that version's too.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

var (
	dir     = flag.String("dir", "", "the folder for the network")
	binary  = flag.String("binary", "", "the build to record")
	founder = flag.String("founder", "", "an earlier build, which founds the network and keeps it in its edition")
	wide    = flag.Bool("wide", false, "record a few polls whose batches take several pieces to rebuild")
	kill    = flag.Bool("kill", false, "kill the nodes under load, and do not ask them to stop")
)

type recorder struct {
	*devnet.Network
	ctx      context.Context
	client   *client.Client
	ledger   *ledgerclient.Client
	epoch    time.Duration // for the operators that start next
	members  uint32
	manifest recordings.Manifest
}

// check panics, and the kernel then ends the nodes.
func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func main() {
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	r := &recorder{ctx: ctx, epoch: longEpoch, members: members}
	play := r.play
	if *wide {
		r.members, play = wideMembers, r.playWide
	}
	r.start()
	play()
	r.manifest.Stopped = time.Now().UTC()
	r.save(recordings.ManifestFile, must(json.MarshalIndent(r.manifest, "", "  ")))
	check(os.RemoveAll(filepath.Join(r.Dir, "logs"))) // they name this machine's folders
	check(os.Mkdir(filepath.Join(r.Dir, "logs"), 0o700))
}

func (r *recorder) start() {
	config := devnet.Config{
		Binary: *binary, Dir: *dir, Profile: "toy", Ledgers: 4, Gateways: 2, Stakes: devnet.EqualStakes(int(r.members)),
		Flags: func(node *devnet.Node) []string {
			if node.Kind == devnet.Ledger && *kill {
				return []string{"--log-mib=1"} // so that these recordings have snapshots
			}
			if node.Kind != devnet.Operator {
				return nil
			}
			return []string{"--epoch", r.epoch.String(), "--backup-delay=1h"} // only the first to give a share publishes
		},
	}
	if *founder != "" {
		config.Binary = *founder
	}
	r.Network = must(devnet.New(config))
	for _, node := range r.Nodes() {
		// An edition waits for every gateway, and a gateway stores nothing.
		if node != r.Gateways[1] {
			node.Install(*binary)
		}
	}
	check(r.Start(r.ctx))
	r.client = must(client.New(client.Config{Genesis: r.Genesis, Gateways: r.GatewayURLs()}))
	r.ledger = ledgerclient.New(r.Genesis, ledgerclient.Options{})
}

// stop ends the replicas first, and all at one moment, so that no poll moves on.
func (r *recorder) stop() {
	signal := syscall.SIGTERM
	if *kill {
		signal = syscall.SIGKILL
	}
	for _, node := range r.Nodes() {
		node.Signal(signal)
	}
	for _, node := range r.Nodes() {
		for node.Kind != devnet.Gateway && node.Pid() != 0 { // a second signal would cut its shutdown short
			check(r.ctx.Err())
			time.Sleep(10 * time.Millisecond)
		}
	}
	for _, node := range r.Gateways {
		node.Kill() // it would wait for its line, and has nothing to save
	}
}

func (r *recorder) save(name string, data []byte) string {
	path := filepath.Join(r.Dir, name)
	check(os.MkdirAll(filepath.Dir(path), 0o700))
	check(os.WriteFile(path, data, 0o600))
	return name
}

func (r *recorder) noteAccount(keyFile string) {
	key := must(keyfile.Read(filepath.Join(r.Dir, keyFile)))
	balance := must(r.client.Balance(r.ctx, keyfile.Public(key)))
	r.manifest.Accounts = append(r.manifest.Accounts, recordings.Account{KeyFile: keyFile, Balance: balance})
}
