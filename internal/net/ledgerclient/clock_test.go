package ledgerclient

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// Ledger time is the offset 0. With k honest answers the estimate comes within a
// one-way delay of it, and with fewer it gets no worse, whatever k-1 liars say.
func TestLiarsCannotMoveTheClock(t *testing.T) {
	const oneWay = 40 * time.Millisecond
	rapid.Check(t, func(t *rapid.T) {
		anyTime := rapid.Map(rapid.Int64Range(-1<<60, 1<<60), func(n int64) time.Duration { return time.Duration(n) })
		delay := rapid.Map(rapid.Int64Range(0, int64(oneWay)), func(n int64) time.Duration { return time.Duration(n) })
		c := &clock{believes: rapid.IntRange(2, 4).Draw(t, "k")}
		c.offset = anyTime.Draw(t, "own clock")
		before, honest := c.offset, rapid.IntRange(0, 7).Draw(t, "honest")
		var readings []reading
		for range honest {
			readings = append(readings, reading{-delay.Draw(t, "back"), delay.Draw(t, "out")})
		}
		for range rapid.IntRange(0, c.believes-1).Draw(t, "liars") {
			lie := anyTime.Draw(t, "lie")
			readings = append(readings, reading{lie, lie + delay.Draw(t, "wait")})
		}
		c.adjust(readings)
		if miss := c.offset.Abs(); miss > oneWay && (honest >= c.believes || miss > before.Abs()) {
			t.Fatalf("the estimate went from %v to %v", before, c.offset)
		}
	})
}

// A teller gives a status with a clock of its own.
type teller struct {
	apiconnect.UnimplementedLedgerServiceHandler
	ahead     time.Duration
	addresses []string
}

func (r *teller) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	id := network.ID()
	return &api.GetStatusResponse{Network: id[:], Leader: 1, Open: true, TimeMs: time.Now().Add(r.ahead).UnixMilli(), Addresses: r.addresses}, nil
}

func TestTimeTakesKReplicas(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		ahead [3]time.Duration
		want  time.Duration
	}{
		"the first runs ahead":           {[3]time.Duration{90 * day, 0, 0}, 0},
		"the first lags":                 {[3]time.Duration{-day, 0, 0}, 0},
		"this machine lags":              {[3]time.Duration{day, day, day}, day},
		"this machine runs ahead":        {[3]time.Duration{-day, -day, -day}, -day},
		"this machine and one are wrong": {[3]time.Duration{90 * day, day, day}, day},
	} {
		c := clientOf(t, &teller{ahead: test.ahead[0]}, &teller{ahead: test.ahead[1]}, &teller{ahead: test.ahead[2]})
		c.clock.believes = 2
		c.Pool.SetHome(0)
		if _, err := c.Status(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.noteStamp(time.Now().Add(365 * day).UnixMilli())
		if got := time.Until(c.Now()); (got - test.want).Abs() > time.Minute {
			t.Errorf("%s: ledger time is %v ahead, want %v", name, got, test.want)
		}
	}
}

func TestAReportedAddressIsOnlyACandidate(t *testing.T) {
	serve := func() (*httptest.Server, string) {
		_, handler := apiconnect.NewLedgerServiceHandler(new(teller))
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return server, strings.TrimPrefix(server.URL, "http://")
	}
	first, home := serve()
	_, moved := serve()
	c := new(Client)
	r := &route{RoundTripper: new(http.Transport), addresses: []string{home}, current: home}
	r.move = func(address string) { c.Pool.SetURL(0, "http://"+address) }
	c.routes = []*route{r}
	c.connect(network, []hedge.Server{{URL: first.URL, Client: &http.Client{Transport: r}}}, time.Second)

	for _, lie := range []string{"", "no port", "a/b:1", "127.0.0.1:1"} {
		c.noteAddresses([]string{lie})
	}
	for port := range 100 {
		c.noteAddresses([]string{"127.0.0.2:" + strings.Repeat("0", port) + "1"})
	}
	_, err := c.Status(hedge.Pin(t.Context(), 0))
	if err != nil || len(r.addresses) > maxAddresses || !slices.Contains(r.addresses, home) {
		t.Fatalf("after false reports: %v, with the addresses %v", err, r.addresses)
	}

	c.noteAddresses([]string{moved})
	first.Close()
	if _, err := c.Status(t.Context()); err != nil || r.answered != moved {
		t.Errorf("after the move: %v, from %s", err, r.answered)
	}
}
