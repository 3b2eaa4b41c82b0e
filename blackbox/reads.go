//go:build linux

package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

func leafHash(data []byte) string {
	return fmt.Sprintf("%x", sha256.Sum256(append([]byte{0}, data...)))
}

func hashOf(m proto.Message) string {
	return fmt.Sprintf("%.8x", sha256.Sum256(must(proto.MarshalOptions{Deterministic: true}.Marshal(m))))
}

func (w *world) noteFinal(p *Poll, job *api.Job, reader string) {
	hash := hashOf(job)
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
	asked := now()
	reason = call(from, "GetJob", 3000, &api.GetJobRequest{Id: uint64(p.ID)}, &r)
	if reason == "" && !from.isMisled(asked) {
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

// A sight is one value of something that only grows.
type sight struct {
	key   string
	value int64
}

// An observer asks one node, in turn, for things that only grow.
type observer struct {
	*node
	read map[*Poll]bool // whose final record it has asked for
}

// observe asks a node that is down every few milliseconds, so as to have its first answers.
func (w *world) observe(n *node) {
	o := observer{n, map[*Poll]bool{}}
	// What a gateway gives of the first five is proved, or the word of Q replicas.
	asks, agreed := []func() ([]sight, string){o.balance, o.checkpoint, o.receipt, o.organisersList, o.milestone, o.stage, o.list}, 5
	for i := 0; !w.over.Load() && !n.unseated.Load(); i++ {
		at, from := i%len(asks), now()
		isJudged := func() bool { return !n.isMisled(from) || (n.role == "gateway" && at < agreed) }
		if at >= agreed && !isJudged() {
			continue
		}
		sights, reason := asks[at]()
		if passing(reason) {
			nap(10)
			continue
		}
		for _, s := range sights {
			if isJudged() {
				w.saw(Read{s.key, n.name, from, now(), s.value, false})
			}
		}
		nap(int64(12 * len(w.servers())))
	}
}

func (o observer) balance() ([]sight, string) {
	var r api.GetAccountResponse
	reason := call(o.node, "GetAccount", 15_000, &api.GetAccountRequest{Account: must(hex.DecodeString(o.Sink))}, &r)
	return []sight{{"sink", int64(r.Balance)}}, reason
}

func (o observer) checkpoint() ([]sight, string) {
	var r api.GetCheckpointResponse
	reason := call(o.node, "GetCheckpoint", 15_000, &api.GetCheckpointRequest{}, &r)
	if reason != "" || o.over.Load() {
		return nil, reason
	}
	o.record(func() { o.Heads[r.Checkpoint] = true })
	return []sight{{"log", sizeOf(r.Checkpoint)}}, ""
}

func (o observer) receipt() ([]sight, string) {
	var c *Cast
	o.record(func() { c = o.lastReceipt })
	if c == nil {
		return nil, ""
	}
	reason := call(o.node, "GetReceipt", 15_000, &api.GetReceiptRequest{Job: uint64(c.Job), Serial: uint32(c.Serial)}, new(api.GetReceiptResponse))
	if reason == "Gone" {
		o.noteRecall(c.Job, "GetReceipt", reason, false)
		return nil, reason
	}
	return []sight{{fmt.Sprint("receipt/", c.Job, "/", c.Serial), map[string]int64{"": 1}[reason]}}, reason
}

func (o observer) newest() (id int64) {
	o.record(func() { id = o.highest["jobs"] })
	return id
}

// organisersList sees 1 if the newest poll's organiser is listed as having just that one.
func (o observer) organisersList() ([]sight, string) {
	id := o.newest()
	p := o.poll(uint64(id))
	if id == 0 || p == nil {
		return nil, ""
	}
	var r api.ListJobsResponse
	reason := call(o.node, "ListJobs", 15_000, &api.ListJobsRequest{Requester: must(hex.DecodeString(p.Requester)), Brief: true}, &r)
	isRight := len(r.Jobs) == 1 && int64(r.Jobs[0].Id) == id
	return []sight{{fmt.Sprint("listed/", id), map[bool]int64{true: 1}[isRight]}}, reason
}

func (o observer) stage() ([]sight, string) {
	id := o.newest()
	if id == 0 {
		return nil, ""
	}
	var r api.GetJobResponse
	reason := call(o.node, "GetJob", 15_000, &api.GetJobRequest{Id: uint64(id)}, &r)
	return []sight{{fmt.Sprint("stage/", id), int64(r.Job.GetStage())}}, reason
}

// milestone is the stage as far as the log shows it: publishing has no leaf of its own.
func (o observer) milestone() ([]sight, string) {
	sights, reason := o.stage()
	for i, s := range sights {
		sights[i].key = strings.Replace(s.key, "stage", "milestone", 1)
		if s.value == int64(api.Stage_STAGE_PUBLISHING) {
			sights[i].value = int64(api.Stage_STAGE_DECRYPTING)
		}
	}
	return sights, reason
}

func (o observer) list() (sights []sight, reason string) {
	var r api.ListJobsResponse
	reason = call(o.node, "ListJobs", 15_000, &api.ListJobsRequest{Brief: true, Limit: 500}, &r)
	for i, job := range r.Jobs {
		if i == 0 {
			sights = append(sights, sight{"jobs", int64(job.Id)})
		}
		sights = append(sights, sight{fmt.Sprint("stage/", job.Id), int64(job.Stage)}, sight{fmt.Sprint("ballots/", job.Id), int64(job.Turnout.GetBallots())})
		if p := o.poll(job.Id); p != nil && job.Stage >= api.Stage_STAGE_COMPLETE && !o.read[p] {
			o.read[p] = true
			go o.readFinal(p, o.node, "at first sight")
		}
	}
	return sights, reason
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
func (w *world) watch(present func() []*node) {
	var revision uint64
	for i := 0; !w.over.Load(); i++ {
		began, nodes := now(), present()
		ctx, cancel := context.WithCancel(context.Background())
		silence := time.AfterFunc(1500*time.Millisecond, cancel)
		request := must(proto.Marshal(&api.WatchJobsRequest{AfterRevision: revision, KeepaliveMs: 300}))
		r, err := post(ctx, nodes[i%len(nodes)].url()+"/quorumglass.v1.LedgerService/WatchJobs", "application/connect+proto", framed(request))
		for until := now() + 7000; err == nil && r.StatusCode == 200 && now() < until; {
			body, ok := nextMessage(r.Body)
			if !ok || nodes[0].isMisled(began) {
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
