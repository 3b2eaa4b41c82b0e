package soak

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/usage"
)

const (
	// adminOffset is added to a node's port to give that of its metrics.
	adminOffset = 10_000
	readWithin  = 3 * time.Second
)

// Reading is what one node held at one moment.
type Reading struct {
	Time time.Time `json:"time"`
	Node string    `json:"node"`
	Kind string    `json:"kind"`
	Pid  int       `json:"pid"`

	// Heap is the bytes that were live just after a collection, less Caches: those
	// in a replica's caches for verifying and for its database, which have fixed limits.
	// Its other caches count, since they should level off within minutes.
	Heap       float64 `json:"heap"`
	Caches     float64 `json:"caches"`
	Resident   float64 `json:"resident"`
	Goroutines float64 `json:"goroutines"`
	Files      float64 `json:"files"`
	// Disk is the bytes in its keys and data folders.
	Disk float64 `json:"disk"`
}

// Gauges reads every node's metrics from outside. It is safe for concurrent use.
type Gauges struct {
	mu    sync.Mutex
	nodes map[*devnet.Node]string
}

// Flags has a node serve its metrics, and notes where. It suits lab.Options.
func (g *Gauges) Flags(node *devnet.Node) []string {
	host, text, _ := net.SplitHostPort(node.Address)
	port, _ := strconv.Atoi(text)
	address := net.JoinHostPort(host, strconv.Itoa(port+adminOffset))
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.nodes == nil {
		g.nodes = map[*devnet.Node]string{}
	}
	g.nodes[node] = address
	return []string{"--admin", address}
}

// Run reads all nodes at every interval until ctx ends. It writes the readings to
// log as they come, and returns them. A node that is under a fault gives none.
func (g *Gauges) Run(ctx context.Context, interval time.Duration, log io.Writer) (readings []Reading) {
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: readWithin}
	encoder := json.NewEncoder(log)
	for tick := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return readings
		case <-tick:
		}
		var round sync.WaitGroup
		g.mu.Lock()
		for node, address := range g.nodes {
			round.Go(func() {
				if reading, err := read(client, node, address); err == nil {
					g.mu.Lock()
					defer g.mu.Unlock()
					readings = append(readings, reading)
					encoder.Encode(reading)
				}
			})
		}
		g.mu.Unlock()
		round.Wait()
	}
}

func read(client *http.Client, node *devnet.Node, address string) (Reading, error) {
	r := Reading{Time: time.Now(), Node: node.Name, Kind: string(node.Kind), Pid: node.Pid()}
	for range 2 { // what has been put back in a sync.Pool outlives one collection
		collected, err := client.Get("http://" + address + "/debug/pprof/heap?gc=1")
		if err != nil {
			return r, err
		}
		collected.Body.Close()
	}
	response, err := client.Get("http://" + address + "/metrics")
	if err != nil {
		return r, err
	}
	defer response.Body.Close()
	metrics := map[string]float64{}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, value, _ := strings.Cut(lines.Text(), " ")
		metrics[name], _ = strconv.ParseFloat(value, 64)
	}
	r.Caches = metrics["quorumglass_ledger_cache_bytes"] + metrics["quorumglass_ledger_database_cache_bytes"]
	live := metrics["go_gc_heap_live_bytes"]
	if live == 0 {
		return r, errors.New("the node does not report its live heap")
	}
	r.Heap, r.Resident = live-r.Caches, metrics["process_resident_memory_bytes"]
	r.Goroutines, r.Files = metrics["go_goroutines"], metrics["process_open_fds"]
	r.Disk = float64(usage.FolderSize(node.KeysDir) + usage.FolderSize(node.DataDir))
	return r, lines.Err()
}
