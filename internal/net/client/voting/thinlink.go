package voting

import (
	"io"
	"net/http"
)

// frontSize is more than any ballot's header, and fits one packet.
const frontSize = 1 << 10

// frontFirst writes the start of each body apart from the rest. A gateway knows whose an upload is by its
// first bytes, and over TLS or HTTP/2 it would get none of them until 16 KiB had come.
type frontFirst struct{ client *http.Client }

func (f frontFirst) Do(request *http.Request) (*http.Response, error) {
	request.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(io.LimitReader(request.Body, frontSize), request.Body), request.Body}
	return f.client.Do(request)
}
