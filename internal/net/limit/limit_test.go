package limit

import (
	"net/netip"
	"testing"
)

func at(address string) Caller { return CallerAt(netip.MustParseAddr(address)) }

func TestGreedyCallersLeaveRoom(t *testing.T) {
	b, taken, honest := New(512), make(map[Caller]int64), at("10.0.0.9")
	for _, caller := range []Caller{at("10.0.0.1"), at("10.0.0.2"), at("10.0.0.3")} {
		for b.Take(caller, 8) {
			taken[caller] += 8
		}
	}
	if taken[at("10.0.0.1")] != 512 || !b.Take(honest, 32) {
		t.Errorf("the greedy took %v, and left no room", taken)
	}
	b.Give(honest, 32)
	for caller, amount := range taken {
		b.Give(caller, amount)
	}
	if b.Used() != 0 || len(b.held) != 0 {
		t.Errorf("%d is used and %v held, after all was given back", b.Used(), b.held)
	}
}

func TestASubscriberIsOneCaller(t *testing.T) {
	if at("2001:db8::1") != at("2001:db8::2") || at("10.0.0.1") != at("::ffff:10.0.0.1") {
		t.Error("one subscriber passes for two callers")
	}
	if at("2001:db8::1") == at("2001:db8:0:1::1") || at("10.0.0.1") == at("10.0.0.2") {
		t.Error("two subscribers are taken for one caller")
	}
}
