package stream

import (
	"slices"
	"time"
)

// post queues a frame, and starts a writer unless one is at work.
func (s *Stream) post(f *frame) {
	if s.enqueue(f) {
		go s.drain()
	}
}

// enqueue reports whether its caller must drain the queues, which the windows bound.
// After the stream's end, writing fails and they drain at once.
func (s *Stream) enqueue(f *frame) (mustDrain bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.length > maxRefusal {
		s.bulky = append(s.bulky, f)
	} else {
		s.brief = append(s.brief, f)
	}
	mustDrain, s.writing = !s.writing, true
	return mustDrain
}

// unqueue reports whether a frame was still waiting. It needs s.mu held.
func (s *Stream) unqueue(f *frame) bool {
	for _, queue := range []*[]*frame{&s.brief, &s.bulky} {
		if i := slices.Index(*queue, f); i >= 0 {
			*queue = slices.Delete(*queue, i, i+1)
			return true
		}
	}
	return false
}

// next takes the frames to write next: all the brief ones, and then one that is bulky.
func (s *Stream) next() []*frame {
	s.mu.Lock()
	defer s.mu.Unlock()
	frames := s.brief
	s.brief = nil
	if len(s.bulky) > 0 {
		frames = append(frames, s.bulky[0])
		s.bulky = slices.Delete(s.bulky, 0, 1)
	}
	s.writing = len(frames) > 0
	return frames
}

func (s *Stream) drain() {
	for frames := s.next(); len(frames) > 0; frames = s.next() {
		for _, f := range frames {
			if f.before != nil {
				f.before()
			}
		}
		err := s.write(frames...)
		if err != nil {
			s.fail(err)
		}
		for _, f := range frames {
			if f.after != nil {
				f.after()
			}
		}
	}
}

func (s *Stream) write(frames ...*frame) error {
	// The kernel takes and frees megabytes at a time, so a writer cannot see each stride leave.
	// It may also still hold most of the frames before these. Only the last can be bulky.
	strides := time.Duration(1 + frames[len(frames)-1].length/frameStride)
	if deadline := time.Now().Add(strides * frameTimeout); deadline.After(s.writeBy) {
		s.writeBy = deadline
	}
	s.socket.SetWriteDeadline(s.writeBy)
	defer s.socket.SetWriteDeadline(time.Time{})
	// Most writes are one ping or signature, and fit in one record.
	if f := frames[0]; len(frames) == 1 && f.length <= maxRefusal {
		_, err := s.tls.Write(append(f.encode(), slices.Concat(f.body...)...))
		return err
	}
	return s.socket.gather(func() error {
		for _, f := range frames {
			for _, part := range append([][]byte{f.encode()}, f.body...) {
				_, err := s.tls.Write(part)
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}
