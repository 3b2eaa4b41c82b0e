// Package web serves the voting page, the explorer, and the JavaScript module
// that both are built on, from inside the binary.
//
// The pages and the module are served as they are written. The one thing to
// build is the module's WebAssembly: "make build" does so with ./build.
package web

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"embed"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
)

//go:embed pages module/*.js module/*.d.ts built/*
var embedded embed.FS

const packedEngine = "built/engine.wasm.gz"

// securityPolicy allows nothing from elsewhere, nothing inline, and no string
// to become markup or script.
const securityPolicy = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; worker-src 'self'; " +
	"connect-src 'self'; style-src 'self'; font-src 'self'; img-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types quorumglass-worker"

const notBuilt = `This gateway was built without its web pages. Build it with "make build", which compiles their WebAssembly first.`

// contentTypes does not depend on the machine's own table, as package mime would.
var contentTypes = map[string]string{
	".css":   "text/css; charset=utf-8",
	".html":  "text/html; charset=utf-8",
	".js":    "text/javascript; charset=utf-8",
	".svg":   "image/svg+xml",
	".ts":    "text/plain; charset=utf-8",
	".txt":   "text/plain; charset=utf-8",
	".wasm":  "application/wasm",
	".woff2": "font/woff2",
}

// Handler serves the pages. It reads no file until that file is asked for.
func Handler() http.Handler { return newHandler(embedded) }

func newHandler(files fs.FS) http.Handler {
	if _, err := fs.Stat(files, packedEngine); err != nil {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, notBuilt, http.StatusNotImplemented)
		})
	}
	mux := http.NewServeMux()
	for _, folder := range []string{"pages", "module"} {
		fs.WalkDir(files, folder, func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && path.Ext(name) != ".html" {
				mux.Handle("GET /"+name, serveFile(files, name))
			}
			return err
		})
	}
	mux.Handle("GET /module/engine.wasm", serveFile(files, packedEngine))
	mux.Handle("GET /vote", serveFile(files, "pages/vote/index.html"))
	explorer := serveFile(files, "pages/explorer/index.html")
	for _, pattern := range []string{"/{$}", "/polls/{id}", "/operators", "/operators/{identity}", "/network"} {
		mux.Handle("GET "+pattern, explorer)
	}
	return mux
}

// A packedFile is a file in gzip, which is how nearly every client takes it.
type packedFile struct {
	data []byte
	tag  string
}

func pack(files fs.FS, name string) (packedFile, error) {
	data, err := fs.ReadFile(files, name)
	if path.Ext(name) != ".gz" {
		var packed bytes.Buffer
		writer := gzip.NewWriter(&packed)
		writer.Write(data) // a buffer cannot fail
		writer.Close()
		data = packed.Bytes()
	}
	return packedFile{data, fmt.Sprintf(`W/"%x"`, sha256.Sum256(data))}, err
}

func serveFile(files fs.FS, name string) http.HandlerFunc {
	load := sync.OnceValues(func() (packedFile, error) { return pack(files, name) })
	return func(w http.ResponseWriter, r *http.Request) {
		file, err := load()
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		header := w.Header()
		header.Set("Content-Type", contentTypes[path.Ext(strings.TrimSuffix(name, ".gz"))])
		header.Set("Content-Security-Policy", securityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		// Asking each time costs a round trip, and means that an upgrade takes effect at once.
		header.Set("Cache-Control", "no-cache")
		header.Set("ETag", file.tag)
		header.Set("Vary", "Accept-Encoding")
		file.send(w, r)
	}
}

// send ignores errors in writing: they mean that the client has gone.
func (f packedFile) send(w http.ResponseWriter, r *http.Request) {
	switch {
	case strings.Contains(r.Header.Get("If-None-Match"), f.tag):
		w.WriteHeader(http.StatusNotModified)
	case strings.Contains(r.Header.Get("Accept-Encoding"), "gzip"):
		w.Header().Set("Content-Encoding", "gzip")
		w.Header().Set("Content-Length", strconv.Itoa(len(f.data)))
		w.Write(f.data)
	default:
		if plain, err := gzip.NewReader(bytes.NewReader(f.data)); err == nil {
			io.Copy(w, plain)
		}
	}
}
