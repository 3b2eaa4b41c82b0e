//go:build !unix

package party

func matchOwner(string) error { return nil }
