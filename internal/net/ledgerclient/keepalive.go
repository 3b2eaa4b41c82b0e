package ledgerclient

// Anybody may watch at a gateway, and thousands do at a close. If gateways are slow, each watch that leaves one costs the
// next a connection and a probe, and those alone can keep them slow for good. So a watch that has met silence asks for less, and waits longer.

import "time"

const (
	keepaliveGrowth, slowestKeepalive = 4, 16 * time.Second
	// soundStream is how long a stream must have lasted to show that the gateways had recovered.
	soundStream = time.Minute
)

// nextKeepalive is for the stream that follows one which has ended.
func nextKeepalive(asked, present, lasted time.Duration, fellSilent bool) time.Duration {
	switch {
	case lasted >= soundStream:
		return asked
	case fellSilent:
		return max(min(keepaliveGrowth*present, slowestKeepalive), asked)
	}
	return present
}
