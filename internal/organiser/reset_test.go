package organiser

import (
	"crypto/ed25519"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// showTwoLogs has a client meet two of one size that the replicas have signed.
func showTwoLogs(o *office, network *devnet.Network, c *client.Client) {
	var keys []ed25519.PrivateKey
	for _, replica := range network.Ledgers {
		key, err := keyfile.Read(filepath.Join(replica.KeysDir, "identity.key"))
		o.must(err)
		keys = append(keys, key)
	}
	sign := func(leaf string) string {
		log := new(checkpointtest.Log)
		log.Append([]byte(leaf))
		return checkpointtest.Sign(network.Genesis, log.Head(), keys...)
	}
	if err := c.Compare(o.Context(), sign("lost"), sign("new")); !errors.Is(err, client.ErrFork) {
		o.Fatalf("the setup went wrong: %v", err)
	}
}

func TestAWriteThatMeetsAForkDoesNotBlameTheConnection(t *testing.T) {
	t.Parallel()
	o, network := newLoneOffice(t)
	request, err := o.config.Client.Sign(t.Context(), network.Treasury, &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: keyfile.Public(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))), Amount: 1}}})
	o.must(err)
	showTwoLogs(o, network, o.config.Client)
	_, err = o.config.Client.Settle(t.Context(), request)
	if words := Explain(err); !strings.Contains(words, "two records") || !strings.Contains(words, "may or may not") {
		t.Errorf("it says %q", words)
	}
}

func TestADeskShowsNoVoteThatAResetHasLost(t *testing.T) {
	for _, test := range []struct {
		name       string
		pollIsKept bool
		ends       bool
		want       []uint32
	}{
		{"the poll is open", true, false, []uint32{0}},
		{"its result is lost", true, true, []uint32{0}},
		{"the whole poll is lost", false, false, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
				o := officeIn(t, n)
				old := n.CopyLedger()
				o.run()
				o.must(o.Launch(t.Context(), o.id, funds))
				o.await(isOpen)
				o.must(o.vote(o.link(0)))
				if test.pollIsKept {
					old = n.CopyLedger()
				}
				o.must(o.vote(o.link(1)))
				if time.Sleep(5 * pace); test.ends {
					time.Sleep(3 * time.Minute)
				}
				if p := o.poll(); p.Marked != 2 || p.IsOver() != test.ends {
					t.Fatalf("the setup went wrong: %d have voted, in stage %v", p.Marked, p.Stage())
				}
				n.ResetTo(old)
				n.Start()
				time.Sleep(lookForResetEvery + 5*pace)
				voters, err := o.db.Voters.All(o.id)
				o.must(err)
				var voted []uint32
				for _, v := range voters {
					if v.Voted {
						voted = append(voted, v.ID)
					}
				}
				if p := o.poll(); !slices.Equal(voted, test.want) || !p.IsOver() || p.Job.GetFinal().GetFailure() != api.Failure_FAILURE_LEDGER_RESET {
					t.Errorf("it has %v as voted, in stage %v, with the trouble %q", voted, p.Stage(), p.Trouble)
				}
			})
		})
	}
}

func officeIn(t *testing.T, n *bubble.Network) *office {
	o := &office{T: t, stop: func() {}}
	var err error
	o.Desk, err = Open(Config{Keys: testKeys, Path: filepath.Join(t.TempDir(), "desk.sqlite"), Client: n.Client})
	o.must(err)
	t.Cleanup(func() {
		o.stop()
		o.Close()
	})
	o.must(o.db.Settings.Put("network", membership{Genesis: n.Genesis.Marshal(), Gateways: []string{n.Genesis.Gateways[0].URL}, Seed: n.Treasury.Seed()}))
	o.id, err = o.NewDraft(draft("3m"))
	o.must(err)
	o.must(o.Import(o.id, "list.txt", []byte(address(0)+"\n"+address(1)+"\n"+address(2))))
	return o
}

func TestAResetEndsAStandingRoll(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		o := officeIn(t, n)
		front := o.makeRollCalmly()
		o.stop() // a wait for the desk's lock would hold up simulated time
		old := n.CopyLedger()
		o.must(o.AmendMember(t.Context(), front, 0, nil))
		motion := o.motion(front)
		n.ResetTo(old)
		n.Start()
		time.Sleep(5 * pace)
		// The ledger has forgotten that the member left.
		if err := o.Launch(t.Context(), motion, funds); err == nil || api.ReasonOf(err).Retryable() {
			t.Errorf("launching a motion gave %v", err)
		}
		o.run()
		o.await(func(s Status) bool { return s.Stage == Failed })
	})
}
