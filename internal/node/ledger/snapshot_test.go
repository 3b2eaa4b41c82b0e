package ledger

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A peephole lets a test read a replica's database.
type peephole struct {
	replica.Application
	db    atomic.Pointer[pebble.DB]
	loads atomic.Int64
}

func (p *peephole) Load(db *pebble.DB) error {
	p.db.Store(db)
	p.loads.Add(1)
	return p.Application.Load(db)
}

func keysOf(db pebble.Reader) map[string]string {
	keys := map[string]string{}
	iter := must(db.NewIter(&pebble.IterOptions{LowerBound: []byte{replica.FirstKeyByte}}))
	defer iter.Close()
	for iter.First(); iter.Valid(); iter.Next() {
		keys[string(iter.Key())] = string(iter.Value())
	}
	return keys
}

// playAPoll takes one from its request to its result.
func (c *cluster) playAPoll() {
	p := c.request(c.spec(c.now().Add(votingTime))).makeKey()
	p.vote([]uint64{2, 0, 1, 0}, 7, 8, 4999)
	p.vote([]uint64{0, 0, 0, 1}, 0)
	p.close()
	c.accept(p.shareBy(3))
	c.accept(p.shareBy(1))
	c.accept(p.publish(2, 0, 1, 1))
}

// One replica applies entries as they come, one in a rush after a restart, and one makes
// its history again from a snapshot. If their keys differed, no snapshot could be signed.
func TestEveryWayToAStateGivesTheSameKeys(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, func(g *genesis.Genesis) { g.RetentionMs = 2000 })
	holes := make([]*peephole, 3)
	restart := func(i int, logBytes uint64) {
		r := c.replicas[i]
		r.stop()
		holes[i] = new(peephole)
		hole := holes[i]
		r.adjust = func(cfg *replica.Config) {
			hole.Application, cfg.Application, cfg.LogBytes = cfg.Application, hole, logBytes
		}
		c.start(i)
		c.settle()
	}
	c.settle()
	c.replicas[1].stop()
	c.register(5)
	c.playAPoll()
	c.playAPoll()
	c.request(c.spec(c.now().Add(time.Hour))).makeKey().vote([]uint64{1, 0, 0, 0}, 5)
	for _, i := range []int{1, 0, 2} {
		restart(i, 8<<10)
	}
	for range 100 {
		c.accept(c.signed(c.treasury, transfer(newKey(), 1), nil))
	}
	c.replicas[2].stop()
	must(0, os.RemoveAll(filepath.Join(c.replicas[2].dir, "data")))
	restart(2, 8<<10)

	if holes[2].loads.Load() < 2 {
		t.Error("the third replica took no snapshot")
	}
	eventually(t, "all have the same keys", func() bool {
		first := keysOf(holes[0].db.Load())
		return maps.Equal(first, keysOf(holes[1].db.Load())) && maps.Equal(first, keysOf(holes[2].db.Load()))
	})
	checkHistoryIsChecked(t, holes[0].db.Load())
}

// A miser breaks off each snapshot a little way into its history, and notes where each began.
type miser struct {
	http.RoundTripper
	asked chan<- string
}

func (m miser) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := m.RoundTripper.RoundTrip(r)
	if err != nil || !strings.HasSuffix(r.URL.Path, "/snapshot") {
		return response, err
	}
	const proofSize, history = 8 + 8 + 32 + 7*64, 4 << 10
	whole, _ := io.ReadAll(response.Body)
	response.Body.Close()
	if len(whole) > proofSize {
		query, state := r.URL.Query(), int(binary.BigEndian.Uint64(whole[8:]))
		if query.Get("of") == hex.EncodeToString(whole[16:48]) {
			state -= must(strconv.Atoi(query.Get("has"))) // which the reply leaves out
		}
		whole = whole[:min(len(whole), proofSize+state+history)]
		m.asked <- query.Get("from")
	}
	response.Body = io.NopCloser(bytes.NewReader(whole))
	return response, nil
}

// History once came in one piece or not at all, and all of it even to a replica that had most.
func TestAReplicaFetchesOnlyTheHistoryThatItLacks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	holes, asked := make([]*peephole, 3), make(chan string, 1000)
	for i, r := range c.replicas {
		r.stop()
		holes[i] = new(peephole)
		r.adjust = func(cfg *replica.Config) {
			dial := cfg.NewClient
			holes[i].Application, cfg.Application, cfg.LogBytes = cfg.Application, holes[i], 8<<10
			cfg.LogAge = 200 * time.Millisecond
			cfg.NewClient = func(peer ed25519.PublicKey) *http.Client {
				client := dial(peer)
				client.Transport = miser{client.Transport, asked}
				return client
			}
		}
		c.start(i)
	}
	c.accept(c.signed(c.treasury, transfer(newKey(), 1), nil))
	for _, wipe := range []bool{true, false} {
		c.settle()
		had := c.tree(c.checkpoint()).N
		c.checkExtends(2, c.checkpoint())
		c.replicas[2].stop()
		for range 400 {
			c.accept(c.signed(c.treasury, transfer(newKey(), 1), nil))
		}
		// Savepoints this close together can outrun a slow machine's drafts. A peer whose snapshot is old has little history to give.
		missed := max(c.metric(0, "applied_index"), c.metric(1, "applied_index"))
		eventuallyWithin(t, 5*time.Minute, "both peers have a snapshot of all that it missed", func() bool {
			return min(c.metric(0, "snapshot_index"), c.metric(1, "snapshot_index")) >= missed
		})
		if wipe {
			had = 0
			must(0, os.RemoveAll(filepath.Join(c.replicas[2].dir, "data")))
		}
		for len(asked) > 0 {
			<-asked
		}
		c.start(2)
		// It takes dozens of turns. One that never got further would fill the channel, and then be given up on.
		for open := false; !open; {
			turns := len(asked)
			eventually(t, "it asks for more, or is open", func() bool {
				open = c.status(2).GetOpen()
				return open || len(asked) > turns
			})
		}
		c.settle()
		if times := len(asked); times < 3 {
			t.Errorf("it asked for a snapshot %d times", times)
		} else if first := <-asked; first != fmt.Sprint(had) {
			t.Errorf("with %d leaves, it asked for those from %s", had, first)
		}
		eventually(t, "it has the same keys", func() bool { return maps.Equal(keysOf(holes[0].db.Load()), keysOf(holes[2].db.Load())) })
	}
}

type quietPebble struct{ pebble.Logger }

func (quietPebble) Infof(string, ...any) {}

func checkHistoryIsChecked(t *testing.T, db *pebble.DB) {
	var history state.History
	var sent bytes.Buffer
	head, w := must(history.Head(db)), bufio.NewWriter(&sent)
	must(0, history.Send(w, db, 0, head))
	must(0, w.Flush())
	receive := func(data []byte) error {
		scratch := must(pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: quietPebble{pebble.DefaultLogger}}))
		defer scratch.Close()
		return history.Receive(bufio.NewReader(bytes.NewReader(data)), scratch, head)
	}
	if err := receive(sent.Bytes()); err != nil {
		t.Errorf("the true history: %v", err)
	}
	for at := 0; at < sent.Len(); at += sent.Len() / 20 {
		altered := bytes.Clone(sent.Bytes())
		altered[at] ^= 1
		if receive(altered) == nil || receive(sent.Bytes()[:at]) == nil {
			t.Errorf("a history that is altered or cut at byte %d was taken", at)
		}
	}
}
