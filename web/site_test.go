package web

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestCheckSite(t *testing.T) {
	brief, scripts := []byte(`{"name":"ours"}`), strings.TrimPrefix(static().folder, "/")
	keepers := genesis.Keepers{Names: []string{"A <b>"}}
	named := func() genesis.Keepers { return keepers }
	serving := func(name, old, changed string) http.Handler {
		files := fstest.MapFS{}
		for path, data := range Site(brief, []string{"https://gateway.example"}, keepers) {
			if path == name {
				data = []byte(strings.Replace(string(data), old, changed, 1))
			}
			files["ballots/"+path] = &fstest.MapFile{Data: data}
		}
		return http.FileServerFS(files)
	}
	sound := serving("", "", "")
	for name, c := range map[string]struct {
		site    http.Handler
		folder  string
		differs bool
	}{
		"a gateway":                        {Handler(brief, []byte{1}, named), "", false},
		"a gateway with no names":          {Handler(brief, []byte{1}, nobody), "", true},
		"a site that passes for a gateway": {Handler(brief, []byte{1}, named), "", true},
		"another gateway":                  {serving("vote/index.html", "gateway.example", "stranger.example"), "/ballots", true},
		"another keeper":                   {serving("vote/index.html", `"names":["A`, `"names":["B`), "/ballots", true},
		"a static site":                    {sound, "/ballots/", false},
		"another network":                  {Handler([]byte(`{"name":"theirs"}`), []byte{1}, named), "", true},
		"no page":                          {sound, "/other", true},
		"an added script":                  {serving("vote/index.html", "<body>", "<body><script src=x.js></script>"), "/ballots", true},
		"more given":                       {serving("vote/index.html", `{"gateways"`, `{"preview":{},"gateways"`), "/ballots", true},
		"a changed worker":                 {serving(scripts+"worker.js", "", "leak();"), "/ballots", true},
		"changed sentences":                {serving(scripts+"fr.json", "", " "), "/ballots", true},
		"a script that is sent for elsewhere": {http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "vote.js") && r.URL.RawQuery == "" {
				http.Redirect(w, r, r.URL.Path+"?again", http.StatusFound)
				return
			}
			sound.ServeHTTP(w, r)
		}), "/ballots", true},
	} {
		server := httptest.NewServer(c.site)
		listed := []string{"https://gateway.example"}
		if c.folder == "" && name != "a site that passes for a gateway" {
			listed = append(listed, server.URL)
		}
		files, err := CheckSite(t.Context(), server.Client().Transport, server.URL+c.folder, brief, listed, keepers)
		if server.Close(); errors.Is(err, ErrDiffers) != c.differs || (!c.differs && (err != nil || files < 3)) {
			t.Errorf("%s: %d files, %v", name, files, err)
		}
	}
}

func nobody() genesis.Keepers { return genesis.Keepers{} }

func TestAGatewaysPageFollowsTheNames(t *testing.T) {
	var now genesis.Keepers
	handler := Handler([]byte("{}"), nil, func() genesis.Keepers { return now })
	for _, name := range []string{"North Dairy", "East Farm"} {
		if now.Names = []string{name}; !strings.Contains(get(handler, "/vote", nil).Body.String(), name) {
			t.Errorf("the page does not name %s", name)
		}
	}
	if now.Alone = true; !strings.Contains(get(handler, "/vote", nil).Body.String(), `"founded_alone":true`) {
		t.Error("the page follows only the names")
	}
}
