package organiser

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// keepDraft returns a function that restores the desk as it is now, and launches its draft.
func (o *office) keepDraft() (launchAgain func()) {
	var backup bytes.Buffer
	o.must(o.Backup(&backup, passphrase))
	return func() {
		o.stop()
		_, err := o.Restore(bytes.NewReader(backup.Bytes()), typing(passphrase))
		o.must(err)
		o.must(o.Launch(o.Context(), o.id, funds))
		o.run()
		o.await(func(s Status) bool { return s.Stage != Launching && s.Stage != Opening })
	}
}

func TestARestoredDraftFindsItsRollThoughItsAccountIsEmpty(t *testing.T) {
	t.Parallel()
	o, network := newLoneOffice(t)
	o.draftElection()
	launchAgain := o.keepDraft()
	o.open()
	first, link := o.wantPolls(3), o.link(0)
	c, key, err := o.account()
	o.must(err)
	balance, err := c.Balance(o.Context(), keyfile.Public(key))
	o.must(err)
	o.must(c.Transfer(o.Context(), key, keyfile.Public(network.Treasury), balance-10))

	launchAgain()
	if again := o.wantPolls(3); !slices.Equal(again, first) || o.link(0) != link {
		t.Errorf("the polls were %v and are %v, and a link was %s and is %s", first, again, link, o.link(0))
	}
}

func TestARestoredDraftIsNotPaidForAgainAfterARetention(t *testing.T) {
	t.Parallel()
	o := newOffice(t, devnettest.Start(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(4), Retention: 2 * time.Second}))
	o.draftElection()
	launchAgain := o.keepDraft()
	o.open()
	first := o.wantPolls(3)
	c, _, err := o.account()
	o.must(err)
	for _, ended := range [][]int{{2}, {0, 1}} {
		contests, err := o.Contests(o.id)
		o.must(err)
		for _, place := range ended {
			o.must(o.Cancel(o.Context(), contests[place].ID))
			o.await(func(Status) bool {
				_, err := election.Find(o.Context(), c, first[place])
				return api.ReasonOf(err) == api.Reason_REASON_GONE
			})
		}
		if launchAgain(); !slices.Equal(o.wantPolls(3), first) {
			t.Fatalf("once %v have ended, the polls are no longer %v", ended, first)
		}
	}
}

func TestARestoredDraftFindsItsRollThoughThatHasNoPoll(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	var err error
	o.id, err = o.NewRoll(plan.Poll{Title: "Club"})
	o.must(err)
	o.must(o.Import(o.id, "members.csv", []byte(address(0)+"\n"+address(1)+"\n"+address(2))))
	launchAgain := o.keepDraft()
	o.open()
	link := o.link(0)
	if launchAgain(); o.link(0) != link {
		t.Error("a member has a second link, to a second roll")
	}
}
