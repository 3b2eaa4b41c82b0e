package devnet

import (
	"fmt"
	"strings"
	"testing"
)

func TestAHighFirstPortIsTakenOrExplained(t *testing.T) {
	host, _ := privateLoopback()
	if address, err := FreePorts(host, 41600)(nil); err != nil || !strings.HasPrefix(address, host+":416") {
		t.Errorf("from 41600 it gave %q, and %v", address, err)
	}
	if _, err := FreePorts(host, 70000)(nil); !strings.Contains(fmt.Sprint(err), "choose a lower") {
		t.Errorf("from 70000 it said %v", err)
	}
}
