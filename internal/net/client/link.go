package client

import (
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

const (
	// leastTimed is the smallest answer that says anything of a link's speed.
	leastTimed = 8 << 10
	// uploadFactor is how much slower a phone sends than it receives.
	uploadFactor = 2
	// One read of an answer asks for what has been coming in readTime, within these bounds.
	readTime           = 100 * time.Millisecond
	leastRead, maxRead = 256, 32 << 10
)

// A LinkMeter measures the client's connection by the calls that pass through it.
// It keeps the best that it has seen, since a slow answer may be the gateway's fault.
type LinkMeter struct {
	client *http.Client

	mu        sync.Mutex
	roundTrip time.Duration
	perKB     time.Duration
	// surePerKB counts from the request. A short body can come with its headers, in no time on any link.
	surePerKB time.Duration
	ahead     time.Duration
}

func (m *LinkMeter) Do(request *http.Request) (*http.Response, error) {
	sent := time.Now()
	response, err := m.client.Do(request)
	if err != nil {
		return nil, err
	}
	m.keepLeast(&m.roundTrip, time.Since(sent))
	m.noteDate(response.Header)
	body := &timedBody{ReadCloser: response.Body, meter: m, sent: sent, began: time.Now()}
	if response.StatusCode == http.StatusOK { // refusals are no progress
		body.flow = flowOf(request.Context())
	}
	response.Body = body
	return response, nil
}

func (m *LinkMeter) keepLeast(least *time.Duration, measured time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if *least == 0 || measured < *least {
		*least = max(measured, 1)
	}
}

func (m *LinkMeter) noteDate(header http.Header) {
	if date, err := http.ParseTime(header.Get("Date")); err == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.ahead = max(0, time.Until(date))
	}
}

// Ahead returns how far the clock of the last gateway that answered was ahead of this computer's, at least. It is unproved.
func (m *LinkMeter) Ahead() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.ahead
}

type linkEstimate struct{ RoundTrip, Upload time.Duration }

// IsThin reports whether an upload may outlast the time for which a gateway awaits a silent voter.
func (e linkEstimate) IsThin() bool { return e.Upload > intake.W }

// Estimate returns the link as it is for a ballot of some size.
func (m *LinkMeter) Estimate(size int) linkEstimate {
	m.mu.Lock()
	defer m.mu.Unlock()
	return linkEstimate{RoundTrip: m.roundTrip, Upload: uploadFactor * m.perKB * time.Duration(size/1000)}
}

// timeFor returns how long so many bytes would take to come, or zero if that is not known.
func (m *LinkMeter) timeFor(size int) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.surePerKB * time.Duration(size/1000)
}

type timedBody struct {
	io.ReadCloser
	meter       *LinkMeter
	flow        *flow
	sent, began time.Time
	size        int
}

// Read asks for little at a time. Over HTTP/1.1 a read returns only once it is full,
// so with a large one a download would seem to stand still while its bytes are coming.
func (b *timedBody) Read(p []byte) (int, error) {
	expected := b.size / (1 + int(time.Since(b.began)/readTime))
	n, err := b.ReadCloser.Read(p[:min(len(p), maxRead, max(leastRead, expected))])
	b.size += n
	b.flow.add(n)
	if err == io.EOF && b.size >= leastTimed {
		b.meter.keepLeast(&b.meter.perKB, time.Since(b.began)/time.Duration(b.size/1000))
		b.meter.keepLeast(&b.meter.surePerKB, time.Since(b.sent)/time.Duration(b.size/1000))
	}
	return n, err
}
