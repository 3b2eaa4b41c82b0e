//go:build linux

package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

func leafHash(data []byte) string {
	return fmt.Sprintf("%x", sha256.Sum256(append([]byte{0}, data...)))
}

func (w *world) noteFinal(p *Poll, job *api.Job, reader string) {
	hash := fmt.Sprintf("%.8x", sha256.Sum256(must(proto.MarshalOptions{Deterministic: true}.Marshal(job))))
	w.record(func() {
		if old := p.Finals[reader]; old != "" && old != hash {
			reader += " again"
		}
		p.Finals[reader], p.Job = hash, job
	})
}

// readFinal notes the final record that one node gives, or that it gives none.
func (w *world) readFinal(p *Poll, from *node, when string) (reason string) {
	var r api.GetJobResponse
	reason = call(from, "GetJob", 3000, &api.GetJobRequest{Id: uint64(p.ID)}, &r)
	if reason == "" {
		w.noteFinal(p, r.Job, from.name+" "+when)
	}
	return reason
}

func (w *world) saw(r Read) {
	w.record(func() {
		high, known := w.highest[r.Key]
		w.ReadCount++
		if !known || r.Value > high || (r.Value < high && !r.Floor) {
			w.Reads, w.highest[r.Key] = append(w.Reads, r), max(high, r.Value)
		}
	})
}

// observe asks one node, in turn, for things that only grow. It asks one that is down every few milliseconds, so as to have its first answers.
func (w *world) observe(n *node) {
	read := map[*Poll]bool{}
	asks := []func(saw func(key string, value int64)) string{
		func(saw func(string, int64)) string {
			var r api.GetAccountResponse
			reason := call(n, "GetAccount", 15_000, &api.GetAccountRequest{Account: must(hex.DecodeString(w.Sink))}, &r)
			if !passing(reason) {
				saw("sink", int64(r.Balance))
			}
			return reason
		},
		func(saw func(string, int64)) string {
			var r api.GetCheckpointResponse
			reason := call(n, "GetCheckpoint", 15_000, &api.GetCheckpointRequest{}, &r)
			if reason == "" && !w.over.Load() {
				w.record(func() { w.Heads[r.Checkpoint] = true })
				saw("log", sizeOf(r.Checkpoint))
			}
			return reason
		},
		func(saw func(string, int64)) string {
			var c *Cast
			w.record(func() { c = w.lastReceipt })
			if c == nil {
				return ""
			}
			reason := call(n, "GetReceipt", 15_000, &api.GetReceiptRequest{Job: uint64(c.Job), Serial: uint32(c.Serial)}, new(api.GetReceiptResponse))
			if !passing(reason) {
				saw(fmt.Sprint("receipt/", c.Job, "/", c.Serial), map[string]int64{"": 1}[reason])
			}
			return reason
		},
		func(saw func(string, int64)) string {
			var id int64
			w.record(func() { id = w.highest["jobs"] })
			if id == 0 {
				return ""
			}
			var r api.GetJobResponse
			reason := call(n, "GetJob", 15_000, &api.GetJobRequest{Id: uint64(id)}, &r)
			if !passing(reason) {
				saw(fmt.Sprint("stage/", id), int64(r.Job.GetStage()))
			}
			return reason
		},
		func(saw func(string, int64)) string {
			var r api.ListJobsResponse
			reason := call(n, "ListJobs", 15_000, &api.ListJobsRequest{Brief: true, Limit: 500}, &r)
			for i, job := range r.Jobs {
				if i == 0 {
					saw("jobs", int64(job.Id))
				}
				saw(fmt.Sprint("stage/", job.Id), int64(job.Stage))
				saw(fmt.Sprint("ballots/", job.Id), int64(job.Turnout.GetBallots()))
				if p := w.poll(job.Id); p != nil && job.Stage >= api.Stage_STAGE_COMPLETE && !read[p] {
					read[p] = true
					go w.readFinal(p, n, "at first sight")
				}
			}
			return reason
		},
	}
	if n.isMisled() { // a balance and a refusal are still the word of Q replicas
		asks = append(asks[:1], asks[2])
	}
	for i := 0; !w.over.Load(); i++ {
		from := now()
		if reason := asks[i%len(asks)](func(key string, value int64) { w.saw(Read{key, n.name, from, now(), value, false}) }); passing(reason) {
			nap(10)
		} else {
			nap(int64(12 * len(w.servers)))
		}
	}
}

func (w *world) poll(id uint64) (p *Poll) {
	w.record(func() {
		if at := slices.IndexFunc(w.Polls, func(p *Poll) bool { return p.ID == int64(id) }); at >= 0 {
			p = w.Polls[at]
		}
	})
	return p
}

// watch follows all polls on one stream, which it resumes at the next node whenever it breaks or falls silent.
func (w *world) watch(nodes []*node) {
	var revision uint64
	for i := 0; !w.over.Load(); i++ {
		ctx, cancel := context.WithCancel(context.Background())
		silence := time.AfterFunc(1500*time.Millisecond, cancel)
		request := must(proto.Marshal(&api.WatchJobsRequest{AfterRevision: revision, KeepaliveMs: 300}))
		r, err := post(ctx, nodes[i%len(nodes)].url()+"/quorumglass.v1.LedgerService/WatchJobs", "application/connect+proto", framed(request))
		for until := now() + 7000; err == nil && r.StatusCode == 200 && now() < until; {
			body, ok := nextMessage(r.Body)
			if !ok {
				break
			}
			news := new(api.WatchJobsResponse)
			must(0, proto.Unmarshal(body, news))
			silence.Reset(1500 * time.Millisecond)
			for _, u := range news.Updates {
				if u.Job.Stage >= api.Stage_STAGE_COMPLETE {
					go func() { // the answer to its request may be yet to come
						for w.poll(u.Job.Id) == nil && !w.over.Load() {
							nap(100)
						}
						if p := w.poll(u.Job.Id); p != nil {
							w.noteFinal(p, u.Job, "a watch of "+nodes[0].role+"s")
						}
					}()
				}
			}
			revision = cmp.Or(news.Revision, revision)
		}
		cancel()
		nap(30)
	}
}
