package deploy

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// startNginx runs nginx.conf in front of an address, changing only its paths, its addresses and how its processes run.
func startNginx(t *testing.T, upstream string) *machine {
	binary := bugtest.Tool(t, "nginx")
	s := &site{t: t, dir: t.TempDir()}
	m := &machine{site: s, kind: "nginx", host: fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256)), root: s.dir}
	s.gateways = []*machine{m}
	s.certify()
	ownFolders := "http { access_log off;"
	for _, module := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		ownFolders += fmt.Sprintf(" %s_temp_path %s;", module, m.path(module))
	}
	write(m.path("nginx.conf"), strings.NewReplacer(
		"user www-data;", "daemon off; master_process off;",
		"http {", ownFolders,
		"/run", m.root, "/etc/quorumglass", m.root, "/var/log/nginx/error.log", "stderr",
		"listen 443", "listen "+m.host+":8443", "listen [::]", "# ",
		"127.0.0.1:8080", upstream,
	).Replace(read("nginx.conf")))
	m.process = exec.Command(binary, "-c", m.path("nginx.conf"))
	m.process.Stderr, m.process.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(t, m.process.Start())
	t.Cleanup(m.kill)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if conn, err := net.Dial("tcp", m.host+":8443"); err == nil {
			conn.Close()
			return m
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// clientAt calls from an address of its own. Its timeout only catches a hang.
func (s *site) clientAt(address string, http2 bool) *http.Client {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(read(filepath.Join(s.dir, "fullchain.pem"))))
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(address)}}
	return &http.Client{Timeout: time.Minute, Transport: &http.Transport{
		DialContext: dialer.DialContext, TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: http2,
	}}
}

// behindNginx starts a network whose gateway has the runbook's header.
func behindNginx(t *testing.T, flags ...string) (*devnet.Network, *machine) {
	flags = append(flags, "--client-header", find(`(?m)^client-header = (.*)`, read("../docs/runbook.md")))
	network := devnettest.Start(t, devnet.Config{Ledgers: 1, Gateways: 1, Stakes: devnet.EqualStakes(3), Flags: func(node *devnet.Node) []string {
		if node.Kind != devnet.Gateway {
			return nil
		}
		return flags
	}})
	return network, startNginx(t, network.Gateways[0].Address)
}

func TestAClientCannotChooseItsAddressThroughNginx(t *testing.T) {
	t.Parallel()
	_, nginx := behindNginx(t, "--rate", "0.001") // one call for each client, and then none
	isLimited := func(from, claimed string) bool {
		request := must(http.NewRequest(http.MethodGet, nginx.url()+"/cast", nil))
		request.Header["X-Forwarded-For"] = []string{claimed, claimed}
		response, err := nginx.clientAt(from, true).Do(request)
		check(t, err)
		response.Body.Close()
		return response.StatusCode == http.StatusTooManyRequests
	}
	if isLimited("127.0.0.2", "192.0.2.1") {
		t.Error("a client's first call was refused")
	}
	if !isLimited("127.0.0.2", "192.0.2.2") {
		t.Error("a client escaped its limit by claiming another address")
	}
	if isLimited("127.0.0.3", "192.0.2.1") {
		t.Error("two clients count as one")
	}
}

// Each side goes on only once the other has what it sent, so a proxy that buffers hangs.
func TestNginxHoldsNothingBack(t *testing.T) {
	t.Parallel()
	for _, http2 := range []bool{false, true} {
		body, upload := io.Pipe()
		heard := make(chan struct{})
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Body.Read(make([]byte, 1))
			upload.Close()
			io.Copy(io.Discard, r.Body)
			fmt.Fprintln(w, "in line")
			http.NewResponseController(w).Flush()
			select {
			case <-heard:
				fmt.Fprintln(w, "receipt")
			case <-t.Context().Done():
			}
		}))
		t.Cleanup(gateway.Close)
		nginx := startNginx(t, gateway.Listener.Addr().String())
		client := nginx.clientAt("127.0.0.2", http2)
		defer time.AfterFunc(client.Timeout, func() { upload.CloseWithError(io.ErrNoProgress) }).Stop()
		go fmt.Fprint(upload, "the start of a ballot")
		response, err := client.Post(nginx.url()+"/cast", "", body)
		check(t, err)
		defer response.Body.Close()
		answer := bufio.NewReader(response.Body)
		first, err := answer.ReadString('\n')
		check(t, err)
		close(heard)
		if rest, err := io.ReadAll(answer); first+string(rest) != "in line\nreceipt\n" || (response.ProtoMajor == 2) != http2 {
			t.Errorf("over %s came %q, and then %q, %v", response.Proto, first, rest, err)
		}
	}
}

func TestAPollIsWatchedAndVotedInThroughNginx(t *testing.T) {
	t.Parallel()
	network, nginx := behindNginx(t)
	nginx.binary = devnettest.Binary(t)
	run := func(args ...string) string {
		return nginx.run(append(args, "--genesis", network.GenesisPath, "--gateway", nginx.url(), "--key", network.TreasuryPath)...)
	}
	// Voters cast where the poll's record says.
	settings := network.Genesis.Settings
	settings.Gateways = slices.Clone(settings.Gateways)
	settings.Gateways[0].URL = nginx.url()
	direct := must(client.New(client.Config{Genesis: network.Genesis, Gateways: network.GatewayURLs()}))
	check(t, direct.Amend(t.Context(), devnettest.FirstAmendment(t, network, settings)))

	run("poll", "create", "--question", "Lunch?", "--option", "Soup", "--option", "Pie", "--voters", "3", "--committee", "3", "--credentials", "passes.csv")
	run("vote", find(`(https://[^\s,"]+)`, read(nginx.path("passes.csv"))), "Pie")

	// The poll stays open, so these watches do not end.
	watch := func(url string) *connect.ServerStreamForClient[api.WatchJobsResponse] {
		ledger := apiconnect.NewLedgerServiceClient(nginx.clientAt("127.0.0.2", true), url)
		stream, err := ledger.WatchJobs(t.Context(), &api.WatchJobsRequest{Ids: []uint64{1}})
		check(t, err)
		if !stream.Receive() || len(stream.Msg().Updates) != 1 {
			t.Fatalf("a watch at %s brought no poll: %v", url, stream.Err())
		}
		return stream
	}
	watch(nginx.url())
	if watch(network.GatewayURLs()[0]).ResponseHeader().Get("X-Accel-Buffering") != "no" {
		t.Error("an nginx with its default settings would buffer a watch")
	}
}

func TestNginxDropsADomainsLargeCookies(t *testing.T) {
	t.Parallel()
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, len(r.Cookies())) }))
	t.Cleanup(gateway.Close)
	nginx := startNginx(t, gateway.Listener.Addr().String())
	for _, http2 := range []bool{false, true} {
		request := must(http.NewRequest(http.MethodGet, nginx.url()+"/vote", nil))
		for i := range 15 {
			request.AddCookie(&http.Cookie{Name: fmt.Sprint("session", i), Value: strings.Repeat("x", 4000)})
		}
		response, err := nginx.clientAt("127.0.0.2", http2).Do(request)
		check(t, err)
		defer response.Body.Close()
		if cookies, _ := io.ReadAll(response.Body); string(cookies) != "0" {
			t.Errorf("over %s came %s: %.100s", response.Proto, response.Status, cookies)
		}
	}
}
