package pollcmd

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/auditcmd"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser"
)

// readWithKey opens a locked result for its organiser, and explains the lock to anybody else.
func readWithKey(s *command.Session, c *client.Client, read func(*observing.Client) (*observing.Result, error)) (*observing.Result, error) {
	key, noKey := s.Key() // only a lock needs it
	result, err := read(&observing.Client{Client: c, Key: key})
	switch locked, isLocked := errors.AsType[*observing.LockedError](err); {
	case isLocked && noKey != nil && s.KeyPath != "":
		return nil, noKey
	case isLocked && locked.Lost:
		return nil, command.WithHint(locked, `the network dropped what opens it before it was wholly upgraded to version 3.1; you can still read an archive, with "quorumglass audit --unlock"`)
	case isLocked:
		return nil, command.WithHint(locked, `its organiser can read it with --key, and release it`)
	case err == nil && result.Private:
		s.Warn(`this result is locked, so nobody else can read or check it until "quorumglass poll release %d"`, result.Job.Id)
	}
	return result, err
}

func releaseCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "release POLL",
		Short: "Make a locked result public, for good",
		Long: `Save an archive of a locked poll, and then make its result public, for good. It needs
the --key that created the poll. It is free, and safe to run again. After the network's
retention there is nothing to save: name your archive with --output, and it gets the release.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: command.CompletePolls,
	}
	cmd.Flags().StringVarP(&path, "output", "o", "", "the archive's `file` (default poll-N-locked.zip)")
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) error {
		id, err := command.ParsePoll(args[0])
		if err != nil {
			return err
		}
		key, err := s.Key()
		if err != nil {
			return err
		}
		c, err := s.Connect()
		if err != nil {
			return err
		}
		archive, err := Release(ctx, s, c, key, id, path)
		if err != nil {
			return err
		}
		return s.Print(releasedView{id, archive})
	})
}

// Release saves an archive first, at path or else under the poll's number, and returns its name. It saves none after the retention.
func Release(ctx context.Context, s *command.Session, c *client.Client, key ed25519.PrivateKey, id uint64, path string) (archive string, _ error) {
	checking, cancel := s.Limit(ctx)
	defer cancel()
	job, err := organising.New(c).CheckReleasable(checking, key, id)
	if err != nil {
		return "", err
	}
	if !client.Outlived(c.Genesis(), job) { // or else there is nothing left to save
		archive = cmp.Or(path, fmt.Sprintf("poll-%d-locked.zip", id))
		if err := keepArchive(ctx, s, c, key, job, archive); err != nil {
			return "", err
		}
	}
	releasing, cancel := s.LimitStall(ctx)
	defer cancel()
	if err := organising.New(c).Release(releasing, key, id); err != nil {
		return "", err
	}
	if archive == "" && path != "" && command.CheckAbsent(path) != nil {
		if err := keepArchive(ctx, s, c, key, job, path); err != nil {
			return "", command.WithHint(err, "the result is released all the same")
		}
		if err := organiser.AddRelease(ctx, c, path); err != nil {
			return "", command.WithHint(err, "the result is released, and %s is unchanged", path)
		}
		s.Note("%s now has the release.", path)
	} else if archive == "" && path != "" {
		s.Warn("no archive has the release: %s is not there, and it is too late to save one", path)
	}
	return archive, nil
}

// keepArchive saves the ballots and proofs, which may be near the end of their retention. An earlier run's file will do, if it opens.
func keepArchive(ctx context.Context, s *command.Session, c *client.Client, key ed25519.PrivateKey, job *api.Job, path string) error {
	if command.CheckAbsent(path) == nil {
		unavailable, err := auditcmd.Export(ctx, s, c, job.GetId(), path)
		if len(unavailable) > 0 {
			s.Warn("%s lacks %s, which could not be had", path, display.Count(len(unavailable), "part"))
		}
		return err
	}
	saved, err := auditcmd.AuditArchive(ctx, s, path, audit.Options{Depth: audit.Quick, Organiser: key})
	if err != nil || !bytes.Equal(saved.Job.GetRequested().GetDigest(), job.GetRequested().GetDigest()) {
		return command.Usagef("%s is there already, and is no archive of poll %d; name another file with --output", path, job.GetId())
	}
	if !slices.ContainsFunc(saved.Checks, func(check audit.Check) bool { return check.Name == "result" && check.Verdict == audit.OK }) {
		return command.Usagef("%s is there already, but the result cannot be read from it; name another file with --output", path)
	}
	return nil
}

type releasedView struct {
	Poll    uint64 `json:"released"`
	Archive string `json:"archive,omitempty"`
}

func (v releasedView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "The result of poll %d is released. Anybody can now read and check it.\n", v.Poll)
	if v.Archive != "" {
		fmt.Fprintf(w, "%s was saved first. For an archive that has the release: quorumglass export %d\n", v.Archive, v.Poll)
	}
}
