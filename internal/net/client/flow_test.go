package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/slowlink"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const resultSize = 1_544_000

// A sender is how one gateway sends a result. Its zero value is an honest one.
type sender struct {
	// size, if set, replaces resultSize.
	size int
	// rate, if set, is its bytes a second.
	rate int
	// breaksOff has it hang up just before the end.
	breaksOff bool
	// floods has it never come to an end.
	floods bool
}

type senders []sender

func (s senders) RoundTrip(r *http.Request) (*http.Response, error) {
	i, _ := strconv.Atoi(r.URL.Host)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(&sending{s[i], r.Context(), cmp.Or(s[i].size, resultSize)})}, nil
}

type sending struct {
	sender
	ctx  context.Context
	left int
}

func (s *sending) Read(p []byte) (int, error) {
	n := min(len(p), s.left)
	if s.rate > 0 {
		n = min(n, s.rate)
		time.Sleep(time.Duration(n) * time.Second / time.Duration(s.rate))
	}
	if !s.floods {
		s.left -= n
	}
	switch {
	case s.ctx.Err() != nil:
		return 0, s.ctx.Err()
	case s.left > 0:
		return n, nil
	case s.breaksOff:
		return n, errors.New("connection reset")
	}
	return n, io.EOF
}

// download asks for a result over a link of so many bytes a second.
func download(ctx context.Context, gateways senders, rate int) error {
	c := connectTo(new(Client), slices.Repeat([]conduct{honest}, len(gateways))...)
	c.link.client = &http.Client{Transport: slowlink.New(rate, gateways)}
	_, err := Ask(ctx, c, Question[int64]{Patience: BulkPatience, Put: func(ctx context.Context, g *Gateway) (int64, error) {
		return fetchFrom(ctx, c, g)
	}})
	return err
}

func fetchFrom(ctx context.Context, c *Client, g *Gateway) (int64, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, g.URL, nil)
	response, err := c.link.Do(request)
	if err != nil {
		return 0, err
	}
	n, err := new(bytes.Buffer).ReadFrom(response.Body) // with ever larger reads, as Connect does
	if err != nil {
		return 0, api.Refuse(api.Reason_REASON_UNAVAILABLE, "%v", err)
	}
	return n, nil
}

func TestASlowLinkCostsOnlyTime(t *testing.T) {
	const kbit = 1000 / 8
	trickles := sender{rate: 2 * leastRate}
	for _, test := range []struct {
		name     string
		gateways senders
		rate     int
		within   time.Duration
	}{
		{"one gateway", make(senders, 1), 400 * kbit, 32 * time.Second},
		{"four do not starve one another", make(senders, 4), 400 * kbit, 40 * time.Second},
		{"nor do sixteen", make(senders, 16), 400 * kbit, 45 * time.Second},
		{"at 64 kbit/s", make(senders, 8), 64 * kbit, 7 * time.Minute},
		{"past one that trickles", senders{trickles, {}}, 400 * kbit, 40 * time.Second},
		{"past one that trickles, on a good link", senders{trickles, {}}, 100_000 * kbit, 6 * time.Second},
		{"past two that trickle", senders{trickles, trickles, {}}, 400 * kbit, time.Minute},
		{"past one that drips", senders{{rate: 1}, {}}, 400 * kbit, 40 * time.Second},
		{"past one that floods", senders{{floods: true}, {}}, 400 * kbit, 2 * time.Minute},
		{"past one that always breaks off", senders{{breaksOff: true}, {}}, 400 * kbit, 100 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), test.within)
				defer cancel()
				if err := download(ctx, test.gateways, test.rate); err != nil {
					t.Error(err)
				}
				time.Sleep(time.Minute) // for the attempts to end
			})
		})
	}
}

// Opening a poll has the usual patience, which on such a link runs out before the first attempt has been judged.
func TestEightGatewaysDoNotStarveOneAnotherOnAVerySlowLink(t *testing.T) {
	const size = 40_000
	for _, rate := range []int{2300, 2600, 3000, 4000, 8000} {
		synctest.Test(t, func(t *testing.T) {
			gateways := slices.Repeat(senders{{size: size}}, 8)
			c := connectTo(new(Client), slices.Repeat([]conduct{honest}, len(gateways))...)
			c.link.client = &http.Client{Transport: slowlink.New(rate, gateways)}
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second*size/time.Duration(rate))
			defer cancel()
			_, err := Read(ctx, c, func(ctx context.Context, g *Gateway) (int64, error) { return fetchFrom(ctx, c, g) })
			if err != nil {
				t.Errorf("at %d bytes a second, in twice the time that it takes: %v", rate, err)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestAStallTimeoutWaitsOnlyForWhatIsComing(t *testing.T) {
	for rate, arrives := range map[int]bool{10 * leastRate: true, leastRate / 2: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := WithStallTimeout(t.Context(), 45*time.Second)
			defer cancel()
			began := time.Now()
			err := download(ctx, make(senders, 1), rate)
			if (err == nil) != arrives || (err != nil && time.Since(began) > time.Minute) {
				t.Errorf("at %d bytes a second: got %v after %v", rate, err, time.Since(began))
			}
			time.Sleep(time.Minute)
		})
	}
}

// With too few signers a gateway sends a poll's record, and then cannot give its slices.
func TestRetriesDoNotPutOffAStallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := connectTo(new(Client), honest, honest)
		c.link.client = &http.Client{Transport: slowlink.New(10_000_000, senders{{size: 40_000}, {size: 40_000}})}
		ctx, cancel := WithStallTimeout(t.Context(), 8*time.Second)
		defer cancel()
		began := time.Now()
		_, err := Read(ctx, c, func(ctx context.Context, g *Gateway) (int64, error) {
			fetchFrom(ctx, c, g)
			return 0, api.Refuse(api.Reason_REASON_UNAVAILABLE, "too few replicas agree")
		})
		if took := time.Since(began); err == nil || took < 8*time.Second || took > 10*time.Second {
			t.Errorf("got %v after %v", err, took)
		}
		time.Sleep(time.Minute)
	})
}

// On a link that is full, a probe waits behind the download, and so the honest gateway seems to be down.
func TestALiarsQuickNoDoesNotBeatASlowDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := connectTo(new(Client), honest, after(5*time.Second, honest))
		c.link.client = &http.Client{Transport: slowlink.New(400_000/8, make(senders, 2))}
		_, err := Ask(t.Context(), c, Question[int64]{Put: func(ctx context.Context, g *Gateway) (int64, error) {
			if g == c.gateways[0] {
				return 0, api.Refuse(api.Reason_REASON_GONE, "so I say")
			}
			return fetchFrom(ctx, c, g)
		}})
		if err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute)
	})
}

// One gateway refuses, and the other never comes to an end. The JavaScript module waits two minutes for such a one.
func TestATricklerHoldsARefusalBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := connectTo(new(Client), honest, honest)
		c.link.client = &http.Client{Transport: slowlink.New(1_000_000, senders{{}, {rate: 2 * leastRate, floods: true}})}
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
		defer cancel()
		began := time.Now()
		_, err := Read(ctx, c, func(ctx context.Context, g *Gateway) (int64, error) {
			if g == c.gateways[0] {
				return 0, api.Refuse(api.Reason_REASON_NOT_FOUND, "no such poll")
			}
			return fetchFrom(ctx, c, g)
		})
		if took := time.Since(began); took > 3*time.Minute {
			t.Errorf("after %v: %v", took, err)
		}
		time.Sleep(time.Minute) // for the attempts to end
	})
}

// withFirstWord asks two gateways, of which the first sends so many bytes and then has its say, and the second sends.
func withFirstWord(ctx context.Context, q Question[int64], size int, word error, second sender, rate int) (time.Duration, error) {
	c := connectTo(new(Client), honest, honest)
	c.link.client = &http.Client{Transport: slowlink.New(rate, senders{{size: size}, second})}
	q.Put = func(ctx context.Context, g *Gateway) (int64, error) {
		n, err := fetchFrom(ctx, c, g)
		if g == c.gateways[0] {
			return n, word
		}
		return n, err
	}
	began := time.Now()
	_, err := Ask(ctx, c, q)
	defer time.Sleep(time.Minute) // for the attempts to end
	return time.Since(began), err
}

func TestTheWaitForASecondWordGoesByTheLink(t *testing.T) {
	const kbit, record = 1000 / 8, 40_000
	gone, trickles := api.Refuse(api.Reason_REASON_GONE, "so I say"), sender{rate: 2 * leastRate, floods: true}
	bulk, doubted := Question[int64]{Patience: BulkPatience, Large: true}, Question[int64]{Doubt: Always[int64], Grave: true}
	for _, test := range []struct {
		name     string
		question Question[int64]
		size     int
		word     error
		second   sender
		rate     int
		// within is zero if the second's answer must be waited for.
		within time.Duration
	}{
		{"a trickler after a refusal of a download", bulk, record, gone, trickles, 100_000 * kbit, 3 * time.Minute},
		{"a trickler after an answer", doubted, record, nil, trickles, 100_000 * kbit, 3 * time.Minute},
		{"a trickler after a refusal, on a slow link", Question[int64]{}, record, gone, trickles, 64 * kbit, 3 * time.Minute},
		{"a result after a liar's refusal, at 64 kbit/s", bulk, record, gone, sender{}, 64 * kbit, 0},
		{"an audit's ballots after a liar's refusal, at 400 kbit/s", bulk, record, gone, sender{size: 7 << 20}, 400 * kbit, 0},
		{"a long answer twice, at 64 kbit/s", doubted, resultSize, nil, sender{}, 64 * kbit, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
				defer cancel()
				took, err := withFirstWord(ctx, test.question, test.size, test.word, test.second, test.rate)
				if (test.within == 0 && err != nil) || (test.within > 0 && took > test.within) {
					t.Errorf("after %v: %v", took, err)
				}
			})
		})
	}
}

// The liar refuses at once, and the honest gateway has no ledger for ten minutes.
func TestAnOutageIsNoPartOfTheWaitForASecondWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, back := connectTo(new(Client), honest, honest), time.Now().Add(10*time.Minute)
		c.link.client = &http.Client{Transport: slowlink.New(50_000, make(senders, 2))}
		_, err := Read(t.Context(), c, func(ctx context.Context, g *Gateway) (int64, error) {
			switch {
			case g == c.gateways[0]:
				return 0, api.Refuse(api.Reason_REASON_NOT_FOUND, "so I say")
			case time.Now().Before(back):
				return 0, api.Refuse(api.Reason_REASON_UNAVAILABLE, "no ledger")
			}
			return fetchFrom(ctx, c, g)
		})
		if err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute)
	})
}

// The honest gateway's first download breaks off, as happens on a poor link.
func TestALiarsNoDoesNotBeatADownloadThatBeginsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, gateways := connectTo(new(Client), honest, honest), senders{{}, {breaksOff: true}}
		c.link.client = &http.Client{Transport: slowlink.New(400_000/8, gateways)}
		_, err := Read(t.Context(), c, func(ctx context.Context, g *Gateway) (int64, error) {
			if g == c.gateways[0] {
				return 0, api.Refuse(api.Reason_REASON_GONE, "so I say")
			}
			n, err := fetchFrom(ctx, c, g)
			if err != nil {
				gateways[1].breaksOff = false
				_, err = down(ctx)
			}
			return n, err
		})
		if err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute)
	})
}

// A script is a link's far end: each gateway's answers have the sizes that its requests' paths name.
type script struct{}

func (script) RoundTrip(r *http.Request) (*http.Response, error) {
	size, _ := strconv.Atoi(r.URL.Path[1:])
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(&sending{sender{}, r.Context(), size})}, nil
}

// A burst hands an answer's body over with its headers, as when one TLS record holds both.
type burst struct{ http.RoundTripper }

func (b burst) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := b.RoundTripper.RoundTrip(r)
	if size, _ := strconv.Atoi(r.URL.Path[1:]); err == nil && size < 16<<10 {
		body, _ := io.ReadAll(response.Body)
		response.Body = io.NopCloser(bytes.NewReader(body))
	}
	return response, err
}

// A liar refuses at once, and the honest gateway sends a record and then 7 MB, at 400 kbit/s.
func TestALiarsNoDoesNotBeatADownloadOnALinkThatIsMisjudged(t *testing.T) {
	for name, before := range map[string]int{"it has not been measured yet": 0, "a short answer came at once": 12_000} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := connectTo(new(Client), honest, honest)
				c.link.client = &http.Client{Transport: burst{slowlink.New(400_000/8, script{})}}
				fetch := func(ctx context.Context, size int) (int64, error) {
					return fetchFrom(ctx, c, &Gateway{URL: "http://gateway/" + strconv.Itoa(size)})
				}
				fetch(t.Context(), before)
				_, err := Ask(t.Context(), c, Question[int64]{Patience: BulkPatience, Large: true, Put: func(ctx context.Context, g *Gateway) (int64, error) {
					if g == c.gateways[0] {
						return 0, api.Refuse(api.Reason_REASON_GONE, "so I say")
					}
					fetch(ctx, 40_000)
					return fetch(ctx, 7<<20)
				}})
				if err != nil {
					t.Error(err)
				}
				time.Sleep(time.Minute)
			})
		})
	}
}

// A gateway sends no byte of a batch until it has gathered it, perhaps from members on slow links.
func TestAGatewayHasTimeToGatherALargeBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		gathers := func(ctx context.Context, _ *Gateway) (int, error) { return 1, sleep.For(ctx, 2*time.Minute) }
		_, err := Ask(ctx, connectTo(new(Client), honest), Question[int]{Put: gathers, SlowStart: 64 * gatherPerBallot})
		if err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute)
	})
}
