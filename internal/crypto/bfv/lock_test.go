package bfv

import (
	"slices"
	"testing"
)

func TestALockedResultNeedsItsRelease(t *testing.T) {
	c := newPanel(panelSpec(Toy, 3, 2, 100, 2), true)
	p := c.params
	total, plain := c.fullTotal()
	values := c.answers(t, total, 2, 3)
	_, err := p.Recombine(total.C0(), values, nil)
	wantError(t, "no pad", err, ErrLocked)

	// A uniform element has a deviation of 0.29·q.
	locked := ref(must(p.Recombine(total.C0(), values, make([]byte, p.PadSize()))))
	for sum := range slices.Chunk(locked.minus(plain), p.Slots) {
		if deviation(sum) < 0.15*q {
			t.Error("a sum shows through the lock")
		}
	}
	if !c.decrypts(must(p.Recombine(total.C0(), values, c.pad())), plain) {
		t.Error("wrong slots after the release")
	}
}

func TestOnlyOneReleasePasses(t *testing.T) {
	c := newPanel(panelSpec(Toy, 3, 2, 16, 0), true)
	release := c.release()
	for at := range release {
		for _, step := range []byte{1, 5, 128, 255} { // 5 is φ
			other := slices.Clone(release)
			other[at] += step
			_, err := c.verifyRelease(other)
			wantError(t, "another r", err, ErrBadProof)
		}
	}
	_, err := c.verifyRelease(release[1:])
	wantError(t, "a short release", err, ErrMalformed)
	_, err = c.VerifyRelease(c.keys[1], c.slices[3], release)
	wantError(t, "another key", err, ErrWrongKey)
	_, err = c.VerifyRelease(c.keys[3], c.slices[0], release)
	wantError(t, "another slice", err, ErrBadProof)
}

func TestAReleaseIsOnlyOfTheJobsOwnDealings(t *testing.T) {
	spec := panelSpec(Toy, 3, 2, 16, 0)
	c := newPanel(spec, true)
	// The other job has the same keys, the lock's too, so its lock's slice would open.
	other := panel{&committee{id: randomSeed(), secrets: c.secrets, keys: c.keys}}
	other.pin(spec)
	release := func(secret *OperatorSecret, dealings map[int][]byte) error {
		_, err := c.Release(secret, c.keys, dealings)
		return err
	}
	lock := c.secrets[3]
	wantError(t, "another job's", release(lock, other.dealt().byDealer()), ErrBadProof)
	wantError(t, "one of another job's", release(lock, map[int][]byte{1: c.dealings[0], 2: other.dealings[1]}), ErrBadProof)
	wantError(t, "one dealing twice", release(lock, map[int][]byte{1: c.dealings[0], 2: c.dealings[0]}), ErrBadProof)
	wantError(t, "t - 1 dealings", release(lock, map[int][]byte{1: c.dealings[0]}), ErrThreshold)
	wantError(t, "a member's secret", release(c.secrets[0], c.byDealer()), ErrWrongKey)

	unlocked := newPanel(spec, false)
	_, err := unlocked.Release(unlocked.secrets[2], unlocked.keys, unlocked.byDealer())
	wantError(t, "no lock, so that the last seat is a member's", err, ErrInvalidJob)
}
