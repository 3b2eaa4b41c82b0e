package keyring

import (
	"errors"
	"math"
	"slices"
)

// LossMs returns the time of the latest loss after which any of the keys was made, or zero.
func (r *Ring) LossMs() (latest int64) {
	for _, epoch := range r.Epochs() {
		if key := r.Key(epoch); key != nil {
			latest = max(latest, key.LossMs)
		}
	}
	return latest
}

// EraseBefore destroys the secrets from before a loss, whose record the caller must have, and files
// the keys that are made from now on under that loss. Polls that came after it are numbered from its time.
func (r *Ring) EraseBefore(lossMs int64) (erased int, err error) {
	r.lossMs.Store(lossMs)
	for _, epoch := range r.Epochs() {
		if key := r.Key(epoch); key != nil && key.LossMs < lossMs {
			erased, err = erased+1, errors.Join(err, r.Erase(epoch))
		}
	}
	lost := slices.DeleteFunc(r.Polls(), func(job uint64) bool { return job > uint64(lossMs) })
	failures := sideBySide(len(lost), FilesAtOnce, func(i int) error { return r.Forget(lost[i]) })
	return erased + len(lost), errors.Join(append(failures, err)...)
}

// Close clears the secrets from memory, and leaves their files. No copy must outlast a later ring's erasing.
func (r *Ring) Close() {
	for _, f := range r.files(math.MaxInt) {
		f.mu.Lock()
		clear(f.prefix)
		f.prefix = nil
		f.mu.Unlock()
	}
	for _, epoch := range r.Epochs() {
		if key := r.Key(epoch); key != nil {
			key.Secret.Erase()
		}
	}
}
