package pollcmd

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestALaterFileMayBeLongerThanASheet(t *testing.T) {
	t.Parallel()
	const size = 1<<20 + 2
	source := rollSource{Roll: filepath.Join(t.TempDir(), "roll.csv")}
	text := []byte("email,weight\n")
	for i := range size {
		text = fmt.Appendf(text, "m%d@example.org,%d\n", i, 1+i%2)
	}
	if err := os.WriteFile(source.Roll, text, 0o600); err != nil {
		t.Fatal(err)
	}
	v, err := source.readWhole(longFile)
	if err != nil || len(v.Roll) != size || v.Roll.Weight() != size/2*3 {
		t.Errorf("it has %d members, weighing %d: %v", len(v.Roll), v.Roll.Weight(), err)
	}
}
