//go:build !linux

package leap

// ThisMachine is zero, since only Linux is asked.
func ThisMachine() Machine { return Machine{} }
