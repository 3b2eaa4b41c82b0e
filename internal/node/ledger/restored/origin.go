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

// unknown is the origin of a file that may be there.
var unknown = origin{birth: "unknown"}

// unseen is the origin of a file whose status could not be read.
func unseen(err error) origin {
	if errors.Is(err, fs.ErrNotExist) {
		return origin{}
	}
	return unknown
}

func (o origin) note() string { return fmt.Sprintln(o.birth, o.changed.UnixMicro()) }

func (o origin) datedBack() bool { return o.changed.After(o.written) }

// A tracer is the path of a file that is written in place with every promise, and so stands for its folder.
type tracer string

func (t tracer) beside(name string) string { return filepath.Join(filepath.Dir(string(t)), name) }

func (t tracer) notePath() string { return t.beside(noteName) }

// noted is empty for a new folder, and for one of version 3.0.
func (t tracer) noted() (string, error) {
	text, err := os.ReadFile(t.notePath())
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(text), err
}

func (t tracer) origin() (origin, error) {
	found := originOf(string(t))
	if found == unknown {
		return found, fmt.Errorf("cannot read the status of %s", t)
	}
	return found, nil
}

// textOf is only for files whose absence excuses nothing.
func textOf(path string) string {
	text, _ := os.ReadFile(path)
	return string(text)
}

func (t tracer) exists() bool { return originOf(string(t)).birth != "" }

// isCopy holds for a file that was born anew, and for one that was dated back, as copying tools do.
// It is true beside an error too, since the file may then be one.
func (t tracer) isCopy() (bool, error) {
	noted, unread := t.noted()
	found, err := t.origin()
	if err := errors.Join(unread, err); err != nil {
		return true, err
	}
	reborn := noted != "" && !strings.HasPrefix(noted, found.birth+" ")
	return reborn || (noted != found.note() && found.datedBack()), nil
}

func (t tracer) note(text string) error {
	if text == textOf(t.notePath()) {
		return nil
	}
	return durable.WriteFile(t.notePath(), []byte(text), 0o600)
}

// adopt takes the present file for the original.
func (t tracer) adopt() error {
	found, err := t.origin()
	if err != nil {
		return err
	}
	isCopy, _ := t.isCopy() // a note that cannot be read is replaced
	if !isCopy && (textOf(t.notePath()) != "" || found.birth == "") {
		return nil
	}
	return t.note(found.note())
}

// follow is adopt, unless the folder has been found to be a copy, or may have been.
func (t tracer) follow() error {
	if noted, err := t.noted(); err != nil || noted == copyNote {
		return nil
	}
	return t.adopt()
}
