package web

import (
	"compress/gzip"
	"encoding/json"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

func get(handler http.Handler, target string, header http.Header) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, target, nil), httptest.NewRecorder()
	request.Header = header
	handler.ServeHTTP(response, request)
	return response
}

func TestEncodingsAndCaching(t *testing.T) {
	handler, folder := Handler([]byte("{}"), nil, nobody), static().folder
	for target, caching := range map[string]string{
		"/vote": "no-cache", "/": "no-cache", folder + "vote.js": "immutable", folder + "worker.js": "immutable", folder + "ar.json": "immutable",
	} {
		plain := get(handler, target, nil)
		header := plain.Header()
		if !strings.Contains(header.Get("Cache-Control"), caching) || !strings.HasPrefix(header.Get("Content-Security-Policy"), securityPolicy) || header.Get("Content-Type") == "" {
			t.Errorf("%s: got %v", target, header)
		}
		reader, err := gzip.NewReader(get(handler, target, http.Header{"Accept-Encoding": {"gzip, br"}}).Body)
		if err != nil {
			t.Fatalf("%s: %v", target, err)
		}
		if got, _ := io.ReadAll(reader); string(got) != plain.Body.String() {
			t.Errorf("%s is another file in gzip", target)
		}
		if again := get(handler, target, http.Header{"If-None-Match": {header.Get("ETag")}}); again.Code != http.StatusNotModified {
			t.Errorf("%s: asking again gave status %d", target, again.Code)
		}
	}
	// Another build's name must not be cached with this build's file.
	for _, target := range []string{folder, StaticPath + "0123456789abcdef/vote.js", "/built/vote.js", "/polls/1/2"} {
		if response := get(handler, target, nil); response.Code != http.StatusNotFound {
			t.Errorf("%s: got status %d", target, response.Code)
		}
	}
}

func TestMangledAddresses(t *testing.T) {
	handler := Handler([]byte("{}"), nil, nobody)
	page := get(handler, "/vote", nil).Body.String()
	for _, target := range []string{"/vote/", "/vote%23qg3secret", "/vote/%23qg3secret&name=A%2FB", "/vote%2523qg3secret"} {
		if response := get(handler, target, nil); response.Body.String() != page || response.Header().Get("Location") != "" {
			t.Errorf("%s: got status %d, and not the voting page", target, response.Code)
		}
	}
	if to := get(handler, "/results/1/", nil).Header().Get("Location"); to != "/results/1" {
		t.Errorf("a result's address with a slash leads to %q", to)
	}
}

func TestGivenDataCannotBecomeMarkup(t *testing.T) {
	const markup = "</script><img>"
	preview := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ServePreview(w, r, &api.JobSpec{Title: markup}, &api.Details{Options: []*api.Details_Option{{Description: markup}}})
	})
	for _, handler := range []http.Handler{Handler([]byte(markup), nil, nobody), preview} {
		if body := get(handler, "/vote", nil).Body.String(); strings.Contains(body, "<img>") || !strings.Contains(body, `\u003cimg`) {
			t.Errorf("got %s", body)
		}
	}
}

func TestEveryLanguageSaysEverything(t *testing.T) {
	wordsIn := func(name string) (words map[string]string) {
		if err := json.Unmarshal(read(name), &words); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		return words
	}
	blanks := func(sentence string) []string {
		return slices.Sorted(slices.Values(regexp.MustCompile(`\{\w*\}`).FindAllString(sentence, -1)))
	}
	english := wordsIn("pages/words/en.json")
	names, _ := fs.Glob(embedded, "pages/words/*.json")
	for _, name := range names {
		same := func(a, b string) bool { return slices.Equal(blanks(a), blanks(b)) }
		words := wordsIn(name)
		if maps.EqualFunc(words, english, same) {
			continue
		}
		t.Errorf("%s has %d sentences, and English %d", path.Base(name), len(words), len(english))
		for key, original := range english {
			if _, ok := words[key]; !ok || !same(words[key], original) {
				t.Errorf("%s lacks %q, with %v in it", path.Base(name), key, blanks(original))
			}
		}
	}
}
