package replica

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// slowDrafts writes a snapshot's draft at so many bytes a second, once it is switched on.
type slowDrafts struct {
	vfs.FS
	on     *atomic.Bool
	drafts *atomic.Int64
	rate   time.Duration
}

func (fs slowDrafts) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err == nil && fs.on.Load() && strings.HasSuffix(name, "snapshot.draft") {
		fs.drafts.Add(1)
		return slowFile{file, fs.rate}, nil
	}
	return file, err
}

type slowFile struct {
	vfs.File
	rate time.Duration
}

func (f slowFile) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * time.Second / f.rate)
	return f.File.Write(p)
}

// The state takes the three disks 3 to 4 s to write out. One bit of one replica's SNAPSHOT flips.
func TestALeaderThatLosesItsSnapshotNeverGetsAnother(t *testing.T) {
	for name, offset := range map[string]int{"follower": 1, "leader": 0} {
		t.Run(name, func(t *testing.T) {
			var slow atomic.Bool
			var drafts atomic.Int64
			rate := time.Duration(8 << 20) // 7.3, 6.6 and 5.9 MiB a second, where savepoint.go allows for 4
			c := newCluster(t, 3, quiet, quickScrub, func(cfg *Config) {
				rate -= 7 << 20 / 10
				cfg.LogBytes, cfg.FS = 4<<20, slowDrafts{vfs.Default, &slow, &drafts, rate}
			})
			c.write(0, 48, 512<<10) // 24 MiB
			full := c.processes[0].Status().Applied
			for _, p := range c.processes {
				c.eventually("waiting for a snapshot of it all", func() error {
					c.propose(0, verbCount, make([]byte, 900<<10))
					return unless(p.Status().Snapshot > full, "there is none")
				})
			}
			slow.Store(true)
			leader := c.leader()
			victim := c.processes[(leader+offset)%3]
			flipMiddleByte(t, c.configs[(leader+offset)%3].Dir+"/SNAPSHOT")
			c.eventually("waiting for the scrub", func() error { return unless(victim.Status().Snapshot == 0, "it has not found it") })

			const limit = 45 * time.Second
			for began := time.Now(); victim.Status().Snapshot == 0; time.Sleep(100 * time.Millisecond) {
				if time.Since(began) > limit {
					t.Fatalf("after %v it has no snapshot, and the three replicas have begun %d drafts", limit, drafts.Load())
				}
			}
			t.Logf("mended after %d drafts", drafts.Load())
		})
	}
}

// flakyLink breaks every transfer of a snapshot after so many bytes.
type flakyLink struct {
	http.RoundTripper
	after   int64
	carried *atomic.Int64
}

func (l flakyLink) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := l.RoundTripper.RoundTrip(r)
	if err == nil && strings.HasSuffix(r.URL.Path, "/snapshot") {
		part, _ := io.ReadAll(io.LimitReader(response.Body, l.after))
		response.Body.Close()
		l.carried.Add(int64(len(part)))
		response.Body = io.NopCloser(bytes.NewReader(part))
	}
	return response, err
}

// The leaves of a snapshot resumed, but the state before them, which grows with every poll, did not.
func TestTheStateOfASnapshotDoesNotResume(t *testing.T) {
	c := newCluster(t, 3, quiet, smallLog)
	c.outrun(0, 1)
	c.stop(2)
	c.wipe(2)
	info, err := os.Stat(c.configs[0].Dir + "/SNAPSHOT")
	if err != nil {
		t.Fatal(err)
	}
	var carried atomic.Int64
	dial := c.configs[2].NewClient
	c.configs[2].NewClient = func(key ed25519.PublicKey) *http.Client {
		client := dial(key)
		client.Transport = flakyLink{client.Transport, info.Size() * 3 / 4, &carried}
		return client
	}
	c.start(2)
	if err := c.allServe(15 * time.Second); err != nil {
		t.Errorf("it has been sent %d times the snapshot's size, and %v", carried.Load()/info.Size(), err)
	}
}

// A liar has begun a transfer with false bytes, and broken it off. If that cost the next peer
// its turn, the liar could do it again at every round, and the log would name an honest replica.
func TestAFalsePartCostsAnHonestPeerNoTurn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, smallLog)
	c.outrun(0, 1)
	c.stop(2)
	c.wipe(2)
	type transfer struct{ peer, claim string }
	transfers := make(chan transfer, 1000)
	dial := c.configs[2].NewClient
	c.configs[2].NewClient = func(key ed25519.PublicKey) *http.Client {
		client := dial(key)
		client.Transport = poisoner{client.Transport, func(snapshot []byte) []byte {
			transfers <- transfer{string(key), string(snapshot[:claimSize])}
			if len(transfers) == 1 {
				return append(snapshot[:bodyStart], "a lie"...)
			}
			return snapshot
		}}
		return client
	}
	c.start(2)
	c.check()
	lie, resumed := <-transfers, <-transfers
	if lie.claim == resumed.claim && (<-transfers).peer != resumed.peer {
		t.Error("the peer that finished the false part was passed over")
	}
}
