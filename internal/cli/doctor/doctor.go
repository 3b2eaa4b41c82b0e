// Package doctor looks for the usual reasons why a node does not work: an
// unreachable address, a wrong genesis file, a wrong clock, a full or stuck disk.
package doctor

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/witnesses"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const (
	callTimeout = 5 * time.Second
	maxSkew     = 2 * time.Second
)

// Config says what to examine. Only Genesis is required.
type Config struct {
	Genesis  *genesis.Genesis
	Dialer   transport.Dialer
	Ledgers  []string
	Gateways []string
	// KeysDir is any node's folder, and DataDir a replica's or an operator's.
	KeysDir, DataDir string
	// CertFile and KeyFile are a gateway's.
	CertFile, KeyFile string
	// Now is this machine's clock.
	Now func() time.Time
}

// A Finding is the outcome of one check.
type Finding struct {
	Check  string `json:"check"`
	OK     bool   `json:"ok"`
	Detail string `json:"detail"`
	// Advice says what to do about a failed check.
	Advice string `json:"advice,omitempty"`
}

// Write lists findings for a person.
func Write(w io.Writer, findings []Finding) {
	for _, finding := range findings {
		if finding.OK {
			fmt.Fprintf(w, "ok    %s: %s\n", finding.Check, display.Plain(finding.Detail))
		} else {
			fmt.Fprintf(w, "FAIL  %s: %s\n      %s\n", finding.Check, display.Plain(finding.Detail), finding.Advice)
		}
	}
}

func well(check, format string, args ...any) Finding {
	return Finding{Check: check, OK: true, Detail: fmt.Sprintf(format, args...)}
}

func ill(check, advice, format string, args ...any) Finding {
	return Finding{Check: check, Detail: fmt.Sprintf(format, args...), Advice: advice}
}

// eraPatience is short, since one replica that answers is enough.
const eraPatience = time.Second

type examination struct {
	Config
	ledger *ledgerclient.Client
}

// Examine runs every check that config allows.
func Examine(ctx context.Context, config Config) []Finding {
	eras, err := erawatch.Open(erawatch.Config{Genesis: config.Genesis, Ledgers: config.Ledgers, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return []Finding{ill("genesis", "check --genesis and --ledgers", "%v", err)}
	}
	options := ledgerclient.Options{Dialer: config.Dialer}
	present := eras.CatchUp(ctx, options, eraPatience)
	config.Genesis = present.Network
	e := examination{config, present.Ledger(options)}
	defer e.ledger.Close()

	// A first round lets the client learn the addresses of replicas that have moved.
	e.replicas(ctx)
	e.ledger.AwaitMoves()
	findings := e.replicas(ctx)
	serving := len(slices.DeleteFunc(slices.Clone(findings), func(f Finding) bool { return !f.OK }))
	if serving >= max(config.Genesis.Attesters(), 1) { // fewer cannot tell ledger time, so it would compare this machine's clock with itself
		findings = append(findings, e.clock())
	}
	if serving >= config.Genesis.Signers {
		findings = slices.Concat(findings, e.ballotKeeping(ctx), e.handover(ctx))
	}
	if config.CertFile != "" || config.KeyFile != "" {
		findings = append(findings, e.certificate())
	}
	for _, url := range config.Gateways {
		findings = append(findings, e.gateway(ctx, url))
	}
	if config.KeysDir != "" && serving > 0 {
		findings = append(findings, e.identity(ctx)...)
	}
	if config.KeysDir != "" && witnesses.KeepsConflict(config.KeysDir) {
		findings = append(findings, ill("log", `stop the replicas, and look for `+witnesses.ConflictName+` in the runbook`,
			"confirmed writes may be missing: a gateway has shown a checkpoint that this replica's log lacks"))
	}
	dirs := []string{config.KeysDir, config.DataDir}
	if _, err := os.Stat(config.DataDir); errors.Is(err, fs.ErrNotExist) && !e.isReplica() {
		dirs = dirs[:1] // an operator has data only if version 2 left some
	}
	for _, dir := range dirs {
		if dir != "" {
			findings = append(findings, unlessStuck(dir, disk))
		}
	}
	return findings
}

func (e examination) replicas(ctx context.Context) []Finding {
	findings := make([]Finding, len(e.Genesis.Replicas))
	var asking sync.WaitGroup
	for i := range findings {
		asking.Go(func() { findings[i] = status(hedge.Pin(ctx, i), fmt.Sprintf("replica %d", i+1), e.ledger) })
	}
	asking.Wait()
	return findings
}

func (e examination) gateway(ctx context.Context, url string) Finding {
	gateway := ledgerclient.ViaGateways(e.Genesis, []string{url}, http.DefaultClient)
	return status(hedge.Pin(ctx, 0), "gateway "+url, gateway)
}

func status(ctx context.Context, check string, server *ledgerclient.Client) Finding {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, err := server.Status(ctx)
	switch {
	case errors.Is(err, transport.ErrWrongIdentity) || api.ReasonOf(err) == api.Reason_REASON_WRONG_NETWORK:
		return ill(check, "your genesis file is not that of this server's network: get a copy from its founders", "wrong genesis: %v", err)
	case errors.As(err, new(*tls.CertificateVerificationError)):
		return ill(check, "it needs a current certificate for this name, with the whole chain; name a private authority in SSL_CERT_FILE", "bad certificate: %v", err)
	case err != nil:
		return ill(check, "check the address, that it is running, and that no firewall is in the way; if every replica has moved, list them in --ledgers", "unreachable: %v", err)
	case status.WhyNotServing != "":
		return ill(check, "start all the replicas; if this lasts, look it up in the runbook", "not serving: %.400q", status.WhyNotServing)
	case !status.Open:
		return ill(check, "it opens once it has heard from the other replicas: start them all", "still recovering")
	case status.Leader == 0:
		return ill(check, "a majority of the replicas must be up and able to reach each other", "knows of no leader")
	}
	return well(check, "serving; replica %d leads, at revision %d", status.Leader, status.Revision)
}

func (e examination) clock() Finding {
	skew := e.Now().Sub(e.ledger.Now()).Round(time.Millisecond)
	if skew.Abs() > maxSkew {
		return ill("clock", "turn on time synchronisation: timedatectl set-ntp true", "wrong clock: %v from ledger time", skew)
	}
	return well("clock", "%v from ledger time", skew)
}

func (e examination) certificate() Finding {
	pair, err := tls.LoadX509KeyPair(e.CertFile, e.KeyFile)
	if err != nil {
		return ill("certificate", "tls-cert and tls-key must name a matching pair that the gateway's user can read", "unusable: %v", err)
	}
	expiry := pair.Leaf.NotAfter
	if e.Now().After(expiry) {
		return ill("certificate", "renew it; the gateway needs no restart", "expired on %s", expiry.Format(time.DateOnly))
	}
	return well("certificate", "valid until %s", expiry.Format(time.DateOnly))
}

// identity checks that the ledger knows the node whose keys these are.
func (e examination) identity(ctx context.Context) []Finding {
	key, err := keyfile.Read(filepath.Join(e.KeysDir, "identity.key"))
	if err != nil {
		return []Finding{ill("identity", "name the node's keys folder with --keys", "%v", err)}
	}
	public := keyfile.Public(key)
	if i := e.replicaIndex(public); i >= 0 {
		return []Finding{well("identity", "replica %d", i+1)}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	settings, err := e.settings(ctx)
	if err != nil {
		return []Finding{ill("identity", "try again when the replicas are well", "cannot read the network's settings: %v", err)}
	}
	if shard, keeper, found := findBox(settings, public); found {
		return []Finding{well("identity", "box %d of shard %d", keeper, shard)}
	}
	gateways := settings.Gateways
	for i, gateway := range gateways {
		if public.Equal(ed25519.PublicKey(gateway.Key)) {
			findings := []Finding{well("identity", "gateway %d, which voters reach at %s", i+1, gateway.URL)}
			if !slices.Contains(e.Gateways, gateway.URL) {
				findings = append(findings, e.gateway(ctx, gateway.URL))
			}
			return findings
		}
	}

	response, err := e.ledger.GetOperator(ctx, &api.GetOperatorRequest{Identity: public})
	switch operator := response.GetOperator(); {
	case api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND && e.DataDir == "": // a gateway has none
		advice := "the keepers add a gateway with `settings propose --add-gateway`, unless it is only a poll's own; an operator needs its stake in this account"
		return []Finding{ill("identity", advice, "no operator, nor a gateway of the network's settings, has the key %x", public)}
	case api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND:
		return []Finding{ill("identity", "fund this account with the stake, then start the operator", "no registered operator has the key %x", public)}
	case err != nil:
		return []Finding{ill("identity", "try again when the replicas are well", "cannot look it up: %v", err)}
	case operator.Left:
		return []Finding{ill("identity", "its stake is back in its account", "operator %x has left", public)}
	case operator.Away:
		return []Finding{ill("identity", "start the operator; it is not drawn while away", "operator %x is marked away", public)}
	case operator.AsideUntilMs != 0:
		until := time.UnixMilli(operator.AsideUntilMs).UTC().Format(time.RFC3339)
		return []Finding{ill("identity", "mend what kept it from its work; it comes back by itself", "operator %x is set aside until %s", public, until)}
	default:
		return []Finding{well("identity", "operator %x, with stake %d", public, operator.Stake)}
	}
}

func (e examination) settings(ctx context.Context) (genesis.Settings, error) {
	network, err := evidence.NewNetwork(e.Genesis)
	if err != nil {
		return genesis.Settings{}, err
	}
	response, err := e.ledger.GetSettings(ctx, new(api.GetSettingsRequest))
	if err != nil {
		return genesis.Settings{}, err
	}
	settings, err := network.Settings(response.Proof)
	return settings.Settings, err
}

func (e examination) replicaIndex(public ed25519.PublicKey) int {
	return slices.IndexFunc(e.Genesis.Replicas, func(r genesis.Replica) bool { return public.Equal(ed25519.PublicKey(r.Key)) })
}

func (e examination) isReplica() bool {
	key, err := keyfile.Read(filepath.Join(e.KeysDir, "identity.key"))
	return err == nil && e.replicaIndex(keyfile.Public(key)) >= 0
}
