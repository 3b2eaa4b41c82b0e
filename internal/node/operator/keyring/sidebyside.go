package keyring

import "sync"

// FilesAtOnce is how many polls' files are written side by side. A disk does such syncs
// in about the time of one, and a share's own sync finds no more than these before it.
const FilesAtOnce = 16

// jobLocks has a lock for each job, so that one job's syncs hold up no other's. The zero value is ready.
type jobLocks struct {
	// held has, by job, a channel that is closed on unlocking.
	held sync.Map
}

func (l *jobLocks) lock(job uint64) (unlock func()) {
	mine := make(chan struct{})
	for {
		other, taken := l.held.LoadOrStore(job, mine)
		if !taken {
			return func() { l.held.Delete(job); close(mine) }
		}
		<-other.(chan struct{})
	}
}

// sideBySide does some work on each of so many files, and returns the errors in their order.
func sideBySide(files, atOnce int, work func(i int) error) []error {
	errs := make([]error, files)
	takeEvery := func(first int) {
		for i := first; i < files; i += atOnce {
			errs[i] = work(i)
		}
	}
	var group sync.WaitGroup
	for first := 1; first < min(files, atOnce); first++ {
		group.Go(func() { takeEvery(first) })
	}
	takeEvery(0)
	group.Wait()
	return errs
}
