//go:build unix

package nodecmd

import (
	"os"
	"testing"
)

func TestATokenIsHandedOnOnlyOnce(t *testing.T) {
	t.Setenv(tokenVariable, "")
	if err := handOn([]byte("token")); err != nil {
		t.Fatal(err)
	}
	if got := string(handedToken()); got != "token" {
		t.Errorf("the next process got %q", got)
	}
	if _, named := os.LookupEnv(tokenVariable); named || handedToken() != nil {
		t.Error("a later process could get it too")
	}
}
