package pollcmd

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/lab/callbacktest"
)

func TestAPollsFileNamesItsCallback(t *testing.T) {
	s := newClubShell(t)
	calls := make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		calls <- r.URL.Path + string(body)
	}))
	defer server.Close()
	s.Write("club.csv", club(0, 10))
	s.Run("roll create club.csv")
	for i, voters := range []string{"roll-id: 1", "voters: 10", "voters: 0\nspare: 20"} {
		poll := 2 + i
		s.Write("poll.yaml", fmt.Sprintf("%s\ncallback: %s/%d\nquestions: [{text: Adopt, kind: motion}]", voters, server.URL, poll))
		s.Refused(command.ExitUsage, "http", "poll create poll.yaml --callback nowhere")
		s.Run("poll create poll.yaml")
		s.Run(fmt.Sprint("poll cancel ", poll))
		s.Run(fmt.Sprint("poll notify --callback-secret ", callbacktest.Secret, " ", poll))
		if call := <-calls; !strings.HasPrefix(call, fmt.Sprintf("/%d{", poll)) || !strings.Contains(call, fmt.Sprintf(`"poll":%d`, poll)) {
			t.Errorf("poll %d's call is %s", poll, call)
		}
	}
}
