package restored

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

const (
	// noteName is in each folder. It holds the origin of that folder's tracer, or copyNote.
	noteName = "ORIGIN"
	copyNote = "a copy\n"
)

// An origin is what the file system knows of a file, and no copy keeps. A missing file has the zero origin.
type origin struct {
	birth            string
	written, changed time.Time
	unique           bool // no later file has the same birth
}

// unknown is the origin of a file that may be there, and so may be a copy.
var unknown = origin{birth: "unknown"}

// unseen is the origin of a file whose status could not be read.
func unseen(err error) origin {
	if errors.Is(err, fs.ErrNotExist) {
		return origin{}
	}
	return unknown
}

func (o origin) note() string { return fmt.Sprintln(o.birth, o.changed.UnixMicro()) }

func (o origin) datedBack() bool { return o == unknown || o.changed.After(o.written) }

// A tracer is the path of a file that is written in place with every promise, and so stands for its folder.
type tracer string

func (t tracer) beside(name string) string { return filepath.Join(filepath.Dir(string(t)), name) }

func (t tracer) notePath() string { return t.beside(noteName) }

// noted is empty for a new folder, and for one of version 3.0. A note that cannot be read may be that of a copy.
func (t tracer) noted() string {
	text, err := os.ReadFile(t.notePath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return copyNote
	}
	return string(text)
}

// textOf is only for files whose absence excuses nothing.
func textOf(path string) string {
	text, _ := os.ReadFile(path)
	return string(text)
}

func (t tracer) exists() bool { return originOf(string(t)).birth != "" }

// isCopy holds for a file that was born anew, and for one that was dated back, as copying tools do.
func (t tracer) isCopy() bool {
	noted, found := t.noted(), originOf(string(t))
	reborn := noted != "" && !strings.HasPrefix(noted, found.birth+" ")
	return reborn || (noted != found.note() && found.datedBack())
}

func (t tracer) note(text string) error {
	if text == textOf(t.notePath()) {
		return nil
	}
	return durable.WriteFile(t.notePath(), []byte(text), 0o600)
}

// adopt takes the present file for the original.
func (t tracer) adopt() error {
	if !t.isCopy() && (t.noted() != "" || !t.exists()) {
		return nil
	}
	found := originOf(string(t))
	if found == unknown {
		return fmt.Errorf("cannot read the status of %s", t)
	}
	return t.note(found.note())
}

// follow is adopt, unless the folder has been found to be a copy.
func (t tracer) follow() error {
	if t.noted() == copyNote {
		return nil
	}
	return t.adopt()
}
