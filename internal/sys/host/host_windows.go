package host

import (
	"errors"
	"os"
	"time"
)

// ErrNoNodes is what only a node would meet.
var ErrNoNodes = errors.New("nodes do not run on Windows; use Linux, or WSL")

func CPUTime() time.Duration           { return 0 }
func FreeBytes(string) (uint64, error) { return 0, ErrNoNodes }
func TryLock(*os.File) error           { return ErrNoNodes }
