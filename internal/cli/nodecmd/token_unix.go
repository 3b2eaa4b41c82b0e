//go:build unix

package nodecmd

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// tokenVariable has the number of a pipe that holds the token. The token itself must not be in the environment,
// which is handed on to every later start. A pipe gives it once, and ends with the process.
const tokenVariable = "QUORUMGLASS_TOKEN_PIPE"

// handOn leaves a token, if there is one, for the program that is about to take this process's place.
func handOn(token []byte) error {
	if token == nil {
		return nil
	}
	var ends [2]int
	if err := unix.Pipe(ends[:]); err != nil {
		return err
	}
	_, err := unix.Write(ends[1], token)
	if err = errors.Join(err, unix.Close(ends[1])); err != nil {
		return err
	}
	return os.Setenv(tokenVariable, strconv.Itoa(ends[0]))
}

// handedToken returns what handOn has left, or nil.
func handedToken() []byte {
	pipe, err := strconv.Atoi(os.Getenv(tokenVariable))
	os.Unsetenv(tokenVariable)
	var status unix.Stat_t
	if err != nil || unix.Fstat(pipe, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFIFO {
		return nil
	}
	defer unix.Close(pipe)
	token := make([]byte, 512) // which any pipe passes whole
	size, _ := unix.Read(pipe, token)
	return token[:max(size, 0)]
}
