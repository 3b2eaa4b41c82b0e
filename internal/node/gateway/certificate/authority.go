package certificate

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"

	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// A folder is the library's, made to outlast a power cut.
type folder struct{ autocert.DirCache }

func (f folder) Put(_ context.Context, name string, data []byte) error {
	return durable.WriteFile(filepath.Join(string(f.DirCache), filepath.Base(name)), data, 0o600)
}

// binding returns nil if there is none.
func (c Config) binding() (*acme.ExternalAccountBinding, error) {
	if c.BindingID == "" {
		return nil, nil
	}
	text, err := os.ReadFile(c.BindingKeyFile)
	if err != nil { // which would print a key that was given in place of its file
		return nil, fmt.Errorf("acme-eab-key must name a file that has the key: %w", errors.Unwrap(err))
	}
	key, err := base64.RawURLEncoding.DecodeString(strings.TrimRight(strings.TrimSpace(string(text)), "="))
	if err != nil || len(key) == 0 {
		return nil, fmt.Errorf("acme-eab-key: %s must have only the HMAC key that the authority gave, in base64url", c.BindingKeyFile)
	}
	return &acme.ExternalAccountBinding{KID: c.BindingID, Key: key}, nil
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
