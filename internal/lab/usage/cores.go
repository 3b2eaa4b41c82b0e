package usage

import (
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// SetAside takes n of this process's cores for others to use, and keeps it and
// its later children off them until takeBack is called.
func SetAside(n int) (cores []int, takeBack func(), err error) {
	all := ownCores()
	if len(all) <= n {
		return nil, nil, fmt.Errorf("the nodes are to have %d cores to themselves, and there are %d in all", n, len(all))
	}
	// The first cores tend to take the machine's interrupts, so the lab keeps those.
	kept := len(all) - n
	return all[kept:], func() { keepTo(all) }, keepTo(all[:kept])
}

// keepTo holds every thread of this process to some cores. A new thread takes after
// the one that made it, so it goes over them until it finds none that is new.
func keepTo(cores []int) error {
	defer runtime.SetDefaultGOMAXPROCS()
	done := map[string]bool{}
	for before := -1; before < len(done); {
		before = len(done)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := setCores(id, cores); err != nil && !errors.Is(err, syscall.ESRCH) {
				return err
			}
			done[thread.Name()] = true
		}
	}
	return nil
}

// ticks is how some cores have spent their time.
type ticks struct{ all, idle, stolen, disk float64 } // idle includes disk

func ticksOf(cores []int) ticks {
	text, _ := os.ReadFile("/proc/stat")
	return parseTicks(string(text), cores)
}

func parseTicks(stat string, cores []int) (t ticks) {
	// The columns after these count guests' time, which is in the first two as well.
	const idle, waitingForDisk, stolen = 4, 5, 8
	for line := range strings.Lines(stat) {
		fields := strings.Fields(line)
		if len(fields) <= stolen {
			continue
		}
		core, err := strconv.Atoi(strings.TrimPrefix(fields[0], "cpu"))
		if err != nil || !slices.Contains(cores, core) {
			continue
		}
		for column := 1; column <= stolen; column++ {
			n, _ := strconv.ParseFloat(fields[column], 64)
			t.all += n
			switch column {
			case idle:
				t.idle += n
			case waitingForDisk:
				t.idle, t.disk = t.idle+n, t.disk+n
			case stolen:
				t.stolen += n
			}
		}
	}
	return t
}

// since returns the shares of the time since before that were not idle, and that were stolen.
func (t ticks) since(before ticks) (busy, stolen float64) {
	all := t.all - before.all
	if all <= 0 {
		return 0, 0
	}
	share := func(part float64) float64 { return math.Round(1000*part/all) / 1000 }
	return share(all - (t.idle - before.idle)), share(t.stolen - before.stolen)
}
