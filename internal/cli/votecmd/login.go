package votecmd

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// loginDir returns a folder that is emptied when the user logs out, or failing that when the machine restarts. Windows has none.
func loginDir() string {
	if dir := os.Getenv("XDG_RUNTIME_DIR"); dir != "" {
		return dir
	}
	return map[string]string{"linux": "/dev/shm", "darwin": os.TempDir()}[runtime.GOOS]
}

// A marksLock is a secret of one login. Marks that it has locked tell nothing without it.
type marksLock []byte

// lockedPrefix begins a file of locked marks. The first of them names the lock.
const lockedPrefix = "locked\n"

func (l marksLock) lock(mark string) string {
	mac := hmac.New(sha256.New, l)
	mac.Write([]byte(mark))
	return fmt.Sprintf("%x", mac.Sum(nil))
}

// marksLock returns this login's, which it may have to make, or nil if there can be none.
func (b *booth) marksLock() marksLock {
	if b.loginDir == "" {
		return nil
	}
	path := filepath.Join(b.loginDir, fmt.Sprint("quorumglass-marks-", os.Getuid()))
	_ = durable.CreateFile(path, []byte(rand.Text()), 0o600) // it is there already, or cannot be read either
	// In a folder that all share, another user may have put one there, which they must let this user read.
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() || (runtime.GOOS != "windows" && info.Mode().Perm() != 0o600) {
		return nil
	}
	secret, _ := os.ReadFile(path)
	return secret
}

// readMarks takes those of another login to be missing.
func (b *booth) readMarks(path string) (has func(mark string) bool, err error) {
	text, err := os.ReadFile(path)
	rest, isLocked := strings.CutPrefix(string(text), lockedPrefix)
	marks := strings.Fields(rest)
	if !isLocked {
		return func(mark string) bool { return slices.Contains(marks, mark) }, err
	}
	l := b.marksLock()
	if len(l) == 0 || !slices.Contains(marks, l.lock("")) {
		return nil, fs.ErrNotExist
	}
	return func(mark string) bool { return slices.Contains(marks, l.lock(mark)) }, nil
}

// lockMarks is for a ballot that has its verdict. It takes in the voter's earlier ballots, and deletes what it cannot lock.
func (b *booth) lockMarks() {
	if b.turn > 0 {
		os.Remove(b.noticePath()) // which shows a change's answers to whoever has the code
		_ = durable.SweepFor(b.noticePath())
	}
	_ = durable.SweepFor(b.path(".ballot")) // one that a kill left half saved has marks that were never locked
	l := b.marksLock()
	for turn := range int(b.turn) + 1 {
		data, err := os.ReadFile(b.pathOf(uint8(turn), ".ballot"))
		path := b.marksPathOf(uint8(turn), data)
		text, unread := os.ReadFile(path)
		if err != nil || unread != nil || strings.HasPrefix(string(text), lockedPrefix) {
			continue
		}
		locked := lockedPrefix + l.lock("") + "\n"
		for mark := range strings.FieldsSeq(string(text)) {
			locked += l.lock(mark) + "\n"
		}
		if len(l) > 0 && durable.WriteFile(path, []byte(locked), 0o600) == nil {
			continue
		}
		if err := os.Remove(path); err != nil {
			b.Warn("delete %s, which shows your vote to whoever also has your link: %v", path, err)
		}
	}
}
