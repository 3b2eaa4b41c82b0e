package ledger

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/backlog"
	"github.com/quorumglass/quorumglass/internal/node/ledger/holds"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	lapsesTopic = "lapses"
	// maxSeals is how many seals may be on their way to the log.
	maxSeals = 16
)

// A sealer drives a [holds.Listener].
type sealer struct {
	*node
	seals seal.Network
	self  uint32 // from 1
	news  chan struct{}
	told  chan toldLapses
	// called is set by every request, and cleared at every tick.
	called atomic.Bool

	mu       sync.Mutex
	listener *holds.Listener
	underWay holds.UnderWay
}

type toldLapses struct {
	replica uint32
	data    []byte
}

func newSealer(n *node) *sealer {
	s := &sealer{
		node:  n,
		seals: seal.NewNetwork(n.genesis),
		self:  uint32(n.replica.Status().Self + 1),
		news:  make(chan struct{}, 1),
		told:  make(chan toldLapses, 4*len(n.genesis.Replicas)),
	}
	config := holds.Config{Signers: n.genesis.Signers, Alone: len(n.genesis.Replicas) == 1, Lapse: func(gateway []byte, from, until time.Time) *api.Lapse {
		return s.seals.Lapse(n.secrets.identity, s.self, gateway, from, until)
	}}
	s.listener, s.underWay = holds.New(config), holds.UnderWay{}
	n.replica.Listen(lapsesTopic, func(from int, data []byte) {
		select {
		case s.told <- toldLapses{uint32(from + 1), data}:
		default: // it is said again at the next tick
		}
	})
	return s
}

type callerKey struct{}

// withCaller lets a handler know the key with which its caller dialled, if any.
func withCaller(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, transport.Caller(r))))
	})
}

func (n *node) KeepHolds(ctx context.Context, request *api.KeepHoldsRequest) (*api.KeepHoldsResponse, error) {
	gateway := callerOf(ctx)
	switch {
	case len(gateway) != ed25519.PublicKeySize:
		return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "only a gateway, which dials with its key, may hold a poll")
	case len(request.Released) > seal.MaxReleases:
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "a message releases at most %d polls", seal.MaxReleases)
	case len(request.Ticketed) > seal.MaxTicketed:
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "a message tells of tickets in at most %d polls", seal.MaxTicketed)
	case namedIn(request.Lines) > seal.MaxNamed:
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "a message names at most %d voters", seal.MaxNamed)
	}
	n.hearGateway(gateway, request.LatestEdition)
	s := n.sealer
	s.hearOfLines(gateway, request)
	if err := s.release(gateway, request.Released); err != nil {
		if api.ReasonOf(err) == api.Reason_REASON_BAD_SIGNATURE { // any stranger can earn the other refusals
			n.log.Warn("refused a gateway's releases", "gateway", hex.EncodeToString(gateway), "error", err)
		}
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	response := &api.KeepHoldsResponse{Awaited: s.listener.Heard(n.replica.Now(), holds.Key(gateway))}
	if s.takesEarlyReleases() {
		response.Pressed = s.listener.Pressed(response.Awaited)
	}
	return response, nil
}

func (s *sealer) takesEarlyReleases() bool { return s.state.Summary().Edition >= rules.SecondEdition }

// namedIn counts a line that names nobody as one.
func namedIn(lines []*api.KeepHoldsRequest_Line) (voters int) {
	for _, line := range lines {
		voters += max(1, len(line.GetJoined())+len(line.GetRefused()))
	}
	return voters
}

func (s *sealer) hearOfLines(gateway []byte, request *api.KeepHoldsRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listener.Ticketed(s.replica.Now(), holds.Key(gateway), request.Process, request.Ticketed)
	s.listener.Named(holds.Key(gateway), request.Lines)
}

// findMissing tells the listener who has voted in the polls that wait for somebody, and returns those that still do.
func (s *sealer) findMissing() (jobs []uint64) {
	s.mu.Lock()
	missing := s.listener.Missing(s.replica.Now())
	s.mu.Unlock()
	for _, record := range missing {
		serials, _ := s.state.Serials(record) // or at the next tick
		s.mu.Lock()
		if s.listener.Counted(record.Id, serials) && len(jobs) < seal.MaxTicketed {
			jobs = append(jobs, record.Id)
		}
		s.mu.Unlock()
	}
	return jobs
}

// release checks a gateway's releases, so that a false one cannot spoil the seal of other polls.
func (s *sealer) release(gateway []byte, released []*api.KeepHoldsRequest_Released) error {
	var voting []*api.Job
	var words []*api.Hold
	restarted := map[uint64]int64{}
	var claims []signature.Claim
	named := map[uint64]bool{}
	for _, r := range released {
		if named[r.GetJob()] { // each would cost a signature's check, in a call that waits for no turn
			return api.Refuse(api.Reason_REASON_MALFORMED, "the message releases poll %d twice", r.GetJob())
		}
		named[r.GetJob()] = true
		record := s.state.Hub().Open(r.GetJob()).Job
		if record.GetStage() != api.Stage_STAGE_VOTING || record.Boxed() {
			continue
		}
		if records.GatewayIndex(record.Requested.Gateways, gateway) < 0 {
			return api.Refuse(api.Reason_REASON_NOT_ALLOWED, "this is not one of the gateways of job %d", r.Job)
		}
		if !s.wants(record.Id, gateway, r.Report) {
			continue // so a true one is checked only once
		}
		restarted[record.Id] = r.RestartedMs
		word, claim := s.wordOf(gateway, record, r)
		voting, words, claims = append(voting, record), append(words, word), append(claims, claim)
	}
	if claims == nil {
		return nil
	}
	if err := paused(s.limits.falsehoods, gateway, "releases that are false"); err != nil {
		return err
	}
	if bad := slices.Index(signature.WhichHold(claims), false); bad >= 0 {
		s.limits.falsehoods.Spend(limit.Key(gateway), 1)
		return api.Refuse(api.Reason_REASON_BAD_SIGNATURE, "the gateway did not sign this release of job %d", voting[bad].Id)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, record := range voting {
		if words[i].Report != nil {
			s.listener.Reported(record, holds.Key(gateway), words[i].Report)
		} else {
			s.listener.Released(record, holds.Key(gateway), words[i].Release)
			s.listener.Restarted(record.Id, holds.Key(gateway), restarted[record.Id])
		}
	}
	sleep.Wake(s.news)
	return nil
}

// wordOf copies what is signed of a release or a report, and returns what must hold for it.
func (s *sealer) wordOf(gateway []byte, record *api.Job, r *api.KeepHoldsRequest_Released) (*api.Hold, signature.Claim) {
	word := &api.Release{Unreached: r.Release.GetUnreached(), Signature: r.Release.GetSignature()}
	if r.Report {
		return &api.Hold{Report: word}, s.seals.ReportClaim(gateway, record, word)
	}
	word.TurnedAway, word.ServingSinceMs = r.Release.GetTurnedAway(), r.Release.GetServingSinceMs()
	if s.takesEarlyReleases() {
		word.LeftInLine = r.Release.GetLeftInLine()
	}
	return &api.Hold{Release: word}, s.seals.ReleaseClaim(gateway, record, word)
}

func (s *sealer) wants(job uint64, gateway []byte, report bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listener.Wants(job, holds.Key(gateway), report)
}

func (s *sealer) run(ctx context.Context) {
	ticker := time.NewTicker(holds.TickEvery)
	defer ticker.Stop()
	var proposals errgroup.Group
	proposals.SetLimit(maxSeals)
	defer proposals.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			s.tell(s.tick(), s.findMissing())
			s.replica.SetStrict(!s.lag.Starved() && backlog.AnyShortWindow(s.openJobs(), s.replica.Now()))
			s.reportUnheard(ctx, &proposals)
		case told := <-s.told:
			s.hear(told)
		case <-s.news:
		}
		s.mu.Lock()
		command := s.underWay.Begin(s.listener.Seal(s.replica.Now(), s.leads()))
		s.mu.Unlock()
		if command == nil {
			continue
		}
		// The listener offers again whatever does not reach the log.
		began := proposals.TryGo(func() error { s.proposeSeal(ctx, command); return nil })
		if !began {
			s.endSeal(command)
		}
	}
}

func (s *sealer) endSeal(command *rulespb.Seal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.underWay.End(command)
}

func (s *sealer) proposeSeal(ctx context.Context, command *rulespb.Seal) {
	defer s.endSeal(command)
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	result, err := s.propose(ctx, &rulespb.Command{Kind: &rulespb.Command_Seal{Seal: command}})
	if err = cmp.Or(err, result.Err); err != nil && s.life.Err() == nil {
		s.log.Warn("could not seal polls; will try again", "polls", len(command.Jobs), "error", err)
	}
}

func (s *sealer) reportUnheard(ctx context.Context, proposals *errgroup.Group) {
	s.mu.Lock()
	command := s.listener.Unheard()
	s.mu.Unlock()
	if command == nil {
		return
	}
	proposals.TryGo(func() error {
		ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
		defer cancel()
		s.propose(ctx, command) // or at the next tick
		return nil
	})
}

func (s *sealer) tick() holds.Lapses {
	status := s.replica.Status()
	view := holds.View{InTouch: s.whyNotServing() == nil && status.Leader >= 0, Starved: s.lag.Starved(), Called: s.called.Swap(false)}
	view.Leader = uint32(status.Leader + 1)
	summary := s.state.Summary()
	view.Busy = summary.OpenJobs > 0
	if summary.Edition < rules.ThirdEdition { // from then on the rules seal polls, by their gateways' beats
		s.listHolders(&view)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.replica.Now()
	lapses := s.listener.Tick(now, view)
	s.listener.Told(now, s.self, lapses)
	if s.listener.Summon() {
		s.state.Hub().EndAll(api.Refuse(api.Reason_REASON_UNAVAILABLE, "the replica has heard from nobody; call again"))
	}
	return lapses
}

func (s *sealer) listHolders(view *holds.View) {
	for _, gateway := range s.state.Settings().Gateways {
		view.Gateways = append(view.Gateways, holds.Key(gateway.Key))
	}
	for _, record := range s.openJobs() {
		if record.Stage == api.Stage_STAGE_VOTING {
			view.Voting = append(view.Voting, record)
		}
	}
}

// tell gives the other replicas this one's word on silent gateways and missing voters.
func (s *sealer) tell(lapses holds.Lapses, missing []uint64) {
	message := rulespb.Lapses{Missing: missing}
	for gateway, lapse := range lapses {
		message.Entries = append(message.Entries, &rulespb.Lapses_Entry{Gateway: gateway[:], Lapse: lapse})
	}
	if message.Entries == nil && missing == nil {
		return
	}
	data, _ := proto.Marshal(&message) // it has no text that could be invalid
	s.replica.Tell(lapsesTopic, data)
}

// hear checks another replica's word on silent gateways.
func (s *sealer) hear(told toldLapses) {
	var message rulespb.Lapses
	err := wire.Unmarshal(told.data, &message)
	sound := err == nil && len(message.Entries) <= holds.MaxLapses && len(message.Missing) <= seal.MaxTicketed
	lapses := holds.Lapses{}
	for _, entry := range message.Entries {
		said := entry.GetLapse()
		lapse := &api.Lapse{Replica: told.replica, FromMs: said.GetFromMs(), UntilMs: said.GetUntilMs(), Signature: said.GetSignature()}
		sound = sound && len(entry.Gateway) == len(holds.Key{}) && s.seals.LapseClaim(entry.Gateway, lapse).Holds()
		if sound {
			lapses[holds.Key(entry.Gateway)] = lapse
		}
	}
	if !sound {
		s.log.Warn("refused a replica's word on silent gateways: it is malformed or not signed", "replica", told.replica)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listener.Told(s.replica.Now(), told.replica, lapses)
	s.listener.PeerMisses(s.replica.Now(), told.replica, message.Missing)
}
