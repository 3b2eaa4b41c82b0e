package console

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"sync"

	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
)

// A page saves a form whole, so one that was loaded earlier would undo what another tab has saved since.
// Each such thing is therefore read with its version, and saved only over that version.

const errChangedElsewhere = organiser.Problem("Your change was not saved, because this was changed in another tab, or by somebody else. " +
	"Copy what you want to keep, and reload this page to see the latest.")

// versions has a digest of each thing that can be saved, by name.
type versions map[string]string

func versionOf(value any) string {
	digest := sha256.New()
	json.NewEncoder(digest).Encode(value) // it is stored as JSON, so this cannot fail
	return fmt.Sprintf("%x", digest.Sum(nil))
}

func (c *Console) readPoll(r call) (any, versions, error) {
	s, err := r.desk.Status(r.poll)
	v := versions{"plan": partsOf(s.Plan).version(), "reading": versionOf(s.Reading), "wording": partsOf(s.Wording).version()}
	return struct {
		organiser.Status
		Versions versions `json:"versions"`
	}{s, v}, v, err
}

func (c *Console) readMail(r call) (any, versions, error) {
	m, err := r.desk.Outbox.Mail()
	if !r.desk.By().May(staff.Run) { // the help desk is told only whether mail can go
		return map[string]bool{"tested": m.Tested}, nil, err
	}
	v := versions{"mail": versionOf([]any{m.Server, m.PerMinute, m.PerDay})} // the rest is not the page's to change
	return struct {
		outbox.Mail
		Versions versions `json:"versions"`
	}{m, v}, v, err
}

func (c *Console) readCallback(r call) (any, versions, error) {
	to, err := r.desk.Callback()
	v := versions{"callback": versionOf(to.URL)}
	return map[string]any{"url": to.URL, "secret": to.Secret, "versions": v}, v, err
}

// A reader returns what a page is sent, and the versions in that.
type reader func(call) (any, versions, error)

func showing(read reader) endpoint {
	return func(r call) (any, error) {
		value, _, err := read(r)
		return value, err
	}
}

// A saver lets one save go at a time, so that none comes between another's check and its write.
type saver struct{ mu sync.Mutex }

// over makes an endpoint that refuses a call that names an older version, and otherwise saves and returns the new one.
func (s *saver) over(name string, read reader, save endpoint) endpoint {
	return func(r call) (any, error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		_, stored, err := read(r)
		if err != nil {
			return nil, err
		}
		if r.isBehind(stored[name]) {
			return nil, errChangedElsewhere
		}
		if _, err := save(r); err != nil {
			return nil, err
		}
		_, stored, err = read(r)
		return stored[name], err
	}
}

// mergedMark begins the version of a page that lacks somebody else's changes.
const mergedMark = "!"

// merging is [saver.over] for a part of a poll in which two people's changes can both be kept. It returns the version of what
// the page sent, and not of what is stored, since that is what the page's next change will begin from.
func merging[T any](s *saver, partOf func(organiser.Status) T, save func(*organiser.Desk, string, T) error) endpoint {
	return func(r call) (version any, err error) {
		_, err = taking(func(r call, mine T) error {
			s.mu.Lock()
			defer s.mu.Unlock()
			status, err := r.desk.Sending(r.poll)
			if err != nil {
				return err
			}
			ours, stored := partsOf(mine), partsOf(partOf(status))
			if version = ours.version(); !r.isBehind(stored.version()) {
				return save(r.desk, r.poll, mine)
			}
			var both T
			if merged, ok := merge(r.URL.Query().Get("version"), ours, stored); !ok || merged.into(&both) != nil {
				return errChangedElsewhere
			}
			if partsOf(both).version() != ours.version() {
				version = mergedMark + ours.version()
			}
			return save(r.desk, r.poll, both)
		})(r)
		return version, err
	}
}

const errChangedSinceReview = organiser.Problem("Nothing was launched or paid, because this draft was changed in another tab, or by somebody else. Reload this page to see the latest.")

// review takes the version first, so that a change meanwhile stops the launch.
func (c *Console) review(r call) (any, error) {
	version, err := r.desk.DraftDigest(r.poll)
	if err != nil {
		return nil, err
	}
	review, err := r.desk.Review(r.Context(), r.poll)
	return struct {
		*organiser.Review
		Version string `json:"version"`
	}{review, version}, err
}

// launch pays only for the draft that was reviewed.
func (c *Console) launch(r call) (any, error) {
	c.saver.mu.Lock()
	defer c.saver.mu.Unlock()
	stored, err := r.desk.DraftDigest(r.poll)
	if err != nil {
		return nil, err
	}
	if r.isBehind(stored) {
		return nil, errChangedSinceReview
	}
	return taking(func(r call, price uint64) error { return r.desk.Launch(r.ctx, r.poll, price) })(r)
}

func (r call) isBehind(stored string) bool {
	seen := r.URL.Query().Get("version")
	return seen != "" && seen != stored
}
