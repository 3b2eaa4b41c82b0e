package drawing

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon/beacontest"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// newTable returns the first replica's, in a network where k is 3 of 5.
func newTable(t *testing.T) (*Table, beacontest.Shares) {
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
