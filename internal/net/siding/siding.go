// Package siding lets the other requests of an HTTP/2 connection pass its stubs.
//
// A server reads a connection in order. In a crowd, a voter who is given room then has their upload wait behind
// everybody's stubs, and meanwhile sends stubs to ever more gateways. A [Sorter] lies between the connection and the
// server. It dates each stub and sets it aside as bytes, until the server has nothing else to read. So a ballot
// follows its room at once, and its voter's other stubs, on which they then hang up, are never served at all.
//
// The server still does all of the protocol. The sorter only gives streams new numbers, since those must rise, and
// writes headers out in full, since their compression depends on their order. It needs a server with [ServerStreams].
// journal/stubs-wait-aside.md has the measurements.
package siding

import (
	"container/list"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	// passing is how many requests may pass a stub in a row, so that stubs are served however many uploads come.
	passing = 2
	// perItem is what one takes besides its bytes.
	perItem = 192
	// cameHeader has the date of a stub, in nanoseconds from the sorter's start. A client's own is left out.
	cameHeader = "quorumglass-set-aside"
	// For so many drops the server is given tollSize bytes to read, or a client could keep a sorter busy and never wait for a turn.
	tollEvery, tollSize = 16, 1 << 10
	// neverOpened is a stream's number that the server takes for closed, once it has had a higher one.
	neverOpened = 1
)

// A Rule says which requests are stubs.
type Rule struct {
	// They are POSTs to Path, with at most MaxBody bytes.
	Path    string
	MaxBody int
	// IsMoot reports whether nothing can come of a stub on which the client has hung up. It is called concurrently.
	IsMoot func(body []byte) bool
}

// Memory is what a sorter's bytes are charged to.
type Memory interface {
	// Charge adds some bytes, or gives them back.
	Charge(bytes int)
	IsFull() bool
}

// A Sorter serves one connection. [Sorter.Sort], [Sorter.Take] and [Sorter.Relabel] may each have one caller at a time.
type Sorter struct {
	rule   Rule
	memory Memory
	began  time.Time
	// Only Sort uses in, only Take uses taking and taken, and only Relabel uses out.
	in     intake
	taking item
	taken  int
	out    output

	mu sync.Mutex
	// changed is signalled when either line has gained or lost something, or err is set.
	changed sync.Cond
	// through and aside are the two lines, of *item.
	through, aside list.List
	// passed counts the requests that have been taken since the last stub.
	passed int
	// unfinished counts the stubs that await their bodies, and are in neither line.
	unfinished int
	// byClient and byServer have the streams that are not closed, by the numbers under which each side knows them.
	byClient, byServer map[uint32]*stream
	// Of the streams that the server has been given, lastServers is its own latest number, highest
	// the client's greatest, and lastReset the latest on which the client has hung up.
	lastServers, highest, lastReset uint32
	// unreturned counts the bytes of data that were dropped, and still take up the client's window.
	unreturned int
	drops      int
	err        error
}

type stream struct {
	clients, servers uint32
	// asked and answered say that each side has ended it.
	asked, answered bool
	// stub is set until the server is given it.
	stub *item
}

// An item is some frames of one stream, or one frame of the connection itself.
type item struct {
	frames frame
	stream *stream
	came   time.Time
	// The rest is for a stub. Its block of headers is framed only as it is taken.
	block, body []byte
	hungUp      bool
	// overdue runs while it is unfinished.
	overdue *time.Timer
	// place is set while it waits aside.
	place *list.Element
}

func (it *item) size() int { return perItem + len(it.frames) + len(it.block) + len(it.body) }

func (it *item) opensStream() bool { return it.stream != nil && it.stream.servers == 0 }

// New returns a sorter that awaits [Sorter.Sort].
func New(rule Rule, memory Memory) *Sorter {
	s := &Sorter{rule: rule, memory: memory, began: time.Now(), byClient: map[uint32]*stream{}, byServer: map[uint32]*stream{}, lastServers: neverOpened}
	s.changed.L = &s.mu
	return s
}

// Came returns when a request had come whole, if it was set aside.
func (s *Sorter) Came(r *http.Request) (came time.Time, wasAside bool) {
	since, err := strconv.ParseInt(r.Header.Get(cameHeader), 10, 64)
	return s.began.Add(time.Duration(since)), err == nil
}

// Dates are of the oldest bytes in each line, counting those that have just been taken. One is zero if its line is empty.
type Dates struct {
	Through, Aside time.Time
	// IsStub says which line the bytes are from, and HasMoreStubs that they are a stub's with others behind it.
	IsStub, HasMoreStubs bool
}

// Take waits for the next bytes that the server is to read. It fails only once there are none left.
func (s *Sorter) Take(buffer []byte) (n int, dates Dates, err error) {
	for len(s.taking.frames) == 0 {
		it, err := s.next()
		if err != nil {
			return 0, dates, err
		}
		s.give(it, it.hungUp && s.rule.IsMoot(it.body))
	}
	n = copy(buffer, s.taking.frames[s.taken:])
	if s.taken += n; s.taken == len(s.taking.frames) {
		s.taking.frames.recycle()
		s.taking.frames, s.taken = nil, 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	dates = Dates{Through: s.taking.came, Aside: firstDate(&s.aside)}
	if s.taking.block != nil {
		dates = Dates{Through: firstDate(&s.through), Aside: s.taking.came, IsStub: true, HasMoreStubs: s.aside.Len() > 0}
	}
	return n, dates, nil
}

func firstDate(line *list.List) time.Time {
	if first := line.Front(); first != nil {
		return first.Value.(*item).came
	}
	return time.Time{}
}

// next removes the item whose turn it is. Any later frame of a stub's stream goes through, and so follows it.
func (s *Sorter) next() (*item, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.isEmpty() {
		if s.err != nil {
			return nil, s.err
		}
		s.changed.Wait()
	}
	line := &s.through
	if first := line.Front(); first == nil || (s.aside.Len() > 0 && s.passed >= passing && first.Value.(*item).opensStream()) {
		line = &s.aside
	}
	it := line.Remove(line.Front()).(*item)
	if line == &s.aside {
		it.stream.stub = nil
	}
	s.memory.Charge(-it.size())
	s.changed.Broadcast()
	return it, nil
}

func (s *Sorter) isEmpty() bool { return s.through.Len()+s.aside.Len() == 0 }

// give makes an item the next that is read, under the server's number for its stream.
func (s *Sorter) give(it *item, isMoot bool) {
	if it.block != nil && !isMoot {
		it.frames = s.datedFrames(it)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if isMoot {
		s.drop(it.frames)
		return
	}
	st := it.stream
	if s.taking = *it; st == nil {
		return
	}
	if it.opensStream() {
		s.lastServers += 2
		st.servers, s.byServer[s.lastServers], s.highest = s.lastServers, st, max(s.highest, st.clients)
		if s.passed++; it.block != nil {
			s.passed = 0
		}
	}
	for f := it.frames; len(f) > 0; f = f.rest() {
		if f.label(st.servers); f.kind() == typeReset {
			s.lastReset = st.clients
			s.forget(st)
		}
	}
}

func (s *Sorter) forget(st *stream) {
	delete(s.byClient, st.clients)
	delete(s.byServer, st.servers)
}

// drop is for frames that the server will never see. It gets as much data on a closed stream, and so gives the client's window back.
func (s *Sorter) drop(frames frame) {
	if s.drops++; s.drops%tollEvery == 0 {
		s.push(&s.through, &item{frames: appendFrame(nil, typeUnknown, 0, make([]byte, tollSize)), came: time.Now()})
	}
	for f := frames; len(f) > 0; f = f.rest() {
		if f.kind() == typeData {
			s.unreturned += f.length()
		}
	}
	for ; s.unreturned >= leastFrame && s.lastServers > neverOpened; s.unreturned -= leastFrame {
		filler := appendFrame(nil, typeData, 0, make([]byte, leastFrame))
		filler.label(neverOpened)
		s.push(&s.through, &item{frames: filler, came: time.Now()})
	}
}

func (s *Sorter) push(line *list.List, it *item) {
	it.place = line.PushBack(it)
	s.memory.Charge(it.size())
	s.changed.Broadcast()
}

// Close drops all that waits, and ends [Sorter.Take]. The memory is for the caller to give back.
func (s *Sorter) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.through, s.aside, s.err = list.List{}, list.List{}, net.ErrClosed
	clear(s.byClient)
	s.changed.Broadcast()
}
