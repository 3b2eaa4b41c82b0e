package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

func TestOnlyAGatewayThatIsShortOfProcessorsIsSlowToAnswerAKnock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for scarce, want := range map[bool]time.Duration{false: 0, true: knockDelay} {
			g, began := new(gateway), time.Now()
			g.scarce.Store(scarce)
			g.answerKnock(httptest.NewRecorder(), httptest.NewRequest(http.MethodHead, rpc.CastPath, nil), nil)
			if took := time.Since(began); took != want {
				t.Errorf("scarce is %v, and it took %v", scarce, took)
			}
		}
	})
}

// A voter who hears nothing for 10 s uploads the ballot again.
func TestAVoterWhoWaitsHearsFromTheGatewayEveryTenSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spoke := time.Now()
		checkSilence := func(rpc.Place) {
			if silence := time.Since(spoke); silence >= 10*time.Second {
				t.Errorf("it was silent for %v", silence)
			}
			spoke = time.Now()
		}
		(&place{answered: make(chan struct{})}).await(t.Context(), checkSilence)
		checkSilence(rpc.Still)
	})
}
