package gateway

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

func TestARollsPollsAreNoOneReplicasWord(t *testing.T) {
	const sinceMs = 1000
	whole := &api.ListJobsResponse{Jobs: []*api.Job{{Id: 3}, {Id: 2}}, CompleteSinceMs: sinceMs}
	hiding := &api.ListJobsResponse{Jobs: []*api.Job{{Id: 3}}, CompleteSinceMs: sinceMs}
	ofVersion31 := &api.ListJobsResponse{Jobs: []*api.Job{{Id: 9}}, Next: 9}
	for name, c := range map[string]struct {
		lists []*api.ListJobsResponse // nil for a replica that is down
		want  *api.ListJobsResponse   // nil for a refusal
	}{
		"one hides a poll":          {[]*api.ListJobsResponse{hiding, whole, whole}, whole},
		"and another is down":       {[]*api.ListJobsResponse{hiding, whole, nil}, nil},
		"one runs 3.1":              {[]*api.ListJobsResponse{ofVersion31, whole, whole}, whole},
		"two run 3.1":               {[]*api.ListJobsResponse{ofVersion31, ofVersion31, whole}, new(api.ListJobsResponse)},
		"one runs 3.1, one is down": {[]*api.ListJobsResponse{ofVersion31, whole, nil}, new(api.ListJobsResponse)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var replicas []http.Handler
			for _, list := range c.lists {
				replicas = append(replicas, connect.NewUnaryHandlerSimple(apiconnect.LedgerServiceListJobsProcedure,
					func(context.Context, *api.ListJobsRequest) (*api.ListJobsResponse, error) { return list, nil }))
				if list == nil {
					replicas[len(replicas)-1] = refusing(api.Reason_REASON_UNAVAILABLE)
				}
			}
			public := apiconnect.NewLedgerServiceClient(http.DefaultClient, publicURL(t, standIns(t, 2, replicas...)), rpc.ClientOptions())
			got, err := public.ListJobs(t.Context(), &api.ListJobsRequest{Roll: 1, UnsealedSinceMs: sinceMs})
			if !proto.Equal(got, c.want) {
				t.Errorf("the list is %v, and the error %v", got, err)
			}
		})
	}
}
