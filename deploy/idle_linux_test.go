package deploy

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// A node is at work once it has been busy at so many ticks in a row. On a
// crowded machine, its heartbeats alone keep it busy at one tick in three.
const ticksOfWork = 3

// An idleness adds up the time in which no node is at work. A slow processor or
// disk adds little to that, and a timeout or a sleep adds its length.
type idleness struct {
	mu      sync.Mutex
	busyFor map[int]int // ticks, by process
	total   time.Duration
}

func watchIdleness(t *testing.T) *idleness {
	i := &idleness{busyFor: map[int]int{}}
	go func() {
		for next := time.Tick(tick); t.Context().Err() == nil; <-next {
			i.look()
		}
	}()
	return i
}

func (i *idleness) include(pid int) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.busyFor[pid] = 0
}

func (i *idleness) soFar() time.Duration {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.total
}

func (i *idleness) look() {
	i.mu.Lock()
	defer i.mu.Unlock()
	longest := 0
	for pid := range i.busyFor {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
		switch {
		case len(threads) == 0:
			delete(i.busyFor, pid)
		case slices.ContainsFunc(threads, busy):
			i.busyFor[pid]++
		default:
			i.busyFor[pid] = 0
		}
		longest = max(longest, i.busyFor[pid])
	}
	if longest < ticksOfWork {
		i.total += tick
	}
}

// busy reports whether a thread is running, or waiting for a processor or the disk.
func busy(statPath string) bool {
	stat, _ := os.ReadFile(statPath) // the thread may have ended
	return bytes.Contains(stat, []byte(") R ")) || bytes.Contains(stat, []byte(") D "))
}

// computed returns the processor time that the node's own code has had since it started.
func (m *machine) computed() time.Duration {
	const userTime, unit = 11, 10 * time.Millisecond // the field's place after the name
	_, fields, _ := strings.Cut(read(fmt.Sprintf("/proc/%d/stat", m.process.Process.Pid)), ") ")
	return time.Duration(must(strconv.Atoi(strings.Fields(fields)[userTime]))) * unit
}
