package replica

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

// The layout of a snapshot on the wire, which a liar would know.
const (
	claimSize = 8 + 8 + sha256.Size
	bodyStart = claimSize + 7*ed25519.SignatureSize
)

// A poisoner alters the snapshots that come over a connection.
type poisoner struct {
	http.RoundTripper
	poison func(snapshot []byte) []byte
}

func (p poisoner) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := p.RoundTripper.RoundTrip(r)
	if err == nil && strings.HasSuffix(r.URL.Path, "/snapshot") {
		snapshot, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if len(snapshot) > bodyStart {
			snapshot = p.poison(snapshot)
		}
		response.Body = io.NopCloser(bytes.NewReader(snapshot))
	}
	return response, err
}

func TestAPoisonedSnapshotIsRefused(t *testing.T) {
	alter := func(snapshot []byte) { snapshot[len(snapshot)-100] ^= 1 } // within the last note
	digest := func(snapshot []byte) {
		sum := sha256.Sum256(snapshot[bodyStart:])
		copy(snapshot[claimSize-sha256.Size:], sum[:])
	}
	sign := func(c *cluster, snapshot []byte, places ...int) {
		message := append(append([]byte("quorumglass snapshot v1\n"), c.configs[0].Network[:]...), snapshot[:claimSize]...)
		for _, place := range places {
			copy(snapshot[claimSize+place*ed25519.SignatureSize:], ed25519.Sign(c.keys[0], message))
		}
	}
	for name, poison := range map[string]func(*cluster, []byte){
		"another state":      func(_ *cluster, s []byte) { alter(s) },
		"and its digest":     func(_ *cluster, s []byte) { alter(s); digest(s) },
		"signed by the liar": func(c *cluster, s []byte) { alter(s); digest(s); sign(c, s, 0) },
		"in every place":     func(c *cluster, s []byte) { alter(s); digest(s); sign(c, s, 0, 1, 2, 3) },
		"of a later entry":   func(c *cluster, s []byte) { binary.BigEndian.PutUint64(s, 1<<40); sign(c, s, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, smallLog)
			c.outrun(0, 1)
			c.stop(2)
			c.wipe(2)
			var poisoned atomic.Int64
			dial := c.configs[2].NewClient
			c.configs[2].NewClient = func(peer ed25519.PublicKey) *http.Client {
				client := dial(peer)
				client.Transport = poisoner{client.Transport, func(snapshot []byte) []byte {
					if poisoned.Add(1) <= 3 {
						poison(c, snapshot)
					}
					return snapshot
				}}
				return client
			}
			c.start(2)
			c.check()
			if poisoned.Load() <= 3 {
				t.Errorf("the replica took snapshot number %d", poisoned.Load())
			}
		})
	}
}

// Signatures that were gathered earlier let the only other replica be the source.
func TestOneSourceWillDo(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, smallLog)
	c.stop(2)
	c.outrun(0, 1)
	c.stop(0, 1)
	c.configs[0].Members = append([]Member{}, c.configs[0].Members...)
	c.configs[0].Members[1].Barred = true
	c.configs[2].Members = c.configs[0].Members
	c.start(0)
	c.start(2)
	c.check()
}

func TestALostSnapshotIsMadeAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, smallLog, quickScrub)
	c.outrun(0, 1)
	c.stop(0, 1)
	for i := range 2 {
		flipMiddleByte(t, c.configs[i].Dir+"/SNAPSHOT")
		c.start(i)
	}
	c.check()
	c.stop(2)
	c.wipe(2)
	c.start(2)
	c.check()
}
