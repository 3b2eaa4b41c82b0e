package usage

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// These read Linux's accounts of processes. Each gives zero for a process that
// has gone, and on a system that keeps no such account.

// cpuTime reads a process's CPU clock. The ticks in /proc are too coarse for
// thousands of processes that each use a few milliseconds.
func cpuTime(pid int) time.Duration { return readClock(pid, schedulerClock) }

// Linux has three CPU clocks for a process. The first two count whole ticks, in and out of the kernel and only out of it.
const tickClock, userClock, schedulerClock = 0, 1, 2

func readClock(pid, clock int) time.Duration {
	var t unix.Timespec
	if pid == 0 || unix.ClockGettime(int32(^pid<<3|clock), &t) != nil {
		return 0
	}
	return time.Duration(t.Nano())
}

// labelled reads the numbers in a file of "label: number" lines.
func labelled(path string) map[string]uint64 {
	text, _ := os.ReadFile(path)
	numbers := map[string]uint64{}
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) >= 2 {
			numbers[strings.TrimSuffix(fields[0], ":")], _ = strconv.ParseUint(fields[1], 10, 64)
		}
	}
	return numbers
}

type traffic struct{ read, written, disk uint64 }

func trafficOf(pid int) traffic {
	io := labelled(fmt.Sprintf("/proc/%d/io", pid))
	return traffic{io["rchar"], io["wchar"], io["write_bytes"]}
}

func (t traffic) plus(u traffic) traffic {
	return traffic{t.read + u.read, t.written + u.written, t.disk + u.disk}
}

// ResidentSize returns the memory of a process in bytes, or zero if it has gone.
func ResidentSize(pid int) uint64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	fields := strings.Fields(string(text))
	if len(fields) < 2 {
		return 0
	}
	pages, _ := strconv.ParseUint(fields[1], 10, 64)
	return pages * uint64(os.Getpagesize())
}

// proportionalSize walks the process's page tables, so it is not for every sample.
func proportionalSize(pid int) uint64 {
	return labelled(fmt.Sprintf("/proc/%d/smaps_rollup", pid))["Pss"] << 10
}

// bytesSent is what all of the machine's interfaces have sent, loopback included.
func bytesSent() (total uint64) {
	const transmitColumn = 8
	text, _ := os.ReadFile("/proc/net/dev")
	for line := range strings.Lines(string(text)) {
		_, counters, _ := strings.Cut(line, ":")
		if fields := strings.Fields(counters); len(fields) > transmitColumn {
			sent, _ := strconv.ParseUint(fields[transmitColumn], 10, 64)
			total += sent
		}
	}
	return total
}

// FolderSize returns the bytes in all the files under dir.
func FolderSize(dir string) (total uint64) {
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				total += uint64(info.Size())
			}
		}
		return nil
	})
	return total
}

// FreeMemory returns the bytes of memory that programs could still take.
func FreeMemory() uint64 { return labelled("/proc/meminfo")["MemAvailable"] << 10 }

// FreeDisk returns the bytes that can still be written under dir.
func FreeDisk(dir string) (uint64, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(dir, &stat)
	return stat.Bavail * uint64(stat.Bsize), err
}
