package limit

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/iotest"
)

func busyConn(input *Input) (*Conn, net.Conn) {
	near, far := net.Pipe()
	c := &Conn{Conn: near, listener: &listener{input: input}}
	c.move(NewBudget(1, 1), c.caller)
	for range trunkAfter {
		c.noteShared()
	}
	return c, far
}

func TestATrunkKeepsEveryByteInOrder(t *testing.T) {
	c, far := busyConn(NewInput(NewQueue()))
	defer c.Close()
	if c.trunk.Load() == nil {
		t.Fatal("a busy connection is no trunk")
	}
	sent := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(sent)
	go io.Copy(far, far)
	go func() {
		for rest := sent[:len(sent)-1]; len(rest) > 0; {
			size := min(len(rest), 1+rand.IntN(1<<rand.IntN(17)))
			c.Write(rest[:size])
			rest = rest[size:]
		}
		c.Write(sent[len(sent)-1:]) // which only the timer sends
	}()
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(io.MultiReader(io.LimitReader(iotest.OneByteReader(c), 50_000), c), got); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("the echo differs: %v", err)
	}
}

func TestTrunksAreFewAndGiveTheirPlacesBack(t *testing.T) {
	input := NewInput(NewQueue())
	var last *Conn
	for range mostTrunks {
		last, _ = busyConn(input)
	}
	extra, _ := busyConn(input)
	if extra.trunk.Load() != nil {
		t.Fatal("there are too many")
	}
	last.Close()
	last.Close()
	if extra.noteShared(); extra.trunk.Load() == nil || input.trunks.TryAcquire(1) {
		t.Error("one that was closed did not free just one place")
	}
}
