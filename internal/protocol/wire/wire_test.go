package wire

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

func encode(t testing.TB, m proto.Message) []byte {
	data, err := proto.Marshal(m)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestEmptyEntriesAreRefusedBeforeTheyTakeMemory(t *testing.T) {
	entries := slices.Repeat([]*api.Row{{}}, 1<<20)
	data := encode(t, &api.SubmitBundleRequest{Bundle: &api.Bundle{Rows: entries}})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := Unmarshal(data, new(api.SubmitBundleRequest))
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrTooDense) || taken > 1<<20 {
		t.Errorf("got %v, having taken %d bytes", err, taken)
	}
}

func TestTheDensestHonestMessagesPass(t *testing.T) {
	job := &api.Job{Requested: &api.Requested{Spec: &api.JobSpec{Questions: []*api.Question{{Options: slices.Repeat([]string{"a"}, 1000)}}}}}
	for _, m := range []proto.Message{
		&api.ListJobsResponse{Jobs: slices.Repeat([]*api.Job{job}, 500)},
		&api.Final{Counts: make([]uint64, 1<<20)},
	} {
		got := m.ProtoReflect().New().Interface()
		if err := Unmarshal(encode(t, m), got); err != nil || !proto.Equal(got, m) {
			t.Errorf("%T: %v", m, err)
		}
	}
}

func FuzzUnmarshal(f *testing.F) {
	f.Add(encode(f, &api.Job{Id: 1, Leaves: []uint64{1, 2}, Dealings: []*api.Dealing{{Member: 1}, {}}}))
	f.Add(bytes.Repeat([]byte{12<<3 | 2, 0}, 400))
	f.Fuzz(func(t *testing.T, data []byte) {
		got, want := new(api.Job), new(api.Job)
		err, wantErr := Unmarshal(data, got), proto.Unmarshal(data, want)
		if !errors.Is(err, ErrTooDense) && ((err == nil) != (wantErr == nil) || (err == nil && !proto.Equal(got, want))) {
			t.Errorf("got %v, and protobuf gives %v", err, wantErr)
		}
	})
}
