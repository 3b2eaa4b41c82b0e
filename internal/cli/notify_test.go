package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/callbacktest"
)

func TestAPollsFileNamesItsCallback(t *testing.T) {
	s := newThirdEditionShell(t)
	calls := make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		calls <- r.URL.Path + string(body)
	}))
	defer server.Close()
	s.write("club.csv", club(0, 10))
	s.run("roll create club.csv")
	for i, voters := range []string{"roll-id: 1", "voters: 10", "voters: 0\nspare: 20"} {
		poll := 2 + i
		s.write("poll.yaml", fmt.Sprintf("%s\ncallback: %s/%d\nquestions: [{text: Adopt, kind: motion}]", voters, server.URL, poll))
		s.refused(exitUsage, "http", "poll create poll.yaml --callback nowhere")
		s.run("poll create poll.yaml")
		s.run(fmt.Sprint("poll cancel ", poll))
		s.run(fmt.Sprint("poll notify --callback-secret ", callbacktest.Secret, " ", poll))
		if call := <-calls; !strings.HasPrefix(call, fmt.Sprintf("/%d{", poll)) || !strings.Contains(call, fmt.Sprintf(`"poll":%d`, poll)) {
			t.Errorf("poll %d's call is %s", poll, call)
		}
	}
}
