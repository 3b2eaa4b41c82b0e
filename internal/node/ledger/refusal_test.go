package ledger

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/turnstile"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func flipped(data []byte, at int) []byte {
	data = slices.Clone(data)
	data[at] ^= 1
	return data
}

func altered[M proto.Message](m M, change func(M)) M {
	m = proto.CloneOf(m)
	change(m)
	return m
}

type refusedWrite struct {
	name    string
	request *api.SubmitRequest
	want    api.Reason
}

// unchangedBy fails if the log, the treasury or any job is different after f.
func (w *world) unchangedBy(f func()) {
	w.t.Helper()
	jobs := func() proto.Message { return must(w.client.ListJobs(w.ctx, new(api.ListJobsRequest))) }
	// Checkpoints of one tree differ in which replicas have signed them.
	tree, balance, before := w.tree(w.checkpoint()), w.balance(w.treasury), jobs()
	f()
	if got := w.tree(w.checkpoint()); got != tree {
		w.t.Errorf("a refused write changed the log from %v to %v", tree, got)
	}
	if got := w.balance(w.treasury); got != balance {
		w.t.Errorf("a refused write changed the balance from %d to %d", balance, got)
	}
	wantEqual(w.t, "the jobs after refused writes", jobs(), before)
}

func (w *world) refuseAll(tests []refusedWrite) {
	w.t.Helper()
	w.unchangedBy(func() {
		for i, test := range tests {
			_, err := w.client.Submit(w.at(i), test.request)
			wantRefusal(w.t, test.name, err, test.want)
		}
	})
}

func TestBadEnvelopesAndAccounts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.register(3)
	stranger, poor, m := newKey(), newKey(), c.newMember()
	c.accept(c.signed(c.treasury, transfer(poor, 5), nil))
	c.accept(c.signed(c.treasury, transfer(m.key, 10), nil))
	good, key := c.signed(c.treasury, transfer(poor, 1), nil), m.public.Bytes()
	change := func(f func(*api.SubmitRequest)) *api.SubmitRequest { return altered(good, f) }
	sign := func(network [32]byte, lifetime time.Duration) *api.SubmitRequest {
		return &api.SubmitRequest{Write: must(records.SignWrite(c.treasury, network, time.Now().Add(lifetime), transfer(poor, 1)))}
	}
	request := func(key ed25519.PrivateKey, change func(*api.JobSpec)) *api.SubmitRequest {
		spec := altered(c.spec(time.Now().Add(time.Hour)), change)
		return c.signed(key, &api.Write{Action: &api.Write_Request{Request: spec}}, nil)
	}
	wrongDigest := registration(key)
	wrongDigest.GetRegister().Key.Digest = hashOf(nil)
	notAKey := bytes.Repeat([]byte{0xff}, len(key))

	c.refuseAll([]refusedWrite{
		{"nothing at all", new(api.SubmitRequest), api.Reason_REASON_MALFORMED},
		{"a changed signature", change(func(r *api.SubmitRequest) { r.Write.Signature[0] ^= 1 }), api.Reason_REASON_BAD_SIGNATURE},
		{"a changed amount", change(func(r *api.SubmitRequest) { r.Write.Write[len(r.Write.Write)-1]++ }), api.Reason_REASON_BAD_SIGNATURE},
		{"another signer", change(func(r *api.SubmitRequest) { r.Write.Signer = keyfile.Public(poor) }), api.Reason_REASON_BAD_SIGNATURE},
		{"a short signer", change(func(r *api.SubmitRequest) { r.Write.Signer = []byte{1} }), api.Reason_REASON_MALFORMED},
		{"a huge write", change(func(r *api.SubmitRequest) { r.Write.Write = make([]byte, records.MaxSize+1) }), api.Reason_REASON_TOO_LARGE},
		{"a needless attachment", change(func(r *api.SubmitRequest) { r.Attachment = []byte{1} }), api.Reason_REASON_MALFORMED},
		{"no action", c.signed(c.treasury, new(api.Write), nil), api.Reason_REASON_MALFORMED},
		{"another network", sign([32]byte{1}, time.Minute), api.Reason_REASON_WRONG_NETWORK},
		{"an expired write", sign(c.network.ID, -time.Minute), api.Reason_REASON_EXPIRED},
		{"an immortal write", sign(c.network.ID, time.Hour), api.Reason_REASON_MALFORMED},
		{"a stranger's transfer", c.signed(stranger, transfer(poor, 1), nil), api.Reason_REASON_INSUFFICIENT_FUNDS},
		{"an overdraft", c.signed(poor, transfer(stranger, 6), nil), api.Reason_REASON_INSUFFICIENT_FUNDS},
		{"an overflow", c.signed(c.treasury, transfer(poor, math.MaxUint64), nil), api.Reason_REASON_INSUFFICIENT_FUNDS},
		{"an unfunded request", request(poor, func(*api.JobSpec) {}), api.Reason_REASON_INSUFFICIENT_FUNDS},
		{"a minority threshold", request(c.treasury, func(s *api.JobSpec) { s.Threshold = 1 }), api.Reason_REASON_INVALID_JOB},
		{"a close in the past", request(c.treasury, func(s *api.JobSpec) { s.ClosesMs = 1 }), api.Reason_REASON_INVALID_JOB},
		{"an unfunded stake", c.signed(poor, registration(key), key), api.Reason_REASON_INSUFFICIENT_FUNDS},
		{"a missing key", c.signed(m.key, registration(key), nil), api.Reason_REASON_MALFORMED},
		{"a key with another digest", c.signed(m.key, wrongDigest, key), api.Reason_REASON_MALFORMED},
		{"a key that is none", c.signed(m.key, registration(notAKey), notAKey), api.Reason_REASON_MALFORMED},
	})
	c.unchangedBy(func() { // a heartbeat would expire while it waited its turn above
		_, err := c.submit(c.signed(stranger, heartbeat(), nil))
		wantRefusal(t, "a stranger's heartbeat", err, api.Reason_REASON_NOT_ALLOWED)
	})

	// The failover client would refuse this one itself.
	first := c.genesis.Replicas[0]
	direct := apiconnect.NewLedgerServiceClient(transport.Dialer{}.Client(ed25519.PublicKey(first.Key)), "https://"+first.Address, rpc.ClientOptions())
	_, err := only(c.world, 0, direct.Submit, change(func(r *api.SubmitRequest) { r.Attachment = make([]byte, rpc.MaxMessageSize) }))
	wantRefusal(t, "a huge message", err, api.Reason_REASON_TOO_LARGE)
}

func TestAWriteIsAppliedOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	payer, payee := newKey(), newKey()
	funding := c.signed(c.treasury, transfer(payer, 5), nil)
	replay := func(request *api.SubmitRequest, want api.Reason) {
		inParallel(t, 12, 12, func(i int) error {
			_, err := c.client.Submit(c.at(i), request)
			wantRefusal(t, "a replay", err, want)
			return nil
		})
	}
	replay(funding, api.Reason_REASON_UNSPECIFIED)
	overdraft := c.signed(payer, transfer(payee, 8), nil)
	replay(overdraft, api.Reason_REASON_INSUFFICIENT_FUNDS)
	c.accept(c.signed(c.treasury, transfer(payer, 5), nil))

	for i, r := range c.replicas {
		r.stop()
		c.start(i)
	}
	replay(funding, api.Reason_REASON_UNSPECIFIED)
	replay(overdraft, api.Reason_REASON_INSUFFICIENT_FUNDS) // though it would now be covered
	if got := c.balance(payer); got != 10 {
		t.Errorf("the payer has %d, want 10", got)
	}
}

func TestBadDealings(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.register(3)
	far := time.Now().Add(time.Hour)
	p, other := c.request(c.spec(far)), c.request(c.spec(far))
	unknown := &play{world: c.world, job: &api.Job{Id: 99}}
	dealer, dealing := p.member(1).key, p.dealing(1)

	c.refuseAll([]refusedWrite{
		{"a changed proof", p.deal(dealer, flipped(dealing, len(dealing)-1)), api.Reason_REASON_BAD_PROOF},
		{"a changed key part", p.deal(dealer, flipped(dealing, 0)), api.Reason_REASON_BAD_PROOF},
		{"another member's", p.deal(p.member(2).key, dealing), api.Reason_REASON_BAD_PROOF},
		{"another job's", other.deal(other.member(1).key, dealing), api.Reason_REASON_BAD_PROOF},
		{"an outsider's", p.deal(c.treasury, dealing), api.Reason_REASON_NOT_ALLOWED},
		{"for no job", unknown.deal(dealer, dealing), api.Reason_REASON_NOT_FOUND},
		{"an empty one", p.deal(dealer, nil), api.Reason_REASON_MALFORMED},
		{"an oversized one", p.deal(dealer, slices.Concat(dealing, dealing)), api.Reason_REASON_TOO_LARGE},
		{"swapped in transit", altered(p.deal(dealer, dealing), func(r *api.SubmitRequest) { r.Attachment = p.dealing(1) }), api.Reason_REASON_MALFORMED},
		{"a share instead", p.give(dealer, bfv.Share{Value: []byte{1}, Proof: []byte{1}}), api.Reason_REASON_TOO_EARLY},
		{"a member's cancellation", p.cancel(dealer), api.Reason_REASON_NOT_ALLOWED},
	})
	_, err := c.client.GetBlobs(c.ctx, &api.GetBlobsRequest{Hashes: [][]byte{hashOf(flipped(dealing, 0))}})
	wantRefusal(t, "fetching a refused dealing", err, api.Reason_REASON_NOT_FOUND)

	// A member that sent a bad dealing may still send a good one.
	c.accept(p.deal(dealer, dealing))
	c.refuseAll([]refusedWrite{{"a second dealing", p.dealBy(1), api.Reason_REASON_DUPLICATE}})
	c.accept(p.dealBy(2))
	c.refuseAll([]refusedWrite{
		{"the same dealing again", p.deal(dealer, dealing), api.Reason_REASON_UNSPECIFIED},
		{"one too many", p.dealBy(3), api.Reason_REASON_TOO_LATE},
	})
}

// However many arrive at once, exactly t are taken, and the rest told why not.
func TestRacingDealings(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.register(7)
	for replicas := 1; replicas <= 3; replicas += 2 {
		p := c.request(altered(c.spec(time.Now().Add(time.Hour)), func(s *api.JobSpec) { s.Committee, s.Threshold = 7, 4 }))
		var requests []*api.SubmitRequest
		for number := range 7 {
			requests = append(requests, p.dealBy(number+1))
		}
		verdicts := make([]error, 14)
		inParallel(t, len(verdicts), len(verdicts), func(i int) error {
			_, verdicts[i] = c.client.Submit(c.at(i%replicas), requests[i%7])
			return nil
		})
		taken := turnstile.MembersOf(p.fetchKey().job.Keyed.Dealings)
		for i, err := range verdicts {
			want := api.Reason_REASON_TOO_LATE
			if slices.Contains(taken, i%7+1) {
				want = api.Reason_REASON_UNSPECIFIED
			}
			wantRefusal(t, "a racing dealing", err, want)
		}
	}
}

func TestBadBundlesSharesAndResults(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.register(3)
	other := c.request(c.spec(time.Now().Add(time.Hour))).makeKey()
	p := c.request(c.spec(time.Now().Add(votingTime))).makeKey()
	p.vote([]uint64{0, 1, 0, 0}, 1)
	p.close()

	other.vote([]uint64{1, 0, 0, 0}, 1)
	good, forged := other.bundleOf(2, 3), api.Reason_REASON_BAD_CERTIFICATE
	change := func(f func(*api.Bundle)) *api.Bundle { return altered(good, f) }
	c.unchangedBy(func() {
		for name, test := range map[string]struct {
			bundle *api.Bundle
			want   api.Reason
		}{
			"nothing at all":       {nil, api.Reason_REASON_NOT_ALLOWED},
			"another ballot":       {change(func(b *api.Bundle) { b.Rows[0].Digest[0]++ }), forged},
			"one signature":        {change(func(b *api.Bundle) { b.Helds = b.Helds[:1] }), forged},
			"one signer twice":     {change(func(b *api.Bundle) { b.Helds[1] = b.Helds[0] }), forged},
			"a forged signature":   {change(func(b *api.Bundle) { b.Helds[1].Keeper = 3 }), forged},
			"no such keeper":       {change(func(b *api.Bundle) { b.Helds[1].Keeper = math.MaxUint32 }), forged},
			"a changed weight":     {change(func(b *api.Bundle) { b.Rows[0].Weight++ }), forged},
			"a dropped ballot":     {change(func(b *api.Bundle) { b.Rows = b.Rows[1:] }), forged},
			"unsigned padding":     {change(func(b *api.Bundle) { b.Helds[0].ProtoReflect().SetUnknown([]byte{0xf8, 0x07, 1}) }), api.Reason_REASON_MALFORMED},
			"another job's":        {c.bundle(p, other.row(2, 0)), forged},
			"no such job":          {c.bundle(other, altered(other.row(2, 0), func(r *api.Row) { r.Job = 99 })), api.Reason_REASON_NOT_FOUND},
			"a second vote":        {other.bundleOf(1), api.Reason_REASON_ALREADY_VOTED},
			"a serial beyond them": {other.bundleOf(5000), api.Reason_REASON_INELIGIBLE},
			"after the close":      {p.bundleOf(2), api.Reason_REASON_TOO_LATE},
		} {
			verdicts, err := c.asGateway.SendBundle(c.ctx, test.bundle, 0)
			if err == nil {
				err = api.Refuse(verdicts[0], "the verdict on its row")
			}
			wantRefusal(t, name, err, test.want)
		}
	})
	_, err := c.client.GetReceipt(c.ctx, &api.GetReceiptRequest{Job: other.job.Id, Serial: 2})
	wantRefusal(t, "a receipt for a refused bundle", err, api.Reason_REASON_NOT_FOUND)

	signer, share, total := p.member(1).key, p.share(1), p.total
	p.total = p.encrypt(0, 1, 0, 0)
	ofAnotherTotal := p.shareBy(1)
	p.total = total
	c.refuseAll([]refusedWrite{
		{"a changed value", p.give(signer, bfv.Share{Value: flipped(share.Value, 0), Proof: share.Proof}), api.Reason_REASON_BAD_PROOF},
		{"a changed proof", p.give(signer, bfv.Share{Value: share.Value, Proof: flipped(share.Proof, 0)}), api.Reason_REASON_BAD_PROOF},
		{"a share of another total", ofAnotherTotal, api.Reason_REASON_BAD_PROOF},
		{"another member's", p.give(p.member(2).key, share), api.Reason_REASON_BAD_PROOF},
		{"an outsider's", p.give(c.treasury, share), api.Reason_REASON_NOT_ALLOWED},
		{"a short value", p.give(signer, bfv.Share{Value: share.Value[1:], Proof: share.Proof}), api.Reason_REASON_MALFORMED},
		{"an oversized proof", p.give(signer, bfv.Share{Value: share.Value, Proof: make([]byte, 1<<20)}), api.Reason_REASON_TOO_LARGE},
		{"a result before the shares", p.publish(0, 1, 0, 0), api.Reason_REASON_TOO_EARLY},
		{"a cancellation after a vote", p.cancel(c.treasury), api.Reason_REASON_TOO_LATE},
	})
	c.accept(p.give(signer, share))
	c.accept(p.shareBy(2))
	late := []refusedWrite{
		{"the same share again", p.give(signer, share), api.Reason_REASON_UNSPECIFIED},
		{"a share too many", p.shareBy(3), api.Reason_REASON_TOO_LATE},
		{"a wrong result", p.publish(1, 0, 0, 0), api.Reason_REASON_WRONG_RESULT},
	}
	c.refuseAll(late)
	c.accept(p.publish(0, 1, 0, 0))
	c.refuseAll(late)
}

func TestOnlyReplicasReachThePeerServices(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.settle()
	target := c.genesis.Replicas[0]
	post := func(identity ed25519.PrivateKey, path string) int {
		client := transport.Dialer{Identity: identity}.Client(ed25519.PublicKey(target.Key))
		defer client.CloseIdleConnections()
		response := must(client.Post("https://"+target.Address+path, "application/octet-stream", http.NoBody))
		response.Body.Close()
		return response.StatusCode
	}
	for _, path := range []string{replica.PeerPath + "blobs", replica.PeerPath, replica.PeerPath + "stream"} {
		for name, identity := range map[string]ed25519.PrivateKey{"nobody": nil, "an account": c.treasury} {
			if status := post(identity, path); status != http.StatusForbidden {
				t.Errorf("%s got status %d from %s", name, status, path)
			}
		}
	}
	peer := must(home.At(c.path(1, "keys"), "").Identity())
	if status := post(peer, replica.PeerPath+"blobs"); status != http.StatusMisdirectedRequest { // it has not named its network
		t.Errorf("a replica got status %d", status)
	}
}
