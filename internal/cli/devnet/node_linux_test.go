package devnet

import (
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
