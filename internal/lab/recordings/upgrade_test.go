package recordings_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/node/operator/keyring"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// latest is the recording for the tests that need only one.
const latest = "2.1-edition2-stopped"

func resume(t *testing.T, name string, edit func(*bubble.Config), test func(resumed)) {
	t.Parallel()
	recording := recordings.Unpack(t, name)
	config := recording.Config()
	edit(&config)
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) { test(resumed{n, t, recording}) })
}

func start(nodes ...*bubble.Node) {
	for _, node := range nodes {
		node.Start()
	}
	for _, node := range nodes {
		node.AwaitReady()
	}
}

func (r resumed) poll(name string) *recordings.Poll {
	return r.recording.Polls[slices.IndexFunc(r.recording.Polls, func(p *recordings.Poll) bool { return p.Name == name })]
}

func (r resumed) record(p *recordings.Poll) *api.Job { return r.AwaitStage(p.ID, stageOf(p)) }

func (r resumed) finish() {
	for _, p := range r.recording.Polls {
		r.checkEnd(p)
	}
}

// The network is down for longer than a draw may take, and the operators come later than a key may.
// Then the polls rest on a replica, and its box, that have nothing but what the others gave them.
func TestASlowUpgradeFailsNoPoll(t *testing.T) {
	names := recordings.Names()
	if testing.Short() {
		names = []string{latest}
	}
	late := func(c *bubble.Config) { c.Time, c.Stopped = c.Time.Add(2*time.Minute), true }
	for _, name := range names {
		t.Run(name, func(t *testing.T) { resume(t, name, late, resumed.upgradeSlowly) })
	}
}

func (r resumed) upgradeSlowly() {
	start(slices.Concat(r.Replicas, r.Gateways)...)
	r.poll("closing").Unused = nil // it closed while the network was down
	for _, name := range []string{"anchored", "voting", "busy"} {
		r.vote(r.poll(name))
	}
	r.Replicas[0].Wipe()
	start(r.Replicas[0])
	drawn := r.AwaitStage(r.poll("drawing").ID, api.Stage_STAGE_KEYGEN)
	time.Sleep(time.Until(time.UnixMilli(drawn.GetDrawn().GetTimeMs() + drawn.Spec().KeygenWindowMs)))
	r.Replicas[1].Kill()

	start(r.Operators...)
	r.vote(r.poll("keygen"))
	r.vote(r.poll("drawing"))
	r.finish()
	r.checkBalances()
	for name, want := range map[string]bool{"closing": true, "unsealed": true, "drawing": false} {
		if got := r.Open(r.poll(name).ID).Result().ShutOut; got.Possible() != want {
			r.t.Errorf("%s: of voters who were shut out, the result says %+v", name, got)
		}
	}
	for name, want := range map[string]bool{"anchored": true, "voting": false} {
		for _, share := range r.record(r.poll(name)).Final.Shares {
			if anchored := len(share.AnchorHash) > 0; anchored != want {
				r.t.Errorf("%s: member %d's share rests on an anchor: %v", name, share.Member, anchored)
			}
		}
	}
}

func TestCarriedPollsOutliveTheirMembersOldKeys(t *testing.T) {
	rotating := func(c *bubble.Config) {
		c.Operator = func(_ *bubble.Node, c *operator.Config) { c.Epoch = 20 * time.Second }
	}
	resume(t, latest, rotating, func(r resumed) {
		for _, p := range r.recording.Polls {
			r.vote(p)
		}
		voting := r.Open(r.poll("voting").ID)
		for i, member := range voting.Members() {
			r.Await(func(context.Context) error {
				if ring, err := keyring.Open(member.KeysDir, bfv.Toy, r.Genesis.ID()); err != nil || ring.Pinned(seatOf(voting.Job, i)) != nil {
					return errors.Join(err, fmt.Errorf("%s still has its key of version 2", member.Name))
				}
				return nil
			})
		}
		if time.Now().After(voting.Closes) {
			r.t.Error("the keys lasted until the close")
		}
		r.finish()
	})
}

func seatOf(job *api.Job, member int) keyring.Seat {
	pinned := job.Drawn.Committee[member].Key
	return keyring.Seat{Job: job.Id, Digest: bfv.Digest(job.Drawn.JobDigest), Epoch: pinned.Epoch, KeyDigest: bfv.Digest(pinned.Digest)}
}

func TestAMemberThatAnsweredBeforeTheUpgradeRefusesAnotherTotal(t *testing.T) {
	resume(t, latest, func(c *bubble.Config) { c.Stopped = true }, func(r resumed) {
		start(slices.Concat(r.Replicas, r.Gateways)...)
		p := r.poll("decrypting")
		job, members := r.record(p), r.Open(p.ID).Members()
		if len(job.Shares) != 2 {
			r.t.Fatalf("the poll has %d shares", len(job.Shares))
		}
		for _, share := range job.Shares {
			ring, err := keyring.Open(members[share.Member-1].KeysDir, bfv.Toy, r.Genesis.ID())
			r.check(p, err)
			seat := seatOf(job, int(share.Member-1))
			if other, same := ring.Answer(seat, bfv.Digest{1}), ring.Answer(seat, records.Decryption(job)); other != keyring.ErrOtherTotal || same != nil {
				r.t.Errorf("member %d says %v to another total, and %v to the same", share.Member, other, same)
			}
		}
	})
}

func TestOrganisersCarryOnAfterTheUpgrade(t *testing.T) {
	resume(t, latest, func(*bubble.Config) {}, func(r resumed) {
		p := r.poll("busy")
		carried := r.Open(p.ID)
		wantRefusal := func(what string, err error, want api.Reason) {
			if api.ReasonOf(err) != want {
				r.t.Errorf("%s: got %v, want %v", what, err, want)
			}
		}
		wantRefusal("revoking a pass that voted before", organising.New(r.Client).Revoke(r.Context(), r.Treasury, p.ID, p.Counted[0].Serial), api.Reason_REASON_ALREADY_VOTED)
		r.check(p, organising.New(r.Client).Revoke(r.Context(), r.Treasury, p.ID, 60))
		_, err := carried.Vote(60, voting.Answer{1})
		wantRefusal("a pass that is revoked now", err, api.Reason_REASON_REVOKED)
		r.check(p, organising.New(r.Client).Enlarge(r.Context(), r.Treasury, p.ID, 110))
		_, err = carried.Vote(109, voting.Answer{1})
		r.check(p, err)
		p.Unused = []recordings.Vote{{Weight: 1, Choice: 1}}

		sealed := r.Open(r.poll("decrypting").ID)
		_, err = sealed.Vote(0, voting.Answer{1})
		wantRefusal("a used pass of a poll that was sealed before", err, api.Reason_REASON_ALREADY_VOTED)
		_, err = sealed.Vote(60, voting.Answer{1})
		wantRefusal("an unused one", err, api.Reason_REASON_TOO_LATE)

		fresh := r.Request(r.Spec(20 * time.Second))
		for _, member := range fresh.Job.Drawn.Committee {
			if old := carried.Job.Drawn.Committee[carried.Job.MemberNumber(member.Operator)-1]; old.Key.Epoch != member.Key.Epoch {
				r.t.Errorf("operator %x has a new key", member.Operator)
			}
		}
		_, err = fresh.Vote(0, voting.Answer{2})
		if counts := fresh.Result().Counts; err != nil || fresh.Job.Spec().Version != records.Version || !slices.Equal(counts, []uint64{0, 0, 1}) {
			r.t.Errorf("a new poll of version %d counted %v; %v", fresh.Job.Spec().Version, counts, err)
		}
		r.checkEnd(p)
	})
}

func TestOnlyAnUpgradedOperatorsHeartbeatCounts(t *testing.T) {
	resume(t, latest, func(c *bubble.Config) { c.Stopped = true }, func(r resumed) {
		start(r.Replicas...)
		identity, err := r.Operators[0].Identity()
		if err != nil {
			r.t.Fatal(err)
		}
		beat := func(edition uint32) error {
			_, err := r.Ledger.Write(r.Context(), identity, &api.Write{Action: &api.Write_Heartbeat{Heartbeat: &api.Heartbeat{LatestEdition: edition}}}, nil)
			return err
		}
		if old, upgraded := beat(2), beat(3); api.ReasonOf(old) != api.Reason_REASON_MALFORMED || upgraded != nil {
			r.t.Errorf("version 2's got %v, and version 3's %v", old, upgraded)
		}
	})
}
