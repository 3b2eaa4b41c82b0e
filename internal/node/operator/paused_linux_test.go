package operator

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

// To be paused is the utmost of being starved of processors.
func TestAProcessThatStandsStillDoesNotBlameItsDisk(t *testing.T) {
	t.Parallel()
	const inChild = "STANDS_STILL"
	if os.Getenv(inChild) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1")
		if said, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		}
		return
	}
	f := &folder{name: "keys", probe: func() error { return nil }}
	err := f.timed(func() error {
		pause := fmt.Sprintf("kill -STOP $PPID; sleep %v; kill -CONT $PPID", stuckAfter.Seconds())
		if err := exec.Command("sh", "-c", pause).Run(); err != nil {
			return err
		}
		return f.trouble()
	})
	if err != nil {
		t.Error(err)
	}
}
