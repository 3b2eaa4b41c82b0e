package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// A conduct is how one gateway answers.
type conduct func(context.Context) (string, error)

func answers(text string) conduct { return func(context.Context) (string, error) { return text, nil } }

func fails(err error) conduct { return func(context.Context) (string, error) { return "", err } }

func refuses(reason api.Reason) conduct { return fails(api.Refuse(reason, "no")) }

func after(wait time.Duration, then conduct) conduct {
	return func(ctx context.Context) (string, error) {
		select {
		case <-time.After(wait):
			return then(ctx)
		case <-ctx.Done():
			return "", rpc.Refusal(connect.NewError(connect.CodeDeadlineExceeded, ctx.Err()))
		}
	}
}

// until changes a gateway's conduct some time after it is first asked.
func until(wait time.Duration, before, then conduct) conduct {
	var change time.Time
	return func(ctx context.Context) (string, error) {
		if change.IsZero() {
			change = time.Now().Add(wait)
		}
		if time.Now().Before(change) {
			return before(ctx)
		}
		return then(ctx)
	}
}

var (
	honest     = answers("proven")
	stalls     = after(time.Hour, honest)
	lies       = fails(FalseAnswer(errors.New("bad proof")))
	down       = fails(rpc.Refusal(connect.NewError(connect.CodeUnavailable, errors.New("connection refused"))))
	noQuorum   = refuses(api.Reason_REASON_UNAVAILABLE)
	tooLate    = refuses(api.Reason_REASON_TOO_LATE)
	ineligible = refuses(api.Reason_REASON_INELIGIBLE)
)

// probed holds how each gateway answers probes.
type probed []conduct

func (p probed) RoundTrip(r *http.Request) (*http.Response, error) {
	i, _ := strconv.Atoi(r.URL.Host)
	if _, err := p[i](r.Context()); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

func connectTo(c *Client, probes ...conduct) *Client {
	for i := range probes {
		c.gateways = append(c.gateways, &Gateway{URL: "http://" + strconv.Itoa(i)})
	}
	c.link, c.health = new(LinkMeter), newHealth(c.gateways, &http.Client{Transport: probed(probes)})
	return c
}

func (c *Client) askedFirst() int { return c.health.Sort(c.health.From(0))[0] }

// inquire asks gateways of the given conducts, and sums up the outcome in a word.
func inquire(c *Client, conducts []conduct) (outcome string, attempts int64) {
	if c.gateways == nil {
		connectTo(c, slices.Repeat([]conduct{honest}, len(conducts))...)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	var count atomic.Int64
	outcome, err := Ask(ctx, c, Question[string]{
		Put: func(ctx context.Context, g *Gateway) (string, error) {
			count.Add(1)
			return conducts[slices.Index(c.gateways, g)](ctx)
		},
		Doubt: func(text string) bool { return text != "proven" },
		Same:  func(a, b string) bool { return a == b },
	})
	if errors.Is(err, ErrFalseAnswer) {
		outcome = "false"
	} else if err != nil {
		outcome = api.ReasonOf(err).Name()
	}
	return outcome, count.Load()
}

func TestWhatIsBelieved(t *testing.T) {
	for _, test := range []struct {
		name     string
		gateways []conduct
		want     string
	}{
		{"a proof at once", []conduct{honest, tooLate, tooLate}, "proven"},
		{"past a liar", []conduct{lies, honest}, "proven"},
		{"past many that stall", []conduct{stalls, stalls, stalls, honest}, "proven"},
		{"past a false refusal", []conduct{tooLate, honest}, "proven"},
		{"past two refusals that differ", []conduct{tooLate, ineligible, honest}, "proven"},
		{"past a false refusal, to a slow gateway", []conduct{tooLate, after(20*time.Second, honest)}, "proven"},
		{"past a false refusal, through an outage", []conduct{tooLate, until(20*time.Second, noQuorum, honest)}, "proven"},
		{"a slow gateway is not given up", []conduct{after(10*time.Second, honest), down}, "proven"},
		{"a lone gateway is tried again", []conduct{until(20*time.Second, down, honest)}, "proven"},
		{"a refusal from two", []conduct{ineligible, tooLate, tooLate}, "TooLate"},
		{"a refusal from the only one", []conduct{tooLate}, "TooLate"},
		{"a refusal from the only one that is up", []conduct{down, tooLate}, "TooLate"},
		{"a refusal from the only one that answers", []conduct{stalls, tooLate}, "TooLate"},
		{"an unproven answer from two", []conduct{answers("x"), answers("y"), answers("y")}, "y"},
		{"no answer from two that disagree", []conduct{answers("x"), answers("y")}, "Unavailable"},
		{"no claim of success against a refusal", []conduct{answers("x"), tooLate}, "Unavailable"},
		{"nothing from liars", []conduct{lies, lies}, "false"},
		{"nothing from the dead", []conduct{down, stalls, lies}, "Unavailable"},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if got, _ := inquire(new(Client), test.gateways); got != test.want {
					t.Errorf("got %s, want %s", got, test.want)
				}
			})
		})
	}
}

func TestAGatewayThatLetUsDownIsAskedLast(t *testing.T) {
	for _, bad := range []conduct{stalls, lies, down, tooLate} {
		synctest.Test(t, func(t *testing.T) {
			c, conducts := new(Client), []conduct{bad, honest}
			inquire(c, conducts)
			if _, attempts := inquire(c, conducts); attempts != 1 {
				t.Errorf("the second question took %d attempts", attempts)
			}
			time.Sleep(hedge.Memory)
			if _, attempts := inquire(c, conducts); attempts != 2 {
				t.Errorf("later on it took %d attempts: the gateway got no second chance", attempts)
			}
		})
	}
}

func TestABusyGatewayIsNotShunned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(Client)
		inquire(c, []conduct{honest, honest})
		time.AfterFunc(DefaultPatience/2, func() { inquire(c, []conduct{honest, honest}) })
		inquire(c, []conduct{stalls, honest})
		if c.askedFirst() != 0 {
			t.Error("one slow answer among quick ones cost a gateway all its questions")
		}
	})
}

func TestRetriesBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		overloaded := refuses(api.Reason_REASON_OVERLOADED)
		if _, attempts := inquire(new(Client), []conduct{overloaded, overloaded, overloaded, overloaded}); attempts > 130 {
			t.Errorf("%d attempts in a minute", attempts)
		}
	})
}

func TestUrgencyPassesOverThePausedAndNotTheBusy(t *testing.T) {
	for _, busy := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := connectTo(new(Client), honest, honest)
			if busy {
				for i := range time.Duration(10) {
					time.AfterFunc(i*DefaultPatience/10, func() { c.health.Heard(0) }) // it keeps answering others
				}
			}
			got, _ := Ask(t.Context(), c, Question[string]{Urgent: true, Put: func(ctx context.Context, g *Gateway) (string, error) {
				if g == c.gateways[0] {
					return after(DefaultPatience*9/10, answers("slow"))(ctx)
				}
				return "quick", nil
			}})
			if (got == "slow") != busy {
				t.Errorf("busy is %v, and the %s gateway answered", busy, got)
			}
		})
	}
}

func TestAVanishedGatewayIsLeftUntilItIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const absence = 3 * hedge.Memory
		c := connectTo(new(Client), until(absence, stalls, honest), honest)
		inquire(c, []conduct{honest, honest})

		slow := []conduct{after(DefaultPatience*9/10, honest), honest}
		if _, attempts := inquire(c, slow); attempts != 2 {
			t.Errorf("a gateway that answered no probe was waited for: %d attempts", attempts)
		}
		time.Sleep(2 * hedge.Memory)
		if c.askedFirst() == 0 {
			t.Error("it is first in line again, and has answered no probe")
		}
		time.Sleep(absence)
		c.askedFirst() // starts the probe that finds it
		synctest.Wait()
		if _, attempts := inquire(c, slow); attempts != 1 || c.askedFirst() != 0 {
			t.Errorf("a gateway that answers probes was passed over: %d attempts", attempts)
		}
	})
}

// Reads once had at most three attempts under way, and waited half a minute for a fourth.
func TestAReadGetsPastThreeHungGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conducts, began := []conduct{stalls, stalls, stalls, honest}, time.Now()
		if got, _ := inquire(connectTo(new(Client), conducts...), conducts); got != "proven" || time.Since(began) > 3*time.Second {
			t.Errorf("got %s after %v", got, time.Since(began))
		}
		time.Sleep(time.Minute) // for the probes to end
	})
}
