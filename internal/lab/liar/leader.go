package liar

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// stampTheFuture has the leader move time on by a century, past every close and deadline.
func (t *town) stampTheFuture(ctx context.Context) error {
	future := uint64(time.Now().AddDate(100, 0, 0).UnixNano())
	const complaint = "refused a message from a replica"
	stop := tell(&t.lies.toPeers, func(l link, m message) bool {
		for _, entry := range m.raft.GetEntries() {
			if l.outward && l.peer >= t.Liars && len(entry.Data) >= entryCommand {
				binary.BigEndian.PutUint64(entry.Data[entryStamp:], future)
			}
		}
		return true
	})
	refusedBy := 0
	err := until(ctx, "the honest replicas refuse the stamp", func() (bool, error) {
		_, _, err := t.takePlace(ctx)
		refusedBy = 0
		for _, node := range t.honest() {
			if slices.ContainsFunc(logged(node, complaint), func(line logLine) bool { return strings.Contains(line.Why, "future") }) {
				refusedBy++
			}
		}
		return refusedBy == len(t.honest()), err
	})
	stop()
	voteErr := t.voteInLongPoll(ctx)
	job, jobErr := t.job(ctx, t.long.Job.Id, api.Stage_STAGE_VOTING)
	t.Expect(err == nil && voteErr == nil && job.GetStage() == api.Stage_STAGE_VOTING, "entries stamped a century ahead",
		"%d of %d honest replicas refused them; then the open poll is %s, and a ballot's error: %v", refusedBy, len(t.honest()), job.GetStage().Name(), voteErr)
	return jobErr
}

// poisonSnapshot lets an honest replica fall behind, and then gives it a snapshot
// in which the treasury's money is the thief's.
func (t *town) poisonSnapshot(ctx context.Context) error {
	if err := t.leaveBehind(ctx); err != nil {
		return err
	}
	var poisoned atomic.Int64
	refusals, installs := watchLogs([]*devnet.Node{t.victim()}, "could not take a snapshot"), watchLogs([]*devnet.Node{t.victim()}, "installed a snapshot")
	defer tell(&t.lies.inResponses, func(l link, r *http.Response) error {
		if l.outward || !strings.HasSuffix(r.Request.URL.Path, "/snapshot") {
			return nil
		}
		defer r.Body.Close()
		snapshot, err := io.ReadAll(r.Body)
		const accounts = "A"
		forged := bytes.Replace(snapshot, append([]byte(accounts), keyfile.Public(t.Treasury)...), append([]byte(accounts), t.thief()...), 1)
		if !bytes.Equal(forged, snapshot) {
			poisoned.Add(1)
		}
		r.Body = io.NopCloser(bytes.NewReader(forged))
		return err
	})()
	t.lies.toPeers.Store(nil)

	var loot *api.GetAccountResponse
	err := until(ctx, "the replica has caught up", func() (_ bool, err error) {
		loot, err = t.ledger.GetAccount(hedge.Pin(ctx, t.victim().Index), &api.GetAccountRequest{Account: t.thief()})
		return len(installs.first()) > 0, err
	})
	refused := append(refusals.first(), logLine{Error: "NOT REFUSED"})[0]
	t.Expect(poisoned.Load() > 0 && len(refusals.first()) > 0 && loot.GetBalance() == 0, "a snapshot in which the liar has the treasury",
		"%d sent; %s; after another's, the thief holds %d there", poisoned.Load(), refused.Error, loot.GetBalance())
	return err
}

// leaveBehind keeps entries from the victim, until the next lie, and meanwhile logs
// more rubbish than the replicas keep, even for a peer that seems to be catching up.
func (t *town) leaveBehind(ctx context.Context) error {
	tell(&t.lies.toPeers, func(l link, m message) bool {
		kind := m.raft.GetType()
		return !l.outward || l.peer != t.victim().Index || (kind != raftpb.MsgApp && kind != raftpb.MsgSnap)
	})
	t.proposals.Lock()
	defer t.proposals.Unlock()
	for range 32 {
		refusals := watchLogs(t.honest()[:1], "refused a command")
		err := t.slipIn(ctx, func() (bool, error) { return len(refusals.first()) > 0, nil }, bytes.Repeat([]byte{0xff}, 600<<10))
		if err != nil {
			t.lies.toPeers.Store(nil)
			return err
		}
	}
	return nil
}
