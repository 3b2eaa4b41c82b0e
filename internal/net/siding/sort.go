package siding

// The way from the client into the two lines.

import (
	"cmp"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"
)

const (
	// mostUnfinished stubs may await their bodies for bodyWait, and each may have mostBesides bytes besides. The server
	// has no deadline for what it has yet to see, so any others go through.
	mostUnfinished, bodyWait, mostBesides = 64, 2 * time.Second, 4 << 10
	// mostStreams is over any server's limit. One that is ending the connection ignores new streams, so they would never close.
	mostStreams = 8 << 10
)

// A Source is a connection that dates what is read of it.
type Source interface {
	io.Reader
	// Came is the date of the last bytes that were read.
	Came() time.Time
}

type intake struct {
	source  Source
	decoder *hpack.Decoder
	head    [headSize]byte
	// last is the client's highest stream.
	last uint32
	request
}

// A request is what a block of headers has said so far.
type request struct {
	block                     []byte
	isPost, isToPath, expects bool
}

// Sort reads the connection until it fails, or the sorter is closed. While the memory is full, it reads only as fast as the server does.
func (s *Sorter) Sort(source Source) {
	s.in.source, s.in.decoder = source, hpack.NewDecoder(tableSize, s.noteField)
	s.in.decoder.SetMaxStringLength(mostHeaders)
	var err error
	for err == nil {
		if err = s.awaitMemory(); err == nil {
			err = s.sortNext()
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = cmp.Or(s.err, err)
	s.changed.Broadcast()
}

// awaitMemory fails if the connection is to be read no further.
func (s *Sorter) awaitMemory() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.isEmpty() && s.memory.IsFull() {
		s.changed.Wait()
	}
	if len(s.byServer) > mostStreams {
		return errMalformed
	}
	return s.err
}

func (in *intake) readFrame() (frame, error) {
	if _, err := io.ReadFull(in.source, in.head[:]); err != nil {
		return nil, err
	}
	length := frame(in.head[:]).length()
	if length > mostFrame {
		return nil, errMalformed
	}
	f := newFrame(length)
	_, err := io.ReadFull(in.source, f[copy(f, in.head[:]):])
	return f, err
}

func (s *Sorter) sortNext() error {
	f, err := s.in.readFrame()
	if err != nil {
		return err
	}
	switch kind := f.kind(); {
	case kind == typeHeaders:
		return s.sortHeaders(f)
	case f.stream() != 0 && (kind == typeData || kind == typeReset || kind == typeWindowUpdate):
		return s.sortFrames(f.stream(), f)
	case kind == typeGoAway || kind == typePriority:
		// The server would ignore the stubs that a GOAWAY had passed, and take a priority for another stream's. The client closes the connection itself.
		s.mu.Lock()
		defer s.mu.Unlock()
		s.drop(f)
	default: // it is the connection's, or one that the server will ignore or refuse whatever its stream
		s.mu.Lock()
		defer s.mu.Unlock()
		s.push(&s.through, &item{frames: f, came: s.in.source.Came()})
	}
	return nil
}

func (s *Sorter) noteField(field hpack.HeaderField) {
	r := &s.in.request
	switch path, _, _ := strings.Cut(field.Value, "?"); field.Name {
	case ":method":
		r.isPost = field.Value == "POST"
	case ":path":
		r.isToPath = path == s.rule.Path
	case "expect":
		r.expects = true
	}
	if len(r.block) <= mostHeaders && field.Name != cameHeader {
		r.block = appendField(r.block, field)
	}
}

// readHeaders decodes the block that a frame begins.
func (in *intake) readHeaders(first frame) (request, error) {
	in.request = request{block: make([]byte, 0, 256)}
	for f, size := first, 0; ; {
		content, err := f.content()
		if err == nil {
			_, err = in.decoder.Write(content)
		}
		switch size += len(f); {
		case err != nil:
			return request{}, err
		case max(size, len(in.block)) > mostHeaders:
			return request{}, errMalformed
		case f.has(endsHeaders):
			return in.request, in.decoder.Close()
		}
		if f, err = in.readFrame(); err != nil {
			return request{}, err
		} else if f.kind() != typeContinuation || f.stream() != first.stream() {
			return request{}, errMalformed
		}
	}
}

func (s *Sorter) sortHeaders(first frame) error {
	id := first.stream()
	r, err := s.in.readHeaders(first)
	if s.in.request = (request{}); err != nil || id%2 == 0 {
		return cmp.Or(err, errMalformed)
	}
	if id > s.in.last {
		s.in.last = id
		isStub := r.isPost && r.isToPath && !r.expects && !first.isLast() && len(r.block) <= mostBesides
		if s.open(id, r.block, isStub) {
			return nil
		}
	}
	return s.sortFrames(id, appendHeaders(nil, r.block, first[4]&endsStream))
}

// open begins a stream, and reports whether it has kept its headers as a stub's.
func (s *Sorter) open(id uint32, block []byte, isStub bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	st := &stream{clients: id}
	if s.byClient[id] = st; isStub && s.unfinished < mostUnfinished && !(s.unfinished > 0 && s.memory.IsFull()) {
		st.stub = &item{stream: st, block: block, overdue: time.AfterFunc(bodyWait, func() { s.stopAwaiting(st) })}
		s.unfinished++
		s.memory.Charge(st.stub.size())
	}
	return st.stub != nil
}

// stopAwaiting leaves a stub whose body is slow to the server.
func (s *Sorter) stopAwaiting(st *stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if it := st.stub; it != nil && it.place == nil && s.byClient[st.clients] == st {
		s.memory.Charge(-it.size())
		s.unfinished--
		s.letThrough(it, time.Now())
	}
}

// letThrough makes an ordinary request of a stub that is in neither line.
func (s *Sorter) letThrough(it *item, came time.Time) {
	it.stream.stub = nil
	s.push(&s.through, &item{frames: append(appendHeaders(nil, it.block, 0), it.frames...), stream: it.stream, came: came})
}

// sortFrames takes a frame of a stream, or those of one block of headers.
func (s *Sorter) sortFrames(id uint32, f frame) error {
	if id > s.in.last {
		return errMalformed
	}
	isMoot := f.kind() == typeReset && s.isMoot(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	st := s.byClient[id]
	if st == nil {
		s.drop(f)
		return nil
	}
	if st.asked = st.asked || f.isLast(); f.kind() == typeReset {
		delete(s.byClient, id)
	}
	if st.stub != nil {
		return s.addToStub(st.stub, f, isMoot)
	}
	s.push(&s.through, &item{frames: f, stream: st, came: s.in.source.Came()})
	if st.asked && st.answered {
		s.forget(st)
	}
	return nil
}

// isMoot asks the rule about a stub that waits aside. The answer may take another lock, so the sorter's is not held.
func (s *Sorter) isMoot(id uint32) bool {
	var body []byte
	s.mu.Lock()
	if st := s.byClient[id]; st != nil && st.stub != nil && st.stub.place != nil {
		body = st.stub.body
	}
	s.mu.Unlock()
	return body != nil && s.rule.IsMoot(body)
}

func (s *Sorter) addToStub(it *item, f frame, isMoot bool) error {
	isWaiting, st := it.place != nil, it.stream
	s.memory.Charge(-it.size())
	if it.frames = append(it.frames, f...); f.kind() == typeData && !isWaiting {
		content, err := f.content()
		if err != nil {
			return err
		}
		it.body = append(it.body, content...)
	}
	it.hungUp = f.kind() == typeReset
	isOversize := len(it.body) > s.rule.MaxBody || len(it.frames) > s.rule.MaxBody+mostBesides
	isVoid := isMoot || (it.hungUp && !st.asked)
	switch {
	case !isOversize && !isVoid && (isWaiting || !st.asked):
		s.memory.Charge(it.size())
		return nil
	case isWaiting:
		s.aside.Remove(it.place)
		s.changed.Broadcast()
	default:
		it.overdue.Stop()
		s.unfinished--
	}
	switch it.came = s.in.source.Came(); {
	case isVoid:
		s.drop(it.frames)
	case isOversize:
		s.letThrough(it, it.came)
	default:
		s.push(&s.aside, it)
	}
	return nil
}

// datedFrames returns all of a stub's.
func (s *Sorter) datedFrames(it *item) frame {
	date := hpack.HeaderField{Name: cameHeader, Value: strconv.FormatInt(int64(it.came.Sub(s.began)), 10)}
	block := appendField(it.block, date)
	return append(appendHeaders(slices.Grow(frame(nil), headSize+len(block)+len(it.frames)), block, 0), it.frames...)
}
