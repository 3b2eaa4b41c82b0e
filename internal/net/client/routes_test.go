package client

import "testing"

func TestAFullMemoryOfRoutesForgetsOnlyOne(t *testing.T) {
	var r routes
	for id := range uint64(maxRoutes + 10) {
		r.keep(id, Route{})
		r.keep(id, Route{})
		if _, known := r.of(id); !known {
			t.Fatalf("poll %d was not kept", id)
		}
	}
	if len(r.byPoll) != maxRoutes {
		t.Errorf("%d routes are known, want %d", len(r.byPoll), maxRoutes)
	}
}
