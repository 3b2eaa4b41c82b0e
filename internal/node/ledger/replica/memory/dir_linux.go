package memory

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// Dir returns a folder that is only in memory, only this user's, and only for this boot.
func Dir() (string, error) {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // only in case a backup should take the folder along
	dir := fmt.Sprintf("/dev/shm/quorumglass-%d-%s", os.Geteuid(), strings.TrimSpace(string(boot)))
	var folder unix.Stat_t
	var system unix.Statfs_t
	if err := errors.Join(os.MkdirAll(dir, 0o700), unix.Lstat(dir, &folder), unix.Statfs(dir, &system)); err != nil {
		return "", err
	}
	if system.Type != unix.TMPFS_MAGIC || folder.Mode != unix.S_IFDIR|0o700 || int(folder.Uid) != os.Geteuid() {
		return "", fmt.Errorf("%s is not a private folder in memory", dir)
	}
	return dir, nil
}
