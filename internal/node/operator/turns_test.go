package operator

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

func TestStandInsFillEachVacancy(t *testing.T) {
	certificate := new(api.Certificate)
	for _, member := range []uint32{1, 2, 3, 4} {
		certificate.Signatures = append(certificate.Signatures, &api.Certificate_Signature{Member: member})
	}
	tests := []struct {
		batch        uint32
		absent, want []int
	}{
		{0, nil, []int{1, 2, 3, 4}},
		{0, []int{7}, []int{1, 2, 3, 4}},
		{0, []int{2}, []int{1, 2, 3, 4, 5}},
		{6, []int{2}, []int{1, 2, 3, 4, 7}},
		{0, []int{2, 3, 5}, []int{1, 2, 3, 4, 6, 7}},
		{0, []int{1, 2, 3, 5, 6}, []int{1, 2, 3, 4, 7}},
	}
	for _, test := range tests {
		got := keepers(&api.Batch{Number: test.batch, Certificate: certificate}, 7, test.absent)
		if slices.Sort(got); !slices.Equal(got, test.want) {
			t.Errorf("batch %d without %v: kept by %v, want %v", test.batch, test.absent, got, test.want)
		}
	}
}
