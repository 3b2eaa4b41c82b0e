package election

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/client/payment"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Journal has all that a launch must not decide twice. It is saved whole before each write is sent. Only one caller at a time may use it.
type Journal struct {
	kept kept
	save func(data []byte) error
}

type kept struct {
	Nonce records.Nonce `json:"nonce"`
	// Began is when the first contest was drafted, and Closes is that draft's.
	Began  time.Time `json:"began"`
	Closes time.Time `json:"closes,omitzero"`
	// Writes has the contests' by their places, and the roll's.
	Writes map[int][]byte `json:"writes"`
	// Keyless has, by place, the last poll that is known to have got no key.
	Keyless map[int]uint64 `json:"keyless,omitempty"`
}

const rollPlace = -1

// ErrDamagedJournal leaves it unknown what an earlier try has paid for.
var ErrDamagedJournal = errors.New("the record of this election's launch is damaged, so it is not known what was paid for")

// OpenJournal is given what save was last given, or nil. That must not return nil until the data would outlast a crash.
func OpenJournal(data []byte, save func(data []byte) error) (*Journal, error) {
	j := &Journal{kept{Nonce: records.NewNonce(), Writes: map[int][]byte{}}, save}
	if data != nil {
		if j.kept = (kept{}); json.Unmarshal(data, &j.kept) != nil || j.kept.Writes == nil {
			return nil, ErrDamagedJournal
		}
	}
	if !j.HasContests() {
		j.kept.Began, j.kept.Closes = time.Now(), time.Time{}
	}
	return j, nil
}

// UseNonce gives the election one that its caller can make again, in place of a random one. It must be the same at every try.
func (j *Journal) UseNonce(nonce records.Nonce) { j.kept.Nonce = nonce }

// Now is the moment from which a draft is to count times such as "48h", so that every try gives the same.
func (j *Journal) Now() time.Time { return j.kept.Began.Local() }

// IsEmpty reports whether nothing has been paid for, or may have been.
func (j *Journal) IsEmpty() bool { return len(j.kept.Writes) == 0 }

// HasContests reports whether any contest has been paid for, or may have been.
func (j *Journal) HasContests() bool {
	_, hasRoll := j.kept.Writes[rollPlace]
	return len(j.kept.Writes) > 1 || (len(j.kept.Writes) == 1 && !hasRoll)
}

// Has reports whether a contest has been paid for, or may have been.
func (j *Journal) Has(place int) bool { return j.kept.Writes[place] != nil }

// IsOver reports whether it is too late to finish the launch.
func (j *Journal) IsOver() bool { return j.HasContests() && time.Now().After(j.kept.Closes) }

// Roll is for the payment of a roll that is made for this election.
func (j *Journal) Roll() payment.Note { return note{j, rollPlace} }

type note struct {
	*Journal
	place int
}

func (n note) Saved() []byte { return n.kept.Writes[n.place] }

// Save forgets the write if it is given nil.
func (n note) Save(write []byte) error {
	before := n.Saved()
	n.set(write)
	data, err := json.Marshal(n.kept)
	if err == nil {
		err = n.save(data)
	}
	if err != nil {
		n.set(before)
		return fmt.Errorf("the launch cannot be saved, so it went no further: %w", err)
	}
	return nil
}

func (n note) set(write []byte) {
	if n.kept.Writes[n.place] = write; write == nil {
		delete(n.kept.Writes, n.place)
	}
}

// giveUp forgets the write of a poll that got no key. The log proves that, so another cannot make a second poll that takes votes.
func (n note) giveUp(keyless uint64) error {
	n.noteKeyless(keyless)
	return n.Save(nil)
}

func (n note) noteKeyless(poll uint64) {
	if n.kept.Keyless == nil {
		n.kept.Keyless = map[int]uint64{}
	}
	n.kept.Keyless[n.place] = max(n.kept.Keyless[n.place], poll)
}

func (n note) Found(first []byte) error { return n.Save(first) }

func (n note) Refused(context.Context, error) (signAnew bool, err error) { return true, n.Save(nil) }
