package web

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip" // which packs the voting page 700 bytes tighter than the standard one
)

// contentTypes does not depend on the machine's own table, as package mime would.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".json": "application/json",
}

// A file is an answer that is ready to send.
type file struct {
	header        http.Header
	plain, packed []byte
}

func newFile(data []byte, extension, caching, policy string) *file {
	var packed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&packed, gzip.BestCompression) // the level is valid
	writer.Write(data)                                              // a buffer cannot fail
	writer.Close()
	return &file{plain: data, packed: packed.Bytes(), header: http.Header{
		"Content-Type":               {contentTypes[extension]},
		"Content-Security-Policy":    {policy},
		"X-Content-Type-Options":     {"nosniff"},
		"Referrer-Policy":            {"no-referrer"},
		"Cross-Origin-Opener-Policy": {"same-origin"},
		"Cache-Control":              {caching},
		"Etag":                       {fmt.Sprintf(`W/"%.8x"`, sha256.Sum256(data))},
		"Vary":                       {"Accept-Encoding"},
	}}
}

// ServeHTTP ignores errors in writing: they mean that the client has gone.
func (f *file) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	maps.Copy(w.Header(), f.header.Clone())
	if strings.Contains(r.Header.Get("If-None-Match"), f.header.Get("Etag")) {
		w.WriteHeader(http.StatusNotModified)
		return
	}
	body := f.plain
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		w.Header().Set("Content-Encoding", "gzip")
		body = f.packed
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.Write(body)
}
