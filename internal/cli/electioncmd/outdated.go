package electioncmd

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/organiser"
)

// An outdated return is kept from use in two ways. The command that outdates it renames its file, so that no folder of
// archives has it. And a command that is given a copy refuses that, if the roll's register is in the working folder.

func defaultReturn(number uint64) string {
	return filepath.Join(fmt.Sprint("election-", number), election.PaperFile)
}

// retired has the new names of outdated returns.
type retired []string

func (paths retired) writeText(w io.Writer) {
	for _, path := range paths {
		fmt.Fprintf(w, "The return that was signed before is out of date, and is now %s. Withdraw any result that has it.\n", path)
	}
}

// retireOutdated looks at some paths, and at that of the last return which was signed.
func retireOutdated(desk *organiser.PaperDesk, paths ...string) (renamed retired, _ error) {
	last, err := desk.SignedPath()
	if err != nil {
		return nil, err
	}
	for _, path := range append(paths, last) {
		file, paper, err := command.LoadPaper(path)
		if err != nil { // so no command would take it for a return
			continue
		}
		if err = desk.CheckCurrent(file, paper); errors.Is(err, organiser.ErrOutdatedPaper) {
			digest := sha256.Sum256(file)
			renamed = append(renamed, fmt.Sprintf("%s.outdated-%x", path, digest[:4]))
			err = os.Rename(path, renamed[len(renamed)-1])
		}
		if err != nil {
			return nil, err
		}
	}
	return renamed, nil
}

// checkReplaceable refuses to sign to a path that has something other than a return.
func checkReplaceable(path string) error {
	if _, _, err := command.LoadPaper(path); err == nil {
		return nil
	}
	return command.CheckAbsent(path)
}

// checkCurrent passes a return that no register here knows to be outdated.
func (p paperReturn) checkCurrent(ctx context.Context, s *command.Session, roll uint64) error {
	if p.Paper == nil {
		return nil
	}
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	err := organiser.CheckCurrentHere(ctx, roll, p.file, p.Paper)
	if errors.Is(err, organiser.ErrOutdatedPaper) {
		return command.WithHint(command.Usagef("%s: %w", p.path, err), `give the last file that "election paper" signed, or sign the count of the last list`)
	}
	return err
}
