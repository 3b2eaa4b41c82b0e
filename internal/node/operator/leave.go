package operator

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// leftFile is in the keys folder from an operator's leaving until it rejoins. Its
// unit does not start then, or the next boot would lock the stake again.
const leftFile = "left"

// leavingFile is there from when an operator learns that it has left until it has erased its secrets, and from a loss
// until it finds that it is still registered. Without secrets, nothing else would tell it from one that is started in order to rejoin.
const leavingFile = "leaving"

// rejoinedFile has the epoch of the key with which an operator last rejoined. A loss may undo that, and bring its earlier leaving back.
const rejoinedFile = "rejoined"

var errLeft = errors.New("this operator has left the network")

// hasLeft reports whether the operator's record is that of a leaver, and it was not started again in order to rejoin.
// Only then are its notes read, so that one which cannot be holds up no member.
func (m *membership) hasLeft() (bool, error) {
	if !m.me.GetLeft() {
		return false, nil
	}
	if undone, err := m.isBeforeRejoining(); err != nil || undone {
		return false, err
	}
	if held := m.keys.Epochs(); m.leaving || m.registered.Load() || (len(held) > 0 && held[0] <= m.me.Key.Epoch) {
		return true, nil
	}
	_, found, err := m.readNote(leavingFile)
	return found, err
}

// isBeforeRejoining reports whether the operator's record has an earlier key than the one with which it last rejoined.
func (m *membership) isBeforeRejoining() (bool, error) {
	text, _, err := m.readNote(rejoinedFile)
	rejoined, _ := strconv.ParseUint(text, 10, 64) // most have none
	return m.me.GetKey().GetEpoch() < rejoined, err
}

// noteLeaving may fail, and secrets are erased all the same: that matters more than a stake, and frees room.
func (n *node) noteLeaving() error {
	n.leaving = true
	if _, found, _ := n.readNote(leavingFile); found { // if in doubt it is written again
		return nil
	}
	return durable.WriteFile(filepath.Join(n.config.KeysDir, leavingFile), nil, 0o600)
}

// finishLeaving fails with errLeft once no secret remains that a job has pinned, and leftFile is on the disk.
func (m *membership) finishLeaving() error {
	if err := m.noteLeaving(); err != nil {
		return err
	}
	dir, held := m.config.KeysDir, m.keys.Epochs()
	if len(m.keys.Polls()) > 0 || (len(held) > 0 && held[0] <= m.me.Key.Epoch) {
		return nil
	}
	if err := cmp.Or(os.Rename(filepath.Join(dir, leavingFile), filepath.Join(dir, leftFile)), durable.SyncDir(dir)); err != nil {
		return err
	}
	m.log.Info("left the network; the stake is back in the account")
	return errLeft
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
