// Package limit gives each thing that a server can run out of an owner and a bound.
//
// A [Caller] is a key that the server knows, or else an address. Callers of one kind
// share an [Allowance], and can touch no other. There are three ways to share:
//
//   - a [Budget] is of what is held and given back, like memory or connections. When it
//     is full, a caller that holds much loses the oldest thing that it holds;
//   - a [Rate] is of what is spent. When it is overdrawn, only those who have spent more
//     than an even share are refused;
//   - a [Queue] is for the processors. While they are short, callers take turns.
//
// So a lone caller may use all of an allowance, and each of k callers is sure of 1/k of it,
// or of half that for what it holds for long.
// docs/limits.md has every allowance's size.
package limit

import (
	"crypto/ed25519"
	"net/netip"
	"strings"
)

// A Caller is whoever is charged.
type Caller struct {
	key     [ed25519.PublicKeySize]byte
	address netip.Prefix
}

// Key returns the caller that has proved a key. Keys cost nothing to make, so it must
// be one that the server knows.
func Key(key ed25519.PublicKey) (c Caller) {
	copy(c.key[:], key)
	return c
}

// Address returns the caller at an address, or for IPv6 at any address of one subscriber.
func Address(address netip.Addr) Caller {
	address = address.Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 64)) // callers with no address count as one
	return Caller{address: prefix}
}

// Remote is [Address] for the "host:port" at the other end of a connection.
func Remote(hostPort string) Caller {
	address, _ := netip.ParseAddrPort(hostPort)
	return Address(address.Addr())
}

// Forwarded returns the client that a reverse proxy names, as "IP" or "IP:port", in the lines of a header
// such as X-Forwarded-For. If it names none, the caller is the proxy itself, at remote.
func Forwarded(lines []string, remote string) Caller {
	if len(lines) > 0 {
		// Only the last entry is the proxy's word; the client may have written the rest.
		last := lines[len(lines)-1]
		entry := strings.TrimSpace(last[strings.LastIndex(last, ",")+1:])
		if address, err := netip.ParseAddr(entry); err == nil {
			return Address(address)
		}
		if withPort, err := netip.ParseAddrPort(entry); err == nil {
			return Address(withPort.Addr())
		}
	}
	return Remote(remote)
}
