package ledger

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

// This tries all 132 cases (journal/damaged-disks.md). It is off to keep CI short. Turn it on after a change to
// the store, or to Pebble's version.
var everyDamage = flag.Bool("every-damage", false, "try every harm to every kind of file in a data folder, and not a sample")

// fileKinds has a pattern for each kind of file in a data folder.
var fileKinds = []string{
	"db/*.sst", "db/*.log", "db/MANIFEST-*", "db/OPTIONS-*", "db/marker.manifest.*", "db/marker.format-version.*", "db/LOCK",
	"blobs/*", "SNAPSHOT", "PROMISES", "LOCK",
}

var harms = []struct {
	name string
	do   func(name string, size int64) error
}{
	{"flip", flipByte},
	{"truncate", func(name string, size int64) error { return os.Truncate(name, size/2) }},
	{"delete", func(name string, _ int64) error { return os.Remove(name) }},
}

// flipByte changes a file in place, a third of the way in. An empty one gains a byte.
func flipByte(name string, size int64) error {
	file, err := os.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var b [1]byte
	file.ReadAt(b[:], size/3)
	b[0] ^= 0x10
	_, err = file.WriteAt(b[:], size/3)
	return err
}

// A vandal damages the data folders of real processes that are under load.
type vandal struct {
	*rig
	admin   []string
	members []*member
}

// largest returns the largest file of a kind, or nothing if there is none for now.
func largest(dir, pattern string) (name string, size int64) {
	names, _ := filepath.Glob(filepath.Join(dir, pattern))
	for _, candidate := range names {
		info, err := os.Stat(candidate)
		if err == nil && info.Size() >= size {
			name, size = candidate, info.Size()
		}
	}
	return name, size
}

// metric returns -1 if the replica does not answer.
func (v *vandal) metric(replica int, name string) float64 {
	response, err := http.Get("http://" + v.admin[replica] + "/metrics")
	if err != nil {
		return -1
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	_, rest, _ := strings.Cut(string(text), "\n"+metricPrefix+name+" ")
	number, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(number, 64)
	if err != nil {
		return -1
	}
	return value
}

// awaitSound waits until a replica has read its whole folder afresh, and found nothing to repair.
func (v *vandal) awaitSound(replica int) {
	since := v.metric(replica, "scrubs_total")
	eventually(v.t, "the damaged replica is sound again", func() bool {
		v.check(v.nodes[replica].Crashed())
		scrubs := v.metric(replica, "scrubs_total")
		if scrubs < since || since < 0 { // it has started afresh
			since = scrubs
		}
		return scrubs >= since+3 && v.metric(replica, "damaged") == 0 && v.metric(replica, "missing_blobs") == 0 && v.metric(replica, "ready") == 1
	})
}

// strike harms one replica's file, and may take another's disk before that is repaired.
func (v *vandal) strike(victim int, pattern string, harm func(string, int64) error, running, loseAnother bool) {
	node, other := v.nodes[victim], v.nodes[(victim+1)%len(v.nodes)]
	var name string
	var size int64
	eventually(v.t, "there is a "+pattern, func() bool {
		name, _ = largest(node.DataDir, pattern)
		if name == "" { // a start makes tables, and whatever else was deleted and not missed
			v.kill(victim, v.keep)
			v.settle()
		}
		return name != ""
	})
	if !running {
		node.Kill()
		v.awaitTraffic()
	}
	name, size = largest(node.DataDir, pattern)
	v.check(harm(name, size))
	if loseAnother {
		other.Kill()
		v.wipe(other)
		v.check(other.Start())
	}
	v.check(node.Start())
	v.awaitSound(victim)
	v.settle()
	v.awaitTraffic()
}

func (v *vandal) checkBlobs() {
	for i := range v.nodes {
		for _, m := range v.members {
			request := &api.GetBlobsRequest{Hashes: [][]byte{hashOf(m.public.Bytes())}}
			eventually(v.t, "every replica gives every epoch key", func() bool {
				_, err := only(v.world, i, v.client.GetBlobs, request)
				return err == nil
			})
		}
	}
}

func newVandal(t *testing.T) *vandal {
	v := &vandal{admin: make([]string, 3)}
	// The members send no heartbeats, and the bank expects no leaves but its own.
	found := []string{"--away-after", "1h"}
	network := devnettest.Start(t, devnet.Config{Ledgers: 3, FoundFlags: found, Flags: func(node *devnet.Node) []string {
		host, port, _ := strings.Cut(node.Address, ":")
		v.admin[node.Index] = fmt.Sprint(host, ":", must(strconv.Atoi(port))+100)
		return []string{"--scrub-rest", "100ms", "--log-mib", "1", "--admin", v.admin[node.Index]}
	}})
	w := worldOf(t, network)
	v.members = w.register(3)
	v.rig = &rig{bank: openBank(w), nodes: network.Ledgers}
	return v
}

func TestDamagedDataFolders(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
	t.Parallel()
	sample := []string{"flip db/*.sst", "truncate db/*.log", "delete db/MANIFEST-*", "truncate blobs/*"}
	for mode, when := range []string{"stopped", "running", "stopped, and another disk lost", "running, and another disk lost"} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			v := newVandal(t)
			strikes := 0
			for _, pattern := range fileKinds {
				for _, harm := range harms {
					name := harm.name + " " + pattern
					if !*everyDamage && slices.Index(sample, name) != mode {
						continue
					}
					t.Log(name)
					before := v.checkpoint()
					v.strike(strikes%3, pattern, harm.do, mode%2 == 1, mode >= 2)
					strikes++
					for replica := range v.nodes {
						v.checkExtends(replica, before)
					}
					v.checkBlobs()
				}
			}
			v.audit()
		})
	}
}
