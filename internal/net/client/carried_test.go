package client_test

import (
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// These tests are of polls that version 2.1 made, on its network once that is upgraded. Only those have anchors and batches.

type upgraded struct {
	*bubble.Network
	*recordings.Recording
}

func afterTheUpgrade(t *testing.T, recording string, test func(*testing.T, upgraded)) {
	t.Parallel()
	r := recordings.Unpack(t, "2.1-edition2-"+recording)
	bubble.Run(t, r.Config(), func(t *testing.T, n *bubble.Network) { test(t, upgraded{n, r}) })
}

func (u upgraded) poll(name string) *recordings.Poll {
	return u.Polls[slices.IndexFunc(u.Polls, func(p *recordings.Poll) bool { return p.Name == name })]
}

// altering changes some gateways' answers to one call.
func altering[T any, M interface {
	*T
	proto.Message
}](gateways []genesis.Gateway, call string, change func(M)) tap {
	return func(r *http.Request, passOn func() (*http.Response, error)) (*http.Response, error) {
		isLiar := slices.ContainsFunc(gateways, func(g genesis.Gateway) bool { return g.URL == "http://"+r.URL.Host })
		r.Header.Set("Accept-Encoding", "identity")
		response, err := passOn()
		if err != nil || response.StatusCode != http.StatusOK || !isLiar || path.Base(r.URL.Path) != call {
			return response, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil {
			return nil, err
		}
		message, changed := M(new(T)), httptest.NewRecorder()
		must(0, proto.Unmarshal(body, message))
		change(message)
		reply(changed, message)
		return changed.Result(), nil
	}
}

func wantResultOf(t *testing.T, p *recordings.Poll) func(*observing.Result, error) {
	return func(result *observing.Result, err error) {
		if err != nil || !slices.Equal(result.Counts, p.Sum(p.Counted)) {
			t.Errorf("got %v, %v", result, err)
		}
	}
}

// What a gateway says of anchors before the close has no proof, and may cost only time.
func TestAFalseWordOfAnchors(t *testing.T) {
	afterTheUpgrade(t, "stopped", func(t *testing.T, u upgraded) {
		p, all := u.poll("closing"), u.Genesis.Gateways
		var waiting sync.WaitGroup
		for _, change := range []func(*api.Job){
			func(job *api.Job) { job.Anchors = nil },
			func(job *api.Job) { job.Anchors = []*api.Anchor{{Member: 1, Hash: make([]byte, 32)}} },
			func(job *api.Job) { job.Anchors = []*api.Anchor{{Member: 1, Hash: job.Dealings[0].Hash}, {Member: 99}} },
			func(job *api.Job) {
				for _, anchor := range job.Anchors {
					anchor.Member = anchor.Member%3 + 1
				}
			},
		} {
			for _, liars := range [][]genesis.Gateway{all, all[:1], all[1:]} {
				var lied atomic.Bool
				c := altering(liars, "GetJob", func(r *api.GetJobResponse) {
					if r.Job != nil { // which a reader that has the record is not sent again
						lied.CompareAndSwap(false, len(r.Job.Anchors) > 0 && r.Proof == nil)
						change(r.Job)
					}
				}).client(t, u.Network)
				waiting.Go(func() {
					wantResultOf(t, p)(await(u.Context(), c, p.ID))
					if len(liars) == len(all) && !lied.Load() {
						t.Error("the reader took no unproved word of anchors, so nobody lied")
					}
				})
			}
		}
		waiting.Wait()
	})
}

func TestTheAnchorsOfAResultAreChecked(t *testing.T) {
	afterTheUpgrade(t, "stopped", func(t *testing.T, u upgraded) {
		p, all, ctx := u.poll("complete"), u.Genesis.Gateways, u.Context()
		shares := must(u.Client.Job(ctx, p.ID)).Shares
		at := slices.IndexFunc(shares, func(share *api.Share) bool { return len(share.AnchorHash) > 0 })
		spoiling := func(liars []genesis.Gateway) *client.Client {
			return altering(liars, "GetBlobs", func(r *api.GetBlobsResponse) {
				for _, blob := range r.Blobs {
					if hash := sha256.Sum256(blob); slices.Equal(hash[:], shares[at].AnchorHash) {
						blob[len(blob)-1] ^= 1 // in its proof
					}
				}
			}).client(t, u.Network)
		}
		if _, err := observing.New(spoiling(all)).Result(ctx, p.ID); !errors.Is(err, client.ErrFalseAnswer) {
			t.Errorf("got %v, want a false answer", err)
		}
		wantResultOf(t, p)(observing.New(spoiling(all[:1])).Result(ctx, p.ID))
		wantResultOf(t, p)(observing.New(spoiling(all[1:])).Result(ctx, p.ID))

		// An anchor that fails may be true, and the slice that it was checked against false.
		c := altering(all[:1], "GetSlices", func(r *api.GetSlicesResponse) { slices.Reverse(r.Slices) }).client(t, u.Network)
		if err := c.PrepareApart(ctx, p.ID); errors.Is(err, client.ErrFalseAnswer) {
			t.Errorf("the honest gateway is blamed for the other's slices: %v", err)
		}
	})
}

// A page of batches is over a megabyte, and shares an auditor's link with the ballots.
func TestAGatewayDoesNotEndTheBatchesBeforeASlowerOneShowsThem(t *testing.T) {
	afterTheUpgrade(t, "stopped", func(t *testing.T, u upgraded) {
		var isTold atomic.Bool
		c := altering(u.Genesis.Gateways, "ListBatches", func(r *api.ListBatchesResponse) {
			if isTold.Swap(true) {
				time.Sleep(20 * time.Second)
			} else {
				r.Reset()
			}
		}).client(t, u.Network)
		if proof, err := c.Batches(u.Context(), u.poll("anchored").ID, 0, 1); len(proof.GetLeaves()) == 0 {
			t.Errorf("got no batch: %v", err)
		}
	})
}

func TestAVoteAfterTheUpgradeHidesAPollsRevocations(t *testing.T) {
	afterTheUpgrade(t, "stopped", func(t *testing.T, u upgraded) {
		p, c, ctx := u.poll("anchored"), u.Client, u.Context()
		voter, other := p.Unused[0], p.Unused[1]
		vote := func(v recordings.Vote) error {
			made := must(must(voting.New(c).Open(ctx, p.ID)).Make(must(client.ParsePass(v.Pass)), []voting.Answer{{v.Choice}}))
			return second(voting.New(c).Cast(ctx, made.Data))
		}
		noError(t, vote(voter))
		refusedAs(t, organising.New(c).Revoke(ctx, u.Treasury, p.ID, voter.Serial), api.Reason_REASON_ALREADY_VOTED)
		noError(t, organising.New(c).Revoke(ctx, u.Treasury, p.ID, other.Serial))
		refusedAs(t, vote(other), api.Reason_REASON_REVOKED)
		serials := make([]uint32, 300) // more than one call takes
		for i := range serials {
			serials[i] = uint32(i)
		}
		revoked, err := c.RevokedAmong(ctx, p.ID, serials, 1)
		if noError(t, err); !slices.Equal(revoked, []uint32{other.Serial}) || must(c.IsRevoked(ctx, p.ID, voter.Serial)) {
			t.Errorf("voter %d alone is revoked, and it gives %v", other.Serial, revoked)
		}
	})
}

func TestABallotThatWasSavedBeforeTheUpgradeGetsItsReceipt(t *testing.T) {
	afterTheUpgrade(t, "killed", func(t *testing.T, u upgraded) {
		saved := u.poll("busy").InDoubt
		if len(saved) == 0 {
			t.Fatal("the recording has no ballot in doubt")
		}
		for _, vote := range saved {
			ctx := voting.WithCastTrace(u.Context(), voting.CastTrace{Tickets: []string{"0:of-version-2"}})
			noError(t, second(voting.New(u.Client).Cast(ctx, u.Read(t, vote.Ballot))))
		}
	})
}

func TestAPollThatEndedBeforeTheUpgradeProvesItsRefusals(t *testing.T) {
	afterTheUpgrade(t, "stopped", func(t *testing.T, u upgraded) {
		p, c := u.poll("complete"), u.Client
		poll := must(voting.New(c).Open(u.Context(), p.ID))
		u.Gateways[0].Kill() // so that nothing is taken on the gateways' word
		for serial, want := range map[uint32]api.Reason{p.Counted[0].Serial: api.Reason_REASON_ALREADY_VOTED, 99: api.Reason_REASON_TOO_LATE} {
			made := must(poll.Make(organising.New(c).PassFor(u.Treasury, poll.Job, organising.Voter{Serial: serial, Weight: 1}), []voting.Answer{{0}}))
			refusedAs(t, second(voting.New(c).Cast(u.Context(), made.Data)), want)
		}
	})
}
