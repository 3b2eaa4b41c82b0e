package box_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
)

// An upgraded network is the wide recording in edition 3, with no operator running yet.
type upgraded struct {
	*rig
	ended, grouped, long *recordings.Poll
}

func runUpgraded(t *testing.T, test func(upgraded)) {
	t.Parallel()
	recording, r := recordings.Unpack(t, recordings.Wide), new(rig)
	resume(t, r, recording, recording.Config(), test)
}

func resume(t *testing.T, r *rig, recording *recordings.Recording, config bubble.Config, test func(upgraded)) {
	config.Stopped, config.RoundTrip = true, 20*time.Millisecond
	config.Box = func(node *bubble.Node, c *box.Config) {
		disk, _ := r.disks.LoadOrStore(node, disktest.New())
		c.Disk, c.Dir, c.Tunables = disk.(*disktest.Disk), "box", box.Defaults()
		c.Tunables.ScrubRest = 20 * time.Second
	}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		r.t, r.Network = t, n
		r.gateway = r.newGateway(nil)
		u := upgraded{r, recording.Polls[0], recording.Polls[1], recording.Polls[2]}
		for _, node := range slices.Concat(n.Replicas, n.Gateways) {
			node.Start()
		}
		r.awaitLevel(1, 2, 3, 4)
		test(u)
	})
}

func (u upgraded) firstBatch(p *recordings.Poll) *api.Batch {
	return must(u.Ledger.ListBatches(u.Context(), &api.ListBatchesRequest{Job: p.ID, Limit: 1})).Batches[0]
}

// signers returns the six operators that have a piece of a poll's first batch.
func (u upgraded) signers(p *recordings.Poll) (nodes []*bubble.Node) {
	committee := must(u.Ledger.GetJob(u.Context(), &api.GetJobRequest{Id: p.ID})).Job.Drawn.Committee
	for _, signature := range u.firstBatch(p).Certificate.Signatures {
		nodes = append(nodes, u.Operators[slices.IndexFunc(u.Operators, func(node *bubble.Node) bool {
			return string(must(node.Identity())[32:]) == string(committee[signature.Member-1].Operator)
		})])
	}
	return nodes
}

// wanted returns what a box lacks of a poll's first batch, or nil if it has rebuilt it.
func (u upgraded) wanted(keeper uint32, p *recordings.Poll) *api.ListWantedResponse_Batch {
	list, err := u.shard(0).HandIn(keeper).ListWanted(u.Context(), &api.ListWantedRequest{Job: p.ID})
	switch {
	case err != nil:
		return new(api.ListWantedResponse_Batch)
	case len(list.Wanted) == 0 || list.Wanted[0].Number != 0:
		return nil
	}
	return list.Wanted[0]
}

func (u upgraded) awaitAllBatches(keepers ...uint32) {
	u.t.Helper()
	for _, keeper := range keepers {
		u.until("the box has every old batch", func(context.Context) bool {
			status := u.status(keeper)
			return status.GetLevel() && status.OldMissing == 0
		})
	}
}

func (u upgraded) wantAudit(p *recordings.Poll, verdict audit.Verdict, ballots int) {
	u.t.Helper()
	report := must(audit.Live(u.Context(), u.Client, p.ID, audit.Options{MemberWait: time.Second}))
	if report.Verdict != verdict || report.Ballots != ballots {
		u.t.Fatalf("%s: the audit verified %d ballots, not %d, and gave %+v %v", p.Name, report.Ballots, ballots, report.Checks, report.Findings)
	}
}

// visit runs some operators for long enough to hand their pieces in.
func visit(operators ...*bubble.Node) {
	for _, node := range operators {
		node.Start()
		defer node.Kill()
	}
	time.Sleep(3 * time.Second)
}

func TestOldBallotsOutliveThreeOperatorsAndEveryBoxsDisk(t *testing.T) {
	runUpgraded(t, func(u upgraded) {
		u.wantAudit(u.ended, audit.Unavailable, 0)
		// They keep their keys, since six must decrypt.
		for _, node := range u.signers(u.ended)[:3] {
			u.check(os.RemoveAll(node.DataDir))
		}
		u.Start()
		u.awaitAllBatches(1, 2, 3, 4)
		for _, node := range u.Operators {
			node.Wipe()
			node.Start()
		}
		u.restartOn(1, disktest.New())
		u.awaitLevel(1)
		u.restartOn(1, u.synced(1))
		for keeper := range uint32(3) {
			u.restartOn(keeper+2, disktest.New())
		}

		for _, p := range []*recordings.Poll{u.grouped, u.long} {
			cast := func(vote recordings.Vote) error {
				_, err := u.Open(p.ID).VoteWith(must(client.ParsePass(vote.Pass)), voting.Answer{vote.Choice})
				return err
			}
			if u.check(cast(p.Unused[0])); api.ReasonOf(cast(p.Counted[0])) != api.Reason_REASON_ALREADY_VOTED {
				u.t.Errorf("%s: a pass that voted before the upgrade was not refused", p.Name)
			}
		}
		for _, p := range []*recordings.Poll{u.grouped, u.long} {
			want := p.Sum(p.Counted, p.Unused[:1])[:recordings.Options]
			if got := u.Open(p.ID).Result().Counts; !slices.Equal(got[:len(want)], want) {
				u.t.Errorf("%s: counted %v, want %v", p.Name, got, want)
			}
			u.wantAudit(p, audit.OK, len(p.Counted)+1)
		}
		u.wantAudit(u.ended, audit.OK, len(u.ended.Counted))
	})
}

func TestOperatorsOfferOldBallotsAgainOnceEveryBoxHasLostThem(t *testing.T) {
	runUpgraded(t, func(u upgraded) {
		u.Start()
		u.awaitAllBatches(1, 2, 3, 4)
		for _, node := range u.Replicas {
			node.Kill()
			u.disks.Delete(node)
		}
		for _, node := range u.Replicas {
			node.Start()
		}
		u.awaitAllBatches(1, 2, 3, 4)
		u.wantAudit(u.ended, audit.OK, len(u.ended.Counted))
	})
}

func TestABoxTakesOnlyTruePiecesAndPoolsThemWithTheOthers(t *testing.T) {
	runUpgraded(t, func(u upgraded) {
		signers, first := u.signers(u.ended), u.shard(0).HandIn(1)
		visit(signers[0])
		seat := u.firstBatch(u.ended).Certificate.Signatures[0].Member
		piece := must(first.FetchBatch(u.Context(), &api.FetchBatchRequest{Job: u.ended.ID, Seat: seat})).Piece
		flipped := slices.Clone(piece)
		flipped[100] ^= 1
		for name, offer := range map[string]struct {
			job   uint64
			batch uint32
			data  []byte
			want  api.Reason
		}{
			"the same again":      {u.ended.ID, 0, piece, 0},
			"a flipped bit":       {u.ended.ID, 0, flipped, api.Reason_REASON_MALFORMED},
			"nothing":             {u.ended.ID, 0, nil, api.Reason_REASON_MALFORMED},
			"another batch's":     {u.ended.ID, 1, piece, api.Reason_REASON_MALFORMED},
			"another poll's":      {u.long.ID, 0, piece, api.Reason_REASON_MALFORMED},
			"of no batch":         {u.ended.ID, 99, piece, api.Reason_REASON_NOT_FOUND},
			"of no poll that was": {99, 0, piece, api.Reason_REASON_NOT_FOUND},
		} {
			_, err := first.HandIn(u.Context(), &api.HandInRequest{Job: offer.job, Pieces: []*api.HandInRequest_Piece{{Batch: offer.batch, Data: offer.data}}})
			if api.ReasonOf(err) != offer.want || u.wanted(1, u.ended).Seats != 1<<seat {
				u.t.Errorf("%s got %v, and left seats %b", name, err, u.wanted(1, u.ended).Seats)
			}
		}

		// No operator is there to give box 1 its first piece again, and only it is given the third.
		u.restartOn(1, disktest.New())
		visit(signers[1])
		for keeper := range uint32(3) {
			u.disk(keeper + 2).Free.Store(disktest.Size / 11)
		}
		visit(signers[2])
		u.until("box 1 rebuilds the batch", func(context.Context) bool { return u.wanted(1, u.ended) == nil })
		time.Sleep(15 * time.Second)
		if _, err := u.shard(0).HandIn(2).FetchBatch(u.Context(), &api.FetchBatchRequest{Job: u.ended.ID}); api.ReasonOf(err) != api.Reason_REASON_NOT_FOUND {
			u.t.Errorf("with under a tenth of its disk free, a box took the batch: %v", err)
		}
		u.disk(2).Free.Store(disktest.Size / 2)
		u.until("box 2 fetches it", func(context.Context) bool { return u.wanted(2, u.ended) == nil })

		path := fmt.Sprintf("box/old/%d/0/0-0", u.ended.ID)
		u.disk(2).Flip(path, 500)
		u.until("the scrub finds the rot", func(context.Context) bool { return len(u.disk(2).Files(filepath.Dir(path), ".damaged")) == 1 })
		u.until("it is mended", func(context.Context) bool { return u.wanted(2, u.ended) == nil })

		// Box 1 now lies, and is the first that box 3 asks.
		lie := must(proto.Marshal(&api.FetchBatchResponse{Ballots: [][]byte{piece}}))
		u.check(store.NewShelf(u.disk(1), "box").Put(store.Part{Job: u.ended.ID}, lie))
		u.disk(3).Free.Store(disktest.Size / 2)
		u.until("box 3 fetches it", func(context.Context) bool { return u.wanted(3, u.ended) == nil })
		u.node(2).Kill()
		for range 8 {
			must(u.Client.Ballots(u.Context(), u.ended.ID, u.firstBatch(u.ended)))
		}
	})
}

// Each file is left as a read error leaves it, and no operator is there to hand its piece in again.
func TestSoundOldBallotsThatWereSetAsideAreTakenBack(t *testing.T) {
	runUpgraded(t, func(u upgraded) {
		setAside := func() {
			for keeper := uint32(1); keeper <= 4; keeper++ {
				for _, path := range u.disk(keeper).Files(fmt.Sprintf("box/old/%d/0", u.ended.ID), "") {
					u.check(u.disk(keeper).Rename(path, path+".damaged"))
				}
			}
		}
		rebuilt := func(context.Context) bool { return u.wanted(1, u.ended) == nil }
		signers := u.signers(u.ended)
		visit(signers[:2]...)
		setAside()
		visit(signers[2])
		u.until("the pieces are put together", rebuilt)
		time.Sleep(time.Minute)
		setAside()
		u.until("the batch is back", rebuilt)
		must(u.Client.Ballots(u.Context(), u.ended.ID, u.firstBatch(u.ended)))
	})
}

func TestOldBallotsGoAtTheEndOfTheirRetention(t *testing.T) {
	t.Parallel()
	recording := recordings.Unpack(t, recordings.Wide)
	config := recording.Config()
	config.Time = config.Time.Add(must(client.LoadGenesis(filepath.Join(recording.Dir, "genesis.json"))).Retention() - time.Minute)
	resume(t, new(rig), recording, config, func(u upgraded) {
		files := func(p *recordings.Poll) int {
			return len(must(filepath.Glob(filepath.Join(u.Dir, "operator-*", "data", "*", fmt.Sprint(p.ID, ".pieces")))))
		}
		shelved := func(p *recordings.Poll) bool {
			_, err := u.disk(1).Stat(fmt.Sprintf("box/old/%d/0/0-0", p.ID))
			return err == nil
		}
		u.Start()
		if u.awaitAllBatches(1); files(u.ended) < 6 || !shelved(u.ended) {
			u.t.Fatal("ballots went before their retention had ended")
		}
		u.until("the operators drop their pieces", func(context.Context) bool { return files(u.ended) == 0 })
		u.request(time.Minute) // whose leaf shows the time
		u.until("the ballots are gone", func(ctx context.Context) bool {
			_, err := u.Client.Ballots(ctx, u.ended.ID, u.firstBatch(u.ended))
			return api.ReasonOf(err) == api.Reason_REASON_GONE && !shelved(u.ended)
		})
		if files(u.long) < 6 || !shelved(u.long) {
			u.t.Error("a poll that has only just ended lost its ballots too")
		}
	})
}

func TestALeaverHandsOverOnceNoBoxWantsItsPieces(t *testing.T) {
	runUpgraded(t, func(u upgraded) {
		leaver := u.signers(u.ended)[0]
		identity := must(leaver.Identity())
		record := func() *api.Operator { return must(u.Client.Operator(u.Context(), []byte(identity[32:]))) }
		u.disk(4).Free.Store(disktest.Size / 11)
		u.Start()
		must(u.Ledger.Write(u.Context(), identity, &api.Write{Action: &api.Write_Leave{Leave: new(api.Leave)}}, nil))
		u.Open(u.grouped.ID).Result()
		u.Open(u.long.ID).Result()
		if time.Sleep(30 * time.Second); record().KeepsUntilMs == 0 {
			u.t.Fatal("it handed over while a box lacked its pieces")
		}
		leaver.MayEnd()
		u.disk(4).Free.Store(disktest.Size / 2)
		u.until("it hands over", func(context.Context) bool { return record().KeepsUntilMs == 0 })
	})
}

func TestALeaverWhoseDiskIsFullStillHandsOver(t *testing.T) {
	runUpgraded(t, func(u upgraded) {
		leaver := u.signers(u.ended)[0]
		identity := must(leaver.Identity())
		record := func() *api.Operator { return must(u.Client.Operator(u.Context(), []byte(identity[32:]))) }
		u.Start()
		leaver.MayEnd()
		u.until("its probes fail", func(context.Context) bool { return os.Mkdir(filepath.Join(leaver.KeysDir, ".probe"), 0o700) == nil })
		time.Sleep(2 * time.Minute)
		u.until("it is away", func(context.Context) bool { return record().Away })
		u.Open(u.long.ID).Result()
		must(u.Ledger.Write(u.Context(), identity, &api.Write{Action: &api.Write_Leave{Leave: new(api.Leave)}}, nil))
		if time.Sleep(3 * time.Minute); record().KeepsUntilMs != 0 {
			u.t.Error("it has not handed over")
		}
	})
}

func TestBugABoxThatNeverReturnsHoldsALeaversStake(t *testing.T) {
	if bugtest.Open(t, `three boxes of four have every ballot, and the stake is held`) {
		return
	}
	runUpgraded(t, func(u upgraded) {
		leaver := u.signers(u.ended)[0]
		identity := must(leaver.Identity())
		u.Replicas[3].Cut()
		for _, node := range u.Operators {
			node.Start()
		}
		leaver.MayEnd()
		u.awaitAllBatches(1, 2, 3)
		must(u.Ledger.Write(u.Context(), identity, &api.Write{Action: &api.Write_Leave{Leave: new(api.Leave)}}, nil))
		u.Open(u.grouped.ID).Result()
		u.Open(u.long.ID).Result()
		time.Sleep(time.Minute)
		if until := must(u.Client.Operator(u.Context(), []byte(identity[32:]))).KeepsUntilMs; until != 0 {
			u.t.Errorf("three boxes of four have every ballot, and the stake is held for %v more", time.Until(time.UnixMilli(until)))
		}
	})
}
