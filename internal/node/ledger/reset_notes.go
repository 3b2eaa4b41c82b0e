package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/reset"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// Two files in the keys folder let a replica's report show that another's is out of date.
const (
	startedFile    = "started"
	usedFloorsFile = "used-floors"
)

func noteStart(keysDir string) error { return writeNote(keysDir, startedFile, time.Now().UTC()) }

// noteUsed adds the reports of a plan that is being applied.
func noteUsed(keysDir string, plan reset.Plan) error {
	var used []genesis.Hex
	if err := readNote(keysDir, usedFloorsFile, &used); err != nil {
		return err
	}
	for _, report := range plan.Reports {
		if !slices.ContainsFunc(used, func(known genesis.Hex) bool { return slices.Equal(known, report.Signature) }) {
			used = append(used, report.Signature)
		}
	}
	return writeNote(keysDir, usedFloorsFile, used)
}

func addNotes(keysDir string, report *reset.Report) error {
	return errors.Join(readNote(keysDir, startedFile, &report.Started), readNote(keysDir, usedFloorsFile, &report.Used))
}

func writeNote(keysDir, name string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(keysDir, name), append(text, '\n'), 0o600)
}

// readNote leaves value alone if there is no such file.
func readNote(keysDir, name string, value any) error {
	path := filepath.Join(keysDir, name)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, value); err != nil {
		return fmt.Errorf("%s is damaged; delete it, and see to it that every floor is new: %w", path, err)
	}
	return nil
}
