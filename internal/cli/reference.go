package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// claimReference refuses a reference under which something else was paid. The same command asks for something else
// once a file that it reads has changed. So a claim, which is named for the reference alone, holds the name of its payment.
func (p *payment) claimReference(ctx context.Context, s *session, c *client.Client, prefix, name string, kind any, flags paymentFlags) (unlock func(), err error) {
	claim := &payment{dirs: p.dirs}
	digest := sha256.Sum256(fmt.Appendf(nil, "%v %v %q", kind, flags.about, flags.reference))
	if err := claim.lock(ctx, fmt.Sprintf("%s%.12x.claim", prefix, digest)); err != nil {
		return nil, explainUnsaved(err)
	}
	holder, err := os.ReadFile(claim.path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	} else if err == nil && string(holder) != name {
		err = p.checkNeverMade(ctx, s, c, filepath.Base(string(holder)), flags.reference)
	}
	if err == nil && string(holder) != name {
		err = durable.WriteFile(claim.path, []byte(name), 0o600)
	}
	if err != nil {
		claim.unlock()
		return nil, err
	}
	return claim.unlock, nil
}

func (p *payment) checkNeverMade(ctx context.Context, s *session, c *client.Client, name, reference string) error {
	refuse := func(_ context.Context, saved *payment, id uint64) error {
		write, _, _ := c.ReadWrite(saved.write) // it has just been settled
		return withHint(usagef("the reference %q has paid for %s, and this command or its files ask for something else, so it has paid nothing", reference, describePaid(write, id)),
			"to finish that, run the command with its flags and files as they were; to pay for this too, give another --reference")
	}
	for _, dir := range p.dirs {
		path := filepath.Join(dir, name)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := withMadePayment(ctx, s, c, path, func(*api.Write) bool { return true }, refuse); err != nil {
			return err
		}
	}
	return nil
}

func describePaid(write *api.Write, id uint64) string {
	switch {
	case write.GetTransfer() != nil:
		return fmt.Sprint("a transfer of ", write.GetTransfer().GetAmount())
	case write.GetMakeRoll() != nil:
		return fmt.Sprint("roll ", id)
	case write.GetMove() != nil:
		return fmt.Sprint("an extension of poll ", id)
	}
	return fmt.Sprint("poll ", id)
}
