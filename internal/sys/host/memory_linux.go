package host

import (
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
	"syscall"
)

// Memory is the most that this process may have: the machine's, or less if a control group says so. Zero means unknown.
func Memory() uint64 {
	var machine syscall.Sysinfo_t
	syscall.Sysinfo(&machine) // fails only on bad arguments
	return withinGroups(os.DirFS("/"), uint64(machine.Totalram)*uint64(machine.Unit))
}

// withinGroups lowers a limit to those of the process's control groups, and of their parents.
func withinGroups(root fs.FS, limit uint64) uint64 {
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controller, group, _ := strings.Cut(line, ":")
		file, limits := map[string]string{"": "memory.max", "memory": "memory.limit_in_bytes"}[controller]
		for group = path.Join("/", group); limits; limits, group = group != "/", path.Dir(group) {
			text, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", controller, group, file))
			if bytes, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
				limit = min(limit, bytes)
			}
		}
	}
	return limit
}
