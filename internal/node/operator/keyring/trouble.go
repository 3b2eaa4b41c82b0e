package keyring

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
)

// admit reads one file of the folder, if it is a secret's. Whatever is wrong with it costs only that secret,
// unless it shows that the folder is another network's, or a later version's.
func (r *Ring) admit(name string) (err error) {
	var key *Key
	var k *kept
	epoch, isKey := numberIn(name, epochFormat)
	job, isOpening := numberIn(name, pollFormat)
	if isKey {
		key, err = r.loadKey(epoch)
	} else if isOpening {
		k, err = r.loadKept(job)
	}
	path := filepath.Join(r.dir, name)
	if errors.Is(err, errForeign) || errors.Is(err, errVersion) {
		return fmt.Errorf("%s: %w", path, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if isKey {
		r.keys[epoch] = key
	} else if isOpening {
		r.openings[job] = k
	}
	if delete(r.troubles, path); err != nil && key == nil && k == nil {
		r.troubles[path] = err
	}
	return nil
}

// Trouble says which files have given no secret, and why, or returns nil.
func (r *Ring) Trouble() (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, path := range slices.Sorted(maps.Keys(r.troubles)) {
		err = errors.Join(err, fmt.Errorf("%s: %w", path, r.troubles[path]))
	}
	return err
}

// Unread counts the files that have given no secret, and yet may.
func (r *Ring) Unread() (files int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, trouble := range r.troubles {
		if isPassing(trouble) {
			files++
		}
	}
	return files
}

// ReadAgain tries the files that could not be read, since their owner or their disk may have been put right.
func (r *Ring) ReadAgain() (err error) {
	r.rereading.Lock()
	defer r.rereading.Unlock()
	r.mu.Lock()
	troubles := maps.Clone(r.troubles)
	r.mu.Unlock()
	for path, trouble := range troubles {
		if isPassing(trouble) && readsSteadily(path) {
			err = errors.Join(err, r.admit(filepath.Base(path)))
		}
	}
	return err
}

// readsSteadily is quick, so that the other secrets do not wait while one is read a hundred times.
func readsSteadily(path string) bool {
	first, err := readFile(path)
	defer clear(first)
	second, _ := readFile(path)
	defer clear(second)
	return (err == nil || errors.Is(err, errBadSector)) && subtle.ConstantTimeCompare(first, second) == 1
}

// giveUp comes before a file is erased, so that its secret is not read back meanwhile.
func (r *Ring) giveUp(path string) {
	r.rereading.Lock()
	defer r.rereading.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.troubles, path)
}

// MayReturn reports whether a file of a seat's secrets could not be read, so that it is too soon to call them lost.
func (r *Ring) MayReturn(seat Seat) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return isPassing(r.troubles[r.path(epochFormat, seat.Epoch)]) || isPassing(r.troubles[r.path(pollFormat, seat.Job)])
}

// isPassing reports whether a trouble is the machine's, and may leave the file sound.
func isPassing(trouble error) bool { return trouble != nil && !errors.Is(trouble, errDamaged) }
