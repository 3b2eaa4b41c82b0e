package paying

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

const claimSuffix = ".claim"

// claimReference refuses a reference under which something else was paid. The same command asks for something else
// once a file that it reads has changed. So a claim, which is named for the reference alone, holds the name of its payment.
func (p *Payment) claimReference(ctx context.Context, s *command.Session, c *client.Client, prefix, name string, kind any, flags Flags) (unlock func(), err error) {
	claim := &Payment{dirs: p.dirs}
	digest := sha256.Sum256(flags.whole(kind))
	if err := claim.lock(ctx, fmt.Sprintf("%s%.12x%s", prefix, digest, claimSuffix)); err != nil {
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
		claim.Unlock()
		return nil, err
	}
	return claim.Unlock, nil
}

func (p *Payment) checkNeverMade(ctx context.Context, s *command.Session, c *client.Client, name, reference string) error {
	refuse := func(_ context.Context, saved *Payment, id uint64) error {
		write, _, _ := c.ReadWrite(saved.Write) // it has just been settled
		return errPaidForOther(reference, write, id)
	}
	for _, dir := range p.dirs {
		path := filepath.Join(dir, name)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if filepath.Ext(name) == launchSuffix {
			return checkNeverLaunched(path, reference)
		}
		if err := withMadePayment(ctx, s, c, path, func(*api.Write) bool { return true }, refuse); err != nil {
			return err
		}
	}
	return nil
}

func errPaidForOther(reference string, write *api.Write, id uint64) error {
	return command.WithHint(command.Usagef("the reference %q has paid for %s, and this command or its files ask for something else, so it has paid nothing", reference, describePaid(write, id)),
		"to finish that, run the command with its flags and files as they were; to pay for this too, give another --reference")
}

// unclaimed lists the payments whose references are not known, since version 3.0 wrote no claims.
func (p *Payment) unclaimed() ([]string, error) {
	paths, err := p.files(p.keptPrefix, paymentSuffix)
	if err != nil {
		return nil, err
	}
	claims, err := p.files(p.keptPrefix, claimSuffix) // in this order, since a claim is written before its payment
	isClaimed := map[string]bool{}
	for _, path := range claims {
		holder, _ := os.ReadFile(path) // without it, one more payment is looked at
		isClaimed[string(holder)] = true
	}
	return slices.DeleteFunc(paths, func(path string) bool { return isClaimed[filepath.Base(path)] }), err
}

// CheckNoUnclaimedPoll refuses to ask what an open poll asks, if this reference may have paid for that one.
func (p *Payment) CheckNoUnclaimedPoll(ctx context.Context, s *command.Session, c *client.Client, spec *api.JobSpec) error {
	if !p.Kept {
		return nil
	}
	asked := func(of *api.JobSpec) *api.JobSpec {
		return &api.JobSpec{Title: of.GetTitle(), Questions: of.GetQuestions(), Roll: of.GetRoll()}
	}
	asksTheSame := func(w *api.Write) bool {
		_, latest := w.GetRequest().CloseRange()
		return latest > time.Now().UnixMilli() && proto.Equal(asked(w.GetRequest()), asked(spec))
	}
	unclaimed, err := p.unclaimed()
	if err != nil {
		return err
	}
	for _, path := range unclaimed {
		err := withMadePayment(ctx, s, c, path, asksTheSame, func(ctx context.Context, _ *Payment, poll uint64) error {
			job, err := c.Job(ctx, poll)
			if err != nil || job.GetStage() > api.Stage_STAGE_VOTING {
				return err
			}
			return command.WithHint(command.Usagef("poll %d is open, asks the same, and may have been paid for under this reference, so this command has paid nothing", poll),
				"run that poll's command again with its flags and files as they were, which pays nothing and tells its reference; or, to have both polls, name an empty folder with --payments")
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckNoUnclaimedRoll is checkNoUnclaimedPoll for a standing roll. isOther reports whether one is plainly not this command's.
func (p *Payment) CheckNoUnclaimedRoll(ctx context.Context, s *command.Session, c *client.Client, isOther func(ctx context.Context, roll uint64) bool) error {
	if !p.Kept {
		return nil
	}
	unclaimed, err := p.unclaimed()
	if err != nil {
		return err
	}
	for _, path := range unclaimed {
		err := withMadePayment(ctx, s, c, path, makesRoll, func(ctx context.Context, _ *Payment, roll uint64) error {
			if isOther(ctx, roll) {
				return nil
			}
			return command.WithHint(command.Usagef("roll %d may have these members, and may have been paid for under this reference, so this command has paid nothing", roll),
				`change that roll with "roll update %d"; to have both, first run its command again with the file as it was, which pays nothing and tells its reference, or else delete %s`, roll, path)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func makesRoll(w *api.Write) bool { return w.GetMakeRoll() != nil }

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
