package records

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

// BenchmarkHostileRequests refuses the dearest requests that we know of. Anybody can ask for a quote of one.
func BenchmarkHostileRequests(b *testing.B) {
	options := slices.Repeat([]string{"a"}, 2048)
	pickAll := &api.Question{Options: options, Min: 2048, Max: 2048, Categories: []*api.Question_Category{{Options: []uint32{0}}}}
	categories := &api.Question{Options: options, Max: 2048}
	for option := range uint32(2048) {
		categories.Costs = append(categories.Costs, uint64(option*7919%2048))
		categories.Categories = append(categories.Categories, &api.Question_Category{Options: []uint32{option}, Max: 1, MaxCost: 5000})
	}
	var numbers []*api.Question
	for i := range uint32(256) {
		numbers = append(numbers, &api.Question{Kind: api.Question_KIND_NUMBER, Options: options[:2], Max: 2 + i%14, Variance: true, Optional: true})
	}
	for name, questions := range map[string][]*api.Question{
		"4 picks of all":   slices.Repeat([]*api.Question{pickAll}, 4),
		"160 picks of all": slices.Repeat([]*api.Question{pickAll}, 160),
		"categories":       slices.Repeat([]*api.Question{categories}, 4),
		"numbers":          numbers,
	} {
		spec := &api.JobSpec{
			Version: Version, Registrar: make([]byte, 32), MaxVoters: 10_000_000, MaxWeight: 1 << 42, Committee: 21, Threshold: 11,
			KeygenWindowMs: 60_000, DecryptWindowMs: 60_000, ClosesMs: 1 << 40, Questions: questions,
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := Params(bfv.Standard, spec); err == nil {
					b.Fatal("it was admitted")
				}
			}
			b.ReportMetric(float64(proto.Size(spec)), "bytes")
		})
	}
}
