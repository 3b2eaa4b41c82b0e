package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// Log writes one part's history. It is safe for concurrent use.
type Log struct {
	Clock
	Part string

	mu     sync.Mutex
	buffer *bufio.Writer
	err    error
}

// NewLog begins a history with run.
func NewLog(w io.Writer, run Run) *Log {
	l := &Log{Clock: NewClock(run.Start), Part: run.Part, buffer: bufio.NewWriterSize(w, 1<<20)}
	l.Add(Event{Run: &run})
	return l
}

// Add appends an event. A failure is reported by Flush.
func (l *Log) Add(event Event) {
	line, err := json.Marshal(event)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.err = err
		return
	}
	l.buffer.Write(append(line, '\n')) // the buffer remembers an error
}

// Merge adds the events of another process's log as they come, but for its first line.
func (l *Log) Merge(r io.Reader) error {
	lines := bufio.NewReader(r)
	_, err := lines.ReadBytes('\n')
	for err == nil {
		var line []byte
		if line, err = lines.ReadBytes('\n'); err == nil {
			l.mu.Lock()
			l.buffer.Write(line)
			l.mu.Unlock()
		}
	}
	if err == io.EOF {
		return nil
	}
	return err
}

// Troublef records something that spoils the run.
func (l *Log) Troublef(format string, args ...any) {
	l.Add(Event{Trouble: &Trouble{At: l.Now(), What: fmt.Sprintf(format, args...)}})
}

// Finish marks the history as whole, and flushes it.
func (l *Log) Finish() error {
	l.Add(Event{End: &End{Part: l.Part, At: l.Now()}})
	return l.Flush()
}

// Flush writes out what has been added.
func (l *Log) Flush() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return errors.Join(l.err, l.buffer.Flush())
}

// History is the merged record of a run.
type History struct {
	Run Run
	// Unfinished holds the parts that began and did not end.
	Unfinished []string

	Requests  []Request
	Moves     []Move
	Sightings []Sighting
	Opened    []Opened
	Tallies   []Tally
	Casts     []Cast
	Faults    []Fault
	Counted   []Counted
	Balances  []Balances
	Audits    []Audit
	Spared    []Spared
	Replicas  []Replica
	Samples   []Sample
	Intervals []Interval
	Usages    []Usage
	Troubles  []Trouble
}

// Load reads and merges the histories and fault logs of one run.
func Load(paths ...string) (*History, error) {
	h := new(History)
	for _, path := range paths {
		file, err := open(path)
		if err != nil {
			return nil, err
		}
		err = h.read(file)
		file.Close()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return h, h.finish()
}

// Read reads a history that is all in one piece.
func Read(r io.Reader) (*History, error) {
	h := new(History)
	if err := h.read(r); err != nil {
		return nil, err
	}
	return h, h.finish()
}

func (h *History) finish() error {
	if h.Run.Workload == nil {
		return errors.New("this is no history: it has no run line")
	}
	for i := range h.Faults {
		if err := h.resolve(&h.Faults[i]); err != nil {
			return err
		}
	}
	return nil
}

func (h *History) read(r io.Reader) error {
	decoder := json.NewDecoder(r)
	decoder.DisallowUnknownFields()
	for line := 1; ; line++ {
		var event Event
		if err := decoder.Decode(&event); err == io.EOF {
			return nil
		} else if errors.Is(err, io.ErrUnexpectedEOF) && line > 1 && len(h.Unfinished) > 0 {
			return nil // its writer was killed, which the missing End shows
		} else if err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
		if err := h.add(event); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func (h *History) add(e Event) error {
	if e.Run != nil {
		return h.begin(*e.Run)
	}
	if e.End != nil {
		// Only one: a host that came back has an earlier history under the same name.
		if i := slices.Index(h.Unfinished, e.End.Part); i >= 0 {
			h.Unfinished = slices.Delete(h.Unfinished, i, i+1)
		}
	}
	collect(&h.Requests, e.Request)
	collect(&h.Moves, e.Move)
	collect(&h.Sightings, e.Sighting)
	collect(&h.Opened, e.Opened)
	collect(&h.Tallies, e.Tally)
	collect(&h.Casts, e.Cast)
	collect(&h.Faults, e.Fault)
	collect(&h.Counted, e.Counted)
	collect(&h.Balances, e.Balances)
	collect(&h.Audits, e.Audit)
	collect(&h.Spared, e.Spared)
	collect(&h.Replicas, e.Replica)
	collect(&h.Samples, e.Sample)
	collect(&h.Intervals, e.Interval)
	collect(&h.Usages, e.Usage)
	collect(&h.Troubles, e.Trouble)
	return nil
}

func collect[T any](list *[]T, item *T) {
	if item != nil {
		*list = append(*list, *item)
	}
}

func (h *History) begin(run Run) error {
	switch {
	case run.Workload == nil:
		return errors.New("the run has no workload")
	case h.Run.Workload == nil:
		h.Run = run
	case !run.Start.Equal(h.Run.Start) || !reflect.DeepEqual(run.Workload, h.Run.Workload):
		return errors.New("this is the history of another run: its start or workload differs")
	}
	h.Unfinished = append(h.Unfinished, run.Part)
	return run.Workload.Check()
}

// resolve puts a fault that was logged by other means in the lab's own terms:
// nodes for hosts, and times from the start for Unix times.
func (h *History) resolve(f *Fault) error {
	if !slices.Contains(workload.Actions, f.Do) {
		return fmt.Errorf("a fault does %q, which is none of %v", f.Do, workload.Actions)
	}
	for _, name := range f.Nodes {
		if !slices.ContainsFunc(h.Run.Nodes, func(node Node) bool { return node.Name == name }) {
			return fmt.Errorf("a fault names %q, which is not a node of this run", name)
		}
	}
	for _, host := range f.Hosts {
		before := len(f.Nodes)
		for _, node := range h.Run.Nodes {
			if node.Host == host {
				f.Nodes = append(f.Nodes, node.Name)
			}
		}
		if len(f.Nodes) == before {
			return fmt.Errorf("a fault names the host %q, which has no nodes", host)
		}
	}
	const earliestUnixTime = 1e9 // no run lasts thirty years
	for _, t := range []*float64{&f.From, f.To} {
		if t != nil && *t > earliestUnixTime {
			*t -= float64(h.Run.Start.UnixMilli()) / 1000
		}
	}
	return nil
}
