package backup

import (
	"bytes"

	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// A history is kept under its roll's key, and outlasts a restore. But a draft that is launched twice, from a backup or by
// two copies, makes two rolls with one key. Neither may take the other's changes for its own.

// dropStrayHistories forgets that of each roll which the store had before a restore, and has no longer.
func dropStrayHistories(tx *store.Tables, before, after []*store.Poll) error {
	for _, was := range before {
		if !was.IsRoll || was.Number == 0 {
			continue
		}
		if now := withID(after, was.ID); now != nil {
			if passKey(now) == passKey(was) {
				continue
			}
			if bytes.Equal(now.Registrar, was.Registrar) { // whose own rows can no longer be told from the others
				now.Standing.HistoryFrom, now.Standing.HistoryTo = nil, nil
			}
		}
		if err := tx.History.Forget(was); err != nil {
			return err
		}
	}
	return nil
}
