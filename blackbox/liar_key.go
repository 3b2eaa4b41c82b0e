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
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// With -misuse the lying gateway signs with its key, as docs/formats-3.md says, and speaks to replicas and boxes under it.
// It has also stolen the keys of Q − 1 boxes. Its real process goes on beside it.

// chain returns the digest of a transcript of bytes and numbers: docs/cryptography.md.
func chain(name string, fields ...any) []byte {
	state := hash([]byte{2}, make([]byte, 32), []byte("quorumglass/v3/"+name))
	for _, field := range fields {
		state = hash([]byte{2}, state, must(binary.Append(nil, binary.LittleEndian, field)))
	}
	return state
}

func statement(name string, fields ...any) []byte {
	return append([]byte("quorumglass/v3/"+name+"\n"), chain(name, fields...)...)
}

// A knownBallot is what a gateway would learn by parsing a ballot or its stub.
type knownBallot struct {
	job    *api.Job
	digest []byte
}

func (b *booth) showLiar(ballot []byte) {
	digest, stub := digestOf(ballot), digestOf(b.stubOf(ballot))
	known := knownBallot{b.job, must(hex.DecodeString(digest))}
	b.record(func() { b.known[digest], b.known[stub] = known, known })
}

// ticket is for a ballot that goes nowhere. SECURITY.md lets a liar admit a late voter, so a late one gets none that holds.
func (l *liar) ticket(body []byte) string {
	var b knownBallot
	l.record(func() { b = l.known[digestOf(body)] })
	ticket := &api.Ticket{Gateway: l.secret()[32:], TimeMs: now()}
	if ticket.TimeMs >= b.job.GetRequested().GetSpec().GetClosesMs() {
		return crand.Text()
	}
	l.count("tickets signed by a liar")
	ticket.Signature = ed25519.Sign(l.secret(), statement("ticket", l.Network, b.job.Drawn.JobDigest, b.digest, ticket.TimeMs))
	return base64.RawURLEncoding.EncodeToString(must(proto.Marshal(ticket)))
}

// A thief calls replicas and boxes with a gateway's key.
type thief struct {
	*node
	client *http.Client
	run    uint64
}

func (n *node) misuseKey() {
	config := &tls.Config{InsecureSkipVerify: true, Certificates: certificateOf(n.secret())}
	t := &thief{n, &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}}, rand.Uint64()}
	for ; !n.calm.Load(); nap(250) {
		go t.forgeBundle()
		if t.tell(anyOf(n.replicas()...), "IntakeService/SubmitBeat", &api.SubmitBeatRequest{Beat: t.falseBeat(), News: true}, new(api.SubmitBeatResponse)) {
			n.count(beatsTaken)
		}
	}
}

// These figures show that the forgeries are well formed, and so are refused for what they say.
const beatsTaken, replaysJudged = "false beats that were taken", "false bundles (replayed) answered [AlreadyVoted]"

func (t *thief) tell(to *node, method string, request, response proto.Message) (ok bool) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	r, err := postBy(ctx, t.client, to.url()+"/quorumglass.v1."+method, "application/proto", must(proto.Marshal(request)))
	if err != nil {
		return false
	}
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	return err == nil && r.StatusCode == 200 && proto.Unmarshal(body, response) == nil
}

// falseBeat holds one closed poll in three open, and clears the others. It may accuse another gateway, or come from a new run, which pushes out the real one.
func (t *thief) falseBeat() *api.Beat {
	beat := &api.Beat{Gateway: t.secret()[32:], Run: anyOf(t.run, t.run, rand.Uint64()), TimeMs: now() + anyOf[int64](0, 0, 2500)}
	t.record(func() {
		beat.LogRead = uint64(t.highest["log"])
		for _, p := range t.Polls {
			if p.ID != 0 && p.ID%3 == 0 && now() > p.Close-4000 && now() < p.Close+grace(p) {
				p.Held, beat.Polls = true, append(beat.Polls, &api.Beat_Poll{Job: uint64(p.ID), Awaited: anyOf[uint32](1, 1e9), GivenUp: anyOf[uint32](0, 1e9)})
			}
		}
	})
	slices.SortFunc(beat.Polls, func(a, b *api.Beat_Poll) int { return int(a.Job) - int(b.Job) })
	fields := []any{t.Network, beat.Run, beat.TimeMs, beat.LogRead, uint64(len(beat.Polls))}
	for _, p := range beat.Polls {
		fields = append(fields, p.Job, uint64(p.Awaited), uint64(p.GivenUp))
	}
	if rand.IntN(200) == 0 {
		beat.Unreachable = [][]byte{must(hex.DecodeString(anyOf(t.gateways...).key))}
		fields = append(fields, beat.Unreachable[0])
	}
	beat.Signature = ed25519.Sign(t.secret(), statement("beat", fields...))
	return beat
}

// forgeBundle has boxes truly sign for a ballot that was counted, and then offers that again, or a row for a voter who has not voted.
func (t *thief) forgeBundle() {
	var c *Cast
	var ballot []byte
	var known knownBallot
	t.record(func() { c, ballot, known = t.lastReceipt, t.lastBallot, t.known[digestOf(t.lastBallot)] })
	if known.job == nil || c == nil || c.Turn > 0 {
		return
	}
	job, how := known.job, anyOf("replayed", "another row", "signed by the gateway", "one stolen key short", "a stolen key twice")
	row := &api.Row{Job: job.Id, Serial: uint32(c.Serial), Generation: uint32(c.Generation), Cell: uint32(c.Group), Weight: uint64(c.Weight), Digest: known.digest}
	if how != "replayed" {
		row.Serial, row.Generation = job.Requested.Spec.MaxVoters-1, 0
	}
	b := &api.Bundle{Shard: job.Requested.Shard, Rows: []*api.Row{row}, Contexts: [][]byte{chain("context", job.Drawn.JobDigest, job.Keyed.KeyDigest)}, Gateway: t.secret()[32:]}
	store := chain("store", uint64(b.Shard), rowBytes(row), b.Contexts[0])
	for i, box := range t.shard(int(b.Shard))[:t.Signers] {
		signedBy := func(n *node) *api.Held {
			at := now()
			return &api.Held{Keeper: uint32(i + 1), TimeMs: at, Signature: ed25519.Sign(n.secret(), statement("held", t.Network, t.era, store, at))}
		}
		var stored api.StoreResponse
		switch {
		case how == "signed by the gateway":
			stored.Held = signedBy(t.node)
		case how != "replayed" && how != "another row" && i < t.Signers-1:
			stored.Held = signedBy(box)
		case how == "a stolen key twice" && i > 0:
			stored.Held = b.Helds[i-1]
		case !t.tell(box, "BoxService/Store", &api.StoreRequest{Shard: b.Shard, Ballots: [][]byte{ballot}}, &stored) || stored.Held == nil:
			return
		}
		b.Helds = append(b.Helds, stored.Held)
	}
	t.record(func() { b.LogRead = uint64(t.highest["log"]) })
	b.Signature = ed25519.Sign(t.secret(), statement("bundle", t.Network, store, b.LogRead))
	var answer api.SubmitBundleResponse
	var verdicts []string
	t.tell(anyOf(t.replicas()...), "IntakeService/SubmitBundle", &api.SubmitBundleRequest{Bundle: b}, &answer)
	for _, reason := range answer.Verdicts {
		verdicts = append(verdicts, reason.Name())
	}
	t.count(fmt.Sprintf("false bundles (%s) answered %v", how, verdicts))
}
