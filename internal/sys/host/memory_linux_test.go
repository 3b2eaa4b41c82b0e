package host

import (
	"testing"
	"testing/fstest"
)

func TestMemoryIsTheLeastOfTheMachinesAndItsGroups(t *testing.T) {
	for name, test := range map[string]struct {
		files map[string]string
		want  uint64
	}{
		"no groups": {nil, 1000},
		"a unit":    {map[string]string{"proc/self/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/b/memory.max": "400\n", "sys/fs/cgroup/a/memory.max": "max\n"}, 400},
		"its slice": {map[string]string{"proc/self/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/b/memory.max": "400\n", "sys/fs/cgroup/a/memory.max": "300\n"}, 300},
		"a container of version 1": {
			map[string]string{"proc/self/cgroup": "5:cpu:/docker/c\n4:memory:/docker/c\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "200\n"}, 200,
		},
		"more than the machine has": {map[string]string{"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "2000\n"}, 1000},
	} {
		root := fstest.MapFS{}
		for file, text := range test.files {
			root[file] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := withinGroups(root, 1000); got != test.want {
			t.Errorf("%s: %d, want %d", name, got, test.want)
		}
	}
	if Memory() == 0 {
		t.Error("this machine has no memory")
	}
}
