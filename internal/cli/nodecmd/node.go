package nodecmd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/admin"
)

// nodeFlags are the settings that every kind of node has.
type nodeFlags struct {
	genesis, listen, admin, proxy string
	logLevel, logFormat           string
}

// node is what those settings give a node.
type node struct {
	genesis  *genesis.Genesis
	listener net.Listener
	proxy    *url.URL
	log      *slog.Logger
	metrics  prometheus.Registerer
	ready    func(check func() error)
}

// serveNode makes cmd run a node until it is signalled to stop. With no address
// to listen on by default, the node has no listener.
func serveNode(cmd *cobra.Command, listen string, run func(context.Context, node) error) *cobra.Command {
	var f nodeFlags
	flags := cmd.Flags()
	flags.StringVar(&f.genesis, "genesis", "genesis.json", "the network's genesis `file`")
	if listen != "" {
		flags.StringVar(&f.listen, "listen", listen, "the `address` to serve on")
	}
	// Lets a node be watched. Off, because it opens a port that asks for no password. Turn it on, at a private
	// address, for any node in real use. Not measured, and no journal entry.
	flags.StringVar(&f.admin, "admin", "", "serve metrics, health and profiles on this private `address`")
	// Reaches peers from a network that has no direct way out. Off, because most need none. Turn it on in such a
	// network, or to cut links as the lab does. The gain was not measured (journal/lab-faults-and-load.md).
	flags.StringVar(&f.proxy, "proxy", "", proxyHelp)
	flags.StringVar(&f.logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&f.logFormat, "log-format", "text", "text or json")
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return f.serve(cmd.Context(), run) }
	return cmd
}

func (f *nodeFlags) serve(signalled context.Context, run func(context.Context, node) error) (err error) {
	var n node
	if n.log, err = f.logger(); err != nil {
		return err
	}
	slog.SetDefault(n.log)
	if n.genesis, err = genesis.Load(f.genesis); err != nil {
		return fmt.Errorf("%w; name the network's genesis file with --genesis", err)
	}
	if n.proxy, err = parseProxy(f.proxy); err != nil {
		return err
	}
	if f.listen != "" {
		n.listener, err = net.Listen("tcp", f.listen)
		if err != nil {
			return fmt.Errorf("%w; choose another address with --listen", err)
		}
		defer n.listener.Close()
	}

	ctx, stop := context.WithCancel(signalled)
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	endpoints := admin.New()
	n.metrics, n.ready = endpoints.Metrics, endpoints.SetReady
	go endpoints.Complain(ctx, n.log)
	if f.admin != "" {
		group.Go(func() error { return endpoints.Serve(ctx, f.admin) })
	}
	group.Go(func() error {
		defer stop()
		return run(ctx, n)
	})
	if err := group.Wait(); err != nil && !(errors.Is(err, context.Canceled) && signalled.Err() != nil) {
		return err
	}
	n.log.Info("stopped")
	return nil
}

func (f *nodeFlags) logger() (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(f.logLevel)); err != nil {
		return nil, fmt.Errorf("--log-level is %q, not debug, info, warn or error", f.logLevel)
	}
	options := &slog.HandlerOptions{Level: level}
	switch f.logFormat {
	case "text":
		return slog.New(slog.NewTextHandler(os.Stderr, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(os.Stderr, options)), nil
	}
	return nil, fmt.Errorf("--log-format is %q, not text or json", f.logFormat)
}

// checkAddress checks an address that will be published for others to dial.
func checkAddress(flag, address string) error {
	host, port, _ := net.SplitHostPort(address)
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil || number == 0 || host == "" || net.ParseIP(host).IsUnspecified() {
		return command.Usagef("--%s is %q; want a host and port that others can reach, such as node.example.org:7400", flag, address)
	}
	return nil
}

const proxyHelp = "make all outgoing connections through this socks5:// `URL`"

// parseProxy returns nil for no proxy.
func parseProxy(text string) (*url.URL, error) {
	if text == "" {
		return nil, nil
	}
	proxy, err := url.Parse(text)
	if err != nil || proxy.Scheme != "socks5" {
		return nil, command.Usagef("--proxy must look like socks5://[user:password@]host:port")
	}
	return proxy, nil
}
