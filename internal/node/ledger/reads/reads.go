// Package reads answers the LedgerService's questions, and streams the log to its followers. It changes nothing, and
// knows of consensus only how to catch up. What it keeps in memory can all be made again.
package reads

import (
	"context"
	"crypto/ed25519"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/verify"
	"github.com/quorumglass/quorumglass/internal/node/ledger/shards"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/cache"
)

// A Replica is what reading needs of the running one.
type Replica interface {
	// Barrier makes the reads that follow it linearizable.
	Barrier(context.Context) error
	// Unfit returns a refusal if the replica must answer no client.
	Unfit() error
	// HandsOver reports whether it is sound, but has applied the charter of the next era, and so is unfit.
	HandsOver() bool
	// Now is its estimate of ledger time.
	Now() time.Time
	// SignInForce gives its word that the settings of a number are the latest.
	SignInForce(number uint64, challenge []byte) *api.Refusal_Signature
	// SignPolls gives its word that a list of a roll's polls is whole.
	SignPolls(*api.ListJobsRequest, *api.ListJobsResponse) *api.ListJobsResponse_Word
}

// A Service is safe for concurrent use. Its methods that are named like procedures are those procedures.
type Service struct {
	replica  Replica
	state    *state.State
	prover   *Prover
	blobs    *Blobs
	verifier *verify.Verifier
	shards   *shards.Link

	logRuns   *cache.Cache[[2]uint64, encodedRun]
	turnTrees *cache.Cache[uint64, *intake.TurnTree]
}

// New returns a service that answers from a replica's state.
func New(r Replica, s *state.State, prover *Prover, blobs *Blobs, verifier *verify.Verifier, link *shards.Link) *Service {
	return &Service{
		replica: r, state: s, prover: prover, blobs: blobs, verifier: verifier, shards: link,
		logRuns:   cache.New[[2]uint64, encodedRun](runBudget),
		turnTrees: cache.New[uint64, *intake.TurnTree](turnTreeBudget),
	}
}

// DropIdle frees what nobody has read for so long.
func (s *Service) DropIdle(idle time.Duration) {
	s.logRuns.DropIdle(runLinger)
	s.turnTrees.DropIdle(idle)
}

// LookUp answers from this replica's own state if that answer is sure, being of
// something that can never change. Otherwise it catches up, and looks again.
func LookUp[T any](ctx context.Context, s *Service, look func() (answer T, sure bool, err error)) (T, error) {
	if s.replica.Unfit() == nil {
		if answer, sure, err := look(); sure {
			return answer, err
		}
	}
	if err := s.replica.Barrier(ctx); err != nil {
		var none T
		return none, err
	}
	answer, _, err := look()
	return answer, err
}

// The longest pages. With pageBytes they keep a response well below rpc.MaxMessageSize.
const (
	maxOperatorsPage = 2000
	maxJobsPage      = 500
	MaxBatchesPage   = 500
	MaxLeavesPage    = 1000

	defaultPage = 100
	pageBytes   = 2 << 20
)

func pageLimit(asked uint32, most int) int {
	if asked == 0 {
		return defaultPage
	}
	return int(min(asked, uint32(most)))
}

// checkKey refuses what is not an account's or operator's name.
func checkKey(what string, key []byte) error {
	if len(key) != ed25519.PublicKeySize {
		return api.Refuse(api.Reason_REASON_MALFORMED, "the %s is not an Ed25519 public key", what)
	}
	return nil
}

// CheckOptionalKey refuses what is neither empty nor an account's or operator's name.
func CheckOptionalKey(what string, key []byte) error {
	if len(key) == 0 {
		return nil
	}
	return checkKey(what, key)
}

// page is a linearizable read whose response is charged to its request.
func page[M proto.Message](ctx context.Context, s *Service, read func() (M, error)) (response M, err error) {
	if err := s.replica.Barrier(ctx); err != nil {
		return response, err
	}
	if response, err = read(); err != nil {
		return response, err
	}
	return response, limit.Reserve(ctx, proto.Size(response))
}
