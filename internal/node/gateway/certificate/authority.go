package certificate

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/crypto/acme/autocert"

	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// A folder is the library's, made to outlast a power cut.
type folder struct{ autocert.DirCache }

func (f folder) Put(_ context.Context, name string, data []byte) error {
	return durable.WriteFile(filepath.Join(string(f.DirCache), filepath.Base(name)), data, 0o600)
}

// maxRefusal bounds what is read of one of the authority's refusals.
const maxRefusal = 4 << 10

// refusals keeps the last failure of a call to the authority, since the library drops those of a renewal.
type refusals struct {
	http.RoundTripper
	last atomic.Pointer[error]
}

func (r *refusals) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := r.RoundTripper.RoundTrip(request)
	if err != nil {
		r.last.Store(&err)
		return nil, err
	}
	if response.StatusCode >= http.StatusBadRequest {
		defer response.Body.Close()
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusal)) // the status is enough to fail by
		response.Body = io.NopCloser(bytes.NewReader(reason))
		if !bytes.Contains(reason, []byte("badNonce")) { // which is routine, and tried again at once
			r.last.Store(new(fmt.Errorf("%s: %s", response.Status, reason)))
		}
	}
	return response, nil
}
