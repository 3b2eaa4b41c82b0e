package operator

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// leftFile is in the keys folder from an operator's leaving until it rejoins. Its
// unit does not start then, or the next boot would lock the stake again.
const leftFile = "left"

// leavingFile is there from when an operator learns that it has left until it has erased its secrets.
const leavingFile = "leaving"

// finishedFile names the last leaving that this operator has finished, and outlives leftFile. It is empty if
// there is none, and a loss has erased the secrets that would show that the operator was a member.
const finishedFile = "last-leaving"

var errLeft = errors.New("this operator has left the network")

// leavingName tells an operator's leavings apart, even if a loss undoes some. Epochs would not, since a loss takes them back.
func leavingName(leaver *api.Operator) string { return strconv.FormatInt(leaver.StakedUntilMs, 10) }

// hasLeft reports whether the operator's record shows a leaving that it has yet to finish. Otherwise a leaver was
// started again in order to rejoin. Only a leaver's notes are read, so that one which cannot be holds up no member.
func (m *membership) hasLeft() (bool, error) {
	if !m.me.GetLeft() {
		return false, nil
	}
	if m.leaving || m.registered.Load() || m.holdsOldKey() {
		return true, nil
	}
	if _, begun, err := m.readNote(leavingFile); begun || err != nil {
		return begun, err
	}
	finished, found, err := m.readNote(finishedFile)
	return found && finished != leavingName(m.me), err
}

// holdsOldKey reports whether the folder has a key from before the leaving. A later one was made in order to rejoin.
func (m *membership) holdsOldKey() bool {
	held := m.keys.Epochs()
	return len(held) > 0 && held[0] <= m.me.Key.Epoch
}

// noteMembership keeps a folder whose secrets a loss is about to erase from passing for a new one, which would rejoin.
func (n *node) noteMembership() error {
	if _, found, err := n.readNote(finishedFile); found || err != nil {
		return err
	}
	if err := n.writeNote(finishedFile, ""); err != nil {
		n.leaving = true // the secrets are erased all the same; if it has left, finishLeaving writes again, and reports
	}
	return nil
}

// noteLeaving may fail, and secrets are erased all the same: that matters more than a stake, and frees room.
func (n *node) noteLeaving() error {
	n.leaving = true
	if _, found, _ := n.readNote(leavingFile); found { // if in doubt it is written again
		return nil
	}
	return n.writeNote(leavingFile, "")
}

// finishLeaving fails with errLeft once no secret remains that a job has pinned, and leftFile is on the disk.
func (m *membership) finishLeaving() error {
	if err := m.noteLeaving(); err != nil {
		return err
	}
	if len(m.keys.Polls()) > 0 || m.holdsOldKey() {
		return nil
	}
	if err := m.writeNote(finishedFile, leavingName(m.me)); err != nil {
		return err
	}
	dir := m.config.KeysDir
	if err := cmp.Or(os.Rename(filepath.Join(dir, leavingFile), filepath.Join(dir, leftFile)), durable.SyncDir(dir)); err != nil {
		return err
	}
	m.log.Info("left the network; the stake is back in the account")
	return errLeft
}

func (n *node) writeNote(name, text string) error {
	return durable.WriteFile(filepath.Join(n.config.KeysDir, name), []byte(text), 0o600)
}

func (n *node) readNote(name string) (text string, found bool, _ error) {
	data, err := os.ReadFile(filepath.Join(n.config.KeysDir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return "", false, nil
	}
	return string(data), err == nil, err
}

func (m *membership) unmark(name string) {
	err := os.Remove(filepath.Join(m.config.KeysDir, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.log.Warn("this operator may not start or rejoin while that file is there", "error", err)
	}
}
