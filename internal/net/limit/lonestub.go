package limit

// A proxy that speaks HTTP/1.1, as nginx does, has a connection for each request. There is then nothing
// to sort within one, so its stubs wait aside in the queue. journal/stubs-wait-aside.md has the measurements.

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"slices"
	"time"
)

// beginsStub reports whether some bytes that have been read begin a stub's request in HTTP/1.1.
func (c *Conn) beginsStub(read []byte) bool {
	rule := c.listener.input.Stubs
	if rule == nil || c.isSecured {
		return false
	}
	target, isPost := bytes.CutPrefix(read, []byte("POST "))
	rest, isToPath := bytes.CutPrefix(target, []byte(rule.Path))
	return isPost && isToPath && len(rest) > 0 && (rest[0] == ' ' || rest[0] == '?')
}

// waitAside is [Conn.takeTurn] for those bytes. It reports whether the stub is to be served.
func (c *Conn) waitAside(read []byte, came time.Time) bool {
	in := c.listener.input
	// Beyond this, a proxy's stubs could take its last place, and no upload would get one.
	if in.queue.asideOf(c.caller) > c.listener.strangers.capacity()*3/4 {
		in.delays.turnAway()
		return false
	}
	c.mu.Lock()
	c.came = came
	c.mu.Unlock()
	c.reader.beginVisit()
	defer c.reader.beginTurn()
	since, turn := c.unansweredSince(came), in.join(c.caller, aside)
	if turn == nil {
		return true
	}
	defer in.aside.list(since)()
	inTurn := c.awaitTurn(func() { c.awaitAside(turn) })
	in.aside.waited(since)
	c.noteAnswered() // or the age of the rest of it would pass for a backlog of uploads
	c.mu.Lock()
	c.noteDelay(time.Since(since), inTurn)
	c.mu.Unlock()
	return !hasHungUp(c.Conn) || !c.isMoot(read)
}

// awaitAside dates the rest of the stub. Nothing follows that until it is answered, so thousands need not keep waking to look.
func (c *Conn) awaitAside(turn <-chan struct{}) {
	c.readAhead()
	select {
	case <-turn:
	case <-time.After(aheadInLine):
		c.readAhead()
		<-turn
	}
	c.readAhead()
}

// isMoot is false unless all of the stub has come.
func (c *Conn) isMoot(read []byte) bool {
	c.mu.Lock()
	read = slices.Clone(read)
	for _, rest := range c.ahead {
		read = append(read, rest.data...)
	}
	c.mu.Unlock()
	request, err := http.ReadRequest(bufio.NewReaderSize(bytes.NewReader(read), len(read)))
	if err != nil {
		return false
	}
	body, err := io.ReadAll(request.Body)
	return err == nil && c.listener.input.Stubs.IsMoot(body)
}
