package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// penniless has no account.
var penniless = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func TestWritersWhoRaceForARollAllGetThrough(t *testing.T) {
	inThirdEdition(t, 2, func(t *testing.T, n *bubble.Network) {
		spec := n.Spec(time.Hour)
		spec.Registrar, spec.RollSize = keyfile.Public(penniless), 50
		p := n.Request(spec)
		clients := []*organising.Client{organising.New(n.Client), organising.New(n.NewClient())}
		var writing sync.WaitGroup
		for serial := range uint32(6) {
			writing.Go(func() {
				c := clients[serial%2]
				if err := errors.Join(c.Revoke(n.Context(), penniless, p.ID, serial/2), c.Enlarge(n.Context(), penniless, p.ID, 51+serial)); err != nil {
					t.Error(err)
				}
			})
		}
		writing.Wait()
		roll, err := organising.New(n.Client).GetRoll(n.Context(), p.ID)
		noError(t, err)
		said, err := n.Ledger.GetRoll(n.Context(), &api.GetRollRequest{Id: p.ID})
		if noError(t, err); roll.Size != 56 || roll.Raised != 3 || roll.Generations[2] != organising.Withdrawn || !proto.Equal(roll.VoterRoll, said.Roll) {
			t.Errorf("the roll is %v, with %v; the ledger has %v", roll.VoterRoll, roll.Generations, said.Roll)
		}
		refusedAs(t, organising.New(n.Client).Enlarge(n.Context(), penniless, p.ID, 101), api.Reason_REASON_INVALID_JOB)
		refusedAs(t, organising.New(n.Client).Revoke(n.Context(), penniless, p.ID, 100), api.Reason_REASON_INELIGIBLE)
		refusedAs(t, organising.New(n.Client).Revoke(n.Context(), n.Treasury, p.ID, 7), api.Reason_REASON_NOT_ALLOWED)
		_, err = p.VoteWith(organising.New(n.Client).Issue(penniless, p.ID, 7, 1), voting.Answer{0})
		noError(t, err)
		refusedAs(t, organising.New(n.Client).Revoke(n.Context(), penniless, p.ID, 7), api.Reason_REASON_ALREADY_VOTED)
	})
}

func TestOnePassServesThePollsOfAStandingRoll(t *testing.T) {
	inThirdEdition(t, 2, func(t *testing.T, n *bubble.Network) {
		c := n.Client
		deaf := tap(func(r *http.Request, passOn func() (*http.Response, error)) (*http.Response, error) {
			response, err := passOn()
			if err == nil && strings.HasSuffix(r.URL.Path, "/Submit") {
				return nil, errors.Join(errors.New("the reply was lost"), response.Body.Close())
			}
			return response, err
		}).client(t, n)
		settled := func(write func(context.Context) error) uint64 {
			ctx, cancel := context.WithTimeout(n.Context(), 2*time.Second)
			defer cancel()
			unsettled, ok := errors.AsType[*client.UnsettledError](write(ctx))
			if !ok {
				t.Fatal("a write with no reply is not unsettled")
			}
			id, err := c.Settle(n.Context(), unsettled.Write)
			noError(t, err)
			return id
		}
		id := settled(func(ctx context.Context) error {
			_, err := organising.New(deaf).MakeRoll(ctx, n.Treasury, &api.MakeRoll{Registrar: keyfile.Public(penniless), Size: 10})
			return err
		})
		roll, err := organising.New(c).GetRoll(n.Context(), id)
		noError(t, err)
		var polls []*bubble.Poll
		for want := range uint64(2) {
			number, err := organising.New(c).RequestOnRoll(n.Context(), n.Treasury, penniless, roll, n.Spec(time.Hour))
			if noError(t, err); number != want+2 {
				t.Fatalf("one roll was asked for, and the next number is %d", number)
			}
			polls = append(polls, n.Open(number))
		}
		vote := func(poll int, generation uint32) error {
			_, err := polls[poll].VoteWith(organising.New(c).PassFor(penniless, polls[0].Job, organising.Voter{Serial: 3, Generation: generation, Weight: 1}), voting.Answer{0})
			return err
		}
		noError(t, vote(0, 0))
		settled(func(ctx context.Context) error {
			_, err := organising.New(deaf).ChangeRoll(ctx, n.Treasury, penniless, roll, func(*organising.VoterRoll) (*api.ChangeRoll, error) {
				return &api.ChangeRoll{Generations: []*api.Generation{{Serial: 3, Generation: 1}}}, nil
			})
			return err
		})
		refusedAs(t, vote(0, 1), api.Reason_REASON_ALREADY_VOTED)
		refusedAs(t, vote(1, 0), api.Reason_REASON_REVOKED)
		noError(t, vote(1, 1))

		_, err = organising.New(c).RequestOnRoll(n.Context(), n.Treasury, penniless, roll, n.Spec(time.Hour))
		refusedAs(t, err, api.Reason_REASON_STALE)
		if err := organising.New(c).Revoke(n.Context(), penniless, polls[0].ID, 4); err == nil || !strings.Contains(err.Error(), "standing roll") {
			t.Errorf("revoking through one of its polls gives %v", err)
		}
	})
}

func TestAVoteIsChangedAfterTheCloseWasMoved(t *testing.T) {
	inThirdEdition(t, 2, func(t *testing.T, n *bubble.Network) {
		c, spec := n.Client, n.Spec(6*time.Second)
		spec.Changes, spec.LatestCloseMs = 2, spec.ClosesMs+8000
		p, later := n.Request(spec), time.UnixMilli(spec.LatestCloseMs)
		noError(t, organising.New(c).Move(n.Context(), n.Treasury, p.Job, later))
		refusedAs(t, organising.New(c).Move(n.Context(), n.Treasury, p.Job, later), api.Reason_REASON_STALE)
		time.Sleep(time.Until(p.Closes))

		pass, code := organising.New(c).Issue(n.Treasury, p.ID, 0, 1), ballot.NewChangeCode()
		first, err := p.MakeChangeable(pass, code, []voting.Answer{{0}})
		noError(t, err)
		change := func(of *voting.Ballot, option int) *voting.Ballot {
			parent, err := ballot.StubOf(of.Data)
			noError(t, err)
			made, err := p.MakeChange(pass, code, parent, []voting.Answer{{option}})
			noError(t, err)
			return made
		}
		second := change(first, 1)
		last := change(second, 2)
		for _, made := range []*voting.Ballot{first, second, last, first} { // sending the first again undoes nothing
			_, err := voting.New(c).Cast(n.Context(), made.Data)
			noError(t, err)
		}
		_, err = voting.New(c).Cast(n.Context(), change(first, 0).Data)
		refusedAs(t, err, api.Reason_REASON_ALREADY_VOTED)
		receipt, err := voting.New(n.NewClient()).Receipt(n.Context(), p.ID, 0)
		if digest := voting.BallotDigest(last.Data); err != nil || !bytes.Equal(receipt.BallotDigest, digest[:]) {
			t.Errorf("the receipt is of %v: %v", receipt.GetRow().GetRow(), err)
		}
		if totals := p.Result().Questions[0].Totals; !slices.Equal(totals, []int64{0, 0, 1}) {
			t.Errorf("the totals are %v", totals)
		}
	})
}
