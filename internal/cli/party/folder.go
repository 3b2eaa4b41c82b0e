package party

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/quorumglass/quorumglass/deploy"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Each kind of node has a folder of that name, and can read no other's.
const ledger, gateway, operator = "ledger", "gateway", "operator"

var kinds = []string{ledger, operator, gateway} // in the order of their admin ports

const (
	keeperKey, accountKey = "keeper.key", "account.key"
	genesisFile           = "genesis.json"
	authorityFile         = "ca.pem"
	// These are in the gateway's folder.
	namesFile, certFile, certKeyFile = "names.json", "fullchain.pem", "privkey.pem"
)

// A folder is a party's, by its absolute path.
type folder string

func folderAt(path string) (folder, error) {
	absolute, err := filepath.Abs(path)
	return folder(absolute), err
}

func (f folder) path(names ...string) string {
	return filepath.Join(string(f), filepath.Join(names...))
}
func (f folder) keys(kind string) string     { return f.path(kind, "keys") }
func (f folder) identity(kind string) string { return f.path(kind, "keys", home.IdentityFile) }

func (f folder) founder(papers string, number int, keeper genesis.Hex) ceremony.Founder {
	return ceremony.Founder{Folder: f.path(papers), Number: number, Keeper: ed25519.PublicKey(keeper), KeysDir: f.keys(ledger), DataDir: f.path(ledger, "data")}
}

// A site is how a new party's machine is to serve.
type site struct {
	name, address, url       string
	bind, admin              string
	cert, certKey, authority string
}

// plainPath needs no quoting in a unit, a Compose file or a script.
var plainPath = regexp.MustCompile(`^[\w/.+-]+$`)

// check finds now what would otherwise show only once the network had been founded.
func (s site) check(f folder) error {
	admin, err := netip.ParseAddrPort(s.admin)
	if err != nil || admin.Port() == 0 || admin.Port() > 1<<16-3 {
		return command.Usagef("--admin is %q; want an IP address and a port, such as 127.0.0.1:9400", s.admin)
	}
	if s.bind != "" && net.ParseIP(s.bind) == nil {
		return command.Usagef("--bind is %q, and not an IP address", s.bind)
	}
	if !plainPath.MatchString(string(f)) {
		return command.Usagef("the path %q may have only letters, digits and / . _ + -, since it goes into units and scripts", f)
	}
	if entries, err := os.ReadDir(string(f)); len(entries) > 0 {
		return command.Usagef("%s is not empty; a new party needs a folder of its own", f)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if s.authority != "" {
		if text, err := os.ReadFile(s.authority); err != nil || !x509.NewCertPool().AppendCertsFromPEM(text) {
			return command.Usagef("--tls-ca: %w", cmp.Or(err, errors.New("it has no certificate")))
		}
	}
	return s.checkCertificate()
}

func (s site) checkCertificate() error {
	u, err := url.Parse(s.url)
	switch hasFiles := s.cert != "" || s.certKey != ""; {
	case err != nil || !genesis.IsBaseURL(s.url) || u.Path != "":
		return command.Usagef("--url is %q; want one like https://a.example.org", s.url)
	case u.Scheme == "http" && hasFiles:
		return command.Usagef("a certificate needs a --url that begins with https://")
	case hasFiles:
		pair, err := tls.LoadX509KeyPair(s.cert, s.certKey)
		if err == nil {
			err = pair.Leaf.VerifyHostname(u.Hostname())
		}
		if err != nil {
			return command.Usagef("--tls-cert and --tls-key: %w", err)
		}
	case u.Scheme == "https" && (net.ParseIP(u.Hostname()) != nil || cmp.Or(u.Port(), "443") != "443"):
		return command.Usagef("Let's Encrypt needs a host name and port 443; for %s give --tls-cert and --tls-key", s.url)
	}
	return nil
}

func (s site) replicaListens() string {
	_, port, _ := net.SplitHostPort(s.address) // the member has been checked
	return net.JoinHostPort(s.bind, port)
}

// create makes a party's keys, and calls join. If that fails, no network can come of the keys, and they are deleted.
func (s site) create(f folder, join func(member) error) (err error) {
	if err := s.check(f); err != nil {
		return err
	}
	if err := os.MkdirAll(string(f), 0o755); err != nil {
		return err
	}
	defer func() {
		if entries, _ := os.ReadDir(string(f)); err != nil {
			for _, entry := range entries {
				err = errors.Join(err, os.RemoveAll(f.path(entry.Name())))
			}
		}
	}()
	m := member{Party: genesis.Party{Name: s.name}, Address: s.address, URL: s.url}
	for path, public := range map[string]*genesis.Hex{
		f.identity(ledger): &m.Replica, f.identity(operator): &m.Operator, f.identity(gateway): &m.Gateway, f.path(keeperKey): &m.Keeper, f.path(accountKey): &m.Account,
	} {
		if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
			return err
		}
		key, err := keyfile.Generate(path)
		if err != nil {
			return err
		}
		*public = genesis.Hex(keyfile.Public(key))
	}
	if err := m.check(true); err != nil {
		return command.UsageError{Err: err}
	}
	// All that needs no network is written first, so that little can fail once the others have finished.
	if err := s.writeFiles(f); err != nil {
		return err
	}
	return join(m)
}

// writeFiles writes the nodes' settings, whose paths begin at the folder, and the means to run them.
func (s site) writeFiles(f folder) error {
	u, _ := url.Parse(s.url) // it has been checked, as has the admin address
	first, admins := netip.MustParseAddrPort(s.admin), map[string]string{}
	for i, kind := range kinds {
		admins[kind] = net.JoinHostPort(first.Addr().String(), strconv.Itoa(int(first.Port())+i))
	}
	files, err := deploy.Party{Folder: string(f), User: fmt.Sprintf("%d:%d", os.Getuid(), os.Getgid()), Admins: admins, HasAuthority: s.authority != ""}.Files()
	if err != nil {
		return err
	}
	serving := "listen = " + net.JoinHostPort(s.bind, cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme])) + "\n"
	if s.cert != "" {
		serving += fmt.Sprintf("tls-cert = gateway/%s\ntls-key = gateway/%s\n", certFile, certKeyFile)
	} else if u.Scheme == "https" {
		serving += "acme-host = " + u.Hostname() + "\n"
	}
	for kind, more := range map[string]string{
		ledger:   "data = ledger/data\nlisten = " + s.replicaListens() + "\n",
		operator: "data = operator/data\n" + stakeLine(genesis.Recommended().MinStake),
		gateway:  serving,
	} {
		files[kind+".conf"] = fmt.Sprintf("genesis = %s\nkeys = %s/keys\nadmin = %s\n%s", genesisFile, kind, admins[kind], more)
	}
	for name, from := range map[string]string{"gateway/" + certFile: s.cert, "gateway/" + certKeyFile: s.certKey, authorityFile: s.authority} {
		if from == "" {
			continue
		}
		text, err := os.ReadFile(from)
		if err != nil {
			return err
		}
		files[name] = string(text)
	}
	for name, text := range files {
		var perm fs.FileMode = 0o644
		if strings.HasPrefix(name, gateway+"/") {
			perm = 0o600
		}
		if err := cmp.Or(os.MkdirAll(filepath.Dir(f.path(name)), 0o755), durable.WriteFile(f.path(name), []byte(text), perm)); err != nil {
			return err
		}
	}
	return nil
}

// setStake has the operator stake the least that a running network takes, if that is more than a new one's.
func (f folder) setStake(least uint64) error {
	settings, err := os.ReadFile(f.path("operator.conf"))
	if err != nil {
		return err
	}
	usual := genesis.Recommended().MinStake
	raised := strings.Replace(string(settings), stakeLine(usual), stakeLine(max(least, usual)), 1)
	return durable.WriteFile(f.path("operator.conf"), []byte(raised), 0o644)
}

func stakeLine(stake uint64) string { return fmt.Sprintf("stake = %d\n", stake) }

// submitNames has the gateway put the names in force, which takes no further command.
func (f folder) submitNames(d founded) error {
	settings, err := os.ReadFile(f.path("gateway.conf"))
	if err := cmp.Or(err, d.names.Write(f.path(gateway, namesFile))); err != nil {
		return err
	}
	return durable.WriteFile(f.path("gateway.conf"), fmt.Appendf(settings, "submit = gateway/%s\n", namesFile), 0o644)
}

// writeNetwork writes the genesis file, and the settings for this party's organisers.
func (f folder) writeNetwork(g *genesis.Genesis, gateways []genesis.Gateway) error {
	settings := fmt.Sprintf("genesis = %s\nkey = %s\n", f.path(genesisFile), f.path(accountKey))
	for _, gateway := range gateways {
		settings += "gateway = " + gateway.URL + "\n"
	}
	return cmp.Or(durable.WriteFile(f.path(genesisFile), g.Marshal(), 0o644), durable.WriteFile(f.path("client.conf"), []byte(settings), 0o644))
}

// open returns the genesis of a folder that a founding or a replacement has written.
func open(path string) (folder, *genesis.Genesis, error) {
	f, err := folderAt(path)
	if err != nil {
		return f, nil, err
	}
	g, err := genesis.Load(f.path(genesisFile))
	if home.Exists(f.path(authorityFile)) { // for this process, and for any nodes that it starts
		os.Setenv("SSL_CERT_FILE", f.path(authorityFile))
	}
	return f, g, command.WithHint(err, `name the folder that "quorumglass party found", "join" or "replace" wrote`)
}
