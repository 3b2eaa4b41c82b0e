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
		batch                   uint32
		entrusted, absent, want []int
	}{
		{0, nil, nil, []int{1, 2, 3, 4}},
		{0, nil, []int{7}, []int{1, 2, 3, 4}},
		{0, nil, []int{2}, []int{1, 2, 3, 4, 5}},
		{6, nil, []int{2}, []int{1, 2, 3, 4, 7}},
		{0, nil, []int{2, 3, 5}, []int{1, 2, 3, 4, 6, 7}},
		{0, nil, []int{1, 2, 3, 5, 6}, []int{1, 2, 3, 4, 7}},
		{0, []int{3, 7}, []int{2}, []int{1, 2, 3, 4, 7}},
		{0, []int{3, 7}, []int{2, 7}, []int{1, 2, 3, 4, 5, 7}},
	}
	for _, test := range tests {
		d := duty{members: 7}
		for _, seat := range test.entrusted {
			d.entrusted = d.entrusted.with(seat)
		}
		for _, seat := range test.absent {
			d.absent = d.absent.with(seat)
		}
		var got []int
		for d.seat = range d.members + 1 {
			if d.covers(&api.Batch{Number: test.batch, Certificate: certificate}) {
				got = append(got, d.seat)
			}
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("batch %d without %v: kept by %v, want %v", test.batch, test.absent, got, test.want)
		}
	}
}
