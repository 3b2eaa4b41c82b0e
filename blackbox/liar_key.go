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

// misuseKey lies about the polls that are near their close.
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
		for _, p := range n.nearTheirClose() {
			job := n.anyRecord(p.ID)
			if job == nil {
				continue
			}
			if job.Sealed != nil && rand.IntN(10) == 0 {
				count := &api.CountLine{Job: job.Id, Ballots: anyOf[uint32](0, 1, 1e9)}
				go tell(anyOf(n.replicas...), "Submit", n.sign(n.secret(), now()+longLife, &api.Write{Action: &api.Write_CountLine{CountLine: count}}))
			}
		}
	}
}

func (w *world) nearTheirClose() (polls []*Poll) {
	w.record(func() {
		polls = slices.DeleteFunc(slices.Clone(w.Polls), func(p *Poll) bool { return p.ID == 0 || now() < p.Close-4000 || now() > p.Close+grace(p)+1000 })
	})
	return polls
}
