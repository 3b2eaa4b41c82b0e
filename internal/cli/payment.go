package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/lockfile"
)

// A payment is a write that must not be made twice. It is saved before it is sent, in a file
// that is named for what the command asks. The same command finds the file, and sends those very bytes again.
type payment struct {
	path   string
	unlock func()
	// write is nil until one has been signed.
	write []byte
	// resumed says that an earlier run signed it.
	resumed bool
}

const paymentSuffix = ".payment"

func addPaymentFlag(flags *pflag.FlagSet, dir *string) {
	flags.StringVar(dir, "payments", "", "the `folder` in which a payment is kept until its outcome is known (default that of --key)")
}

// beginPayment waits for any other run of the same command, and finds what an earlier one left.
// What is asked must tell this payment from any other of the account.
func (s *session) beginPayment(ctx context.Context, c *client.Client, key ed25519.PrivateKey, dir string, asked ...any) (*payment, error) {
	text, err := json.Marshal(asked)
	if err != nil {
		return nil, err
	}
	dir = cmp.Or(dir, filepath.Dir(s.keyPath))
	prefix := fmt.Sprintf("unsettled-%.4x-%.4x-", c.Genesis().ID(), keyfile.Public(key))
	p := &payment{path: filepath.Join(dir, fmt.Sprintf("%s%.12x%s", prefix, sha256.Sum256(text), paymentSuffix))}
	p.unlock, err = lockfile.Lock(ctx, p.path)
	if err != nil {
		return nil, withHint(fmt.Errorf("a payment cannot be saved in %s, so none was sent: %w", dir, err), "name a folder that you can write to with --payments")
	}
	if err := p.load(c); err != nil {
		p.unlock()
		return nil, err
	}
	for _, other := range p.others(prefix) {
		s.warn("another payment of this account is not settled (%s); running its command again settles it", other)
	}
	return p, nil
}

func (p *payment) load(c *client.Client) error {
	write, err := os.ReadFile(p.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if _, _, err := c.ReadWrite(write); err != nil {
		return withHint(fmt.Errorf("%s is damaged, so it is not known whether this was paid already", p.path),
			`see with "quorumglass balance" whether it was; to pay anew, delete that file and run this command again`)
	}
	p.write, p.resumed = write, true
	return nil
}

// others lists the account's other saved payments that no running command is seeing to.
func (p *payment) others(prefix string) (paths []string) {
	dir := filepath.Dir(p.path)
	entries, _ := os.ReadDir(dir) // it is only for a warning
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if strings.HasPrefix(entry.Name(), prefix) && strings.HasSuffix(path, paymentSuffix) && !lockfile.IsHeld(path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// pay settles the saved write. Only if there is none, or the network has refused it for good, does it call sign.
// It returns the number of the poll that the write made, if any.
func (p *payment) pay(ctx context.Context, s *session, c *client.Client, sign func() ([]byte, error)) (uint64, error) {
	if p.resumed {
		poll, err := p.settle(ctx, s, c)
		if p.write != nil {
			return poll, err
		}
		p.resumed = false
	}
	write, err := sign()
	if err != nil {
		return 0, err
	}
	if err := durable.WriteFile(p.path, write, 0o600); err != nil {
		os.Remove(p.path) // it was never sent
		return 0, err
	}
	p.write = write
	return p.settle(ctx, s, c)
}

// settle forgets a write that is refused for good.
func (p *payment) settle(ctx context.Context, s *session, c *client.Client) (uint64, error) {
	ctx, cancel := s.limit(ctx)
	defer cancel()
	poll, err := c.Settle(ctx, p.write)
	switch {
	case is[*client.UnsettledError](err):
		return 0, withHint(err, "run this command again, now or later: it finds out, and does not pay twice")
	case err != nil:
		return 0, cmp.Or(p.forget(), err)
	case p.resumed && !s.json:
		s.note("An earlier run of this command had begun this, and it is paid only once.")
	}
	return poll, nil
}

// forget comes once the person has been told the outcome. From then on the same command pays anew.
func (p *payment) forget() error {
	if err := os.Remove(p.path); err != nil {
		return err
	}
	p.write = nil
	return durable.SyncDir(filepath.Dir(p.path))
}
