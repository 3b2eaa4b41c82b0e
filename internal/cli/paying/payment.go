// Package paying keeps a command's payment in a file, so that [payment.Once] pays once however often the command is run.
package paying

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/payment"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/lockfile"
)

// A Payment is a write that must not be made twice. It is saved before it is sent, in a file
// that is named for what the command asks. The same command finds the file, and sends those very bytes again.
type Payment struct {
	path   string
	Unlock func()
	// The account's saved payments are in these folders, and their names begin with prefix, or keptPrefix if they have a reference.
	dirs               []string
	prefix, keptPrefix string
	// Write is nil until one has been signed.
	Write []byte
	// Resumed says that an earlier run signed it.
	Resumed bool
	// Kept says that it has a reference, and so stays saved for good.
	Kept bool

	reference string
	// named is the nonce that its reference gives.
	named client.Nonce
}

const paymentSuffix = ".payment"

type Flags struct {
	dir, reference string
	// About is the payee or the poll, if there is one. Each has references of its own, so that "may" can pay all the staff.
	About any
}

// Reference is empty if none was given.
func (f *Flags) Reference() string { return f.reference }

func (f *Flags) Add(flags *pflag.FlagSet) {
	flags.StringVar(&f.dir, "payments", "", "the `folder` in which a payment is kept until its outcome is known (default that of --key, or else your own settings folder)")
	// Pays once whenever the command is killed, even in its last instant. Off, because only the caller can tell a second run
	// from a second payment. Give one in any script that tries again by itself (journal/bugs/paid-twice-after-the-report.md).
	flags.StringVar(&f.reference, "reference", "", "a `name` for this payment, such as an invoice's number; the command never pays again under that name")
}

// whole tells a reference from the same word for another kind of payment, or another payee.
func (f *Flags) whole(kind any) []byte {
	return fmt.Appendf(nil, "%v %v %q", kind, f.About, f.reference)
}

// Begin waits for any other run of the same command, and finds what an earlier one left.
// What is asked begins with its kind, and must tell this payment from any other of the account.
func Begin(ctx context.Context, s *command.Session, c *client.Client, key ed25519.PrivateKey, flags Flags, asked ...any) (*Payment, error) {
	p, err := begin(ctx, s, c, key, flags, paymentSuffix, asked)
	if err != nil {
		return nil, err
	}
	if err := p.load(c); err != nil {
		p.Unlock()
		return nil, err
	}
	return p, nil
}

// begin finds and locks the file, and does not read it.
func begin(ctx context.Context, s *command.Session, c *client.Client, key ed25519.PrivateKey, flags Flags, suffix string, asked []any) (*Payment, error) {
	if flags.reference != "" {
		asked = append(asked, flags.reference)
	}
	text, err := json.Marshal(asked)
	if err != nil {
		return nil, err
	}
	account := fmt.Sprintf("%.4x-%.4x-", c.Genesis().ID(), keyfile.Public(key))
	p := &Payment{dirs: paymentDirs(s, flags.dir), prefix: "unsettled-" + account, keptPrefix: "reference-" + account, Kept: flags.reference != ""}
	prefix := p.prefix
	if p.Kept {
		prefix = p.keptPrefix
	}
	name, release := fmt.Sprintf("%s%.12x%s", prefix, sha256.Sum256(text), suffix), func() {}
	if p.Kept {
		p.reference, p.named = flags.reference, nonceOf(c, key, flags.whole(asked[0]), text)
		if release, err = p.claimReference(ctx, s, c, prefix, name, asked[0], flags); err != nil {
			return nil, err
		}
	}
	if err := p.lock(ctx, name); err != nil {
		release()
		return nil, explainUnsaved(err)
	}
	unlock := p.Unlock
	p.Unlock = sync.OnceFunc(func() {
		unlock()
		release()
	})
	return p, nil
}

func explainUnsaved(err error) error {
	return command.WithHint(fmt.Errorf("a payment cannot be saved, so none was sent: %w", err), "name a folder that you can write to with --payments")
}

// paymentDirs returns where a payment may be kept, best first. A key may lie in a folder that cannot be written, or come through a pipe.
func paymentDirs(s *command.Session, named string) (dirs []string) {
	if named != "" {
		return []string{named}
	}
	keyPath, _ := filepath.EvalSymlinks(s.KeyPath) // if this fails, so does Stat
	if info, err := os.Stat(keyPath); err == nil && info.Mode().IsRegular() {
		dirs = append(dirs, filepath.Dir(keyPath))
	}
	if settings, err := os.UserConfigDir(); err == nil {
		dirs = append(dirs, filepath.Join(settings, "quorumglass", "payments"))
	}
	return dirs
}

// lock takes the file of this name in the folder that has one, or else in the first that can be written.
func (p *Payment) lock(ctx context.Context, name string) error {
	dirs := p.dirs
	for _, dir := range p.dirs {
		if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
			dirs = []string{dir}
		} else if command.IsMisread(err) {
			return err
		}
	}
	err := errors.New("the key is in no folder")
	for _, dir := range dirs {
		p.path = filepath.Join(dir, name)
		err = durable.MkdirAll(dir)
		if err == nil {
			p.Unlock, err = lockfile.Lock(ctx, p.path)
		}
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return err
}

func (p *Payment) load(c *client.Client) error {
	write, err := os.ReadFile(p.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if _, _, err := c.ReadWrite(write); err != nil {
		return command.WithHint(fmt.Errorf("%s is damaged, so it is not known whether this was paid already", p.path),
			`see with "quorumglass balance" whether it was; to pay anew, delete that file and run this command again`)
	}
	p.Write, p.Resumed = write, true
	return nil
}

// others lists the account's other saved payments that no running command is seeing to.
func (p *Payment) others() ([]string, error) {
	paths, err := p.files(p.prefix, paymentSuffix)
	return slices.DeleteFunc(paths, lockfile.IsHeld), err
}

func (p *Payment) files(prefix, suffix string) (paths []string, _ error) {
	for _, dir := range p.dirs {
		entries, err := os.ReadDir(dir)
		if command.IsMisread(err) {
			return nil, fmt.Errorf("earlier payments cannot be listed, so none was sent: %w", err)
		}
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), prefix) && strings.HasSuffix(entry.Name(), suffix) {
				paths = append(paths, filepath.Join(dir, entry.Name()))
			}
		}
	}
	return paths, nil
}

// CheckNoOtherPoll refuses while a poll is paid for whose command never finished. This may be that command again, with a mended roll or time.
func (p *Payment) CheckNoOtherPoll(ctx context.Context, s *command.Session, c *client.Client) error {
	others, err := p.others()
	if err != nil {
		return err
	}
	for _, path := range others {
		poll, err := unfinishedPoll(ctx, s, c, path)
		if err != nil {
			return err
		}
		if poll != 0 {
			return command.WithHint(command.Usagef(`an earlier "poll create" paid for poll %d and did not finish, so this one has paid nothing`, poll),
				`run that one again just as it was; or "quorumglass poll cancel %d", and then this one; to have both polls, delete %s`, poll, path)
		}
	}
	return nil
}

// CheckNoOtherRoll is checkNoOtherPoll for a standing roll.
func (p *Payment) CheckNoOtherRoll(ctx context.Context, s *command.Session, c *client.Client) error {
	others, err := p.others()
	if err != nil {
		return err
	}
	for _, path := range others {
		err := withMadePayment(ctx, s, c, path, makesRoll, func(_ context.Context, _ *Payment, roll uint64) error {
			return command.WithHint(command.Usagef(`an earlier "roll create" paid for roll %d and did not finish, so this one has paid nothing`, roll),
				`run that one again with the file as it was, and then "roll update %d"; to have both rolls, delete %s`, roll, path)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// unfinishedPoll settles a saved request, and returns its poll if that can still be voted in. Otherwise it forgets the request.
func unfinishedPoll(ctx context.Context, s *command.Session, c *client.Client, path string) (open uint64, err error) {
	err = withMadePayment(ctx, s, c, path, func(w *api.Write) bool { return w.GetRequest() != nil }, func(ctx context.Context, saved *Payment, poll uint64) error {
		job, err := c.Job(ctx, poll)
		if err != nil || job.GetStage() <= api.Stage_STAGE_VOTING {
			open = poll
			return err
		}
		return saved.Forget()
	})
	return open, err
}

// withMadePayment settles another command's saved payment, if it matters, and calls then if it was made. One that never will be is forgotten.
func withMadePayment(ctx context.Context, s *command.Session, c *client.Client, path string, matters func(*api.Write) bool, then func(ctx context.Context, saved *Payment, id uint64) error) error {
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	unlock, err := lockfile.Lock(ctx, path)
	if err != nil {
		return err
	}
	defer unlock()
	saved := &Payment{path: path}
	if err := saved.load(c); err != nil || saved.Write == nil {
		return err
	}
	if write, _, _ := c.ReadWrite(saved.Write); !matters(write) {
		return nil
	}
	id, err := payment.Once(ctx, note{saved}, c.Settle, nil)
	switch {
	case command.Is[*client.UnsettledError](err):
		return saved.explainUnsettled(fmt.Errorf("an earlier command's payment comes first, so this one has paid nothing: %w", err))
	case command.Is[payment.RefusedError](err):
		return nil
	case err != nil:
		return err
	}
	return then(ctx, saved, id)
}

// Pay settles the saved write. Only if there is none, or the network has refused it for good, does it call sign.
// It returns the number of the poll that the write made, if any.
func (p *Payment) Pay(ctx context.Context, s *command.Session, c *client.Client, sign func() ([]byte, error)) (uint64, error) {
	poll, err := payment.Once(ctx, note{p}, Settle(s, c), func() ([]byte, error) {
		write, err := sign()
		if err != nil {
			return nil, err
		}
		return write, p.warnOfOthers(s)
	})
	if p.Write != nil && command.Is[*client.UnsettledError](err) {
		return 0, p.explainUnsettled(err)
	}
	err = p.explainPaidBefore(c, err)
	if err == nil && p.Resumed && !s.JSON {
		s.Note("An earlier run of this command had begun this, and it is paid only once.")
	}
	return poll, err
}

// Settle gives each write the session's timeout.
func Settle(s *command.Session, c *client.Client) payment.Settle {
	return func(ctx context.Context, write []byte) (uint64, error) {
		ctx, cancel := s.Limit(ctx)
		defer cancel()
		return c.Settle(ctx, write)
	}
}

func (p *Payment) warnOfOthers(s *command.Session) error {
	others, err := p.others()
	for _, other := range others {
		s.Warn("another payment of this account is not settled (%s); running its command again settles it", other)
	}
	return err
}

// A note is a payment's file, as a [payment.Note].
type note struct{ *Payment }

func (n note) Saved() []byte { return n.Write }

func (n note) Save(write []byte) error {
	if err := durable.WriteFile(n.path, write, 0o600); err != nil {
		os.Remove(n.path) // it was never sent
		return err
	}
	n.Write = write
	return nil
}

func (n note) Found(first []byte) error {
	n.Resumed = true
	return n.Save(first)
}

func (n note) Refused(context.Context, error) (signAnew bool, err error) {
	n.Resumed = false
	return true, n.Forget()
}

// explainUnsettled also shows a way out once the write can no longer be made, in case the ledger cannot say so for good.
func (p *Payment) explainUnsettled(err error) error {
	const again = "run this command again, now or later: it finds out, and does not pay twice"
	if unsettled, ok := errors.AsType[*client.UnsettledError](err); ok && time.Now().After(unsettled.Expires) {
		return command.WithHint(err, again+`; if this lasts, and "quorumglass balance" shows that nothing was paid, delete %s`, p.path)
	}
	return command.WithHint(err, again)
}

// Conclude comes once the outcome is reported. After this process, the same command pays anew.
func (p *Payment) Conclude(ctx context.Context) error {
	if p.Kept {
		return nil
	}
	if err := command.OutlastReport(ctx); err != nil {
		return err
	}
	return command.RemoveAtExit(ctx, p.path)
}

// Forget is for a payment that was never made, or whose poll is over.
func (p *Payment) Forget() error {
	if err := os.Remove(p.path); err != nil {
		return err
	}
	p.Write = nil
	durable.SyncDir(filepath.Dir(p.path)) // an error now would have the command run again, and that would pay
	return nil
}
