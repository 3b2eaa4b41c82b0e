package ledger

import (
	"crypto/ed25519"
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

// Files in the keys folder let a replica's report show that another's is out of date.
const (
	startedFile         = "started"
	usedFloorsFile      = "used-floors"
	ownFloorsFile       = "own-floors"
	withdrawnFloorsFile = "withdrawn-floors"
)

// lastResetFile lets a replica tell gateways and operators why its log is shorter than one that they have seen.
const lastResetFile = "last-reset"

func noteReset(keysDir string) error { return writeNote(keysDir, lastResetFile, time.Now().UTC()) }

func noteStart(keysDir string) error { return writeNote(keysDir, startedFile, time.Now().UTC()) }

// appliedPlanFile has the last plan that was applied to its end.
const appliedPlanFile = "applied-plan"

type appliedPlan struct {
	Signature genesis.Hex `json:"signature"`
	Started   time.Time   `json:"started"` // what startedFile said at the time
}

func noteApplied(keysDir string, plan reset.Plan) error {
	applied := appliedPlan{Signature: plan.Signature}
	if err := readNote(keysDir, startedFile, &applied.Started); err != nil {
		return err
	}
	return writeNote(keysDir, appliedPlanFile, applied)
}

// checkNotRunOn refuses a plan that the replica has already started from. To apply it again would
// set the new database aside, in place of the one from before the reset.
func checkNotRunOn(keysDir string, plan reset.Plan) error {
	var applied appliedPlan
	var started time.Time
	if err := errors.Join(readNote(keysDir, appliedPlanFile, &applied), readNote(keysDir, startedFile, &started)); err != nil {
		return err
	}
	if slices.Equal(applied.Signature, plan.Signature) && !started.Equal(applied.Started) {
		return errors.New("this plan has been applied, and the replica has run since; start it again, or make a new plan")
	}
	return nil
}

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

// noteReport adds one of the replica's own reports, for its next start to withdraw.
func noteReport(keysDir string, report reset.Report) error {
	var own genesis.Hex
	if err := readNote(keysDir, ownFloorsFile, &own); err != nil {
		return err
	}
	own = append(own, report.Signature...)
	return writeNote(keysDir, ownFloorsFile, own[max(0, len(own)-maxWithdrawal):])
}

func addNotes(keysDir string, report *reset.Report) error {
	var withdrawn withdrawals
	if err := readNote(keysDir, withdrawnFloorsFile, &withdrawn); err != nil {
		return err
	}
	report.Withdrawn = slices.Collect(slices.Chunk(slices.Concat(withdrawn[:]...), ed25519.SignatureSize))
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
