package liar

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const (
	// patience bounds each wait. Nothing should take a tenth of it.
	patience  = time.Minute
	lookAgain = 50 * time.Millisecond
)

// A town is a network of stock nodes, of which the first replicas wear masks.
type town struct {
	*devnet.Network
	*trial.Trial
	Cast
	network [32]byte

	freeAddress func(*devnet.Node) (string, error)
	switchboard *switchboard
	masks       []*mask
	lies        lies
	// moreFlags are given to any node that starts.
	moreFlags []string

	// keys has every node's, by its public key. An attack uses only the liars', and
	// those of one member and one gateway. A control adds what the attack lacked.
	keys        map[string]ed25519.PrivateKey
	replicaKeys []ed25519.PrivateKey

	checker *authority.Checker
	ledger  *ledgerclient.Client
	client  *client.Client
	// long is the poll that stays open throughout, and longBallots how many have voted in it.
	long        *voting.Poll
	longBallots uint32
	// proposals counts the commands that the liars have slipped in.
	proposals proposer
}

func newTown(ctx context.Context, cast Cast, config Config, findings *trial.Trial) (*town, error) {
	t := &town{Trial: findings, Cast: cast, keys: map[string]ed25519.PrivateKey{}, freeAddress: devnet.PrivatePorts()}
	var err error
	t.Network, err = devnet.New(devnet.Config{
		Binary: config.Binary, Dir: filepath.Join(config.Dir, strings.ReplaceAll(cast.String(), " ", "-")),
		Profile: config.Profile, Ledgers: cast.Replicas, Gateways: 2, Stakes: devnet.EqualStakes(config.Members),
		FoundFlags: []string{"--signers", strconv.Itoa(cast.Signers)},
		Retention:  config.retention, Address: t.freeAddress, Flags: t.flagsOf,
	})
	if err != nil {
		return nil, err
	}
	t.network = t.Genesis.ID()
	for _, node := range t.Nodes() {
		key, err := keyfile.Read(filepath.Join(node.KeysDir, "identity.key"))
		if err != nil {
			return nil, err
		}
		t.keys[string(keyfile.Public(key))] = key
		if node.Kind == devnet.Ledger {
			t.replicaKeys = append(t.replicaKeys, key)
		}
	}
	return t, t.connect(ctx)
}

func (t *town) connect(ctx context.Context) (err error) {
	for self := range t.Liars {
		m, err := t.newMask(ctx, self)
		if err != nil {
			return err
		}
		t.masks = append(t.masks, m)
	}
	t.ledger = ledgerclient.New(t.Genesis, ledgerclient.Options{})
	context.AfterFunc(ctx, t.ledger.Close)
	var errs [3]error
	t.switchboard, errs[0] = t.newSwitchboard(ctx)
	t.checker, errs[1] = authority.New(t.Genesis)
	t.client, errs[2] = t.newClient(ctx, t.GatewayURLs()...)
	return errors.Join(errs[:]...)
}

func (t *town) newClient(ctx context.Context, gateways ...string) (*client.Client, error) {
	c, err := client.New(client.Config{Genesis: t.Genesis, Gateways: gateways, CastViaGateways: true})
	if err == nil {
		context.AfterFunc(ctx, c.Close)
	}
	return c, err
}

func (t *town) flagsOf(node *devnet.Node) []string {
	flags := append([]string{"--log-format", "json"}, t.moreFlags...)
	if node.Kind != devnet.Ledger {
		return append(flags, "--proxy", t.switchboard.proxyFor(node))
	}
	flags = append(flags, "--log-mib", "1") // so that a replica soon needs a snapshot
	if node.Index < t.Liars {
		flags = append(flags, "--proxy", t.switchboard.proxyFor(node), "--listen", t.masks[node.Index].hidden)
	}
	return flags
}

func (t *town) replicaKey(index int) ed25519.PublicKey { return keyfile.Public(t.replicaKeys[index]) }

func (t *town) liarKeys() []ed25519.PrivateKey { return t.replicaKeys[:t.Liars] }

func (t *town) quorumKeys() []ed25519.PrivateKey { return t.replicaKeys[:t.Signers] }

// borrowedKeys has the liars' keys, and then the first liar's in place of honest replicas', so many in all.
func (t *town) borrowedKeys(count int) []ed25519.PrivateKey {
	return slices.Concat(t.liarKeys(), slices.Repeat(t.replicaKeys[:1], count-t.Liars))
}

func (t *town) signer(key ed25519.PrivateKey) impostor.Signer {
	return impostor.NewSigner(t.Genesis, key)
}

func (t *town) gatewayKey(index int) []byte { return t.Genesis.Gateways[index].Key }

// turncoat has the key of the first gateway, which is on the liars' side.
func (t *town) turncoat() impostor.Signer { return t.signer(t.keys[string(t.gatewayKey(0))]) }

func (t *town) honest() []*devnet.Node { return t.Ledgers[t.Liars:] }

// truthfully sends the ledger's calls to an honest replica.
func (t *town) truthfully(ctx context.Context) context.Context { return hedge.Pin(ctx, t.Liars) }

// victim is the honest replica that is told another story than the rest.
func (t *town) victim() *devnet.Node { return t.Ledgers[t.Replicas-1] }

func (t *town) threshold() int { return len(t.Operators)/2 + 1 }

// until asks again and again until the answer is yes. An error counts as no.
func until(ctx context.Context, what string, done func() (bool, error)) error {
	var last error
	for deadline := time.Now().Add(patience); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(lookAgain) {
		var ok bool
		ok, last = done()
		if ok && last == nil {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("gave up waiting until %s", what), last, ctx.Err())
}

// job returns an honest replica's record, once it has reached a stage.
func (t *town) job(ctx context.Context, id uint64, stage api.Stage) (job *api.Job, err error) {
	err = until(ctx, fmt.Sprintf("poll %d is %s", id, stage.Name()), func() (bool, error) {
		response, err := t.ledger.GetJob(t.truthfully(ctx), &api.GetJobRequest{Id: id})
		job = response.GetJob()
		return job.GetStage() >= stage, err
	})
	return job, err
}

// A logLine is one line of a node's log, with the fields that findings look at.
type logLine struct {
	Msg, Reason, Why, Error string
	Index, Job              uint64
	Sender, Leader          int
}

// logged returns the lines of a node's log whose message begins in some way.
func logged(node *devnet.Node, beginning string) (lines []logLine) {
	text, _ := os.ReadFile(node.LogPath) // with no log there are no lines
	for raw := range strings.Lines(string(text)) {
		if strings.Contains(raw, `"msg":"`+beginning) {
			var line logLine
			json.Unmarshal([]byte(raw), &line) // a field of another type is left empty
			lines = append(lines, line)
		}
	}
	return lines
}

// A logWatch sees the lines of one kind that some nodes log from now on.
type logWatch struct {
	nodes     []*devnet.Node
	beginning string
	before    []int
}

func watchLogs(nodes []*devnet.Node, beginning string) logWatch {
	w := logWatch{nodes: nodes, beginning: beginning}
	for _, node := range nodes {
		w.before = append(w.before, len(logged(node, beginning)))
	}
	return w
}

// first returns the first new line of each node that has one.
func (w logWatch) first() (lines []logLine) {
	for i, node := range w.nodes {
		if all := logged(node, w.beginning); len(all) > w.before[i] {
			lines = append(lines, all[w.before[i]])
		}
	}
	return lines
}
