//go:build !unix

package nodecmd

// Here no program can take a process's place, so each start goes through the whole gate.

func handOn([]byte) error { return nil }

func handedToken() []byte { return nil }
