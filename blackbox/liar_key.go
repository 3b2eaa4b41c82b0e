//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	crand "crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// With -misuse the lying gateway signs with its key, as docs/formats.md says, and speaks to the replicas under it. Its real process goes on beside it.

func numbers64(values ...uint64) (data []byte) {
	for _, v := range values {
		data = binary.BigEndian.AppendUint64(data, v)
	}
	return data
}

func (n *node) signFor(label string, job *api.Job, rest []byte) []byte {
	return ed25519.Sign(n.secret(), slices.Concat([]byte("quorumglass/v2/"+label+"\n"), n.Network, job.GetRequested().GetDigest(), rest))
}

func (w *world) anyRecord(id int64) *api.Job {
	var r api.GetJobResponse
	call(anyOf(w.replicas...), "GetJob", 500, &api.GetJobRequest{Id: uint64(id), AtLeast: api.Stage_STAGE_DRAWING}, &r)
	return r.Job
}

// ticket is for a ballot that goes nowhere. SECURITY.md lets a liar admit a late voter, so a late one gets none that holds.
func (l *liar) ticket(ballot []byte) string {
	if !*misuse {
		return crand.Text()
	}
	var id int64
	l.record(func() { id = l.pollOf[digestOf(ballot)] })
	job, digest := l.anyRecord(id), must(hex.DecodeString(digestOf(ballot)))
	if now() >= job.GetRequested().GetSpec().GetClosesMs() {
		return crand.Text()
	}
	l.count("tickets signed by a liar")
	place := anyOf[uint16](0, 0, 0, 1) // its own, or another's
	ticket := slices.Concat(numbers64(job.Id), binary.BigEndian.AppendUint16(nil, place), digest, l.signFor("ticket", job, digest))
	return base64.RawURLEncoding.EncodeToString(ticket)
}

// misuseKey lies about the polls that are near their close. It holds one in three open, and releases the others early, blaming their members.
func (n *node) misuseKey() {
	config := &tls.Config{InsecureSkipVerify: true, Certificates: certificateOf(n.secret())}
	asGateway := &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}}
	tell := func(replica *node, method string, request proto.Message) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		if r, err := postBy(ctx, asGateway, replica.url()+"/quorumglass.v1.LedgerService/"+method, "application/proto", must(proto.Marshal(request))); err == nil {
			r.Body.Close()
			n.count("lies under a gateway's key: " + method + " " + r.Status)
		}
	}
	for ; !n.calm.Load(); nap(150) {
		holds := &api.KeepHoldsRequest{LatestEdition: anyOf[uint32](0, 1, 2, 99)}
		for _, p := range n.nearTheirClose() {
			job := n.anyRecord(p.ID)
			if job == nil {
				continue
			}
			n.falseHold(holds, p, job)
			if rand.IntN(20) == 0 {
				go tell(anyOf(n.replicas...), "SubmitBatch", n.falseBatch(job))
			} else if job.Sealed != nil && rand.IntN(10) == 0 {
				count := &api.CountLine{Job: job.Id, Ballots: anyOf[uint32](0, 1, 1e9)}
				go tell(anyOf(n.replicas...), "Submit", n.sign(n.secret(), now()+longLife, &api.Write{Action: &api.Write_CountLine{CountLine: count}}))
			}
		}
		each(n.replicas, len(n.replicas), func(replica *node) { tell(replica, "KeepHolds", holds) })
	}
}

func (w *world) nearTheirClose() (polls []*Poll) {
	w.record(func() {
		polls = slices.DeleteFunc(slices.Clone(w.Polls), func(p *Poll) bool { return p.ID == 0 || now() < p.Close-4000 || now() > p.Close+grace(p)+1000 })
	})
	return polls
}

func (n *node) falseHold(holds *api.KeepHoldsRequest, p *Poll, job *api.Job) {
	voters := make([]uint32, min(job.Requested.Spec.MaxVoters, 110))
	for i := range voters {
		voters[i] = uint32(i)
	}
	everybody := uint32(1)<<p.N - 1
	if job.Id%3 == 0 { // it says that it has restarted, that tickets are still coming, and that every voter is missing
		n.record(func() { p.Held = true })
		holds.Ticketed = append(holds.Ticketed, job.Id)
		holds.Lines = append(holds.Lines, &api.KeepHoldsRequest_Line{Job: job.Id, Joined: voters})
		holds.Released = append(holds.Released, &api.KeepHoldsRequest_Released{Job: job.Id, Release: n.release(job, 0, now(), 0), RestartedMs: now()})
		return
	}
	holds.Lines = append(holds.Lines, &api.KeepHoldsRequest_Line{Job: job.Id, Refused: voters}) // it takes back the names that others gave
	release := n.release(job, anyOf[uint32](0, 0, 1e9), anyOf(1, job.Keyed.GetTimeMs(), -1, forever), everybody)
	holds.Released = append(holds.Released, &api.KeepHoldsRequest_Released{Job: job.Id, Release: release})
}

func (n *node) release(job *api.Job, turnedAway uint32, since int64, unreached uint32) *api.Release {
	text := numbers64(uint64(turnedAway), uint64(since))
	if unreached != 0 {
		text = append(text, numbers64(uint64(unreached))...)
	}
	return &api.Release{TurnedAway: turnedAway, ServingSinceMs: since, Unreached: unreached, Signature: n.signFor("release", job, text)}
}

// falseBatch offers a certificate that members truly signed, for this poll or another, with one field changed or none. Its sum is the poll's key.
func (n *node) falseBatch(job *api.Job) *api.SubmitBatchRequest {
	var list api.ListBatchesResponse
	var keyed api.GetJobResponse
	call(anyOf(n.replicas...), "ListBatches", 500, &api.ListBatchesRequest{Job: job.Id - anyOf[uint64](0, 1), Limit: 5}, &list)
	call(anyOf(n.replicas...), "GetJob", 500, &api.GetJobRequest{Id: job.Id, WithKey: true}, &keyed)
	request := &api.SubmitBatchRequest{Job: job.Id, Sum: keyed.Key}
	if len(list.Batches) > 0 {
		request.Certificate = anyOf(list.Batches...).Certificate
		if rand.IntN(2) == 0 {
			edit(request.Certificate.ProtoReflect())
		}
	}
	return request
}
