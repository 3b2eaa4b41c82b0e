package gateway_test

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// oneCall is a rate that allows one, and then none.
const oneCall = 0.001

// A carrier's phones share an address, and with it an allowance.
func TestPagesAndKnocksCostNoAllowance(t *testing.T) {
	run(t, oneCall, func(t *testing.T, f *fixture) {
		for range 3 {
			_, page := f.ask(aCaller, http.MethodGet, "/vote", "")
			script := regexp.MustCompile(`/static/\w+/vote.js`).FindString(page)
			if response, _ := f.ask(aCaller, http.MethodGet, script, ""); script == "" || response.StatusCode != http.StatusOK {
				t.Fatalf("got %s for the script of this page: %.200s", response.Status, page)
			}
			if response, _ := f.ask(aCaller, http.MethodHead, rpc.CastPath, ""); response.StatusCode != http.StatusNoContent {
				t.Errorf("a knock got %s", response.Status)
			}
		}
		for i, limited := range []bool{false, true} {
			if response, _ := f.ask(aCaller, http.MethodGet, rpc.CastPath, ""); (response.StatusCode == http.StatusTooManyRequests) != limited {
				t.Errorf("call %d got %s", i+1, response.Status)
			}
		}
	})
}

func (f *fixture) ballot(p *bubble.Poll) []byte {
	return must(p.Make(organising.New(f.Client).Issue(f.Treasury, p.ID, 0, 1), []voting.Answer{{1}})).Data
}

func TestBallotsForUnknownPollsUseUpOnlyTheirSendersShare(t *testing.T) {
	run(t, 0, func(t *testing.T, f *fixture) {
		stub := must(ballot.StubOf(f.ballot(f.poll))).Bytes()
		var polls, refused atomic.Uint64
		invent := func(from string) (status int) {
			invented := append(binary.LittleEndian.AppendUint64(nil, polls.Add(1)<<8), stub[8:]...)
			response, _ := f.ask(from, http.MethodPost, rpc.StubPath, string(invented))
			if response.Header.Get("Strict-Transport-Security") == "" {
				t.Error("there is no HSTS")
			}
			return response.StatusCode
		}
		var flood sync.WaitGroup
		var over atomic.Bool
		defer flood.Wait()
		defer over.Store(true)
		for range 200 {
			flood.Go(func() {
				for !over.Load() {
					if invent(aCaller) == http.StatusTooManyRequests {
						refused.Add(1)
					}
				}
			})
		}
		time.Sleep(2 * time.Second)
		if status := invent(another); refused.Load() == 0 || status != http.StatusNotFound {
			t.Errorf("%d of the flood were refused, and another address got status %d", refused.Load(), status)
		}
		data, began := f.ballot(f.Request(f.Spec(time.Hour))), time.Now()
		if _, err := (rpc.Post{Path: rpc.CastPath, Body: data}).To(f.Context(), f.http, f.url); err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("a voter in a new poll waited %v, and got the error %v", time.Since(began), err)
		}
	})
}

func TestAVoterOpensAPollWhateverItsAddressHasUsed(t *testing.T) {
	run(t, oneCall, func(t *testing.T, f *fixture) {
		must(rpc.Post{Path: rpc.CastPath, Body: f.ballot(f.poll)}.To(f.Context(), f.http, f.url)) // so it knows the poll
		ledger := apiconnect.NewLedgerServiceClient(f.http, f.url, rpc.ClientOptions())
		var err error
		for range 3 {
			_, err = ledger.GetJob(f.Context(), &api.GetJobRequest{Id: f.poll.ID})
		}
		if api.ReasonOf(err) != api.Reason_REASON_OVERLOADED {
			t.Errorf("a question that is passed on to the ledger got %v", err)
		}
		if _, err = ledger.GetJob(f.Context(), &api.GetJobRequest{Id: f.poll.ID, WithProof: true, WithKey: true, AtLeast: api.Stage_STAGE_VOTING}); err != nil {
			t.Errorf("a voter who opens the poll got %v", err)
		}
	})
}

// A gateway under an organisation's domain is sent all of that domain's cookies.
func TestAPageOpensWithADomainsLargeCookies(t *testing.T) {
	run(t, 0, func(t *testing.T, f *fixture) {
		for cookies, want := range map[int]int{15: http.StatusOK, 20: http.StatusRequestHeaderFieldsTooLarge} {
			request := must(http.NewRequest(http.MethodGet, f.url+"/vote", nil))
			for i := range cookies {
				request.AddCookie(&http.Cookie{Name: fmt.Sprint("session", i), Value: strings.Repeat("x", 4000)})
			}
			response := must(f.http.Do(request))
			if response.Body.Close(); response.StatusCode != want {
				t.Errorf("with %d cookies of 4 KB, got %s", cookies, response.Status)
			}
		}
	})
}
