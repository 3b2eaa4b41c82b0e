package pollcmd

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/console"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/organiser/vault"
)

// The result is saved as the console saves it, and read as a browser reads it: a number in JSON becomes a float.
func TestTheConsolesPageGetsALargeTotalToTheLastDigit(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	spec := &api.JobSpec{Questions: []*api.Question{{Kind: api.Question_KIND_BORDA, Options: []string{"a", "b"}}}}
	forms, err := renderResult(&observing.Result{
		Job:       &api.Job{Requested: &api.Requested{Spec: spec}},
		Questions: []observing.QuestionResult{{Totals: []int64{287104476244868865, 7}, Places: []int{1, 2}}},
	})
	check(err)
	path := filepath.Join(t.TempDir(), "console.sqlite")
	config := organiser.Config{Path: path, Keys: vault.Keeper{Store: new(vault.Memory)}.Key}
	desk, err := organiser.Open(config)
	check(err)
	id, err := desk.NewDraft(plan.Poll{})
	check(errors.Join(err, desk.Close()))
	db, err := store.Open(path, config.Keys)
	check(err)
	check(errors.Join(db.Files.PutResult(id, "json", forms["json"]), db.Close()))

	desk, err = organiser.Open(config)
	check(err)
	defer desk.Close()
	c, err := console.Listen(desk, 0, nil)
	check(err)
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- c.Serve(ctx) }()
	defer func() { stop(); check(<-served) }()

	site, token, _ := strings.Cut(c.URL(), "#token=")
	request, err := http.NewRequestWithContext(ctx, "GET", site+"api/polls/"+id+"/result", nil)
	check(err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	check(err)
	defer response.Body.Close()
	var shown struct {
		Questions []struct{ Options []struct{ Total any } }
	}
	check(json.NewDecoder(response.Body).Decode(&shown))
	if got := shown.Questions[0].Options; got[0].Total != "287104476244868865" || got[1].Total != 7.0 {
		t.Errorf("the page has the totals %v", got)
	}
}
