package gateway

import (
	"crypto/ed25519"
	"time"

	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
)

const (
	maxOperators = 16384
	operatorIdle = 10 * time.Minute
)

// operators shares one connection to each operator among all of its jobs.
type operators struct {
	dialer  transport.Dialer
	clients *recent[[2]string, apiconnect.MemberServiceClient]
}

func newOperators(dialer transport.Dialer) *operators {
	return &operators{dialer, newRecent[[2]string, apiconnect.MemberServiceClient](maxOperators, operatorIdle)}
}

func (o *operators) client(identity ed25519.PublicKey, address string) apiconnect.MemberServiceClient {
	return o.clients.ensure([2]string{string(identity), address}, func() apiconnect.MemberServiceClient {
		return apiconnect.NewMemberServiceClient(rpc.Attaching{Client: o.dialer.Client(identity)}, "https://"+address, rpc.ClientOptions())
	})
}
