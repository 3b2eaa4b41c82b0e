package pollcmd

import (
	"io"
	"os"
	"path/filepath"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/picture"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
)

// readPictures puts each picture in the place of its file's name, which counts from the folder of the poll's file.
func readPictures(p *plan.Poll, pollFile string) error {
	for _, named := range p.Pictures() {
		if named.IsData() {
			continue
		}
		path := string(*named)
		if !filepath.IsAbs(path) {
			path = filepath.Join(filepath.Dir(pollFile), path)
		}
		file, err := os.Open(path)
		if err != nil {
			return command.WithHint(command.Usagef("%s: %w", pollFile, err), "a picture is a file on this computer, named from the folder that has %s", filepath.Base(pollFile))
		}
		content, err := io.ReadAll(io.LimitReader(file, picture.MaxFile+1))
		if file.Close(); err == nil {
			*named, err = picture.Shrink(content)
		}
		if err != nil {
			return command.Usagef("%s: %w", path, err)
		}
	}
	return nil
}

func checkPhrases(book organising.Phrasebook, texts []string) error {
	if err := book.CheckUsed(texts); err != nil {
		return command.WithHint(command.UsageError{Err: err}, "under each language, write a text as the poll has it, a colon, and its translation")
	}
	return nil
}

func checkElectionPhrases(e *plan.Election, d *election.Draft) error {
	texts := d.Texts()
	for _, contest := range e.Contests {
		if err := checkPhrases(contest.Poll.Translations, texts); err != nil {
			return err
		}
	}
	return nil
}
