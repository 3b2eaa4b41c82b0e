//go:build linux

package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// settle waits for the polls' ends, audits them, cuts the power of all replicas, boxes and gateways, sends everything again, and reads everything.
func (w *world) settle(script []*plan, bank *sync.WaitGroup) {
	polls := slices.DeleteFunc(slices.Clone(w.Polls), func(p *Poll) bool { return p.ID == 0 })
	for until, open := now()+25_000, true; open && now() < until; nap(100) {
		w.record(func() {
			open = slices.ContainsFunc(polls, func(p *Poll) bool { return w.highest[fmt.Sprint("stage/", p.ID)] < int64(api.Stage_STAGE_COMPLETE) })
		})
	}
	w.calm.Store(true)
	w.record(func() { w.Calm = now() })
	ended := w.endedEpochs()
	bank.Wait()
	w.locks["settings"].Lock() // the last change has been settled
	if n := ready(w.servers(), 30_000); n != nil {
		w.alarm("P7: the network never came back; %s says: %s %s", n.name, n.readyz(), n.lastWords())
		return
	}

	w.awaitLeavers()
	w.awaitHandIn()
	w.readFinals(polls, "after the faults")
	each(polls, 4, w.report)
	w.erased(ended) // before the operators are switched off
	w.auditBoxes(polls)
	if *slowLinks {
		w.readSlowly(polls)
	}
	w.secretsInLogs()
	if w.Retention > 0 {
		w.outliveRetention(polls)
	}

	w.replicaReformed.Store(true)
	each(slices.Concat(w.servers(), w.boxes), 16, func(n *node) { n.kill(syscall.SIGKILL) })
	each(slices.Concat(w.servers(), w.boxes), 16, (*node).start)
	w.readFinals(polls, "after a power cut")
	each(w.later, 16, func(do func()) { do() })
	if says, code := w.cli("audit", "log", "--timeout", "20s"); code != 0 {
		w.alarm("P16: audit log exits with %d: %.300s", code, says)
	}
	each(w.operators, 64, func(n *node) { n.kill(syscall.SIGKILL) })
	nap(500)
	w.readState(polls)
	w.over.Store(true)
	nap(1200) // for the observers' last checkpoints
	w.readLog()
}

// readLog reads the leaves that it lacks.
func (w *world) readLog() {
	for more := true; more; {
		var r api.GetLeavesResponse
		w.persist("GetLeaves", 5000, &api.GetLeavesRequest{From: uint64(len(w.Log)), Limit: 1000}, &r)
		for _, leaf := range r.Proof.GetLeaves() {
			if int(leaf.Index) != len(w.Log) {
				w.alarm("P57: leaf %d was dropped within the retention", len(w.Log))
				return
			}
			w.Log = append(w.Log, leaf.Data)
		}
		more = len(r.Proof.GetLeaves()) > 0
	}
}

func (w *world) wipeAll(nodes []*node) (heal func()) {
	return strikeAll(nodes, func(n *node) func() { return wipe(&strike{world: w}, n) })
}

func (w *world) node(name string) *node {
	return w.all[slices.IndexFunc(w.all, func(n *node) bool { return n.name == name })]
}

func exists(file string) bool {
	_, err := os.Stat(file)
	return err == nil
}

// endedEpochs lists all of each operator's epoch keys but the newest.
func (w *world) endedEpochs() map[*node][]string {
	ended := map[*node][]string{}
	for _, n := range w.operators {
		files := must(filepath.Glob(n.path("keys/epoch-*.key")))
		slices.SortStableFunc(files, func(a, b string) int { return len(a) - len(b) })
		ended[n] = files[:max(0, len(files)-1)]
	}
	return ended
}

// erased waits until no operator keeps the secret of a poll, all of which have ended, or the key of an epoch that had, and one that has left keeps no lattice key at all.
func (w *world) erased(ended map[*node][]string) {
	for _, n := range w.operators {
		pattern := "keys/poll-*"
		if n.left.Load() {
			pattern = "keys/[ep]*.key"
		}
		files := must(filepath.Glob(n.path(pattern)))
		for until := w.Calm + 45_000; len(files) > 0 && now() < until; nap(200) {
			files = must(filepath.Glob(n.path(pattern)))
		}
		if len(files) > 0 {
			w.alarm("P44: 45 s after the last poll ended, %s still has %s", n.name, filepath.Base(files[0]))
		}
		for _, file := range ended[n] {
			for exists(file) && now() < w.Calm+45_000 {
				nap(200)
			}
			if exists(file) {
				w.alarm("P44: 45 s after the last poll ended, %s still has %s, of an epoch that had ended", n.name, filepath.Base(file))
			}
		}
	}
}

var longHex = regexp.MustCompile(`[0-9a-f]{64}`)

// secretsInLogs looks in each node's log for its own keys and for passes.
func (w *world) secretsInLogs() {
	for _, n := range w.all {
		log, secrets := string(must(os.ReadFile(n.path("log")))), slices.Clone(w.passes)
		for _, file := range must(filepath.Glob(n.path("keys/*.key"))) {
			text, _ := os.ReadFile(file)
			_, secret, _ := strings.Cut(string(text), "SECRET")
			secrets = append(secrets, longHex.FindAllString(secret, 1)...)
		}
		if slices.ContainsFunc(secrets, func(secret string) bool { return strings.Contains(log, secret) }) {
			w.alarm("P44: the log of %s holds a key or a pass", n.name)
		}
	}
}

func (w *world) readFinals(polls []*Poll, when string) {
	if n := ready(w.all, 30_000); n != nil {
		w.alarm("P35: %s is not ready %s: %s %s", n.name, when, n.readyz(), n.lastWords())
	}
	each(slices.DeleteFunc(slices.Clone(w.servers()), func(n *node) bool { return n.isMisled(now()) }), 8, func(n *node) {
		until := now() + 15_000
		for _, p := range polls {
			reason := w.readFinal(p, n, when)
			for ; passing(reason) && now() < until; nap(100) {
				reason = w.readFinal(p, n, when)
			}
			if reason != "" {
				w.alarm("P1: %s answers %s for job %d %s", n.name, reason, p.ID, when)
			}
		}
	})
}

func (w *world) awaitLeavers() {
	until := now() + 90_000
	for _, n := range w.operators {
		for n.leaving.Load() && !n.left.Load() && now() < until {
			nap(100)
		}
		if n.leaving.Load() && !n.left.Load() {
			w.alarm("P37: %s has not left 90 s after the last poll ended: %s", n.name, n.lastWords())
		}
	}
}

func (w *world) auditAll(polls []*Poll) {
	network := w.connect()
	each(polls, 4, func(p *Poll) {
		began := now()
		says, code := w.cli("audit", fmt.Sprint(p.ID), "--timeout", "20s")
		p.Audit, p.AuditAt, p.AuditTook = code, now(), now()-began
		if code != 0 {
			p.AuditSays = strings.Join(strings.Fields(says), " ")
		} else {
			w.count("audits that passed with disks gone")
		}
		ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
		defer cancel()
		if r, err := network.Result(ctx, uint64(p.ID)); err != nil {
			p.Result = &Result{Err: err.Error()}
		} else {
			p.Result = &Result{Picks: r.Questions[0].Totals, Totals: totalsOf(r, p.Groups), ShutOut: r.ShutOut}
		}
	})
}

func (w *world) readRows(p *Poll) {
	var rows []*api.RowProof
	for more, from := true, uint64(0); more; more = from != 0 {
		var r api.ListRowsResponse
		if reason := w.persist("ListRows", 5000, &api.ListRowsRequest{Job: uint64(p.ID), FromLeaf: from}, &r); reason != "" {
			w.alarm("run: ListRows: %s", reason)
		}
		rows, from = append(rows, r.Rows...), r.Next
	}
	w.record(func() { p.Rows = rows })
}

// readState reads every batch or row, and every account.
func (w *world) readState(polls []*Poll) {
	get := func(reason, what string) {
		if reason != "" {
			w.alarm("run: %s: %s", what, reason)
		}
	}
	for _, p := range polls {
		if w.Retention == 0 {
			w.readRows(p)
		}
		for more := p.Old; more; {
			var r api.ListBatchesResponse
			get(w.persist("ListBatches", 5000, &api.ListBatchesRequest{Job: uint64(p.ID), From: uint32(len(p.Batches)), Limit: 500}, &r), "ListBatches")
			p.Batches, more = append(p.Batches, r.Batches...), len(r.Batches) > 0
		}
	}
	for key := range w.Funds {
		var account api.GetAccountResponse
		var operator api.GetOperatorResponse
		get(w.persist("GetAccount", 5000, &api.GetAccountRequest{Account: must(hex.DecodeString(key))}, &account), "GetAccount")
		if name := w.Operators[key]; name != "" {
			get(w.persist("GetOperator", 5000, &api.GetOperatorRequest{Identity: must(hex.DecodeString(key))}, &operator), "GetOperator")
			if o := operator.Operator; w.node(name).left.Load() && (!o.GetLeft() || o.GetStake() != 0) {
				w.alarm("P37: %s exited with 0, but has not got its stake back: %v", name, o)
			}
		}
		w.Holdings[key] = int64(account.Balance + operator.Operator.GetStake())
	}
	var head api.ListJobsResponse
	get(w.persist("ListJobs", 5000, &api.ListJobsRequest{Limit: 1}, &head), "ListJobs")
	if len(head.Jobs) > 0 {
		w.Jobs = int64(head.Jobs[0].Id)
	}
}
