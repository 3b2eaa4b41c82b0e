package usage

import (
	"os"

	"golang.org/x/sys/unix"
)

// ownCores returns the cores that this process may run on.
func ownCores() (cores []int) {
	var set unix.CPUSet
	unix.SchedGetaffinity(os.Getpid(), &set) // fails only beyond 1,024 cores, and then there are none
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func setCores(thread int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(thread, &set)
}
