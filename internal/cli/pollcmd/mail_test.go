package pollcmd

import (
	"bufio"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/lab/mailtest"
)

// startUntil starts a command, and returns the first of its notes that has some words.
func startUntil(s *clitest.Shell, cmd *exec.Cmd, words string) string {
	s.Helper()
	notes, _ := cmd.StderrPipe()
	if err := cmd.Start(); err != nil {
		s.Fatal(err)
	}
	var said []string
	for lines := bufio.NewScanner(notes); lines.Scan(); said = append(said, lines.Text()) {
		if strings.Contains(lines.Text(), words) {
			return strings.TrimSpace(lines.Text())
		}
	}
	s.Fatalf("%s ended with %v, and said %q", cmd, cmd.Wait(), said)
	return ""
}

// killAt kills a command once it has said some words.
func killAt(s *clitest.Shell, line, words string) {
	s.Helper()
	cmd := s.Command(s.Context(), line)
	startUntil(s, cmd, words)
	cmd.Process.Kill()
	cmd.Wait()
}

func TestInvitingByOAuthThroughThrottling(t *testing.T) {
	t.Parallel()
	provider, s := mailtest.Start(t), clitest.New(t)
	at := provider.Server
	flags := fmt.Sprintf(" --smtp-user %s --smtp-oauth other --smtp-client-id desk --smtp-auth-url %s --smtp-token-url %s", at.User, at.OAuth.AuthURL, at.OAuth.TokenURL)
	if said := s.Run(clitest.CreatePoll + " --per-day 1 --closes 3h --quote"); !strings.Contains(said, "after the poll has closed") {
		t.Errorf("there is no warning: %s", said)
	}
	s.Run(clitest.CreatePoll)

	var token strings.Builder
	ask := s.Command(t.Context(), "poll mail-token"+flags)
	ask.Stdout = &token
	if _, err := http.Get(startUntil(s, ask, "http://")); err != nil || ask.Wait() != nil {
		t.Fatalf("%v, %v", err, ask.ProcessState)
	}
	s.Env = append(s.Env, "QUORUMGLASS_SMTP_REFRESH_TOKEN="+strings.TrimSpace(token.String()))

	line := fmt.Sprintf("poll invite 1 --smtp-host %s --smtp-port %d%s", at.Host, at.Port, flags)
	if killAt(s, line+" --per-day 1", "1 messages a day is used up"); len(provider.Taken()) != 1 {
		t.Errorf("%d messages went", len(provider.Taken()))
	}
	relent := provider.Throttle("mail")
	invite := s.Command(t.Context(), line)
	startUntil(s, invite, "slow down")
	relent()
	if err := invite.Wait(); err != nil || len(provider.Taken()) != 3 {
		t.Errorf("%d of 3 messages went: %v", len(provider.Taken()), err)
	}
}
