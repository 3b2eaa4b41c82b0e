package replica

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
)

// bareLists makes every peer list its blobs as version 2 does: under another name, and with no dates.
type bareLists struct{ http.RoundTripper }

func (b bareLists) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	isBare := r.Method == http.MethodGet && r.URL.Path == PeerPath+"blobs"
	if r.URL.Path = strings.Replace(r.URL.Path, "dated-blobs", "unknown", 1); isBare {
		r.URL.Path = PeerPath + "dated-blobs"
	}
	response, err := b.RoundTripper.RoundTrip(r)
	if err != nil || !isBare {
		return response, err
	}
	defer response.Body.Close()
	dated, err := io.ReadAll(response.Body)
	var bare []byte
	for record := range slices.Chunk(dated, len(Hash{})+8) {
		bare = append(bare, record[:len(Hash{})]...)
	}
	response.Body = io.NopCloser(bytes.NewReader(bare))
	return response, err
}

func TestTheGateCopiesBlobsFromPeersThatListThemAsVersion2Does(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	first, second := randomBytes(100), randomBytes(100)
	hashes := []Hash{c.put(1, first), c.put(1, second)}
	c.stop(0)
	c.wipe(0)
	dial := c.configs[0].NewClient
	c.configs[0].NewClient = func(peer ed25519.PublicKey) *http.Client {
		return &http.Client{Transport: bareLists{dial(peer).Transport}}
	}
	c.start(0)
	c.write(0, 1, 10)
	if p := c.processes[0]; !p.has(hashes[0], first) || !p.has(hashes[1], second) {
		t.Error("it has opened without the blobs")
	}
}
