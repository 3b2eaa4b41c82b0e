package operator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/sys/admin"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// erasFile is in the keys folder, and has the records of the network's eras.
const erasFile = "eras.json"

var errLacksRecord = errors.New("it has a key that was made after a reset of the ledger, and lacks that reset's record")

// runEras starts afresh in each era, which costs no more than a restart: all but the secrets is read from the ledger.
func runEras(ctx context.Context, config Config) error {
	eras, err := erawatch.Open(erawatch.Config{
		Genesis: config.Genesis, Ledgers: config.Ledgers, Storage: erawatch.File(filepath.Join(config.KeysDir, erasFile)), Log: config.Log,
	})
	if err != nil {
		return err
	}
	eras.Recall()
	metrics := admin.NewScope(config.Metrics)
	for config.Metrics = metrics; ; metrics.Clear() {
		present := eras.Present()
		if err := runEra(ctx, config, present); !errors.Is(err, erawatch.ErrEnded) {
			return err
		}
	}
}

func runEra(ctx context.Context, config Config, present *erawatch.Era) error {
	config.Genesis = present.Network
	n, err := open(config, present)
	if err != nil {
		return err
	}
	defer n.ledger.Close()
	defer n.keys.Close()
	if config.Ready != nil {
		config.Ready(n.ready)
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, stop := present.During(ctx)
	defer stop()
	watching.Go(func() { present.AwaitEnd(ctx, n.ledger) })

	if n.lacksRecord() { // whoever has this era's keys could show it a log that it has already left
		n.log.Error("this operator waits until a replica or its genesis file gives it the record", "why", errLacksRecord)
		for present.Seek(); sleep.For(ctx, minRecheck) == nil; {
			present.Seek()
		}
		return context.Cause(ctx)
	}
	if err := n.eraseLost(); err != nil {
		return err
	}
	defer n.saveHead()
	return n.run(ctx)
}

func (n *node) lacksRecord() bool { return n.keys.LossMs() > n.era.LossMs }

// headPath differs after each loss, since the log may then contradict the head that was seen before.
func headPath(dir string, lossMs int64) string {
	if lossMs == 0 {
		return filepath.Join(dir, headFile)
	}
	return filepath.Join(dir, fmt.Sprint(headFile, "-", lossMs))
}

// eraseLost erases all that is from before the last loss. That failed every open poll, and no key from before it is drawn again.
func (n *node) eraseLost() error {
	// The loss may have freed a leaver's stake. Without its keys it would look like one that is started in order to rejoin.
	if len(n.keys.Epochs()) > 0 && n.keys.LossMs() < n.era.LossMs {
		if err := n.noteMembership(); err != nil {
			return err
		}
	}
	erased, err := n.keys.EraseBefore(n.era.LossMs)
	if erased > 0 {
		n.log.Warn("the ledger was reset; erased the secrets from before that", "files", erased)
	}
	if err != nil {
		return fmt.Errorf("erasing the secrets from before the ledger's reset: %w", err)
	}
	for _, past := range n.era.Evidence.Eras().All() {
		if past.TimeMs() < n.era.LossMs {
			os.Remove(headPath(n.config.KeysDir, past.TimeMs())) // one that stays does no harm
		}
	}
	return nil
}
