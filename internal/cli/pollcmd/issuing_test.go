package pollcmd

import (
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func TestAPassThatWasMovedAwayIsNotGivenToTheNextVoter(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run("poll create --option For --option Against --voters 10 --spare 5 --no-wait")
	stoppedAtItsReport(s, "poll issue 1 --voters 1 --credentials a.csv", "a.csv", os.Kill)
	sent := s.Pass("a.csv")
	os.Remove(filepath.Join(s.Dir, "a.csv"))
	s.Run("poll issue 1 --voters 1 --credentials b.csv")
	if s.Pass("b.csv") == sent {
		t.Error("two voters have one pass")
	}
}

func TestAnIssueThatIsInterruptedAndRunAgainAddsOnce(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run("poll create --option For --option Against --voters 10 --spare 5 --no-wait")
	stoppedAtItsReport(s, "poll issue 1 --voters 1", "poll-1-credentials-from-10.csv", os.Interrupt)
	s.Run("poll issue 1 --voters 1")
	if files, _ := filepath.Glob(filepath.Join(s.Dir, "poll-1-credentials-from-*")); len(files) != 1 {
		t.Errorf("the passes are in %v", files)
	}
}

// stoppedAtItsReport signals a command once it has written a file. A full pipe keeps it from ending before that.
func stoppedAtItsReport(s *clitest.Shell, line, file string, signal os.Signal) {
	if runtime.GOOS == "windows" {
		bugtest.Lack(s.T, "pipes with deadlines")
	}
	drain, full, err := os.Pipe()
	if err != nil {
		s.Fatal(err)
	}
	defer drain.Close()
	for written := 0; written == 0; {
		full.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		written, _ = full.Write(make([]byte, 4<<20))
	}
	cmd := s.Command(s.Context(), line)
	cmd.Stdout, cmd.Stderr = full, s.Output()
	if err := cmd.Start(); err != nil {
		s.Fatal(err)
	}
	full.Close()
	for giveUp := time.Now().Add(time.Minute); command.CheckAbsent(filepath.Join(s.Dir, file)) == nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			s.Fatalf("%s wrote no %s", line, file)
		}
	}
	cmd.Process.Signal(signal)
	io.Copy(io.Discard, drain)
	cmd.Wait()
}
