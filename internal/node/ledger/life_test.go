package ledger

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestAJobsLife(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.register(5)
	p := c.request(c.spec(time.Now().Add(votingTime))).makeKey()
	first := p.vote([]uint64{2, 0, 1, 0}, 7, 8, 4999)
	firstReceipt := must(c.client.GetReceipt(c.ctx, &api.GetReceiptRequest{Job: p.job.Id, Serial: 8})).Receipt
	p.vote([]uint64{0, 0, 0, 1}, 0)

	voting := must(c.client.GetJob(c.ctx, &api.GetJobRequest{Id: p.job.Id, WithSerials: true, WithTotal: true}))
	if s := voting.Serials; len(s) != 625 || s[0] != 0x81 || s[1] != 1 || s[624] != 0x80 {
		t.Errorf("while voting, the serials are %x", s)
	}
	if voting.Job.Turnout.Ballots != 4 || voting.Total != nil {
		t.Errorf("while voting, the turnout is %v and the total has %d bytes", voting.Job.Turnout, len(voting.Total))
	}
	var voted []uint32
	list := &api.ListRowsRequest{Job: p.job.Id}
	for _, row := range must(c.evidence.Rows(list, must(c.client.ListRows(c.ctx, list)))) {
		voted = append(voted, row.Row.Serial)
	}
	if !slices.Equal(voted, []uint32{7, 8, 4999, 0}) {
		t.Errorf("while voting, the rows are those of %v", voted)
	}
	early := c.checkpoint()

	p.close()
	if total := must(c.client.GetJob(c.ctx, &api.GetJobRequest{Id: p.job.Id, WithTotal: true})).Total; !bytes.Equal(total, p.sealedTotal().Bytes()) {
		t.Error("the total is not the one that the boxes signed")
	}
	must(c.client.Submit(c.at(0), p.shareBy(3)))
	must(c.client.Submit(c.at(1), p.shareBy(1)))
	published := c.accept(p.publish(2, 0, 1, 1))
	again := c.accept(p.publish(2, 0, 1, 1))
	if published.AlreadyFinal || !again.AlreadyFinal {
		t.Errorf("already final: first %v, second %v", published.AlreadyFinal, again.AlreadyFinal)
	}
	wantEqual(t, "the second publisher's answer", again.Final, published.Final)

	// What follows must hold on every replica, and after each kind of restart.
	final := must(c.client.GetJob(c.ctx, &api.GetJobRequest{Id: p.job.Id, WithProof: true, WithKey: true, WithTotal: true}))
	checkFinal(t, c, final)
	check := func() {
		t.Helper()
		c.settle()
		for i := range c.replicas {
			c.checkExtends(i, early)
			wantEqual(t, "the job", c.jobByLeaf(must(c.client.GetJob(c.at(i), &api.GetJobRequest{Id: p.job.Id, WithProof: true, WithKey: true, WithTotal: true}))), c.jobByLeaf(final))
			c.unchangedBy(func() { only(c.world, i, c.intake.SubmitBundle, &api.SubmitBundleRequest{Bundle: first}) })
			receipt := must(c.client.GetReceipt(c.at(i), &api.GetReceiptRequest{Job: p.job.Id, Serial: 8})).Receipt
			wantEqual(t, "a receipt's row", must(c.evidence.Receipt(receipt)).Row, first.Rows[1])
			wantEqual(t, "a receipt", receipt.ByLeaf(), firstReceipt.ByLeaf())
			for _, hash := range rules.Blobs(final.Job) {
				if blob := must(c.client.GetBlobs(c.at(i), &api.GetBlobsRequest{Hashes: [][]byte{hash[:]}})).Blobs[0]; !bytes.Equal(hashOf(blob), hash[:]) {
					t.Errorf("replica %d gave another blob for %x", i+1, hash)
				}
			}
		}
	}
	check()
	for _, r := range c.replicas {
		r.stop()
	}
	if err := os.RemoveAll(filepath.Join(c.replicas[1].dir, "data")); err != nil {
		t.Fatal(err)
	}
	for i := range c.replicas {
		c.start(i)
	}
	check()
}

func checkFinal(t *testing.T, c *cluster, final *api.GetJobResponse) {
	t.Helper()
	record := final.Job
	milestones := []*api.Event{
		{Kind: &api.Event_Requested{Requested: record.Requested}, JobEdition: record.Edition},
		{Kind: &api.Event_Drawn{Drawn: record.Drawn}},
		{Kind: &api.Event_Keyed{Keyed: record.Keyed}},
		{Kind: &api.Event_Sealed{Sealed: record.Sealed}},
		{Kind: &api.Event_Closed{Closed: record.Closed}},
		{Kind: &api.Event_Final{Final: record.Final}},
		{Kind: &api.Event_Payment{Payment: record.Payment}},
	}
	events := c.events(final.Proof)
	if len(events) != len(milestones) {
		t.Fatalf("the proof has %d leaves under %q", len(events), final.Proof.Checkpoint)
	}
	for i, want := range milestones {
		if want.Job = record.Id; want.GetSealed() != nil {
			want.BundlesBefore = max(1, events[i].BundlesBefore)
		}
		events[i].Signed, events[i].Charge = nil, nil // the record has neither; the audit and the balances check them
		wantEqual(t, "a milestone", events[i], want)
	}
	registry := must(c.client.GetBlobs(c.ctx, &api.GetBlobsRequest{Hashes: [][]byte{record.Requested.RegistryHash}})).Blobs[0]
	if err := must(beacon.NewSource(c.genesis)).CheckDraw(record, registry); err != nil {
		t.Error(err)
	}
	if digest, _ := c.rowsAt(0, &play{job: record}); !bytes.Equal(digest, record.Sealed.Turnout.RowsDigest) {
		t.Error("the listed rows are not those that were sealed")
	}
}

// A job that is open through a restart goes on from its stored sums.
func TestRestartInEveryStage(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	restart := func() {
		c.replicas[0].stop()
		c.start(0)
	}
	c.register(3)
	p := c.request(c.spec(time.Now().Add(votingTime)))
	c.accept(p.dealBy(2))
	restart()
	c.accept(p.dealBy(3))
	p.fetchKey().vote([]uint64{1, 0, 0, 0}, 4321)
	restart()
	p.vote([]uint64{0, 1, 0, 0}, 2)
	if verdict := must(c.asGateway.SendBundle(c.ctx, p.bundleOf(4321), 0))[0]; verdict != api.Reason_REASON_ALREADY_VOTED {
		t.Errorf("a serial from before the restart: %v", verdict)
	}
	p.close()
	c.accept(p.shareBy(1))
	restart()
	c.accept(p.shareBy(2))
	restart()
	c.accept(p.publish(1, 1, 0, 0))
}

func TestADeadlineFiresWithNoTraffic(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.register(3)
	before := c.balance(c.treasury)
	spec := c.spec(time.Now().Add(time.Hour))
	spec.KeygenWindowMs = 200
	id := c.accept(c.signed(c.treasury, &api.Write{Action: &api.Write_Request{Request: spec}}, nil)).Job
	p := &play{world: c.world, job: &api.Job{Id: id}}
	p.await(api.Stage_STAGE_FAILED)
	if got, want := c.balance(c.treasury), before-c.genesis.DrawCharge; got != want {
		t.Errorf("the requester has %d, want %d", got, want)
	}
}

func TestRetention(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, func(g *genesis.Genesis) { g.RetentionMs = 300 })
	c.register(3)
	far := time.Now().Add(time.Hour)
	ended, open := c.request(c.spec(far)).makeKey(), c.request(c.spec(far)).makeKey()
	fetch := func(hash []byte) error {
		_, err := c.client.GetBlobs(c.ctx, &api.GetBlobsRequest{Hashes: [][]byte{hash}})
		return err
	}
	c.accept(ended.cancel(c.treasury))
	eventually(t, "the dealing is dropped", func() bool { return fetch(ended.job.Dealings[0].Hash) != nil })
	wantRefusal(t, "a dealing", fetch(ended.job.Dealings[1].Hash), api.Reason_REASON_GONE)
	_, err := c.client.GetSlices(c.ctx, &api.GetSlicesRequest{Job: ended.job.Id, Members: []uint32{1}})
	wantRefusal(t, "a slice", err, api.Reason_REASON_GONE)
	wantRefusal(t, "a blob that never was", fetch(hashOf(nil)), api.Reason_REASON_NOT_FOUND)
	c.events(must(c.client.GetJob(c.ctx, &api.GetJobRequest{Id: ended.job.Id, WithProof: true})).Proof)

	// The open job shares the registry and the epoch keys, and so keeps them.
	registry := ended.job.Requested.RegistryHash
	for _, hash := range [][]byte{registry, open.job.Drawn.Committee[0].Key.Hash, open.job.Dealings[0].Hash} {
		if err := fetch(hash); err != nil {
			t.Errorf("something that an open job names: %v", err)
		}
	}
	c.replicas[0].stop()
	c.start(0)
	c.accept(open.cancel(c.treasury))
	eventually(t, "the registry is dropped", func() bool { return api.ReasonOf(fetch(registry)) == api.Reason_REASON_GONE })
	if err := fetch(open.job.Drawn.Committee[0].Key.Hash); err != nil {
		t.Errorf("an operator's current key: %v", err)
	}
}

func TestLists(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	members := c.register(7)
	var plays []*play
	for range 7 {
		plays = append(plays, c.request(c.spec(time.Now().Add(time.Hour))))
	}
	c.accept(plays[1].cancel(c.treasury))
	c.accept(plays[4].cancel(c.treasury))
	operator := plays[4].job.Drawn.Committee[0].Operator
	isOpen := func(p *play) bool { return p != plays[1] && p != plays[4] }
	seated := func(p *play) bool { return p.job.MemberNumber(operator) != 0 }

	for name, test := range map[string]struct {
		request *api.ListJobsRequest
		wanted  func(*play) bool
	}{
		"all":           {&api.ListJobsRequest{}, func(*play) bool { return true }},
		"open":          {&api.ListJobsRequest{OpenOnly: true}, isOpen},
		"by operator":   {&api.ListJobsRequest{Operator: operator}, seated},
		"open and by":   {&api.ListJobsRequest{OpenOnly: true, Operator: operator}, func(p *play) bool { return isOpen(p) && seated(p) }},
		"by requester":  {&api.ListJobsRequest{Requester: keyfile.Public(c.treasury)}, func(*play) bool { return true }},
		"by a stranger": {&api.ListJobsRequest{Requester: operator, Operator: operator}, func(*play) bool { return false }},
	} {
		var got, want []uint64
		for _, p := range slices.Backward(plays) {
			if test.wanted(p) {
				want = append(want, p.job.Id)
			}
		}
		for test.request.Limit = 2; ; {
			page := must(c.client.ListJobs(c.ctx, test.request))
			for _, record := range page.Jobs {
				got = append(got, record.Id)
			}
			if test.request.Before = page.Next; page.Next == 0 {
				break
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: listed %v, want %v", name, got, want)
		}
	}

	listed := map[string]int{}
	for request := (&api.ListOperatorsRequest{Limit: 3}); ; {
		page := must(c.client.ListOperators(c.ctx, request))
		for _, operator := range page.Operators {
			listed[string(operator.Identity)]++
		}
		if request.Page = page.Next; page.Next == nil {
			break
		}
	}
	for _, m := range members {
		if times := listed[string(keyfile.Public(m.key))]; times != 1 {
			t.Errorf("an operator was listed %d times", times)
		}
	}
}
