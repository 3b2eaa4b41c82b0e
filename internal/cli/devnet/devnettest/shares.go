package devnettest

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

// MixShares sees a poll that has its ballots to its end, so that its first share
// is plain, one is anchored, and the rest are plain. Left alone, a poll has only
// anchored ones. Every member must be due to anchor, as in 2 of 3 or 3 of 5.
func MixShares(t testing.TB, network *devnet.Network, id uint64) {
	t.Helper()
	ledger := ledgerclient.New(network.Genesis, ledgerclient.Options{})
	defer ledger.Close()
	await := func(reached func(*api.Job) bool) *api.Job {
		for ; ; time.Sleep(25 * time.Millisecond) {
			response, err := ledger.GetJob(t.Context(), &api.GetJobRequest{Id: id})
			if err != nil {
				t.Fatal(err)
			}
			if job := response.GetJob(); reached(job) || job.GetStage().Final() {
				return job
			}
		}
	}
	start := func(nodes []*devnet.Node) {
		for _, node := range nodes {
			if err := node.Start(); err != nil {
				t.Fatal(err)
			}
		}
	}

	job := await(func(job *api.Job) bool { return len(job.GetAnchors()) == int(job.Spec().GetCommittee()) })
	var members []*devnet.Node
	for _, member := range job.GetDrawn().GetCommittee() {
		members = append(members, network.Operator(member.GetOperator()))
	}
	anchored, threshold := members[0], job.Spec().GetThreshold()
	anchored.Signal(syscall.SIGSTOP)
	for _, node := range members[1:] {
		node.Kill()
	}
	// A member that starts after the close has no time to ready an anchored share.
	await(func(job *api.Job) bool { return job.GetClosed() != nil })
	start(members[1:threshold])
	await(func(job *api.Job) bool { return len(job.GetShares()) > 0 })
	anchored.Signal(syscall.SIGCONT)
	shares := await(func(*api.Job) bool { return false }).GetFinal().GetShares()
	start(members[threshold:])

	if slices.IndexFunc(shares, func(share *api.Share) bool { return len(share.GetAnchorHash()) > 0 }) < 1 {
		t.Fatalf("poll %d has no anchored share after a plain one: %v", id, shares)
	}
}
