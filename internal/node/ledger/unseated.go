package ledger

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// An unseated replica is a newcomer that awaits its handover, or a leaver after one. It signs nothing of the log.
// A newcomer says that it is ready. A leaver gives its blobs, and the records that lead callers to its successors.
type unseated struct {
	apiconnect.UnimplementedLedgerServiceHandler
	apiconnect.UnimplementedHandoverServiceHandler

	cfg       Config
	identity  ed25519.PrivateKey
	eras      *eras.Book
	why       error
	readyWord readyWord
	preparing chan struct{} // a lock, which is held across calls
	// awaited is a newcomer's handover, and blobs are a leaver's.
	awaited *handover.Change
	blobs   *replica.Blobs
}

// openUnseated returns nil for a replica that has a seat, or no claim to one.
func openUnseated(cfg Config) (*unseated, error) {
	identity, err := cfg.home().Identity()
	if err != nil {
		return nil, err
	}
	book, err := cfg.home().OpenBook(cfg.Genesis, keyfile.Public(identity))
	seats := func(g *genesis.Genesis) bool { return g.Roster().Seat(keyfile.Public(identity)) >= 0 }
	if err != nil {
		return nil, err
	}
	behind := seats(book.Own()) && hasOutlivedEra(cfg, book.Own())
	if seats(book.Own()) && !behind {
		return nil, nil
	}
	u := &unseated{cfg: cfg, identity: identity, eras: book, preparing: make(chan struct{}, 1), readyWord: readyWord{genesis: cfg.Genesis, home: cfg.home()}}
	switch {
	case !behind && slices.ContainsFunc(book.Others(), seats) && book.Own().Charter().GetCause() == api.Charter_CAUSE_HANDOVER:
		u.why = fmt.Errorf("it has no seat in era %s, and runs only for others to copy from", eras.Name(book.Own().EraID()))
	case behind, !slices.ContainsFunc(book.Others(), seats) && cfg.home().Has(home.AgreedFile):
		change, err := cfg.home().Agreed(cfg.Genesis)
		if err != nil {
			return nil, err
		}
		u.awaited, u.why = &change, fmt.Errorf("it awaits the handover to era %s", eras.Name(change.ID()))
		u.readyWord.recall()
	default:
		return nil, nil
	}
	return u, nil
}

// hasOutlivedEra reports whether a keys folder has only the secrets of the handover that its keeper has joined. It is
// then an offline copy from which those of its own era were erased, and it must get the record as a newcomer does.
func hasOutlivedEra(cfg Config, own *genesis.Genesis) bool {
	if _, err := cfg.home().Secrets(own); err == nil {
		return false
	}
	change, err := cfg.home().Agreed(cfg.Genesis)
	if err == nil {
		_, err = cfg.home().Secrets(change.To)
	}
	return err == nil && change.To.Charter().GetTimeMs() > own.Charter().GetTimeMs()
}

func (u *unseated) run(ctx context.Context) (err error) {
	log := cmp.Or(u.cfg.Log, slog.Default())
	log.Info("the replica has no seat", "why", u.why)
	if u.cfg.Ready != nil {
		u.cfg.Ready(func() error { return notServing(u.why) })
	}
	group, ctx := errgroup.WithContext(ctx)
	if u.awaited != nil {
		for _, peer := range u.nextRoster() {
			seeker := eraSeeker{dialer: u.dialer(), key: peer.Key, address: func() string { return peer.Address }, urgent: u.readyWord.given.held, wanted: func() bool { return true }}
			group.Go(func() error { return seeker.run(ctx, u.takeRecords) })
		}
	} else if u.blobs, err = replica.OpenBlobs(u.cfg.DataDir, u.cfg.Genesis.ID(), keyfile.Public(u.identity), log); err != nil {
		return err
	} else {
		defer u.blobs.Close()
	}
	limits := newLimits()
	roles := map[string]role{}
	for _, successor := range u.eras.Own().Replicas {
		roles[string(successor.Key)] = peer
	}
	limits.roles.Store(&roles)
	group.Go(func() error { return limits.serve(ctx, u.cfg, u.identity, u.handler(limits)) })
	err = group.Wait()
	u.preparing <- struct{}{} // no call that lingers may touch the folders from now on
	if later, ok := errors.AsType[laterEra](err); ok {
		return enterEra(u.eras, later.Passage, u.identity)
	}
	return err
}

// takeRecords passes over all that lead only to eras before the newcomer's.
func (u *unseated) takeRecords(records ...*api.LogProof) error {
	passage, err := u.eras.TakeAfter(u.awaited.Records, records)
	if passage != nil && passage.To.Network.Roster().Seat(keyfile.Public(u.identity)) >= 0 {
		return laterEra{passage}
	}
	return err
}

func (u *unseated) handler(limits *limits) http.Handler {
	services := http.NewServeMux()
	services.Handle(apiconnect.NewLedgerServiceHandler(u, rpc.HandlerOptions()))
	services.Handle(apiconnect.NewHandoverServiceHandler(u, rpc.HandlerOptions()))
	question := limit.Route{MaxBody: maxQuestion, Serve: limit.Decoded(services)}
	routes := map[string]limit.Route{apiconnect.LedgerServiceGetErasProcedure: question}
	if u.awaited != nil {
		routes[apiconnect.HandoverServiceGetReadyProcedure] = question
	} else {
		routes[apiconnect.LedgerServiceGetBlobsProcedure] = limit.Route{MaxBody: maxQuestion, Deposit: limit.Bulky, Serve: question.Serve}
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		allowance, caller, role := limits.identify(r)
		// It no longer knows which blobs are retained, so it gives them only to replicas, which do.
		if route, listed := routes[r.URL.Path]; listed && (role == peer || r.URL.Path != apiconnect.LedgerServiceGetBlobsProcedure) {
			allowance.Serve(w, r, caller, route)
		} else {
			limit.Refuse(w, r, caller, notServing(u.why))
		}
	})
}

func (u *unseated) GetEras(context.Context, *api.GetErasRequest) (*api.GetErasResponse, error) {
	return &api.GetErasResponse{Records: u.eras.Records()}, nil
}

func (u *unseated) GetReady(ctx context.Context, request *api.GetReadyRequest) (*api.GetReadyResponse, error) {
	return u.readyWord.sign(ctx, request.Era, time.Now, func() error { return u.prepareStart(ctx) })
}

// isPredecessors reports whether a newcomer's data folder is that of the stopped replica whose seat it takes.
func isPredecessors(settings replica.Config, from, to *genesis.Genesis) bool {
	seat := to.Roster().Seat(settings.Identity)
	if from == nil || seat < 0 || seat >= len(from.Replicas) {
		return false
	}
	settings.Identity, settings.Members = ed25519.PublicKey(from.Replicas[seat].Key), slices.Clone(settings.Members)
	settings.Members[seat].Identity = settings.Identity
	return replica.CheckFolder(settings) == nil
}

// openInherited sets the database of a newcomer's predecessor aside. For any other's it fails with foreign.
func openInherited(life context.Context, cfg Config, foreign error) (*node, error) {
	book, settings, err := cfg.offline()
	if err != nil || !isPredecessors(settings, book.HandedOver(), book.Own()) {
		return nil, cmp.Or(err, foreign)
	}
	settings.Logger.Warn("the data folder is that of the seat's last holder; setting its database aside")
	settings.Inherits = true
	if err := replica.SetAside(settings); err != nil {
		return nil, err
	}
	return open(life, cfg)
}

func (u *unseated) GetBlobs(ctx context.Context, request *api.GetBlobsRequest) (*api.GetBlobsResponse, error) {
	if len(request.Hashes) != 1 || len(request.Hashes[0]) != sha256.Size {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "a leaver gives one blob at a time, by its SHA-256")
	}
	return limit.InTurn(ctx, func() (*api.GetBlobsResponse, error) {
		blob, err := u.blobs.Read(replica.Hash(request.Hashes[0]))
		if err != nil {
			return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "%v", err)
		}
		return &api.GetBlobsResponse{Blobs: [][]byte{blob}}, limit.Reserve(ctx, len(blob))
	})
}

// blobFromLeavers is [replica.Config.Elsewhere].
func (n *node) blobFromLeavers(ctx context.Context, hash replica.Hash) []byte {
	seats := handover.Dial(n.dialer, handover.Leavers(n.eras.HandedOver(), n.genesis)...)
	defer seats.Close()
	for _, leaver := range seats {
		asking, cancel := context.WithTimeout(ctx, handover.CallTimeout)
		response, _ := leaver.Ledger.GetBlobs(asking, &api.GetBlobsRequest{Hashes: [][]byte{hash[:]}})
		cancel()
		if blobs := response.GetBlobs(); len(blobs) == 1 && sha256.Sum256(blobs[0]) == hash {
			return blobs[0]
		}
	}
	return nil
}
