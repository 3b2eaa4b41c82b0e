//go:build !linux

package hugepages

func forHeap(int) {}

func arena(int) ([]uint64, func(int)) { return nil, nil }
