package outbox

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
	"github.com/quorumglass/quorumglass/internal/organiser/post"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// inviting returns an outbox with an open poll, whose three voters' invitations are queued. It needs no network.
func inviting(t *testing.T) (*Outbox, *store.Poll, *mailbox.Mailbox) {
	db, err := store.Open(filepath.Join(t.TempDir(), "store"), nil)
	must(t, err)
	t.Cleanup(func() { db.Close() })
	box, err := mailbox.Start(func(mailbox.Message) error { return nil })
	must(t, err)
	t.Cleanup(func() { box.Close() })
	p := &store.Poll{Public: store.Public{ID: "a", Number: 1, Wording: DefaultWording}}
	spec := &api.JobSpec{ClosesMs: time.Now().Add(time.Hour).UnixMilli()}
	must(t, p.SetJob(&api.Job{Id: 1, Stage: api.Stage_STAGE_VOTING, Requested: &api.Requested{Spec: spec}}))
	must(t, db.Polls.Put(p))
	must(t, db.Members.Enrol(p, rollchange.Numbered(slices.Repeat(roll.Roll{{Email: "ann@example.org", Weight: 1}}, 3), 0, nil)))
	o := New(Config{
		Store: db,
		Lent:  &Mail{Server: post.Server{Host: "127.0.0.1", Port: box.Port, From: "polls@example.org"}, Tested: true},
		Links: func(string) (*store.Poll, Links, error) {
			return p, func(v store.Voter) (string, string) { return fmt.Sprint("link-", v.Serial), "" }, nil
		},
		KnowsWhoVoted: func(string) bool { return true },
		Explain:       error.Error,
	})
	must(t, o.Invite(p.ID))
	return o, p, box
}

func TestAConnectionThatIsClosedBetweenMessagesIsNoTrouble(t *testing.T) {
	o, p, box := inviting(t)
	s := o.NewSender("")
	defer s.HangUp()
	s.Step(t.Context())
	s.connection.Close()
	s.Step(t.Context())
	p, err := o.db.Polls.Get(p.ID)
	if must(t, err); o.Trouble(p.Public) != "" || len(box.Messages()) != 2 {
		t.Errorf("%d messages went: %s", len(box.Messages()), o.Trouble(p.Public))
	}
}
