package casting

// The voters who have been given up are kept in a file, so that a result warns of them after a restart too.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	leaversFile      = "given-up.json"
	saveLeaversEvery = time.Second
)

type savedLeavers struct {
	// LossMs is that of the last reset that lost leaves, after which polls' numbers are used again.
	LossMs int64                `json:"loss_ms,omitempty"`
	Polls  awaited.Recollection `json:"polls"`
}

// readLeavers takes a file that cannot be read for none, since a gateway must serve all the same.
func (e *env) readLeavers() awaited.Recollection {
	if e.KeysDir == "" {
		return nil
	}
	var saved savedLeavers
	data, err := os.ReadFile(filepath.Join(e.KeysDir, leaversFile))
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		e.Log.Warn("cannot read which voters were given up, so results may not warn of them", "error", err)
	}
	if err != nil || saved.LossMs != e.lossMs {
		return nil
	}
	return saved.Polls
}

// keepLeavers saves them whenever they have changed, until ctx ends. A failure stops nothing, and is tried again.
func (p *Path) keepLeavers(ctx context.Context) {
	e, warnings := p.env, rate.Sometimes{Interval: time.Minute}
	saved, savedRevision := []byte(nil), 0
	for e.KeysDir != "" && sleep.For(ctx, saveLeaversEvery) == nil {
		if !p.knowsPolls.Load() { // it would leave out the last run's
			continue
		}
		polls, revision := p.desk.recollectionSince(savedRevision)
		if polls == nil {
			continue
		}
		data, err := json.Marshal(savedLeavers{e.lossMs, polls})
		if err == nil && !bytes.Equal(data, saved) {
			err = durable.WriteFile(filepath.Join(e.KeysDir, leaversFile), data, 0o600)
		}
		if err != nil {
			warnings.Do(func() { e.Log.Warn("cannot save which voters were given up", "error", err) })
		} else {
			saved, savedRevision = data, revision
		}
	}
}

// recollectionSince returns nil if the core is still at some revision.
func (d *desk) recollectionSince(revision int) (awaited.Recollection, int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.core.Revision() == revision {
		return nil, revision
	}
	return d.core.Recollection(), d.core.Revision()
}
