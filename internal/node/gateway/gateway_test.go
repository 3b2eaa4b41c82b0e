package gateway_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
)

// These are the addresses that a reverse proxy gives for two callers.
const aCaller, another = "192.0.2.1", "192.0.2.2"

// A fixture is a network with one open poll, and its gateway without the client's retries.
type fixture struct {
	*bubble.Network
	http *http.Client
	url  string
	poll *bubble.Poll
}

func run(t *testing.T, rate float64, test func(*testing.T, *fixture)) {
	t.Parallel()
	var limited bool
	adjust := func(_ *bubble.Node, c *gateway.Config) {
		if limited {
			c.Rate, c.ClientHeader = rate, "X-Forwarded-For"
		}
	}
	bubble.Run(t, bubble.Config{Gateway: adjust}, func(t *testing.T, n *bubble.Network) {
		spec := n.Spec(time.Hour)
		spec.Title = "Lunch"
		poll := n.Request(spec)
		n.Gateways[0].Stop()
		limited = true // the organiser is done
		n.Start()
		test(t, &fixture{Network: n, http: n.NewHTTPClient(), url: n.Genesis.Gateways[0].URL, poll: poll})
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (f *fixture) ask(from, method, path, body string) (*http.Response, string) {
	request := must(http.NewRequest(method, f.url+path, strings.NewReader(body)))
	request.Header.Set("X-Forwarded-For", from)
	if strings.HasPrefix(body, "{") {
		request.Header.Set("Content-Type", "application/json")
	}
	response := must(f.http.Do(request))
	defer response.Body.Close()
	return response, string(must(io.ReadAll(response.Body)))
}

func TestJSON(t *testing.T) {
	run(t, 0, func(t *testing.T, f *fixture) {
		getJob := func(id uint64) (status int, body struct {
			Job  struct{ Stage string }
			Code string
		}) {
			response, text := f.ask(aCaller, http.MethodPost, apiconnect.LedgerServiceGetJobProcedure, fmt.Sprintf(`{"id": %d}`, id))
			if err := json.Unmarshal([]byte(text), &body); err != nil {
				t.Fatal(err)
			}
			return response.StatusCode, body
		}
		if status, body := getJob(f.poll.ID); status != http.StatusOK || body.Job.Stage != "STAGE_VOTING" {
			t.Errorf("the open poll: %d %+v", status, body)
		}
		if status, body := getJob(99); status != http.StatusNotFound || body.Code != "not_found" {
			t.Errorf("no such poll: %d %+v", status, body)
		}
	})
}
