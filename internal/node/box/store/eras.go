package store

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const erasFile = "eras.json"

// Eras is where a box's folder keeps the records of the network's eras. It needs no open [Store].
type Eras struct {
	FS  vfs.FS
	Dir string
}

func (e Eras) Load() ([]byte, error) {
	file, err := e.FS.Open(e.FS.PathJoin(e.Dir, erasFile))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func (e Eras) Save(data []byte) error {
	return errors.Join(makeDir(e.FS, e.Dir), replaceFile(e.FS, e.FS.PathJoin(e.Dir, erasFile), data), syncDir(e.FS, e.Dir))
}

// spared returns what keeps a ballot of a poll from before the last loss, whatever the log now says of it:
// it may be all that shows what was lost. No gateway is charged for it. Later polls are numbered from the loss's time.
func (s *Store) spared(job uint64) (p promise, ok bool) {
	if lossMs := s.cfg.Stamp.LossMs; lossMs > 0 && job <= uint64(lossMs) {
		return promise{ExpiresMs: lossMs + s.cfg.RetentionMs}, true
	}
	return p, false
}
