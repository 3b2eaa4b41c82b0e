package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
)

// format numbers the layout that Export writes. Raise it, here and in web/verifier,
// when an earlier verifier would take an honest archive for a faulty one.
const format = "1"

const maxFormatSize = 16

var formatLine = regexp.MustCompile(`^([1-9][0-9]*)\n$`)

// checkFormat comes before all else, since nothing else can be assumed of a later format.
func (a archiveSource) checkFormat() error {
	text, err := a.readFile(formatFile, maxFormatSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // versions 2.0 and 2.1 wrote format 1, and did not say so
	}
	if err != nil {
		return err
	}
	line := formatLine.FindSubmatch(text)
	if line == nil {
		return fmt.Errorf("the archive's file %q is not a line with a number", formatFile)
	}
	if theirs := string(line[1]); theirs != format {
		return fmt.Errorf("the archive is in format %s, and this verifier reads only up to format %s; audit it with a later version", theirs, format)
	}
	return nil
}
