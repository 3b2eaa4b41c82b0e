package main

import (
	"slices"
	"testing"
	"testing/fstest"
)

func TestSlowTestsAreFoundThroughTheirHelpers(t *testing.T) {
	folder := fstest.MapFS{
		"world_test.go": {Data: []byte(`package p
			func (w *world) start() { devnettest.Start(w.t, config) }
			func newWorld() { new(world).start() }
			var shared = sync.OnceValue(newWorld)
			func dawdle() {}`)},
		"p_test.go": {Data: []byte(`package p
			func TestDirect(t *testing.T) { exec.Command("go").Run() }
			func TestFarOff(t *testing.T) { shared() }
			func TestListed(t *testing.T) {}
			func TestOfAListedHelper(t *testing.T) { dawdle() }
			func TestQuick(t *testing.T) { start := other.newWorld() }`)},
	}
	got, err := slowTests(folder, []string{"TestListed", "dawdle"})
	if want := []string{"TestDirect", "TestFarOff", "TestListed", "TestOfAListedHelper"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
}

func TestALineIsOnlyForItsOwnPackage(t *testing.T) {
	names, flags := listedFor("/src/a/b", "# a/b no\n\na TestParent\na/b TestOne -seeds=2\na/b/c TestChild\na/b helper")
	if !slices.Equal(names, []string{"TestOne", "helper"}) || !slices.Equal(flags, []string{"-seeds=2"}) {
		t.Errorf("got %v and %v", names, flags)
	}
}
