package drawing

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon/beacontest"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// newTable returns the first replica's, in a network where k is 3 of 5.
func newTable(t testing.TB) (*Table, beacontest.Shares) {
	g := genesis.New("test", "toy")
	checkpointtest.Enrol(g, 4, 5)
	shares := beacontest.Enrol(g, 1)
	source, err := beacon.NewSource(g)
	if err != nil {
		t.Fatal(err)
	}
	return New(Config{Self: 0, Replicas: 5, Part: shares[0].Part, Combine: source.Combine}), shares
}

// jobAt returns a job whose request is the leaf of the same number.
func jobAt(id uint64) *api.Job {
	return &api.Job{Id: id, Leaves: []uint64{id}, Requested: &api.Requested{Digest: []byte{byte(id)}}}
}

func jobsOf(parts []Part) (jobs []uint64) {
	for _, part := range parts {
		jobs = append(jobs, part.Job)
	}
	return jobs
}

func TestAPartIsGivenFromTheCosignedRequestUntilTheDraw(t *testing.T) {
	table, _ := newTable(t)
	both := []*api.Job{jobAt(1), jobAt(2)}
	for i, step := range []struct {
		waiting         []*api.Job
		cosigned        uint64
		fresh, repeated []uint64
	}{
		{both, 1, nil, nil},
		{both, 2, []uint64{1}, []uint64{1}},
		{both, 2, nil, []uint64{1}},
		{both, 3, []uint64{2}, []uint64{1, 2}},
		{both[1:], 3, nil, []uint64{2}},
	} {
		fresh := jobsOf(table.Update(step.waiting, 2, step.cosigned))
		if repeated := jobsOf(table.Given()); !slices.Equal(fresh, step.fresh) || !slices.Equal(repeated, step.repeated) {
			t.Errorf("step %d: it gives %v and repeats %v", i, fresh, repeated)
		}
	}
}

func TestFalsePartsAreNamedOnceAndStopNothing(t *testing.T) {
	table, shares := newTable(t)
	job := jobAt(1)
	lies := map[int][]byte{1: shares[1].Part(jobAt(2).Requested), 2: bytes.Repeat([]byte{0xff}, beacon.Size)}
	var blamed []int
	for _, from := range []int{1, 2, 3, 1, 2, 4} {
		if table.Beacon(1) != nil {
			t.Fatal("there is a beacon before three true parts")
		}
		part := lies[from]
		if part == nil {
			part = shares[from].Part(job.Requested)
		}
		table.Receive(from, []Part{{1, part}}) // the first comes before the request is applied
		table.Update([]*api.Job{job}, 1, 2)
		for worked := true; worked; {
			var liars []int
			worked, liars = table.Combine()
			blamed = append(blamed, liars...)
		}
	}
	if table.Beacon(1) == nil || !slices.Equal(blamed, []int{1, 2}) {
		t.Errorf("the beacon is %v, and it blames %v", table.Beacon(1), blamed)
	}
}

// rush returns a table of some width that has two peers' parts of each job's beacon. One of the second job's is false.
func rush(t testing.TB, width, jobs int) (*Table, []*api.Job) {
	table, shares := newTable(t)
	table.cfg.Width, table.cfg.Each = width, func(count int, work func(int)) {
		if count > width {
			t.Errorf("it works on %d jobs at once", count)
		}
		var working sync.WaitGroup
		defer working.Wait()
		for i := range count {
			working.Go(func() { work(i) })
		}
	}
	var waiting []*api.Job
	for id := range uint64(jobs) {
		job := jobAt(id + 1)
		waiting = append(waiting, job)
		for _, from := range []int{1, 2} {
			table.Receive(from, []Part{{job.Id, shares[from].Part(job.Requested)}})
		}
	}
	table.rows[2].parts[1] = table.rows[1].parts[1]
	return table, waiting
}

func TestAWideTableCombinesTheOldestFewAtOnce(t *testing.T) {
	table, waiting := rush(t, 3, 5)
	drawn := func() (jobs []uint64) {
		for _, job := range waiting {
			if table.Beacon(job.Id) != nil {
				jobs = append(jobs, job.Id)
			}
		}
		return jobs
	}
	if fresh := jobsOf(table.Update(waiting, 5, 6)); !slices.Equal(fresh, []uint64{1, 2, 3, 4, 5}) {
		t.Errorf("it gives parts of %v", fresh)
	}
	if _, liars := table.Combine(); !slices.Equal(drawn(), []uint64{1, 3}) || !slices.Equal(liars, []int{1}) {
		t.Errorf("the first turn made the beacons of %v, and blames %v", drawn(), liars)
	}
	if _, liars := table.Combine(); !slices.Equal(drawn(), []uint64{1, 3, 4, 5}) || liars != nil {
		t.Errorf("the second made those of %v, and blames %v", drawn(), liars)
	}
	if worked, _ := table.Combine(); worked {
		t.Error("the third found work")
	}
}

func BenchmarkARushOfDraws(b *testing.B) {
	const jobs = 200
	for _, width := range []int{1, 2, 4} {
		b.Run(fmt.Sprint("width=", width), func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				table, waiting := rush(b, width, jobs)
				b.StartTimer()
				table.Update(waiting, jobs, jobs+1)
				for worked := true; worked; {
					worked, _ = table.Combine()
				}
			}
			b.ReportMetric(jobs*float64(b.N)/b.Elapsed().Seconds(), "draws/s")
		})
	}
}

func TestALiarFillsNoMemory(t *testing.T) {
	table, _ := newTable(t)
	table.Update(nil, 5000, 0)
	for job := range uint64(20_000) {
		table.Receive(1, []Part{{job, make([]byte, beacon.Size)}})
	}
	if len(table.rows) > maxAhead {
		t.Errorf("it keeps %d jobs", len(table.rows))
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode([]Part{{7, make([]byte, beacon.Size)}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parts, err := Decode(data); err == nil && !bytes.Equal(Encode(parts), data) {
			t.Errorf("%x has two encodings", data)
		}
	})
}
