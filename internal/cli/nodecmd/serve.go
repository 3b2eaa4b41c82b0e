// Package nodecmd has the commands that found, run and repair a network.
package nodecmd

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/amending"
	"github.com/quorumglass/quorumglass/internal/cli/keeper"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
	"github.com/quorumglass/quorumglass/internal/node/ledger/leap"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/heappace"
	"github.com/quorumglass/quorumglass/internal/sys/procpace"
	"github.com/quorumglass/quorumglass/internal/sys/timerslack"
)

// timerSlack is for replicas and gateways. It is half an operator's, since everybody waits for them.
const timerSlack = time.Millisecond

// readyAndThrifty is n.ready, and also has a replica or gateway wake fewer threads.
// That must wait until the node has sized its pools by the number of processors.
func (n node) readyAndThrifty(ctx context.Context) func(check func() error) {
	return func(check func() error) {
		timerslack.Allow(timerSlack)
		go procpace.Run(ctx)
		n.ready(check)
	}
}

const ledgersHelp = "the replicas' `addresses` in genesis order, if they have moved"

func LedgerCommand() *cobra.Command {
	config := ledger.Config{Machine: leap.ThisMachine}
	var boxDir string
	cmd := &cobra.Command{
		Use:   "ledger",
		Short: "Run a ledger replica",
		Long: `Run a ledger replica, with the keys folder that "quorumglass found" made for it.

At every start it first catches up with the other replicas, so its data folder may
be old or empty. Restart replicas one at a time.

It has a ballot box inside it, with a folder of its own.`,
	}
	flags := cmd.Flags()
	flags.StringVar(&config.KeysDir, "keys", "keys", "the replica's keys `folder`")
	flags.StringVar(&config.DataDir, "data", "data", "the replica's data `folder`")
	flags.StringVar(&boxDir, "box-data", "", "the `folder` of the ballot box inside it (default the data folder's name with -box added)")
	flags.StringVar(&config.Advertise, "advertise", "", "the `address` at which others reach it, if not that in the genesis")
	flags.StringSliceVar(&config.Ledgers, "ledgers", nil, ledgersHelp)
	// Lets the others go on without a replica that is lost or lies; the gain was not measured. Off, because it is
	// safe only if that replica never returns. Turn it on as the runbook says
	// (journal/bugs/restart-while-another-is-down.md).
	flags.IntSliceVar(&config.Barred, "bar", nil, "treat the replicas with these `numbers` as gone for good; read the runbook first")
	flags.StringVar(&config.BarredIn, "bar-era", "", "the `era` whose numbers --bar goes by (default the genesis file's)")
	// Opens a ledger that waits for a dead gateway up to a minute sooner, or one that a stray checkpoint keeps shut. Off, because
	// the ledger can then open without confirmed writes. Turn it on for one start, as the runbook says (journal/witnesses.md).
	flags.BoolVar(&config.WaiveWitnesses, "waive-witnesses", false, "open without waiting for the gateways, even if one has seen a longer log; read the runbook first")
	flags.Uint64Var(&config.LogMiB, "log-mib", replica.DefaultLogBytes>>20, "how much recent log to keep; a replica that lags by more needs a snapshot")
	flags.DurationVar(&config.ScrubRest, "scrub-rest", replica.DefaultScrubRest, "the least time between two checks of the whole data folder")
	return serveNode(cmd, ":7400", func(ctx context.Context, n node) error {
		if config.Advertise != "" {
			if err := checkAddress("advertise", config.Advertise); err != nil {
				return err
			}
		}
		config.Genesis, config.Listener, config.Proxy = n.genesis, n.listener, n.proxy
		config.Log, config.Metrics, config.Ready = n.log, n.metrics, n.readyAndThrifty(ctx)
		go heappace.Run(ctx, ledger.HeapCeiling+box.InnerHeap)
		config.Token = handedToken()
		config.LacksRoom = sync.OnceFunc(func() { n.lackRoom(errNoRoom) })
		return n.restartAfter(ctx, keeper.Run(ctx, config, box.Config{Dir: cmp.Or(boxDir, keeper.BoxDir(config.DataDir))}))
	})
}

func OperatorCommand() *cobra.Command {
	config := operator.Config{OwnsProcess: true}
	cmd := &cobra.Command{
		Use:   "operator",
		Short: "Run an operator, who sits on committees and earns fees",
		Long: `Run an operator. It registers itself, with stake from the account of the file
identity.key in its keys folder, and then serves on the committees it is drawn for.
It dials the ledger, and needs no open port.`,
	}
	flags := cmd.Flags()
	flags.StringVar(&config.KeysDir, "keys", "keys", "the `folder` for its keys; back up only identity.key, and never roll it back")
	flags.StringVar(&config.DataDir, "data", "data", "the `folder` in which version 2 kept pieces of ballots, if any")
	flags.Uint64Var(&config.Stake, "stake", 0, "how much to stake")
	flags.StringSliceVar(&config.Ledgers, "ledgers", nil, ledgersHelp)
	flags.DurationVar(&config.Epoch, "epoch", operator.DefaultEpoch, "how often to replace its lattice key")
	flags.DurationVar(&config.SpareDelay, "spare-delay", operator.DefaultSpareDelay, "how long to wait when others may well do the work")
	flags.DurationVar(&config.BackupDelay, "backup-delay", operator.DefaultBackupDelay, "how long to wait for each member ahead in line to publish")
	// Version 2's manual gives this one, and a node does not start on a setting that it does not know.
	flags.Duration("repair-every", 0, "")
	flags.MarkDeprecated("repair-every", "the keepers' boxes keep the ballots")
	return serveNode(cmd, "", func(ctx context.Context, n node) error {
		config.Genesis, config.Proxy = n.genesis, n.proxy
		config.Log, config.Metrics, config.Ready = n.log, n.metrics, n.ready
		return operator.Run(ctx, config)
	})
}

func GatewayCommand() *cobra.Command {
	var config gateway.Config
	var keys, proposal string
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Run a gateway, which serves the API and the web pages to the public",
		Long: `Run a gateway. It takes the ballots of the polls that name its identity key, which
is all of them if the network names it.

Beside that key it keeps the last checkpoint that it has seen, so that the ledger
cannot start from old disks unnoticed.`,
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&config.Ledgers, "ledgers", nil, ledgersHelp)
	flags.StringVar(&keys, "keys", "keys", "the `folder` that holds identity.key")
	// Version 2's runbook puts these in a gateway's settings file.
	for _, name := range []string{"listen-members", "advertise"} {
		flags.String(name, "", "")
		flags.MarkDeprecated(name, "members dial no gateway")
	}
	// Lets a result warn that this gateway could not be reached. Off, because the URL in a poll's request could be
	// anybody's. Set it on a poll's own gateway that is behind a proxy (journal/gateway-3.md).
	flags.StringVar(&config.URL, "url", "", "for a gateway that is not in the settings: the `URL` at which voters reach it, which it checks before a close")
	// HTTPS keeps the pages from being changed on their way. Off, because it needs the site's own certificate.
	// Turn it on for a public gateway, unless a reverse proxy does it. Not measured, and no journal entry.
	flags.StringVar(&config.Certificate.CertFile, "tls-cert", "", "serve HTTPS with this certificate `file`, read again when it is renewed")
	flags.StringVar(&config.Certificate.KeyFile, "tls-key", "", "the certificate's key `file`")
	flags.StringVar(&config.Certificate.Host, "acme-host", "", "serve HTTPS for this host `name`, with a certificate that the gateway gets and renews; this accepts the authority's terms")
	flags.StringVar(&config.Certificate.Directory, "acme-directory", "", "the `URL` of an authority other than Let's Encrypt")
	flags.StringVar(&config.Certificate.BindingID, "acme-eab-kid", "", "the key `ID` of the external account binding, if that authority demands one")
	flags.StringVar(&config.Certificate.BindingKeyFile, "acme-eab-key", "", "a `file` that has the binding's HMAC key")
	flags.IntVar(&config.Line, "line", gateway.DefaultLine, "the most ballots that may wait at once, at some 35 KB each; one poll may have half")
	flags.Float64Var(&config.Rate, "rate", gateway.DefaultRate, "calls a second that all clients share, counting each 16 KiB of a reply as one; 0 for no limit")
	// Gives each client behind a reverse proxy its own limits. Off, because anyone can write the header. Turn it
	// on if only the proxy can reach the gateway. Not measured, and no journal entry.
	flags.StringVar(&config.ClientHeader, "client-header", "", "behind a reverse proxy: the `header` in which it names the client")
	flags.StringVar(&proposal, "submit", "", "a signed proposal's `file`, to put in force once the ledger opens")
	return serveNode(cmd, ":8080", func(ctx context.Context, n node) (err error) {
		if config.Identity, err = readIdentity(keys); err != nil {
			return err
		}
		if config.URL != "" && !genesis.IsBaseURL(config.URL) {
			return fmt.Errorf("--url must be like https://vote.example.org, not %q", config.URL)
		}
		config.Genesis, config.Listener, config.Proxy = n.genesis, n.listener, n.proxy
		config.Log, config.Metrics, config.Ready = n.log, n.metrics, n.readyAndThrifty(ctx)
		if proposal != "" {
			p, err := amending.ReadProposal(proposal, n.genesis)
			if err != nil {
				return err
			}
			go p.SubmitOnceOpen(ctx, erawatch.Config{Genesis: n.genesis, Ledgers: config.Ledgers, Log: n.log}, transport.Dialer{Proxy: n.proxy})
		}
		config.KeysDir = keys
		config.Certificate.Folder = filepath.Join(keys, "acme")
		return gateway.Run(ctx, config)
	})
}
