package plan

import "testing"

func TestALimitOfTwelveMillionInCentsIsTaken(t *testing.T) {
	const limit uint64 = 1_200_000_000
	if _, err := Questions([]Question{{MaxCost: limit, Options: []Option{{Text: "Pool", Cost: new(limit)}, {Text: "Park", Cost: new(uint64(500))}}}}); err != nil {
		t.Error(err)
	}
}
