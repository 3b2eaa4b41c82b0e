package callback

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/outside"
)

// answering stands in for the network, so that time can be simulated.
type answering func(http.ResponseWriter)

func (answer answering) RoundTrip(*http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	answer(reply)
	return reply.Result(), nil
}

func TestAReceiverCanSlowTheCallsAndStopThem(t *testing.T) {
	defer func(was http.RoundTripper) { outside.Client.Transport = was }(outside.Client.Transport)
	synctest.Test(t, func(t *testing.T) {
		last := time.Now()
		inAnHour := last.Add(time.Minute + time.Hour).UTC().Format(http.TimeFormat)
		retryAfter := []string{"60", inAnHour, "99999999999999999999", "soon", "1"}
		var waits []time.Duration
		outside.Client.Transport = answering(func(w http.ResponseWriter) {
			n := len(waits)
			waits, last = append(waits, time.Since(last)), time.Now()
			switch {
			case n < len(retryAfter):
				w.Header().Set("Retry-After", retryAfter[n])
				w.WriteHeader(http.StatusTooManyRequests)
			case n == len(retryAfter):
				w.WriteHeader(http.StatusGone)
			}
		})
		err := Receiver{"http://127.0.0.1", strings.Repeat("a", 32)}.tell(t.Context(), Ending{}, func(error) {})
		if want := []time.Duration{0, time.Minute, time.Hour, LongestWait, Wait(4), Wait(5)}; !slices.Equal(waits, want) || !IsGone(err) {
			t.Errorf("the calls came after %v, and ended with %v; want %v", waits, err, want)
		}
	})
}
