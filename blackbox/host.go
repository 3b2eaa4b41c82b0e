//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// probe notes when this machine, and not the system, was slow: to wake a sleeper, or to sync a block.
func (w *world) probe() {
	f := must(os.Create(filepath.Join(w.root, "probe")))
	timed := func(what string, allowed int64, do func()) {
		at := now()
		do()
		if now()-at > allowed {
			w.record(func() { w.Stalls = append(w.Stalls, Stall{what, at, now() - at}) })
		}
	}
	for !w.over.Load() {
		timed("sleep", 300, func() { nap(100) })
		timed("fsync", 200, func() { f.WriteAt(make([]byte, 4096), 0); f.Sync() })
	}
}

// watchProcessors notes each stretch in which the run's processors were over 95% busy, with its work or another's. A sleeper may not notice that.
func (w *world) watchProcessors() {
	stall := -1
	for idle, all := processorTime(); !w.over.Load(); {
		at, idleBefore, allBefore := now(), idle, all
		nap(1000)
		if idle, all = processorTime(); 20*(idle-idleBefore) >= all-allBefore {
			stall = -1
			continue
		}
		w.record(func() {
			if stall < 0 {
				stall, w.Stalls = len(w.Stalls), append(w.Stalls, Stall{What: "overload", At: at})
			}
			w.Stalls[stall].Ms = now() - w.Stalls[stall].At
		})
	}
}

func processorTime() (idle, all int64) {
	var ours unix.CPUSet
	must(0, unix.SchedGetaffinity(0, &ours))
	for line := range strings.Lines(string(must(os.ReadFile("/proc/stat")))) {
		var cpu int
		var user, nice, system, free, waiting int64
		if _, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d", &cpu, &user, &nice, &system, &free, &waiting); err == nil && line[3] != ' ' && ours.IsSet(cpu) {
			idle, all = idle+free+waiting, all+user+nice+system+free+waiting
		}
	}
	return idle, all
}
