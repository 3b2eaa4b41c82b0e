//go:build unix

package limit

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// A sharedLine is a proxy's connection to a gateway that gives it no turn.
type sharedLine struct {
	*testing.T
	input  *Input
	caller net.Conn
	conn   *Conn
}

func stallASharedLine(t *testing.T) sharedLine {
	input, caller, conn := connectToACrowd(t)
	input.Proxied, input.idle, input.queue.looking = true, func() bool { return false }, true
	t.Cleanup(func() { conn.Close(); input.queue.look() })
	for range trunkAfter {
		conn.noteShared()
	}
	io.WriteString(caller, "1")
	go conn.Read(make([]byte, 1))
	return sharedLine{t, input, caller, conn}
}

// wantDated waits until so many bytes have their dates.
func (l sharedLine) wantDated(size int, patience time.Duration) {
	for began := time.Now(); l.input.ahead.Load() < int64(size); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			l.Fatalf("only %d of %d bytes are dated", l.input.ahead.Load(), size)
		}
	}
}

func TestAStubIsDatedBehindAWholeWindowOfOthersUploads(t *testing.T) {
	const window = 16 << 20
	l := stallASharedLine(t)
	go l.caller.Write(make([]byte, window))
	l.wantDated(window, time.Minute)
}

// HTTP/2 would keep the stub at its sender, so no larger buffer mends this.
func TestBugAStubBehindMoreThanAWindowOfUploadsHasNoDate(t *testing.T) {
	if bugtest.Open(t, `only [1-9]\d* of \d+ bytes are dated`) {
		return
	}
	l := stallASharedLine(t)
	go l.caller.Write(make([]byte, 2*mostAheadOfMany))
	l.wantDated(2*mostAheadOfMany, 5*time.Second)
}

// With one look in a second, a stub had the date of whichever came last in that second.
func TestALineThatWaitsIsLookedAtOftenIfItCarriesManyVoters(t *testing.T) {
	l := stallASharedLine(t)
	var last time.Time
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		l.conn.mu.Lock()
		looked := l.conn.lookedAhead
		l.conn.mu.Unlock()
		if looked.After(last) && looked.Sub(last) < aheadInLine {
			return
		}
		last = looked
	}
	t.Error("no two looks were under a second apart")
}
