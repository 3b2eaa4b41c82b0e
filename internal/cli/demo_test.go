package cli

import (
	"testing"
	"time"
)

func TestTheDemoGivesASlowMachineMoreTime(t *testing.T) {
	for start, want := range map[time.Duration]time.Duration{
		time.Second:      12 * time.Second,
		16 * time.Second: 96 * time.Second,
		time.Hour:        5 * time.Minute,
	} {
		if got := demoVoting(start); got != want {
			t.Errorf("after a start of %v the poll is open for %v, want %v", start, got, want)
		}
	}
}
