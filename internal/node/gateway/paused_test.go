package gateway

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A pausedReply stands still until some time, as soon as the gateway begins to answer.
type pausedReply struct {
	http.ResponseWriter
	until time.Time
}

func (r pausedReply) Header() http.Header {
	time.Sleep(time.Until(r.until))
	return r.ResponseWriter.Header()
}

// A direct is a link to a gateway that takes no time.
type direct func(w http.ResponseWriter)

func (serve direct) Do(*http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	serve(w)
	return w.Result(), nil
}

// The poll closes after a second. A second later, a voter would have too little time left to reach another gateway.
func TestBugAGatewayThatIsPausedAsItAnswersSaysInLineAfterTheSeal(t *testing.T) {
	const stale, sealed = 2 * time.Second, 31 * time.Second
	for pause, believed := range map[time.Duration]bool{0: true, stale - time.Millisecond: true, stale: false, sealed + time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			g := &gateway{identity: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
			g.ledger = ledgerclient.ViaGateways(genesis.New("test", "toy"), []string{"http://replica"}, http.DefaultClient)
			g.pulse.beat(time.Now())
			spec := &api.JobSpec{ClosesMs: time.Now().Add(time.Second).UnixMilli(), DecryptWindowMs: 60_000}
			p := &poll{id: 1, record: &api.Job{Id: 1, Requested: &api.Requested{Spec: spec}}}
			link := direct(func(w http.ResponseWriter) {
				v := &visit{gateway: g, began: time.Now(), reply: pausedReply{w, time.Now().Add(pause)}}
				v.sayInLine(p, [32]byte{1}, false, func(place rpc.Place) { w.WriteHeader(int(place)) })
			})
			var heard rpc.Word
			rpc.Sending{}.To(t.Context(), link, "http://gateway", func(word rpc.Word) { heard = word })
			if heard.Ticket == "" || heard.Stale == believed {
				t.Errorf("after a pause of %v, the voter hears %+v", pause, heard)
			}
		})
	}
}

// The ballot came in time, to a gateway that had just started and could not fetch the poll until it had been sealed.
func TestNobodyIsInLineForAPollThatWasFetchedSealed(t *testing.T) {
	g := &gateway{identity: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	g.ledger = ledgerclient.ViaGateways(genesis.New("test", "toy"), []string{"http://replica"}, http.DefaultClient)
	spec := &api.JobSpec{ClosesMs: time.Now().Add(-5 * time.Second).UnixMilli(), DecryptWindowMs: 600_000}
	p := &poll{id: 1, record: &api.Job{Id: 1, Stage: api.Stage_STAGE_DECRYPTING, Requested: &api.Requested{Spec: spec}}}
	v := &visit{gateway: g, began: time.Now(), reply: httptest.NewRecorder()}
	v.sayInLine(p, [32]byte{1}, false, func(rpc.Place) { t.Error(`it says "in line"`) })
}
