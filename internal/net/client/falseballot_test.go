package client_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/casting"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

func TestAFalseBallotRaisesNoWarning(t *testing.T) {
	inThirdEdition(t, 3, func(t *testing.T, n *bubble.Network) {
		p, far := n.Request(n.Spec(8*time.Second)), n.Genesis.Gateways[2].URL
		c := tap(func(r *http.Request, passOn func() (*http.Response, error)) (*http.Response, error) {
			if strings.HasPrefix(r.URL.String(), far+rpc.StubPath) {
				defer time.Sleep(time.Second / 2) // so the other two refuse before this one's room is heard of
			}
			return passOn()
		}).client(t, n)
		good, err := p.Make(organising.New(c).Issue(n.Treasury, p.ID, 9, 1), []voting.Answer{{0}})
		noError(t, err)
		_, err = voting.New(c).Cast(n.Context(), good.Data)
		noError(t, err)
		parts, err := ballot.Split(p.Crypto().Job.Params(), good.Data)
		noError(t, err)
		for serial := range uint32(3) { // voter numbers differ in their order of gateways
			_, err := voting.New(c).Cast(n.Context(), p.Crypto().Seal(organising.New(c).Issue(n.Treasury, p.ID, serial, 1), parts.Ciphertext, parts.Proof))
			refusedAs(t, err, api.Reason_REASON_BAD_PROOF)
		}
		for _, trouble := range p.Result().Job.Sealed.Troubles {
			t.Errorf("no good ballot was lost, and the seal warns of %s, which gave up %d", trouble.Url, trouble.GivenUp)
		}
	})
}

// The first gateway dates the ballot, but has no room to check its proof until the others have refused it.
func TestAFalseBallotThatFindsNoRoomRaisesNoWarning(t *testing.T) {
	inThirdEdition(t, 3, func(t *testing.T, n *bubble.Network) {
		p := n.Request(n.Spec(45 * time.Second))
		good, err := p.Make(organising.New(n.Client).Issue(n.Treasury, p.ID, 9, 1), []voting.Answer{{0}})
		noError(t, err)
		_, err = voting.New(n.Client).Cast(n.Context(), good.Data)
		noError(t, err)
		parts, err := ballot.Split(p.Crypto().Job.Params(), good.Data)
		noError(t, err)
		data := p.Crypto().Seal(organising.New(n.Client).Issue(n.Treasury, p.ID, 0, 1), parts.Ciphertext, parts.Proof)
		stub, err := ballot.StubOf(data)
		noError(t, err)

		first, roomAt := n.Genesis.Gateways[casting.Order(p.ID, 0, casting.LeastStripe, 3)[0]].URL, time.Now().Add(8*time.Second)
		_, err = voting.New(tap(func(r *http.Request, passOn func() (*http.Response, error)) (*http.Response, error) {
			isStub := r.URL.Path == rpc.StubPath
			if !strings.HasPrefix(r.URL.String(), first) || time.Now().After(roomAt) || (!isStub && r.URL.Path != rpc.CastPath) {
				return passOn()
			}
			rpc.Post{Path: rpc.StubPath, Body: stub.Bytes()}.To(r.Context(), n.NewHTTPClient(), first)
			w := httptest.NewRecorder()
			reply := rpc.NewReply(w, r)
			if reply.Hold(rpc.InLine, ""); isStub {
				reply.End(&api.CastResponse{PauseMs: 5000}, nil)
			} else {
				reply.End(nil, api.Refuse(api.Reason_REASON_OVERLOADED, "no room"))
			}
			return w.Result(), nil
		}).client(t, n)).Cast(n.Context(), data)
		refusedAs(t, err, api.Reason_REASON_BAD_PROOF)
		if troubles := p.Result().Job.Sealed.Troubles; troubles != nil {
			t.Errorf("no good ballot was lost, and the seal warns of %v", troubles)
		}
	})
}
