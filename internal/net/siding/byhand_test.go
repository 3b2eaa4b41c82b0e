package siding

// A client that writes its own frames does what Go's never would.

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A byHand is such a client. The server echoes each body, and waits a minute for it.
type byHand struct {
	*http2.Framer
	*line
	// streams is how many it has been told that it may open.
	streams uint32
	answers map[uint32]string
}

func playByHand(t *testing.T, story func(*byHand)) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		l := &line{Conn: near, t: t, preface: strings.NewReader(Preface), reading: make(chan struct{}, 1), accepted: make(chan net.Conn, 1), most: 1 << 30, dates: map[string]time.Time{}}
		l.sorter = New(Rule{Path: "/stub", MaxBody: maxBody, IsMoot: func([]byte) bool { return false }}, l)
		go l.sorter.Sort(dated{near})
		server := &http.Server{Protocols: new(http.Protocols), Handler: l, ReadTimeout: time.Minute, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: ServerStreams(10)}}
		server.Protocols.SetUnencryptedHTTP2(true)
		l.accepted <- l
		go server.Serve(listener{accepted: l.accepted})
		defer server.Close()
		c := &byHand{Framer: http2.NewFramer(far, far), line: l, answers: map[uint32]string{}}
		go c.listen()
		c.WriteSettings()
		time.Sleep(time.Second)
		c.WriteSettingsAck()
		time.Sleep(time.Second)
		synctest.Wait()
		story(c)
	})
}

func (c *byHand) listen() {
	for f, err := c.ReadFrame(); err == nil; f, err = c.ReadFrame() {
		c.mu.Lock()
		switch f := f.(type) {
		case *http2.SettingsFrame:
			if streams, isSet := f.Value(http2.SettingMaxConcurrentStreams); isSet {
				c.streams = streams
			}
		case *http2.DataFrame:
			c.answers[f.StreamID] += string(f.Data())
		case *http2.RSTStreamFrame:
			c.answers[f.StreamID] += "(" + f.ErrCode.String() + ")"
		}
		c.mu.Unlock()
	}
}

func (c *byHand) begin(id uint32, path string) {
	const postByHTTP = "\x83\x86"
	c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, EndHeaders: true, BlockFragment: appendField([]byte(postByHTTP), hpack.HeaderField{Name: ":path", Value: path})})
}

func (c *byHand) end(id uint32, body string) { c.WriteData(id, true, []byte(body)) }

// atOnce has the server read none of some frames until all have been sorted.
func (c *byHand) atOnce(send func()) {
	c.reading <- struct{}{}
	c.WritePing(false, [8]byte{}) // the server was waiting for this one
	synctest.Wait()
	send()
	synctest.Wait()
	<-c.reading
	time.Sleep(time.Second)
}

func (c *byHand) want(id uint32, answer string) {
	c.t.Helper()
	time.Sleep(time.Second)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answers[id] != answer {
		c.t.Errorf("stream %d had %q, want %q", id, c.answers[id], answer)
	}
}

// fill opens uploads until so many streams are left, and returns the next stream.
func (c *byHand) fill(left uint32) (id uint32) {
	for id = 1; id/2 < c.streams-left; id += 2 {
		c.begin(id, "/cast")
	}
	time.Sleep(time.Second)
	return id
}

func TestAStubIsServedThoughItsClientThenSaysGoodbye(t *testing.T) {
	playByHand(t, func(c *byHand) {
		c.atOnce(func() {
			c.begin(1, "/stub")
			c.end(1, "whole")
			c.begin(3, "/stub")
			c.WriteGoAway(0, http2.ErrCodeNo, nil)
			c.end(3, "under way")
		})
		c.want(1, "whole")
		c.want(3, "under way")
	})
}

func TestAStubThatPassesAResetTakesNoUploadsStream(t *testing.T) {
	playByHand(t, func(c *byHand) {
		c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxBody / 2}) // so that the stub's stream stays open
		upload := c.fill(1)
		c.atOnce(func() {
			c.begin(upload, "/cast")
			c.WriteRSTStream(1, http2.ErrCodeCancel)
			c.begin(upload+2, "/stub")
			c.WriteData(upload+2, true, bytes.Repeat([]byte("x"), maxBody))
		})
		c.end(upload, "ballot")
		c.want(upload, "ballot")
	})
}

func TestAStubThatWasHungUpOnIsServedThoughAnotherHasItsStream(t *testing.T) {
	playByHand(t, func(c *byHand) {
		stub := c.fill(1)
		c.sorter.mu.Lock()
		c.sorter.passed = 0 // as just after another stub
		c.sorter.mu.Unlock()
		c.atOnce(func() {
			c.begin(stub, "/stub")
			c.end(stub, "timely")
			c.WriteRSTStream(stub, http2.ErrCodeCancel)
			c.begin(stub+2, "/cast")
		})
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.dates["timely"].IsZero() || c.streams != 10 {
			t.Errorf("with %d streams, the server has dated %v", c.streams, c.dates)
		}
	})
}

func TestAStubWhoseBodyIsSlowIsLeftToTheServer(t *testing.T) {
	playByHand(t, func(c *byHand) {
		c.begin(1, "/stub")
		c.WriteData(1, false, []byte("slow, "))
		c.begin(3, "/stub")
		c.WriteData(3, false, []byte("never"))
		time.Sleep(2 * bodyWait)
		if held := c.held.Load(); held != 0 {
			t.Errorf("the sorter holds %d bytes", held)
		}
		c.end(1, "but whole")
		c.want(1, "slow, but whole")
		time.Sleep(time.Minute)
		c.want(3, "never(NO_ERROR)")
	})
}

func TestAFalsePriorityEndsNoOtherStream(t *testing.T) {
	playByHand(t, func(c *byHand) {
		c.begin(1, "/cast")
		c.begin(3, "/cast")
		c.WritePriority(3, http2.PriorityParam{StreamDep: 3})
		c.end(1, "ballot")
		c.want(1, "ballot")
	})
}

func TestStreamsThatTheServerIgnoresAreNotKeptWithoutEnd(t *testing.T) {
	var flood bytes.Buffer
	client := http2.NewFramer(&flood, nil)
	for i := range uint32(10 * mostStreams) {
		client.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, EndStream: true, EndHeaders: true, BlockFragment: []byte("\x82")})
	}
	s := New(Rule{}, &line{most: 1 << 12})
	go s.Sort(dated{&flood})
	var err error
	for buffer := make([]byte, 100); err == nil; {
		_, _, err = s.Take(buffer)
	}
	if err == io.EOF || len(s.byServer) > 2*mostStreams {
		t.Errorf("it has kept %d streams, and ends with %v", len(s.byServer), err)
	}
}
