package client

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestWitnessesAreCountedByKey(t *testing.T) {
	at := func(hosts string) (gateways []*Gateway) {
		for host := range strings.FieldsSeq(hosts) {
			gateways = append(gateways, &Gateway{URL: "https://" + host})
		}
		return gateways
	}
	for _, test := range []struct {
		// Each of settings lists the hosts of one, from the genesis on.
		settings    []string
		named, some string
		want        bool
	}{
		{[]string{"a b c"}, "a b c", "a b", true},
		{[]string{"a b c"}, "a b c", "a", false},
		{[]string{"a b c"}, "a", "a", true},
		{[]string{"a b"}, "a A www.a a:443 b", "a A www.a a:443", false},
		{[]string{"a b"}, "a b alias", "a alias", false},
		{[]string{"a b"}, "a b alias other", "a alias other", false},
		{[]string{"a b"}, "a alias", "a alias", true},
		{[]string{"a b"}, "x y z", "x y", true},
		{[]string{"a b"}, "x www.x z", "x www.x", false},
		{[]string{"a b", "a b c"}, "a b c", "a c", true},
		{[]string{"a b c", "a b"}, "a b c", "a c", false},
		{[]string{"a b", "c"}, "a b c", "c", true},
		{[]string{"a b", "c"}, "a b c", "a b", false},
	} {
		var w witnesses
		for number, hosts := range test.settings {
			var listed []genesis.Gateway
			for _, g := range at(hosts) {
				listed = append(listed, genesis.Gateway{URL: g.URL, Key: []byte(g.URL)})
			}
			w.note(uint64(number), listed)
			w.note(0, nil) // older settings change nothing
		}
		named := at(test.named)
		some := slices.DeleteFunc(slices.Clone(named), func(g *Gateway) bool {
			return !slices.ContainsFunc(at(test.some), func(other *Gateway) bool { return other.URL == g.URL })
		})
		if got := w.suffice(some, named); got != test.want {
			t.Errorf("%+v: got %v", test, got)
		}
	}
}

// put asks gateways of the given conducts a question, none of whose answers has a proof.
func put(c *Client, q Question[string], conducts ...conduct) (string, error) {
	connectTo(c, slices.Repeat([]conduct{honest}, len(conducts))...)
	q.Doubt = Always[string]
	q.Put = func(ctx context.Context, g *Gateway) (string, error) {
		return conducts[slices.Index(c.gateways, g)](ctx)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return Ask(ctx, c, q)
}

func equal(a, b string) bool { return a == b }

func TestADroppedGatewayIsAskedAgainInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w witnesses
		a, b := genesis.Gateway{URL: "https://a", Key: []byte("a")}, genesis.Gateway{URL: "https://b", Key: []byte("b")}
		all := []*Gateway{{URL: a.URL}, {URL: b.URL}}
		w.note(0, []genesis.Gateway{a, b})
		w.note(1, []genesis.Gateway{a})
		time.Sleep(2 * relistAfter)
		if w.suffice(all[:1], all) {
			t.Error("one gateway is believed for good, though the other may have been listed again")
		}
	})
}

func TestNoGatewayHoldsUpAMildQuestion(t *testing.T) {
	ranked := Question[string]{Mild: true, Same: equal, Rank: strings.Compare}
	for _, other := range []conduct{down, stalls, noQuorum, lies, tooLate, answers("a")} {
		synctest.Test(t, func(t *testing.T) {
			began, labelled := time.Now(), ""
			got, err := put(&Client{onLoneWord: func(url string) { labelled = url }}, ranked, other, answers("x"))
			if took := time.Since(began); got != "x" || labelled != "http://1" || took > 2*WitnessWait {
				t.Errorf("got %q, %v, on the word of %q, after %v", got, err, labelled, took)
			}
		})
	}
	synctest.Test(t, func(t *testing.T) {
		if got, err := put(new(Client), ranked, answers("z"), answers("x"), answers("x")); got != "x" {
			t.Errorf("one gateway outranked two: got %q, %v", got, err)
		}
	})
}

func TestOneGatewaysWordIsOnlyShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var labelled string
		got, err := put(&Client{onLoneWord: func(url string) { labelled = url }}, Question[string]{}, down, answers("x"))
		if got != "x" || err != nil || labelled != "http://1" {
			t.Errorf("got %q, %v, on the word of %q", got, err, labelled)
		}
		if _, err := put(new(Client), Question[string]{}, down, tooLate); !strings.Contains(err.Error(), "http://1 alone") {
			t.Errorf("got %v", err)
		}

		grave := Question[string]{Grave: true}
		for _, others := range []conduct{down, stalls, lies, noQuorum} {
			for _, word := range []conduct{answers("x"), tooLate} {
				if got, err := put(new(Client), grave, word, others); api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
					t.Errorf("a grave question got %q, %v", got, err)
				}
			}
		}
		for _, gateways := range [][]conduct{{answers("x")}, {answers("x"), until(10*time.Second, down, answers("x"))}} {
			if got, err := put(new(Client), grave, gateways...); got != "x" {
				t.Errorf("%d gateways of %[1]d gave %v", len(gateways), err)
			}
		}
	})
}

func TestNoGatewayWithholdsWhatAnotherShows(t *testing.T) {
	longer := Question[string]{Merge: func(a, b string) string { return max(a, b) }}
	for _, other := range []conduct{answers("x"), tooLate, noQuorum, stalls, down, lies} {
		synctest.Test(t, func(t *testing.T) {
			for _, gateways := range [][]conduct{{answers("xy"), other}, {other, answers("xy")}} {
				if got, err := put(new(Client), longer, gateways...); got != "xy" {
					t.Errorf("got %q, %v", got, err)
				}
			}
		})
	}
}

func TestGatewaysThatDisagreeOnWhatChangesAreAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		changed := until(time.Millisecond, after(time.Millisecond, answers("old")), answers("new"))
		if got, err := put(new(Client), Question[string]{Changes: true, Same: equal}, changed, answers("new")); got != "new" {
			t.Errorf("got %q, %v", got, err)
		}
	})
}
