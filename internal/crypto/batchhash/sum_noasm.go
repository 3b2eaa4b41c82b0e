//go:build !amd64 || purego

package batchhash

func (*Batch) sumTogether([]Digest) bool { return false }
