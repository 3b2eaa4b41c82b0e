package piecestore

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
)

// closeAfter is how long an unused file stays open.
const closeAfter = 30 * time.Second

// A jobFile is a job's lock, and its file while that is open.
type jobFile struct {
	mu   sync.Mutex
	file *file

	// The store's lock guards these.
	users int
	idle  *time.Timer
}

func (j *jobFile) close() {
	if j.file != nil {
		j.file.Close() // whatever was confirmed has been synced
		j.file = nil
	}
}

// use calls do with a job locked and its file open.
func (s *Store) use(job uint64, flags int, do func(*jobFile) error) error {
	j := s.lock(job)
	defer s.unlock(job, j)
	if j.file != nil && !j.file.inPlace() {
		j.close()
	}
	if j.file == nil {
		s.compare(job)
		f, err := openFile(s.path(job), flags)
		if errors.Is(err, fs.ErrNotExist) && flags&os.O_CREATE == 0 {
			return ErrNotFound
		}
		if err != nil {
			return err
		}
		j.file = f
		s.lengths.raise(job, f.end)
	}
	return do(j)
}

// abandon closes a file whose sync failed, and cuts off the unsynced records. None of
// them was confirmed, and they could still be read from memory as if they were kept.
func (s *Store) abandon(job uint64, f *file) {
	j := s.lock(job)
	defer s.unlock(job, j)
	if j.file == f {
		f.Truncate(f.synced.Load()) // a disk that refuses this too will fail the next opening
		j.close()
	}
}

// Forget closes a job's file, so that its next use sees what is really on disk.
// A Put that has yet to sync fails.
func (s *Store) Forget(job uint64) {
	j := s.lock(job)
	defer s.unlock(job, j)
	j.close()
}

func (s *Store) lock(job uint64) *jobFile {
	s.mu.Lock()
	j := s.jobs[job]
	if j == nil {
		j = new(jobFile)
		s.jobs[job] = j
	}
	j.users++
	s.mu.Unlock()
	j.mu.Lock()
	return j
}

func (s *Store) unlock(job uint64, j *jobFile) {
	defer j.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	j.users--
	switch {
	case j.users > 0:
	case j.file == nil:
		delete(s.jobs, job)
		if j.idle != nil {
			j.idle.Stop()
		}
	case j.idle == nil:
		j.idle = time.AfterFunc(closeAfter, func() { s.Forget(job) })
	default:
		j.idle.Reset(closeAfter)
	}
}

// Close closes every file. The store must no longer be in use.
func (s *Store) Close() {
	s.mu.Lock()
	open := slices.Collect(maps.Keys(s.jobs))
	s.mu.Unlock()
	for _, job := range open {
		s.Forget(job)
	}
}
