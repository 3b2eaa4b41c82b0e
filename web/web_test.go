package web

import (
	"bytes"
	"compress/gzip"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"
	"testing/fstest"
)

func builtFiles(t *testing.T) fs.FS {
	engine, err := pack(fstest.MapFS{"engine": {Data: []byte("wasm")}}, "engine")
	if err != nil {
		t.Fatal(err)
	}
	return fstest.MapFS{
		packedEngine:            {Data: engine.data},
		"pages/vote/index.html": {Data: []byte("page")},
		"pages/vote/main.js":    {Data: []byte("script")},
	}
}

func get(handler http.Handler, target string, header http.Header) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, target, nil), httptest.NewRecorder()
	request.Header = header
	handler.ServeHTTP(response, request)
	return response
}

func TestEncodingsAndRevalidation(t *testing.T) {
	handler := newHandler(builtFiles(t))
	for target, want := range map[string]string{"/vote": "page", "/pages/vote/main.js": "script", "/module/engine.wasm": "wasm"} {
		plain := get(handler, target, nil)
		if plain.Body.String() != want || plain.Header().Get("Content-Security-Policy") != securityPolicy {
			t.Errorf("%s: got %q with %v", target, plain.Body, plain.Header())
		}
		packed := get(handler, target, http.Header{"Accept-Encoding": {"gzip, br"}})
		reader, err := gzip.NewReader(packed.Body)
		if err != nil {
			t.Fatalf("%s: %v", target, err)
		}
		if got, _ := io.ReadAll(reader); !bytes.Equal(got, []byte(want)) {
			t.Errorf("%s: got %q in gzip", target, got)
		}
		if again := get(handler, target, http.Header{"If-None-Match": {plain.Header().Get("ETag")}}); again.Code != http.StatusNotModified {
			t.Errorf("%s: asking again gave status %d", target, again.Code)
		}
	}
	for _, target := range []string{"/pages/", "/built/engine.wasm.gz", "/polls/1/2"} {
		if response := get(handler, target, nil); response.Code != http.StatusNotFound {
			t.Errorf("%s: got status %d", target, response.Code)
		}
	}
}

func TestUnbuiltSaysWhatToDo(t *testing.T) {
	response := get(newHandler(fstest.MapFS{}), "/vote", nil)
	if response.Code != http.StatusNotImplemented || !strings.Contains(response.Body.String(), "make build") {
		t.Errorf("got status %d and %q", response.Code, response.Body)
	}
}

func TestEveryFileHasAContentType(t *testing.T) {
	fs.WalkDir(embedded, ".", func(name string, entry fs.DirEntry, err error) error {
		if !entry.IsDir() && path.Dir(name) != "built" && contentTypes[path.Ext(name)] == "" {
			t.Errorf("%s has no content type", name)
		}
		return err
	})
}
