package devnet

import (
	"os"
	"syscall"
	"testing"
	"time"
)

func TestOnlyAnExpectedCrashIsHidden(t *testing.T) {
	n := &Node{Kind: Gateway, LogPath: t.TempDir() + "/log", config: &Config{Binary: "false"}}
	run := func() {
		if err := n.Start(); err != nil {
			t.Fatal(err)
		}
		for n.Pid() != 0 {
			time.Sleep(time.Millisecond)
		}
	}
	n.ExpectCrash()
	if n.TakeCrash() != nil {
		t.Error("it crashed before it ran")
	}
	if run(); n.Crashed() != nil || n.TakeCrash() == nil {
		t.Error("the expected crash was not kept for TakeCrash")
	}
	if run(); n.Crashed() == nil {
		t.Error("the next crash was hidden too")
	}
}

func TestANodeHasItsNiceness(t *testing.T) {
	// It repeats a node's arguments for ever, and takes none of them for its own flags.
	t.Setenv("POSIXLY_CORRECT", "1")
	n := &Node{Kind: Gateway, LogPath: os.DevNull, config: &Config{Binary: "yes", Niceness: 19}}
	if err := n.Start(); err != nil {
		t.Fatal(err)
	}
	defer n.Kill()
	// The system call gives 20 less the niceness.
	if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, n.Pid()); priority != 1 {
		t.Errorf("its niceness is %d (%v)", 20-priority, err)
	}
}
