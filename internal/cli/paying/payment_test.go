package paying

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestATransferThatIsRunAgainPaysOnce(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	payee := s.Run("key new payee.key")
	transfer := "transfer " + payee + " 100"
	wantBalance := func(want string) {
		t.Helper()
		if got := s.Run("balance --json " + payee); !strings.Contains(got, `"balance":`+want+"}") {
			t.Fatalf("want %s, got %s", want, got)
		}
	}
	if said := s.LosingReplies(transfer); !strings.Contains(said, "run this command again") {
		t.Error(said)
	}
	s.Run(transfer)
	wantBalance("100")

	s.KilledOnceSent(transfer)
	if said := s.Run("transfer " + payee + " 1"); !strings.Contains(said, "is not settled") {
		t.Errorf("another transfer does not mention the one that was killed: %s", said)
	}
	s.Run(transfer)
	wantBalance("201")

	s.Run(transfer) // the last one was settled, so this is meant as another
	wantBalance("301")
	if left, _ := filepath.Glob(filepath.Join(filepath.Dir(s.Network.TreasuryPath), "unsettled-*")); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

func TestACreateThatIsRunAgainPaysOnce(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.LosingReplies(clitest.CreatePoll)
	s.KilledOnceSent(clitest.CreatePoll)
	s.Write("taken.csv", "")
	s.Refused(command.ExitError, "poll 1 is paid for", clitest.CreatePoll+"--credentials taken.csv")
	if said := s.Run(clitest.CreatePoll); !strings.Contains(said, "Poll 1 is open") {
		t.Error(said)
	}
	s.Run("vote " + s.Pass("poll-1-credentials.csv") + " For")
	if said := s.Run(clitest.CreatePoll); !strings.Contains(said, "Poll 2 is open") {
		t.Errorf("the next poll is not the second: %s", said)
	}
}

func TestASavedPaymentThatWasNeverMadeIsPaidAnew(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	payee := s.Run("key new payee.key")
	transfer := "transfer " + payee + " 100"
	s.KilledOnceSent(transfer)
	saved, _ := filepath.Glob(filepath.Join(filepath.Dir(s.Network.TreasuryPath), "unsettled-*"+paymentSuffix))
	if len(saved) != 1 {
		t.Fatalf("the saved payments are %v", saved)
	}
	os.WriteFile(saved[0], []byte("damaged"), 0o600)
	s.Refused(command.ExitError, "is damaged", transfer)

	to, _ := keyfile.ParsePublic(payee)
	expired, _ := records.SignWrite(s.Network.Treasury, s.Network.Genesis.ID(), time.Now().Add(-time.Minute),
		&api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: to, Amount: 100}}})
	data, _ := proto.Marshal(expired)
	os.WriteFile(saved[0], data, 0o600)
	s.Run(transfer)
	if got := s.Run("balance --json " + payee); !strings.Contains(got, `"balance":200}`) {
		t.Error(got)
	}
}

// Whoever is told that a poll may not have been made is apt to mend its roll or its time before trying again.
func TestACreateThatIsEditedAndRunAgainPaysOnce(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.KilledOnceSent(clitest.CreatePoll)
	edited := clitest.CreatePoll + "--closes 4h"
	s.Refused(command.ExitUsage, "poll cancel 1", edited+" --json")
	s.Run("poll cancel 1")
	if said := s.Run(edited); !strings.Contains(said, "Poll 2 is open") || strings.Contains(said, "not settled") {
		t.Error(said)
	}
}

// A key that comes through a pipe has no folder of its own, and one among a container's secrets has none that can be written.
func TestAKeyWithNoFolderPaysOnce(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		bugtest.Lack(t, "/proc")
	}
	s := clitest.New(t)
	s.Env = append(s.Env, "HOME="+t.TempDir())
	payee := s.Run("key new payee.key")
	s.Input, _ = os.ReadFile(s.Network.TreasuryPath)
	transfer := "transfer " + payee + " 100 --key /proc/self/fd/0"
	s.KilledOnceSent(transfer)
	s.Run("transfer " + payee + " 100") // with the key's own file, it is the same payment
	s.Run(transfer)
	if got := s.Run("balance --json " + payee); !strings.Contains(got, `"balance":200}`) {
		t.Error(got)
	}
}

// The hint for a false answer is to use another gateway.
func TestAGatewayThatLiesOnceAPollIsPaidForCostsNoSecond(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	liar := s.Proxy(0, func(job *api.Job) {
		if _, err := os.Stat(filepath.Join(s.Dir, "poll-1-credentials.csv")); err == nil {
			job.Stage = api.Stage_STAGE_COMPLETE
		}
	})
	s.Refused(command.ExitCheckFailed, "", clitest.CreatePoll+"--gateway "+liar)
	if again := s.Run(clitest.CreatePoll); !strings.Contains(again, "Poll 1 is open") {
		t.Error(again)
	}
}

func TestACreateThatIsInterruptedWhileItWaitsForTheKeyPaysOnce(t *testing.T) {
	if runtime.GOOS == "windows" {
		bugtest.Lack(t, "a process cannot be sent an interrupt")
	}
	t.Parallel()
	s := clitest.New(t)
	waiting, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	target, _ := url.Parse(s.Network.GatewayURLs()[0])
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/WatchJobs") {
			time.AfterFunc(time.Second, interrupt) // by when it has read the record, and only waits
		}
		proxy.ServeHTTP(w, r)
	}))
	defer gateway.Close()
	for _, node := range s.Network.Operators {
		node.Kill()
	}
	first := s.Command(waiting, clitest.CreatePoll+"--gateway "+gateway.URL)
	first.Cancel = func() error { return first.Process.Signal(os.Interrupt) }
	if output, _ := first.CombinedOutput(); first.ProcessState.ExitCode() != command.ExitInterrupted {
		t.Fatalf("it exited with %d: %s", first.ProcessState.ExitCode(), output)
	}
	for _, node := range s.Network.Operators {
		if err := node.Start(); err != nil {
			t.Fatal(err)
		}
	}
	if again := s.Run(clitest.CreatePoll); !strings.Contains(again, "Poll 1 is open") {
		t.Error(again)
	}
}

// The folder of the payment can no longer be synced by the time that it is forgotten.
func TestATransferThatIsForgottenDoesNotFail(t *testing.T) {
	t.Parallel()
	// The path leads through the file itself, so its folder cannot be opened once that is gone.
	dir := t.TempDir()
	link := filepath.Join(dir, "saved")
	if err := os.Symlink(dir, link); err != nil {
		t.Fatal(err)
	}
	p := &Payment{path: filepath.Join(link, "saved")}
	if err := p.Forget(); err != nil {
		t.Errorf("the command would fail, and pay twice when it is run again: %v", err)
	}
}

func TestACreateThatIsRunAgainAfterItsPollSaysSo(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.KilledOnceSent(clitest.CreatePoll)
	s.Run("poll cancel 1")
	s.Refused(command.ExitRefused, "poll 1, which is over", clitest.CreatePoll)
	if said := s.Run(clitest.CreatePoll); !strings.Contains(said, "Poll 2 is open") {
		t.Error(said)
	}
}

// killedOnceReported kills a command as soon as it has printed its result. It reports whether that came before the command's own end.
func killedOnceReported(s *clitest.Shell, line string) bool {
	cmd := s.Command(s.Context(), line+" --json")
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		s.Fatal(err)
	}
	if _, err := out.Read(make([]byte, 1)); err != nil {
		s.Fatalf("%s printed nothing: %v", line, err)
	}
	cmd.Process.Kill()
	return cmd.Wait() != nil
}

func TestACommandThatIsKilledAfterItsReportPaysOnce(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	payee := s.Run("key new payee.key")
	for _, line := range append(slices.Repeat([]string{"transfer " + payee + " 1"}, 10), clitest.CreatePoll+"--no-wait") {
		if killedOnceReported(s, line) {
			s.Run(line)
		}
	}
	if got := s.Run("balance --json " + payee); !strings.Contains(got, `"balance":10}`) {
		t.Errorf("ten transfers of 1 leave %s", got)
	}
	if said := s.Run(clitest.CreatePoll + "--no-wait"); !strings.Contains(said, "Poll 2 ") {
		t.Errorf("the next poll is not the second: %s", said)
	}
}

func TestAPaymentThatIsInterruptedAfterItsReportStaysSaved(t *testing.T) {
	p := &Payment{path: filepath.Join(t.TempDir(), "saved"), Unlock: func() {}}
	if err := os.WriteFile(p.path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	if p.Conclude(ctx) == nil {
		t.Error("the command would exit with 0")
	}
	if _, err := os.Stat(p.path); err != nil {
		t.Errorf("the same command would pay again: %v", err)
	}
}

func TestAPaymentWithAReferenceIsNeverMadeAgain(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	payee := s.Run("key new payee.key")
	for _, reference := range []string{"may", "june", "may"} {
		if said := s.Run("transfer " + payee + " 100 --reference " + reference); strings.Contains(said, "not settled") {
			t.Error(said)
		}
	}
	if got := s.Run("balance --json " + payee); !strings.Contains(got, `"balance":200}`) {
		t.Error(got)
	}
	for range 2 {
		if said := s.Run(clitest.CreatePoll + "--reference agm"); !strings.Contains(said, "Poll 1 is open") {
			t.Error(said)
		}
	}
	s.Run("poll cancel 1")
	for range 2 {
		s.Refused(command.ExitRefused, "another --reference", clitest.CreatePoll+"--reference agm")
	}
}

func TestARerunWithAChangedFilePaysNothing(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	const members = "email\na@example.org\nb@example.org\nc@example.org\n"
	const create = "poll create --title T --option A --option B --committee 3 --no-wait --roll members.csv --reference agm"
	for _, c := range []struct{ line, refusal, finished string }{
		{create, "has paid for poll 1", "Poll 1 "},
		{"roll create members.csv --reference agm", "has paid for roll 2", "Roll 2 "},
		{"roll create members.csv", "paid for roll 3", "Roll 3 "},
	} {
		s.Write("members.csv", members)
		s.KilledOnceSent(c.line)
		s.Write("members.csv", members+"late@example.org\n")
		s.Refused(command.ExitUsage, c.refusal, c.line)
		s.Write("members.csv", members)
		if said := s.Run(c.line); !strings.Contains(said, c.finished) {
			t.Error(said)
		}
	}
	ann, bob := s.Run("key new ann.key"), s.Run("key new bob.key")
	s.Refused(command.ExitRefused, "", "transfer "+ann+" 9000000000000000000 --reference may") // which leaves the reference free
	s.Run("transfer " + ann + " 100 --reference may")
	s.Refused(command.ExitUsage, "a transfer of 100", "transfer "+ann+" 101 --reference may")
	s.Run("transfer " + bob + " 100 --reference may")
}

// A kill between the removal of a saved payment and the exit leaves just what an exit with 0 does, so the printed result is the commit.
func TestACommandThatHasPrintedItsResultPaysAgainUnlessItHasAReference(t *testing.T) {
	s := clitest.New(t)
	payee := s.Run("key new payee.key")
	for range 2 {
		s.Run("transfer " + payee + " 100")
		s.Run("transfer " + payee + " 1 --reference once")
	}
	if got := s.Run("balance --json " + payee); !strings.Contains(got, `"balance":201}`) {
		t.Error(got)
	}
}

func TestAPaymentIsNotAbandonedWhileItsProcessEnds(t *testing.T) {
	p := &Payment{dirs: []string{t.TempDir()}}
	ctx, end := command.WithEnding(t.Context())
	if err := p.lock(ctx, "saved"+paymentSuffix); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.WriteFile(p.path, nil, 0o600), p.Conclude(ctx)); err != nil {
		t.Fatal(err)
	}
	p.Unlock()
	if others, err := p.others(); err != nil || len(others) != 0 {
		t.Errorf("another command would be refused for %v", others)
	}
	end.Held.Close() // as a kill does
	if others, _ := p.others(); len(others) != 1 {
		t.Error("a killed command's payment is overlooked")
	}
}

// paidByVersion3 runs a command as version 3.0 did, which left no claim. The file of members then gains a row.
func paidByVersion3(s *clitest.Shell, line string) {
	const members = "email\na@example.org\nb@example.org\nc@example.org\n"
	s.Write("members.csv", members)
	s.Run(line)
	claims, _ := filepath.Glob(filepath.Join(s.Dir, "paid", "*"+claimSuffix))
	if len(claims) != 1 || os.Remove(claims[0]) != nil {
		s.Fatalf("the claims are %q", claims)
	}
	s.Write("members.csv", members+"late@example.org\n")
}

func TestAReferenceOfVersion3PaysForNoSecondPoll(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	const create = "poll create --kind motion --committee 3 --no-wait --roll members.csv --payments paid"
	paidByVersion3(s, create+" --title AGM --reference agm")
	s.Refused(command.ExitUsage, "poll 1 is open", create+" --title AGM --reference agm")
	s.Run(create + " --title Other --reference other")
	s.Run("poll cancel 1")
	s.Run(create + " --title AGM --reference again")
}

func TestAReferenceOfVersion3PaysForNoSecondRoll(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	const create = "roll create members.csv --payments paid --reference club"
	paidByVersion3(s, create)
	s.Refused(command.ExitUsage, "roll update 1", create)
	s.Write("choir.csv", "email\na@example.org\nx@example.org\ny@example.org\n")
	s.Says("roll create choir.csv --payments paid --reference choir", "Roll 2 has")
	registers, _ := filepath.Glob(filepath.Join(s.Dir, "roll-1-register-*.sqlite"))
	if err := os.Remove(registers[0]); err != nil {
		t.Fatal(err)
	}
	s.Refused(command.ExitUsage, "roll update 1", create)
}

// A kill between the removal of a saved payment and the exit leaves just what an exit with 0 does. The test cannot aim at
// those microseconds, so it takes a whole run for the killed one.
func TestBugAKillInAPaymentsLastInstantPaysTwice(t *testing.T) {
	if bugtest.Open(t, `it paid twice: .*"balance":200`) {
		return
	}
	s := clitest.New(t)
	payee := s.Run("key new payee.key")
	for range 2 {
		s.Run("transfer " + payee + " 100")
	}
	if got := s.Run("balance --json " + payee); !strings.Contains(got, `"balance":100}`) {
		t.Errorf("it paid twice: %s", got)
	}
}
