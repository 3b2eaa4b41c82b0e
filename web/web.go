// Package web serves the voting page and the explorer from inside the binary.
//
// Their sources are in pages and module. What is served is in built, which is
// checked in, so that "go build" needs no other step.
package web

//go:generate go run ./schema
//go:generate go run ./build

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"reflect"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

//go:embed built pages/*/index.html pages/words/*.json pages/common/icon.svg
var embedded embed.FS

// StaticPath is where [Static] must be mounted.
const StaticPath = "/static/"

// securityPolicy allows no script from elsewhere, nothing inline but the page's own style,
// and no string to become markup or script. A poll's gateways may be anywhere.
const securityPolicy = "default-src 'none'; script-src 'self'; worker-src 'self'; connect-src *; img-src data:; " +
	"base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'; trusted-types quorumglass-worker"

// Handler serves the pages of a network, given its genesis without the accounts, the
// key of the gateway that serves them, and who keeps it now. It prepares no file until one is asked for.
func Handler(briefGenesis, key []byte, keepers func() genesis.Keepers) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+StaticPath, Static())
	type prepared struct {
		keepers genesis.Keepers
		serve   http.HandlerFunc
	}
	var latest atomic.Pointer[prepared]
	vote := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		now, p := keepers(), latest.Load()
		if p == nil || !reflect.DeepEqual(p.keepers, now) {
			told := given{Genesis: string(briefGenesis), Key: hex.EncodeToString(key), Keepers: now}
			p = &prepared{now, lazily(func() *file { return page("vote", "'none'", told) })}
			latest.Store(p)
		}
		p.serve(w, r)
	})
	mux.Handle("GET /vote", vote)
	explorer := lazily(func() *file { return page("explorer", "'none'", nil) })
	for _, pattern := range []string{"/{$}", "/polls/{id}", "/results/{id}", "/operators", "/operators/{identity}", "/network"} {
		mux.Handle("GET "+pattern, explorer)
	}
	for _, pattern := range []string{"/polls/{id}/{$}", "/results/{id}/{$}", "/operators/{$}", "/network/{$}"} {
		mux.HandleFunc("GET "+pattern, func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, strings.TrimSuffix(r.URL.EscapedPath(), "/"), http.StatusMovedPermanently)
		})
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && manglesVote.MatchString(r.URL.Path) {
			vote(w, r)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

// manglesVote matches a voting link to which a mail filter or an app has added a slash, or whose "#" it has
// escaped. The path then holds the pass, so it must never be logged, nor redirected: proxies log headers.
var manglesVote = regexp.MustCompile(`^/vote(/$|/?(#|%(25)*23))`)

// Console serves the page of the organiser's console, whose site must also serve [Static].
func Console() http.Handler {
	return lazily(func() *file {
		f := page("console", "'none'", nil)
		policy := f.header.Get("Content-Security-Policy")
		f.header.Set("Content-Security-Policy", strings.Replace(policy, "connect-src *", "connect-src 'self'; frame-src 'self'", 1))
		return f
	})
}

// ServePreview serves the voting page for a poll that is only a draft, whose questions must be
// valid. It casts nothing, and may be framed by its own site, which must also serve [Static].
func ServePreview(w http.ResponseWriter, r *http.Request, spec *api.JobSpec, details *api.Details) {
	encoded, specErr := api.ToJSON(spec, "")
	described, detailsErr := api.ToJSON(details, "")
	if err := errors.Join(specErr, detailsErr); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	page("vote", "'self'", map[string]json.RawMessage{"preview": encoded, "details": described}).ServeHTTP(w, r)
}

// Static serves the pages' scripts and words. Their folder is named by the hash of
// them all, so they may be cached for good, and can name each other plainly.
func Static() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { static().ServeHTTP(w, r) })
}

type staticFiles struct {
	*http.ServeMux
	folder string
	names  []string
}

var static = sync.OnceValue(func() staticFiles {
	scripts, _ := fs.Glob(embedded, "built/*.js") // the patterns are valid
	words, _ := fs.Glob(embedded, "pages/words/*.json")
	names := append(scripts, words...)
	hash := sha256.New()
	for _, name := range names {
		fmt.Fprintf(hash, "%s %x\n", name, sha256.Sum256(read(name)))
	}
	files := staticFiles{http.NewServeMux(), fmt.Sprintf("%s%x/", StaticPath, hash.Sum(nil)[:8]), names}
	for _, name := range names {
		files.Handle(files.folder+path.Base(name), lazily(func() *file {
			return newFile(read(name), path.Ext(name), "public, max-age=31536000, immutable", securityPolicy)
		}))
	}
	return files
})

// page puts a page's style, icon and given data into its HTML, since each request costs a slow phone seconds.
func page(name, framers string, given any) *file {
	style := read("built/" + name + ".css")
	styleHash := sha256.Sum256(style)
	data, err := json.Marshal(given) // which escapes "<"
	if err != nil {
		panic(err) // it is only ever text and JSON
	}
	html := strings.NewReplacer(
		"{static}", static().folder,
		"{icon}", "data:image/svg+xml;base64,"+base64.StdEncoding.EncodeToString(read("pages/common/icon.svg")),
		"{style}", string(style),
		"{given}", string(data),
	).Replace(string(read("pages/" + name + "/index.html")))
	policy := fmt.Sprintf("%s; style-src 'sha256-%s'; frame-ancestors %s", securityPolicy, base64.StdEncoding.EncodeToString(styleHash[:]), framers)
	// Asking each time means that an upgrade takes effect at once.
	return newFile([]byte(html), ".html", "no-cache", policy)
}

func read(name string) []byte {
	data, err := embedded.ReadFile(name)
	if err != nil {
		panic(err) // a test reads every one
	}
	return data
}

func lazily(prepare func() *file) http.HandlerFunc {
	once := sync.OnceValue(prepare)
	return func(w http.ResponseWriter, r *http.Request) { once().ServeHTTP(w, r) }
}
