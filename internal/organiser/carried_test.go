package organiser

import (
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// onCarriedPoll gives a test the desk of an open poll that version 2.1 made, on its upgraded network. Only such a poll
// replaces links with spare numbers. It has 100 voters, of whom 0 and 1 have voted, and 20 numbers to spare.
func onCarriedPoll(t *testing.T, test func(*testing.T, *office, *devnet.Network)) {
	r := recordings.Unpack(t, "2.1-edition2-stopped")
	poll := r.Polls[slices.IndexFunc(r.Polls, func(p *recordings.Poll) bool { return p.Name == "anchored" })]
	bubble.Run(t, r.Config(), func(t *testing.T, n *bubble.Network) {
		link := n.NewHTTPClient()
		defer link.CloseIdleConnections()
		o := &office{T: t, stop: func() {}, transport: link.Transport}
		network, err := devnet.New(devnet.Config{Dir: r.Dir})
		o.must(err)
		c, err := client.New(client.Config{Genesis: n.Genesis, Gateways: network.GatewayURLs(), HTTPClient: &http.Client{Transport: o}})
		o.must(err)
		o.Desk, err = Open(Config{Keys: testKeys, Path: filepath.Join(t.TempDir(), "desk.sqlite"), Client: c})
		o.must(err)
		defer o.Close()
		o.must(o.db.Transact(func(tx *store.Tables) error {
			return tx.Settings.Put("network", membership{Genesis: n.Genesis.Marshal(), Seed: n.Treasury.Seed(), Gateways: network.GatewayURLs()})
		}))
		o.id, err = o.NewDraft(draft("1h"))
		o.must(err)
		voters := make(roll.Roll, 100)
		for i := range voters {
			voters[i] = roll.Voter{Email: address(i), Weight: 1}
		}
		o.must(o.db.Change(o.id, func(tx *store.Tables, p *Poll) error {
			p.Number, p.Registrar = poll.ID, n.Treasury.Seed()
			return tx.Members.Enrol(p, rollchange.Numbered(voters, 0, nil))
		}))
		o.must(o.Refresh(t.Context(), o.id))
		test(t, o, network)
	})
}

func (o *office) leaveOneSpare() { o.addMany(19) }

func (o *office) addMany(n int) {
	o.must(o.Amend(o.Context(), o.id, rollchange.Request{Join: slices.Repeat(roll.Roll{{Weight: 1}}, n)}))
}

func TestARestoredDeskGivesNobodyTwoLinks(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(_ *testing.T, o *office, _ *devnet.Network) {
		restored := o.elsewhere() // the same desk would keep the new link
		o.must(o.Replace(o.Context(), o.id, 5, address(5)))
		replaced := o.link(5)
		o = restored
		o.refused(o.Replace(o.Context(), o.id, 5, address(5)), "vote twice")
		o.refused(o.AddVoter(o.Context(), o.id, roll.Voter{Name: "Late", Weight: 1}), "where the new links went")
		o.must(o.RecallReplacement(o.id, o.await(isOpen).Untold[0].Number, ""))
		o.must(o.AddVoter(o.Context(), o.id, roll.Voter{Name: "Late", Weight: 1}))
		o.must(o.vote(replaced))
		o.must(o.vote(o.link(101)))
		o.addMany(18)
		o.refused(o.Replace(o.Context(), o.id, 6, address(6)), "spare links")
		o.must(o.vote(o.link(6)))
	})
}
