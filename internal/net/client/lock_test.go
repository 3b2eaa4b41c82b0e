package client_test

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func lockedSpec(n *bubble.Network) *api.JobSpec {
	spec := n.Spec(20 * time.Second)
	spec.LockKey = organising.AskForLock(true)
	return spec
}

// holdLocked returns the final record of a poll in which one voted red, and two blue.
func holdLocked(n *bubble.Network, spec *api.JobSpec) *api.Job {
	p := n.Request(spec)
	for serial, option := range []int{0, 2, 2} {
		must(p.Vote(uint32(serial), voting.Answer{option}))
	}
	n.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
	return must(n.Client.Job(n.Context(), p.ID))
}

func wantCounts(t *testing.T, counts []uint64) {
	t.Helper()
	if len(counts) < 3 || !slices.Equal(counts[:3], []uint64{1, 0, 2}) {
		t.Fatalf("the counts are %v", counts)
	}
}

func wantLocked(t *testing.T, n *bubble.Network, id uint64) {
	t.Helper()
	_, stranger, _ := ed25519.GenerateKey(nil)
	for _, key := range []ed25519.PrivateKey{nil, stranger} {
		_, err := observing.New(n.Client).ResultFor(n.Context(), key, id)
		refusedAs(t, err, api.Reason_REASON_LOCKED)
	}
}

func releasesIn(n *bubble.Network) (count int) {
	for _, leaf := range must(n.Ledger.GetLeaves(n.Context(), &api.GetLeavesRequest{Limit: 200})).Proof.Leaves {
		event := new(api.Event)
		if must(0, proto.Unmarshal(leaf.Data, event)); event.GetUnlocked() != nil {
			count++
		}
	}
	return count
}

func TestOnlyTheOrganiserReadsALockedResultAndOnlyItsReleasePasses(t *testing.T) {
	t.Parallel()
	config := bubble.Config{Replicas: 4, Gateways: 2, Genesis: func(g *genesis.Genesis) { g.Signers = 3 }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		c, job := n.Client, holdLocked(n, lockedSpec(n))
		wantLocked(t, n, job.Id)
		own := must(observing.New(c).ResultFor(n.Context(), n.Treasury, job.Id))
		if wantCounts(t, own.Counts); !own.Private || job.Final.Counts != nil {
			t.Fatalf("it is private: %v, and its record has the counts %v", own.Private, job.Final.Counts)
		}

		release := must(observing.New(c).OpenLock(n.Context(), n.Treasury, job))
		flipped := func(at int) []byte {
			other := slices.Clone(release)
			other[at] ^= 1
			return other
		}
		other := holdLocked(n, lockedSpec(n))
		if bytes.Equal(other.Spec().LockKey, job.Spec().LockKey) {
			t.Error("two polls have one lock key")
		}
		_, anybody, _ := ed25519.GenerateKey(nil)
		for _, wrong := range [][]byte{flipped(0), flipped(len(release) - 2), release[:len(release)-1], must(observing.New(c).OpenLock(n.Context(), n.Treasury, other))} {
			refusedAs(t, organising.New(c).Unlock(n.Context(), anybody, job.Id, wrong), api.Reason_REASON_BAD_PROOF)
		}
		refusedAs(t, organising.New(c).Unlock(n.Context(), anybody, job.Id, nil), api.Reason_REASON_MALFORMED)
		refusedAs(t, organising.New(c).Release(n.Context(), anybody, job.Id), api.Reason_REASON_NOT_ALLOWED)
		wantLocked(t, n, job.Id)

		for range 2 {
			noError(t, organising.New(c).Unlock(n.Context(), anybody, job.Id, release))
		}
		wantCounts(t, must(observing.New(c).Result(n.Context(), job.Id)).Counts)
		wantLocked(t, n, other.Id)
		if count := releasesIn(n); count != 1 || !proto.Equal(job, must(c.Job(n.Context(), job.Id))) {
			t.Errorf("the log has %d releases, or the final record has changed", count)
		}

		for _, liar := range n.Genesis.Gateways {
			hiding := tap(func(r *http.Request, passOn func() (*http.Response, error)) (*http.Response, error) {
				isAboutRelease := strings.HasSuffix(r.URL.Path, "/GetRelease") || strings.HasSuffix(r.URL.Path, "/Submit")
				if "http://"+r.URL.Host != liar.URL || !isAboutRelease {
					return passOn()
				}
				return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/proto"}}, Body: http.NoBody}, nil
			}).client(t, n)
			for range 6 { // either gateway may be asked first
				noError(t, organising.New(hiding).Release(n.Context(), n.Treasury, other.Id))
				wantCounts(t, must(observing.New(hiding).Result(n.Context(), other.Id)).Counts)
			}
		}
	})
}

func TestARequestThatKeepsItsNonceGetsAnotherLockKey(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		lockKey := func() []byte {
			w, _, err := n.Client.ReadWrite(must(organising.New(n.Client).SignRequestWith(n.Context(), n.Treasury, lockedSpec(n), client.Nonce{1})))
			noError(t, err)
			return w.GetRequest().GetLockKey()
		}
		first := lockKey()
		if time.Sleep(time.Second); bytes.Equal(first, lockKey()) {
			t.Error("two requests have one lock key")
		}
	})
}

func TestAReleaseThatIsCutShortAtAnyStepIsMadeOnce(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Replicas: 3}, func(t *testing.T, n *bubble.Network) {
		// The organiser's program dies at each reply in turn.
		job := holdLocked(n, lockedSpec(n))
		for step, done := int32(1), false; !done; step++ {
			ctx, crash := context.WithCancel(n.Context())
			var replies atomic.Int32
			err := organising.New(tap(func(_ *http.Request, passOn func() (*http.Response, error)) (*http.Response, error) {
				response, err := passOn()
				if err != nil || replies.Add(1) != step {
					return response, err
				}
				crash()
				return nil, errors.Join(io.ErrUnexpectedEOF, response.Body.Close())
			}).client(t, n)).Release(ctx, n.Treasury, job.Id)
			if done = ctx.Err() == nil; done {
				noError(t, err)
			}
			crash()
		}
		// The replicas die ever later, while they are at work on it.
		second := holdLocked(n, lockedSpec(n))
		release := must(observing.New(n.Client).OpenLock(n.Context(), n.Treasury, second))
		for wait := 100 * time.Millisecond; releasesIn(n) < 2 && wait < 5*time.Second; wait += 80 * time.Millisecond {
			ctx, giveUp := context.WithTimeout(n.Context(), wait)
			organising.New(n.Client).Unlock(ctx, n.Treasury, second.Id, release)
			giveUp()
			for _, replica := range n.Replicas {
				replica.Kill()
			}
			n.Start()
			must(n.Client.Job(n.Context(), second.Id))
		}
		for _, id := range []uint64{job.Id, second.Id} {
			noError(t, organising.New(n.Client).Release(n.Context(), n.Treasury, id))
			wantCounts(t, must(observing.New(n.Client).Result(n.Context(), id)).Counts)
		}
		if count := releasesIn(n); count != 2 {
			t.Errorf("the log has %d releases of two polls", count)
		}
	})
}

func TestAReleaseThatAResetLostCanBeMadeAgain(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		job, open := holdLocked(n, lockedSpec(n)), n.Request(lockedSpec(n))
		refusedAs(t, organising.New(n.Client).Release(n.Context(), n.Treasury, open.ID), api.Reason_REASON_TOO_EARLY)
		old := n.CopyLedger()
		noError(t, organising.New(n.Client).Release(n.Context(), n.Treasury, job.Id))
		n.ResetTo(old)
		n.Start()
		wantLocked(t, n, job.Id)
		noError(t, organising.New(n.Client).Release(n.Context(), n.Treasury, job.Id))
		wantCounts(t, must(observing.New(n.Client).Result(n.Context(), job.Id)).Counts)
		refusedAs(t, organising.New(n.Client).Unlock(n.Context(), n.Treasury, open.ID, []byte("any")), api.Reason_REASON_TOO_LATE)
	})
}

func TestAReleaseOutlivesTheRetentionAndCanFollowIt(t *testing.T) {
	t.Parallel()
	const retention = time.Minute
	config := bubble.Config{Genesis: func(g *genesis.Genesis) { g.RetentionMs, g.AllowWidePolls = retention.Milliseconds(), true }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		wide := lockedSpec(n)
		for i := range 80 {
			wide.Questions[0].Options = append(wide.Questions[0].Options, fmt.Sprint(i))
		}
		wide.Groups = wide.Questions[0].Options[:30]
		c, released := n.Client, holdLocked(n, wide)
		if released.Closed.TotalC0 != nil {
			t.Fatal("the poll is not wide")
		}
		noError(t, organising.New(c).Release(n.Context(), n.Treasury, released.Id))
		late := holdLocked(n, lockedSpec(n))
		var saved bytes.Buffer
		must(audit.Export(n.Context(), c, late.Id, &saved, audit.Options{}))
		time.Sleep(3 * retention)
		n.Replicas[0].Restart()

		wantLocked(t, n, late.Id)
		wantCounts(t, must(observing.New(c).ResultFor(n.Context(), n.Treasury, late.Id)).Counts)
		noError(t, organising.New(c).Release(n.Context(), n.Treasury, late.Id))
		wantCounts(t, must(observing.New(c).Result(n.Context(), late.Id)).Counts)
		for _, job := range []*api.Job{released, late} {
			_, err := c.Blob(n.Context(), job.Keyed.Dealings[0].Hash)
			refusedAs(t, err, api.Reason_REASON_GONE)
		}
		archive := must(zip.NewReader(bytes.NewReader(saved.Bytes()), int64(saved.Len())))
		wantCounts(t, must(audit.Archive(n.Context(), n.Genesis, archive, audit.Options{Organiser: n.Treasury})).Counts)

		noError(t, organising.New(c).Release(n.Context(), n.Treasury, released.Id))
		result := must(observing.New(c).Result(n.Context(), released.Id))
		if wantCounts(t, result.Counts); !result.Unproved {
			t.Error("the result claims proofs that have gone")
		}
	})
}
