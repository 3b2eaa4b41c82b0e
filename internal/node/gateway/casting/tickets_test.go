package casting

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// No text but the one true ticket makes a ballot any earlier.
func FuzzTicket(f *testing.F) {
	gateway := func(seed byte) *Path {
		identity := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
		e := &env{Config: Config{Genesis: new(genesis.Genesis), Dialer: transport.Dialer{Identity: identity}}, key: keyfile.Public(identity)}
		e.Genesis.Gateways = []genesis.Gateway{{Key: genesis.Hex(e.key)}}
		return &Path{signatures: newSignatures(0), env: e, polls: newPolls(e)}
	}
	job := func(digest byte) *api.Job { return &api.Job{Drawn: &api.Drawn{JobDigest: []byte{digest}}} }
	p, digest := gateway(1), awaited.Digest{1}
	read := func(text string) int64 {
		return p.earliestTicket([]string{text}, job(1), awaited.Sighting{Digest: digest}, awaited.Never)
	}
	good := p.ticket(job(1), awaited.Sighting{Digest: digest, HereMs: 1000})
	if read(good) != 1000 || len(good) > 256 {
		f.Fatalf("the ticket %q is not honoured, or is too long", good)
	}
	f.Add(good)
	f.Add(p.ticket(job(2), awaited.Sighting{Digest: digest}))
	f.Add(p.ticket(job(1), awaited.Sighting{}))
	f.Add(gateway(2).ticket(job(1), awaited.Sighting{Digest: digest}))
	f.Fuzz(func(t *testing.T, text string) {
		if ms := read(text); ms != 1000 && ms != awaited.Never {
			t.Errorf("%q dates the ballot at %d", text, ms)
		}
	})
}
