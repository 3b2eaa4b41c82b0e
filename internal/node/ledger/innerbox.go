package ledger

import (
	"net/http"
	"strings"

	"github.com/quorumglass/quorumglass/api/apiconnect"
)

// withBox shares the replica's port with a ballot box, which has its own limits on all but connections.
func (n *node) withBox(own, box http.Handler) http.Handler {
	if box == nil {
		return own
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/"+apiconnect.BoxServiceName+"/") && !strings.HasPrefix(r.URL.Path, "/"+apiconnect.HandInServiceName+"/") {
			own.ServeHTTP(w, r)
			return
		}
		n.limits.identify(r) // which keeps a known caller's connection
		box.ServeHTTP(w, r)
	})
}
