package roll

import (
	"slices"
	"testing"
)

func weighing(weights ...uint64) (r Roll) {
	for _, weight := range weights {
		r = append(r, Voter{Weight: weight})
	}
	return r
}

func TestRoundingMakesWeightsAlike(t *testing.T) {
	r := weighing(7, 7, 7, 7, 7, 1034, 1049, 995, 1004, 1004)
	if got := r.Rounded(2); !slices.Equal(got, weighing(7, 7, 7, 7, 7, 1000, 1000, 1000, 1000, 1000)) {
		t.Errorf("rounding gives %v", got)
	}
	if weighing(5).Distinctive() != 0 || !slices.Equal(r.Rounded(400), r) {
		t.Error("one weight is distinctive, or many digits round")
	}
}

func TestTheTotalWeightCannotWrapAround(t *testing.T) {
	if total := slices.Repeat(weighing(MaxWeight), 1<<14).Weight(); total < MaxWeight {
		t.Errorf("the roll weighs %d", total)
	}
}

func TestVotersWithoutAGroupFormOne(t *testing.T) {
	r := Roll{{Group: "North"}, {}, {Group: "North"}}
	names := r.GroupNames()
	group, ok := r[1].GroupIn(names)
	_, stranger := Voter{Group: "South"}.GroupIn(names)
	if !slices.Equal(names, []string{"North", NoGroup}) || group != 1 || !ok || stranger || r[:1].GroupNames() != nil {
		t.Errorf("got %q, with voter 1 in group %d", names, group)
	}
}

func TestNoNumberOfHoldersHidesAWeight(t *testing.T) {
	large, small := slices.Repeat(weighing(1000), 5), slices.Repeat(weighing(10), 20)
	if n := slices.Concat(large, small).Distinctive(); n != 25 || large.Distinctive() != 0 {
		t.Errorf("%d are exposed, and %d of one weight", n, large.Distinctive())
	}
}
