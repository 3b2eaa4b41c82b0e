//go:build !linux

package memory

// Dir returns no folder, since only Linux is known to have one.
func Dir() (string, error) { return "", nil }
