package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strconv"

	"github.com/quorumglass/quorumglass/api"
)

// These number the layouts that Export writes. Add one, here and in web/verifier,
// when an earlier verifier would take an honest archive for a faulty one.
const (
	batchesFormat = 1
	rowsFormat    = 2
	erasFormat    = 3
)

const maxFormatSize = 16

var formatLine = regexp.MustCompile(`^([1-9][0-9]*)\n$`)

func formatOf(job *api.Job) []byte {
	if hasRows(job) {
		return fmt.Appendln(nil, rowsFormat)
	}
	return fmt.Appendln(nil, batchesFormat)
}

// Format returns the number of an archive's layout, which may be later than this version can audit.
func Format(archive fs.FS) (uint64, error) {
	text, err := archiveSource{archive}.readFile(formatFile, maxFormatSize)
	if errors.Is(err, fs.ErrNotExist) {
		return batchesFormat, nil // versions 2.0 and 2.1 did not say so
	}
	if err != nil {
		return 0, err
	}
	line := formatLine.FindSubmatch(text)
	if line == nil {
		return 0, fmt.Errorf("the archive's file %q is not a line with a number", formatFile)
	}
	return strconv.ParseUint(string(line[1]), 10, 64)
}

// checkFormat comes before all else, since nothing else can be assumed of a later format.
func (a archiveSource) checkFormat() error {
	theirs, err := Format(a.FS)
	if theirs > erasFormat {
		return fmt.Errorf("the archive is in format %d, and this verifier reads only up to format %d; audit it with a later version", theirs, erasFormat)
	}
	return err
}
