package gateway

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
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

func TestBugAGatewayThatIsPausedAsItAnswersSaysInLineAfterTheSeal(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{identity: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
		g.ledger = ledgerclient.ViaGateways(genesis.New("test", "toy"), []string{"http://replica"}, http.DefaultClient)
		g.pulse.beat(time.Now())
		spec := &api.JobSpec{ClosesMs: time.Now().Add(time.Second).UnixMilli(), DecryptWindowMs: 60_000}
		p := &poll{id: 1, record: &api.Job{Id: 1, Requested: &api.Requested{Spec: spec}}}
		sealed := time.UnixMilli(records.SealsBy(spec))

		v := &visit{gateway: g, reply: pausedReply{httptest.NewRecorder(), sealed.Add(time.Second)}}
		v.sayInLine(p, [32]byte{1}, func(place rpc.Place) {
			if late := time.Since(sealed); place == rpc.InLine && late > 0 {
				t.Errorf(`it says "in line" %v after the seal's last moment`, late)
			}
		})
	})
}
