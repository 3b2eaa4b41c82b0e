package gateway

import (
	"context"
	"crypto/ed25519"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/stream"
	"github.com/quorumglass/quorumglass/internal/node/gateway/members"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// serveMembers takes operators' streams until the gateway stops.
func (g *gateway) serveMembers(config Config, changed func(operator ed25519.PublicKey, connected bool)) {
	network, address := records.Gateways(g.genesis.Gateways, nil), config.Advertise
	if i := records.GatewayIndex(network, keyfile.Public(config.Identity)); i >= 0 {
		address = network[i].Address
	}
	known := func(ctx context.Context, key ed25519.PublicKey) (bool, error) {
		if records.GatewayIndex(g.reader.Network(), key) >= 0 {
			return true, nil
		}
		ask := func(ctx context.Context) (*api.GetOperatorResponse, error) {
			return g.relayed.GetOperator(ctx, &api.GetOperatorRequest{Identity: key})
		}
		left := func(response *api.GetOperatorResponse) bool { return response.GetOperator().GetLeft() }
		response, err := ledgerclient.Agreed(ctx, g.relayed, ask, left)
		if api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND {
			return false, nil
		}
		return err == nil && !left(response), err
	}
	g.members = members.New(members.Config{
		Identity: config.Identity, Address: address, Known: known, Changed: changed,
		Strangers: g.limits.dialling, Members: g.limits.members,
	})
	dialer := stream.NewDialer(config.Identity, config.Proxy, g.genesis.AllowPrivate)
	dialer.Network = config.Network
	g.reader = members.NewReader(g.members, agreedLedger{g}, network, dialer, stream.Handlers{stream.NameVoters: g.nameForFellow})
	promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quorumglass_gateway_streams", Help: "Streams that operators and other gateways have open to this one.",
	}, func() float64 { return float64(g.members.Len()) })

	go g.members.Serve(g.ctx, config.Members, g.reader.Handlers())
	go g.reader.Run(g.ctx)
	go g.followSettings()
}

// agreedLedger tells a reader only what Q replicas say. One alone could deny a batch, or
// name the wrong keepers, and so fail every audit and repair at the gateways that ask it.
type agreedLedger struct{ *gateway }

func (l agreedLedger) GetJob(ctx context.Context, request *api.GetJobRequest) (*api.GetJobResponse, error) {
	return passAgreed(ctx, l.gateway, l.relayed.GetJob, request, func(r *api.GetJobResponse) string {
		job := &api.Job{Id: r.Job.GetId(), Requested: r.Job.GetRequested(), Drawn: r.Job.GetDrawn(), Keyed: r.Job.GetKeyed()}
		return keyOf(&api.GetJobResponse{Job: job, Keepers: r.Keepers})
	})
}

func (l agreedLedger) ListBatches(ctx context.Context, request *api.ListBatchesRequest) (*api.ListBatchesResponse, error) {
	return passAgreed(ctx, l.gateway, l.relayed.ListBatches, request, func(r *api.ListBatchesResponse) string {
		return keyOf(&api.ListBatchesResponse{Batches: r.Batches})
	})
}

// GetBallots implements GatewayService.
func (g *gateway) GetBallots(ctx context.Context, request *api.GetBallotsRequest) (*api.GetBallotsResponse, error) {
	if g.path != nil && len(request.Rows) == 0 {
		ballots, err := g.path.Batch(ctx, request.Job, request.Batch)
		return &api.GetBallotsResponse{Ballots: ballots}, err
	}
	if g.path != nil {
		ballots, err := g.path.Ballots(ctx, request.Job, request.Rows)
		return &api.GetBallotsResponse{Ballots: ballots}, err
	}
	ballots, err := g.reader.Ballots(ctx, request.Job, request.Batch)
	if err != nil {
		return nil, err
	}
	return &api.GetBallotsResponse{Ballots: ballots}, nil
}

// GetGenesis implements GatewayService.
func (g *gateway) GetGenesis(_ context.Context, request *api.GetGenesisRequest) (*api.GetGenesisResponse, error) {
	if request.Brief {
		return &api.GetGenesisResponse{Genesis: string(g.genesis.Brief())}, nil
	}
	return &api.GetGenesisResponse{Genesis: string(g.genesis.Marshal())}, nil
}
