package ledger

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/follow"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/beats"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

var errEnough = errors.New("enough")

func TestTheLifeOfBoxedPolls(t *testing.T) {
	t.Parallel()
	c := newClusterWithGateway(t)
	other, p := c.open(), c.open()
	c.checkFalseBundles(p)
	c.checkFalseBeats(p)
	_, err := c.submit(c.signed(newKey(), c.raise(p, 0, 7), nil))
	wantRefusal(t, "a change to a roll with no countersignature", err, api.Reason_REASON_BAD_SIGNATURE)
	_, err = c.intake.SubmitTotal(c.ctx, c.summed(p, 1, p.totalOf(1)))
	wantRefusal(t, "a total before the seal", err, api.Reason_REASON_TOO_EARLY)

	c.accept(c.signed(c.treasury, c.raise(p, 0, 7), nil))
	c.accept(c.signed(c.treasury, c.raise(other, 0, 9), nil))
	c.accept(c.signed(c.treasury, &api.Write{Action: &api.Write_MakeRoll{MakeRoll: &api.MakeRoll{Registrar: keyfile.Public(newKey()), Size: 5}}}, nil))
	c.accept(c.signed(c.treasury, &api.Write{Action: &api.Write_Move{Move: &api.Move{Job: p.job.Id, Number: 1, ClosesMs: p.job.ClosesMs() + 1}}}, nil))
	c.cast(p, p.row(0, 0), p.row(7, 0), p.row(4999, 0))
	c.cast(other, other.row(3, 0))
	c.cast(p, p.row(0, 1))
	c.seal(p)
	other.reread()
	c.checkTotals(p, 1)
	c.checkTotals(other, 2)
	c.checkFates(p, other)
	c.checkRolls(p)
	c.checkFollowing(p)
	c.checkAuthors(p)
	for i := range c.replicas {
		if refused := c.metric(i, "refused_commands_total"); refused > 0 {
			t.Errorf("%v false commands reached the log of replica %d", refused, i+1)
		}
	}
}

func (c *cluster) checkFalseBundles(p *play) {
	before := c.logSize()
	refuse := func(what string, want api.Reason, alter func(*api.Bundle)) {
		bundle := c.bundle(p, p.row(1, 0))
		alter(bundle)
		_, err := c.asGateway.SendBundle(c.ctx, bundle, 0)
		wantRefusal(c.t, what, err, want)
	}
	refuse("a heavier row", api.Reason_REASON_BAD_CERTIFICATE, func(b *api.Bundle) { b.Rows[0].Weight++ })
	refuse("one keeper twice", api.Reason_REASON_BAD_CERTIFICATE, func(b *api.Bundle) { b.Helds[1] = b.Helds[0] })
	refuse("an unsigned bundle", api.Reason_REASON_BAD_SIGNATURE, func(b *api.Bundle) { b.Signature = nil })
	refuse("an old word", api.Reason_REASON_EXPIRED, func(b *api.Bundle) { b.Helds[0].TimeMs = 1 })
	refuse("no rows", api.Reason_REASON_MALFORMED, func(b *api.Bundle) { b.Rows = nil })
	refuse("a padded row", api.Reason_REASON_MALFORMED, func(b *api.Bundle) { b.Rows[0].ProtoReflect().SetUnknown([]byte{0xf8, 0x07, 1}) })
	refuse("a vast bundle", api.Reason_REASON_TOO_LARGE, func(b *api.Bundle) { b.Signature = make([]byte, maxQuestion) })
	refuse("an empty bundle", api.Reason_REASON_NOT_ALLOWED, func(b *api.Bundle) { b.Reset() })
	_, err := c.client.SendBundle(c.ctx, c.bundle(p, p.row(1, 0)), 0)
	wantRefusal(c.t, "a bundle that a stranger brings", err, api.Reason_REASON_NOT_ALLOWED)

	// These go well beyond the ration of rows that are not taken.
	vain := slices.Repeat([]*api.Row{p.row(1, 1)}, intake.MaxRows)
	inParallel(c.t, 64, 32, func(int) error {
		verdicts, err := c.asGateway.SendBundle(c.ctx, c.bundle(p, vain...), 0)
		if err == nil && verdicts[0] != api.Reason_REASON_TOO_EARLY {
			c.t.Errorf("a change of no ballot: %v", verdicts[0])
		}
		return err
	})
	if c.logSize() != before {
		c.t.Error("a false or vain bundle made a leaf")
	}
}

func (c *cluster) checkFalseBeats(p *play) {
	send := func(what string, want api.Reason, beat *api.Beat, alter func(*api.Beat)) {
		alter(beat)
		_, err := c.intake.SubmitBeat(c.ctx, &api.SubmitBeatRequest{Beat: beat, News: true})
		wantRefusal(c.t, what, err, want)
	}
	asItIs := func(*api.Beat) {}
	send("a beat less its polls", api.Reason_REASON_BAD_SIGNATURE, c.beat(c.now(), &api.Beat_Poll{Job: p.job.Id, Awaited: 1}), func(b *api.Beat) { b.Polls = nil })
	send("a beat with an empty count", api.Reason_REASON_MALFORMED, c.beat(c.now(), &api.Beat_Poll{Job: p.job.Id}), asItIs)
	send("a vast beat", api.Reason_REASON_TOO_LARGE, c.beat(c.now()), func(b *api.Beat) { b.Signature = make([]byte, beats.MaxBytes) })
	send("another gateway's beat", api.Reason_REASON_NOT_ALLOWED, c.beat(c.now()), func(b *api.Beat) { b.Gateway = keyfile.Public(newKey()) })
	send("an old beat", api.Reason_REASON_EXPIRED, c.beat(c.now().Add(-time.Hour)), asItIs)
	beat := c.beat(c.now())
	c.intake.SubmitBeat(c.ctx, &api.SubmitBeatRequest{Beat: beat, News: true})
	send("a replayed beat", api.Reason_REASON_EXPIRED, beat, asItIs)
}

// checkTotals has keeper 2's box lie at every replica, and the others agree on a total of so many sums.
func (c *cluster) checkTotals(p *play, sums int) {
	if !awaitsTotal(p.job) { // a poll that has ended drops any total, and refuses none
		c.t.Fatalf("poll %d awaits no total: it is %s (%v)", p.job.Id, p.job.Stage.Name(), p.job.Final)
	}
	total, lie := p.totalOf(sums), p.totalOf(3)
	refuse := func(what string, alter func(*api.SubmitTotalRequest)) {
		request := c.summed(p, 2, lie)
		alter(request)
		_, err := c.intake.SubmitTotal(c.ctx, request)
		wantRefusal(c.t, what, err, api.Reason_REASON_BAD_CERTIFICATE)
	}
	for try := range 2 * len(c.replicas) {
		must(only(c.world, try/2, c.intake.SubmitTotal, c.summed(p, 2, lie)))
	}
	refuse("a total in another keeper's name", func(r *api.SubmitTotalRequest) { r.Signature.Keeper = 1 })
	refuse("a total of no keeper", func(r *api.SubmitTotalRequest) { r.Signature = nil })
	refuse("a swapped total", func(r *api.SubmitTotalRequest) { r.Total = total.Bytes() })
	if p.reread().Closed != nil {
		c.t.Fatal("one box closed a poll")
	}

	var offers sync.WaitGroup
	ctx, logged := context.WithTimeout(c.ctx, 2*time.Minute)
	for _, keeper := range []uint32{1, 3} {
		offers.Go(func() { c.asGateway.OfferTotal(ctx, c.summed(p, keeper, total)) })
	}
	// A replica that has yet to get the blob may leave it out, and the next watch then has it.
	for watched := false; !watched && ctx.Err() == nil; {
		c.client.Watch(ctx, &api.WatchJobsRequest{Ids: []uint64{p.job.Id}, WithTotal: true}, func(response *api.WatchJobsResponse) error {
			if len(response.Updates) == 0 || response.Updates[0].Job.Closed == nil {
				return nil
			}
			watched = bytes.Equal(response.Updates[0].Total, total.Bytes())
			return errEnough
		})
	}
	if ctx.Err() != nil {
		c.t.Error("no watch brought the total")
	}
	logged()
	offers.Wait()
	for i := range c.replicas {
		response := must(only(c.world, i, c.client.GetJob, &api.GetJobRequest{Id: p.job.Id, WithTotal: true}))
		if isBlob := response.Job.Closed.GetTotalHash() != nil; !bytes.Equal(response.Total, total.Bytes()) || isBlob != (sums > 1) {
			c.t.Errorf("replica %d has %v for a total of %d sums", i+1, response.Job.Closed, sums)
		}
	}
	_, err := c.intake.SubmitTotal(c.ctx, c.summed(p, 1, lie))
	wantRefusal(c.t, "a second total", err, api.Reason_REASON_DUPLICATE)
}

func (c *cluster) checkFates(p, other *play) {
	serials := []uint32{0, 4999, 7, 9, 3000}
	response := must(c.client.GetFates(c.ctx, &api.GetFatesRequest{Job: p.job.Id, Serials: serials}))
	fates := must(c.evidence.BoxedFates(p.job, serials, response))
	for i, turns := range []uint32{2, 1, 0, 0, 0} {
		serial, fate := serials[i], fates.Voters[serials[i]]
		if fate.Turns != turns || !fates.EndedWithout(serial, turns) || fate.Revokes(0) != (serial == 7) || fate.Revokes(1) {
			c.t.Errorf("voter %d has the fate %+v", serial, fate)
		}
	}
	wantEqual(c.t, "voter 0's last row", must(c.evidence.Receipt(fates.Voters[0].Last)).Row, p.row(0, 1))
	if fates.EndedWithout(0, 1) || fates.EndedWithout(1, 0) {
		c.t.Error("a turn is denied that was taken, or was not asked about")
	}

	others := must(c.client.GetFates(c.ctx, &api.GetFatesRequest{Job: other.job.Id, Serials: []uint32{9, 3}}))
	for what, lie := range map[string]func(*api.GetFatesResponse){
		"hides a row":          func(r *api.GetFatesResponse) { r.Rows = r.Rows[1:] },
		"clears a turn's bit":  func(r *api.GetFatesResponse) { r.Rows, r.Turns[0] = r.Rows[1:], r.Turns[2]; r.Turns[0].Bits[0] = 0 },
		"proves too few turns": func(r *api.GetFatesResponse) { r.Turns = r.Turns[:4] },
		"alters a row":         func(r *api.GetFatesResponse) { r.Rows[1].Row.Digest[0]++ },
		"shows another's roll": func(r *api.GetFatesResponse) {
			r.Rows, r.Proof = nil, proto.CloneOf(others.Proof)
			r.Proof.Leaves = r.Proof.Leaves[:1]
		},
		"shows another's row": func(r *api.GetFatesResponse) {
			r.Rows, r.Proof = others.Rows, proto.CloneOf(others.Proof)
			r.Proof.Leaves = r.Proof.Leaves[1:2]
		},
		"shows another's ending": func(r *api.GetFatesResponse) {
			r.Rows, r.Turns, r.Proof = nil, slices.Repeat(others.Turns[:1], 5), proto.CloneOf(others.Proof)
			r.Proof.Leaves = r.Proof.Leaves[2:]
		},
	} {
		lied := proto.CloneOf(response)
		lie(lied)
		if _, err := c.evidence.BoxedFates(p.job, serials, lied); err == nil {
			c.t.Errorf("a replica is believed that %s", what)
		}
	}
}

func (c *cluster) checkRolls(p *play) {
	own, standing := &api.GetRollRequest{Id: p.job.Id}, &api.GetRollRequest{Id: p.job.Id + 1}
	response := must(c.client.GetRoll(c.ctx, own))
	if roll := must(c.evidence.Roll(own, response)); roll.Made.Size != 5000 || len(roll.Changes) != 1 || response.Roll.Revision != 1 {
		c.t.Errorf("the poll's roll is %v", roll)
	}
	if roll := must(c.evidence.Roll(standing, must(c.client.GetRoll(c.ctx, standing)))); !roll.Made.Standing || roll.Changes != nil {
		c.t.Errorf("the standing roll is %v", roll)
	}
	if _, err := c.evidence.Roll(standing, response); err == nil {
		c.t.Error("one roll passes for another")
	}
	_, err := c.client.GetJob(c.ctx, &api.GetJobRequest{Id: standing.Id})
	wantRefusal(c.t, "a roll's number as a job's", err, api.Reason_REASON_NOT_FOUND)
}

func (c *cluster) checkFollowing(p *play) {
	follower := follow.New(follow.Config{Ledger: c.asGateway, Network: c.evidence})
	latest, rows := must(follower.Latest(c.ctx)), 0
	follower.Run(c.ctx, tlog.Tree{}, func(run *evidence.Run) error {
		for _, leaf := range run.Leaves {
			for place, row := range leaf.Rows {
				rows++
				asked := must(c.client.GetReceipt(c.ctx, &api.GetReceiptRequest{Job: row.Job, Serial: row.Serial, Turn: row.Turn})).Receipt
				wantEqual(c.t, "a follower's receipt", leaf.Receipt(place).ByLeaf(), asked.ByLeaf())
				must(c.evidence.Receipt(asked))
			}
		}
		if run.After == latest {
			return errEnough
		}
		return nil
	})
	record, poll, err := follower.Poll(c.ctx, p.job.Id)
	if rows != 4 || err != nil || !slices.Equal(record.Leaves, p.reread().Leaves) || poll.Key.Digest() != p.key.Digest() {
		c.t.Errorf("the follower has %d rows and the record %v: %v", rows, record, err)
	}
	_, err = c.client.GetReceipt(c.ctx, &api.GetReceiptRequest{Job: p.job.Id, Serial: 4999, Turn: 1})
	wantRefusal(c.t, "the receipt of a turn that was not taken", err, api.Reason_REASON_NOT_FOUND)
}

func (c *cluster) checkAuthors(p *play) {
	forgeries := 0
	for _, event := range c.wholeLog(0) {
		forged := proto.CloneOf(event)
		switch kind := forged.Kind.(type) {
		case *api.Event_Moved:
			kind.Moved.ClosesMs++
		case *api.Event_RollMade:
			kind.RollMade.Roll.Size++
		case *api.Event_RollChanged:
			kind.RollChanged.Generations[0].Serial++
			must(0, c.evidence.CheckRollChange(keyfile.Public(c.treasury), event))
			if c.evidence.CheckRollChange(keyfile.Public(c.gateway), event) == nil {
				c.t.Error("a change passes for another registrar's")
			}
		default:
			continue
		}
		must(c.evidence.CheckAuthors(p.job, event))
		if _, err := c.evidence.CheckAuthors(p.job, forged); errors.Is(err, evidence.ErrUnsigned) {
			forgeries++
		}
	}
	if forgeries != 4 {
		c.t.Errorf("%d of 4 forged leaves were found out", forgeries)
	}
}

func TestOpenBoxedPollsSurviveARestartAndASnapshot(t *testing.T) {
	t.Parallel()
	c := newClusterWithGateway(t)
	p, holes := c.open(), make([]*peephole, 3)
	restart := func(i int) {
		c.replicas[i].stop()
		holes[i] = new(peephole)
		c.replicas[i].adjust = func(cfg *replica.Config) {
			holes[i].Application, cfg.Application, cfg.LogBytes = cfg.Application, holes[i], 8<<10
		}
		c.start(i)
		c.settle()
	}
	c.accept(c.signed(c.treasury, c.raise(p, 0, 4999), nil))
	c.cast(p, p.row(4998, 0))
	c.settle()
	for i := range c.replicas {
		restart(i)
	}
	var rows []*api.Row
	for serial := range uint32(evidence.RowsOfAFullPage + 200) {
		rows = append(rows, p.row(serial, 0))
	}
	for some := range slices.Chunk(rows, 100) {
		c.cast(p, some...)
	}
	eventually(t, "a beat with no news is stored", func() bool {
		c.asGateway.SendBeat(c.ctx, c.beat(c.now()), false)
		return keysOf(holes[0].db.Load())["N"+string(keyfile.Public(c.gateway))] != ""
	})
	c.replicas[2].stop()
	must(0, os.RemoveAll(filepath.Join(c.replicas[2].dir, "data")))
	restart(2)
	if holes[2].loads.Load() < 2 {
		t.Error("the third replica took no snapshot")
	}

	again := &api.SubmitBundleRequest{Bundle: c.bundle(p, p.row(4998, 0), p.row(4999, 0), p.row(4998, 1))}
	if verdicts := must(only(c.world, 2, c.intake.SubmitBundle, again)).Verdicts; verdicts[0] != api.Reason_REASON_ALREADY_VOTED || verdicts[1] != api.Reason_REASON_REVOKED {
		t.Errorf("the rebuilt replica says %v", verdicts)
	}
	c.seal(p)
	if digest, pages := c.rowsAt(2, p); !bytes.Equal(digest, p.job.Sealed.Turnout.RowsDigest) || pages != 2 || int(p.job.Turnout.Rows) != len(rows)+2 {
		t.Errorf("its %d pages of rows do not give the turnout %v", pages, p.job.Turnout)
	}
	eventually(t, "all have the same keys", func() bool {
		first := keysOf(holes[0].db.Load())
		return maps.Equal(first, keysOf(holes[1].db.Load())) && maps.Equal(first, keysOf(holes[2].db.Load()))
	})
}

func TestACarriedPollProvesWhatCameBeforeEditionThree(t *testing.T) {
	t.Parallel()
	c := newOldCluster(t, 3, 3, nil)
	p := c.keyed(c.spec(c.now().Add(votingTime)))
	c.logBatch(p, []uint64{1, 0, 0, 0}, 0)
	c.logWrite(c.signed(c.treasury, &api.Write{Action: &api.Write_Revoke{Revoke: &api.Revoke{Job: p.job.Id, Serials: []uint32{1}}}}, nil))

	c.upgrade()
	c.cast(p, p.row(0, 0), p.row(1, 0), p.row(2, 0))
	c.seal(p)

	serials := []uint32{0, 1, 2}
	fates := must(c.evidence.BoxedFates(p.job, serials, must(c.client.GetFates(c.ctx, &api.GetFatesRequest{Job: p.job.Id, Serials: serials}))))
	batched, boxed := must(c.evidence.Receipt(fates.Voters[0].Last)), must(c.evidence.Receipt(fates.Voters[2].Last))
	if batched.Batch == nil || boxed.Row == nil || !fates.Voters[1].Revokes(0) || !fates.EndedWithout(1, 0) || fates.EndedWithout(0, 0) {
		t.Errorf("the fates are %+v", fates)
	}
	asBox := c.newClient(ledgerclient.Options{Dialer: transport.Dialer{Identity: c.box(1)}})
	if !bytes.Equal(must(asBox.FrozenSum(c.ctx, p.job)), p.total.Bytes()) {
		t.Error("the frozen sum is not that of the batch")
	}
	_, err := c.intake.GetFrozenSum(c.ctx, &api.GetFrozenSumRequest{Job: p.job.Id})
	wantRefusal(t, "the frozen sum, to a gateway", err, api.Reason_REASON_NOT_ALLOWED)
}
