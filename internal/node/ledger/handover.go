package ledger

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// handoverPoll is how often a replica looks for the next step of a handover that is under way. The whole network waits for it.
const handoverPoll = 50 * time.Millisecond

// wordLasts is how long a replica that has said it is ready expects the handover.
const wordLasts = 2 * rules.ReadyLasts

// A lease lasts until some time, which may be put off.
type lease struct{ until atomic.Pointer[time.Time] }

func (l *lease) renew(d time.Duration) { l.until.Store(new(time.Now().Add(d))) }

func (l *lease) held() bool {
	until := l.until.Load()
	return until != nil && time.Now().Before(*until)
}

// readyWord gives the word of a replica, seated or not, that it can take its seat in the next era.
type readyWord struct {
	genesis *genesis.Genesis
	home    home.Home
	// given is held while that word may yet be used.
	given lease
}

// recall is for a start. If the keeper has joined a handover that has not begun here, the last
// process may have given its word, and the others may be waiting at the next era's gate.
func (r *readyWord) recall() {
	paper, err := handover.Read(r.home.Path(home.AgreedFile))
	if err == nil && !r.hasBegun(paper) {
		r.given.renew(wordLasts)
	}
}

func (r *readyWord) hasBegun(paper handover.Paper) bool {
	return paper.Era.GetCharter().GetTimeMs() <= r.genesis.Charter().GetTimeMs()
}

// sign does so only for the charter that the keeper has joined, and only if check passes.
func (r *readyWord) sign(ctx context.Context, eraID []byte, now func() time.Time, check func() error) (*api.GetReadyResponse, error) {
	identity, err := limit.InTurn(ctx, func() (ed25519.PrivateKey, error) {
		paper, err := handover.Read(r.home.Path(home.AgreedFile))
		if err != nil || !bytes.Equal(new(paper.ID())[:], eraID) {
			return nil, errors.New(`its keeper has not finished "handover join" for this charter`)
		}
		if r.hasBegun(paper) {
			return nil, errors.New("that era has begun")
		}
		next, err := r.genesis.Under(paper.Era.Charter)
		if err != nil {
			return nil, err
		}
		secrets, err := r.home.Secrets(next)
		return secrets.Identity, err
	})
	if err == nil {
		err = check()
	}
	if err != nil {
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "it is not ready: %v", err)
	}
	r.given.renew(wordLasts)
	timeMs := now().UnixMilli()
	return &api.GetReadyResponse{TimeMs: timeMs, Signature: ed25519.Sign(identity, authority.ReadyStatement([32]byte(eraID), timeMs))}, nil
}

// succession is a seated replica's [apiconnect.HandoverServiceHandler].
type succession struct {
	node      *node
	readyWord readyWord
	innerBox  func() error
	// closing is held while a charter waits for the last draws.
	closing lease
	// kept is by shard, and only for level.
	kept [genesis.MaxShards]keptPoll
}

// A keptPoll is one that a closed shard was last found to keep, under some settings, or zero.
type keptPoll struct {
	known          bool
	poll, settings uint64
}

func (s *succession) GetLevel(context.Context, *api.GetLevelRequest) (*api.GetLevelResponse, error) {
	response := &api.GetLevelResponse{Era: s.node.scope.Era[:], LedgerBytes: s.node.replica.DiskBytes()}
	wanting, err := s.level(false)
	if response.WantingShards = wanting; err != nil {
		response.WhyNot = strings.ToValidUTF8(err.Error(), "?")
	}
	return response, nil
}

func (s *succession) GetReady(ctx context.Context, request *api.GetReadyRequest) (*api.GetReadyResponse, error) {
	return s.readyWord.sign(ctx, request.Era, s.node.replica.Now, func() error {
		_, err := s.level(s.hasDismissedLeavers())
		return err
	})
}

// hasDismissedLeavers reports whether the keeper has no keys of the era before, as after "handover finish".
func (s *succession) hasDismissedLeavers() bool {
	before := s.node.eras.HandedOver()
	if before == nil {
		return true
	}
	_, err := s.readyWord.home.Secrets(before)
	return err != nil && !home.IsUnread(err)
}

// level says what the replica or one of its boxes has yet to copy, if anything, and has a bit for each such box's shard.
// Ballots that nobody has are not waited for.
func (s *succession) level(leaversGone bool) (wanting uint64, first error) {
	if err := cmp.Or(s.node.whole(), s.node.replica.Level()); err != nil {
		return 0, err
	}
	for shard, err := range s.askBoxes() {
		if lost, ok := errors.AsType[*boxclient.LostError](err); err != nil && (!ok || (lost.LeaverSilent && !leaversGone)) {
			wanting, first = wanting|1<<shard, cmp.Or(first, err)
		}
	}
	return wanting, first
}

// askBoxes says, by shard, why the keeper's box is not level. Callers share one round of questions.
func (s *succession) askBoxes() []error {
	n := s.node
	answers, _, _ := n.inFlight.Do("level", func() (any, error) {
		errs := make([]error, genesis.MaxShards)
		n.eachShard(func(number int, listed genesis.Shard, shard *boxclient.Shard) {
			if err := s.boxLevel(shard, listed); err != nil && !s.isRetired(uint32(number), listed) {
				errs[number] = fmt.Errorf("its box in shard %d: %w", number, err)
			}
		})
		return errs, nil
	})
	return answers.([]error)
}

// eachShard calls ask for all shards at once, and waits.
func (n *node) eachShard(ask func(number int, listed genesis.Shard, shard *boxclient.Shard)) {
	settings := n.state.Settings()
	boxes := boxclient.New(n.genesis, n.dialer, nil)
	defer boxes.Close()
	boxes.SetSettings(settings)
	var asking sync.WaitGroup
	for number, listed := range settings.AllShards() {
		shard, _ := boxes.Shard(uint32(number)) // the settings list it
		asking.Go(func() { ask(number, listed, shard) })
	}
	asking.Wait()
}

func (s *succession) boxLevel(shard *boxclient.Shard, listed genesis.Shard) error {
	if listed.Inner() && s.innerBox == nil {
		return nil
	} else if listed.Inner() {
		return s.innerBox()
	}
	ctx, cancel := context.WithTimeout(s.node.life, touchTimeout)
	defer cancel()
	own, err := shard.Status(ctx, uint32(s.node.replica.Status().Self+1))
	switch charters := s.node.state.Summary().Era.Leaves; {
	case err != nil:
		return err
	case s.node.workIsAtBoxes() && own.LatestEdition < genesis.FifthEdition:
		return errors.New("its version keeps no dealings or shares; upgrade it")
	case !own.Level && !own.Lost:
		return fmt.Errorf("it is catching up, and knows of %d ballots that it lacks", own.Missing)
	case len(charters) > 0 && own.LogRead <= slices.Max(charters):
		return errors.New("it has yet to learn of this era")
	case !own.Level:
		return &boxclient.LostError{LeaverSilent: own.LeaverSilent}
	}
	return nil
}

// isRetired reports whether a shard is closed, and its last poll has outlived the retention. Its boxes may then be off.
func (s *succession) isRetired(shard uint32, listed genesis.Shard) bool {
	if !listed.Closed {
		return false
	}
	// No poll comes to a closed shard, so one that had none has none until the settings change.
	last, settings := &s.kept[shard], s.node.state.Amended().GetNumber()
	if !last.known || last.poll != 0 || last.settings != settings {
		poll, err := s.node.state.KeptIn(s.node.life, shard, last.poll)
		*last = keptPoll{known: err == nil, poll: poll, settings: settings}
	}
	return last.known && last.poll == 0
}

func (s *succession) SubmitCharter(ctx context.Context, request *api.SubmitCharterRequest) (*api.SubmitCharterResponse, error) {
	n, charter := s.node, &rulespb.Charter{Era: request.Era}
	for i, ready := range request.Ready {
		charter.Ready = append(charter.Ready, &rulespb.Charter_Ready{TimeMs: ready.GetTimeMs(), Attestation: &rulespb.Attestation{Replica: uint32(i + 1), Signature: ready.GetSignature()}})
	}
	command := &rulespb.Command{Kind: &rulespb.Command_Charter{Charter: charter}}
	if request.Era.GetCharter().GetCause() != api.Charter_CAUSE_HANDOVER {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "that is not the charter of a handover")
	}
	id := genesis.CharterID(request.Era.Charter)
	_, err := limit.InTurn(ctx, func() (any, error) { return nil, n.checker.Check([]*rulespb.Command{command}, n.state)[0] })
	if err == nil { // anybody may repeat it, so it is worked on once at a time
		_, err, _ = n.inFlight.Do(string(id[:]), func() (any, error) { return nil, s.log(command) })
	}
	if id == n.scope.Era || id == n.state.Summary().Era.ID {
		err = nil
	}
	return new(api.SubmitCharterResponse), err
}

// log waits until the rules would take a charter, and proposes it.
func (s *succession) log(command *rulespb.Command) error {
	n := s.node
	ctx, cancel := context.WithTimeout(n.life, barrierTimeout)
	defer cancel()
	if err := n.barrier(ctx); err != nil {
		return err
	}
	for {
		_, err := n.state.Check(ctx, command, n.replica.Now())
		if err == nil {
			result, failure := n.propose(ctx, command)
			err = cmp.Or(failure, result.Err)
		}
		if !errors.Is(err, rules.ErrAwaitsDraws) {
			return err
		}
		s.closing.renew(touchTimeout)
		if sleep.For(ctx, handoverPoll) != nil {
			return err
		}
	}
}

// admit holds back the requests for polls that could keep a charter waiting for ever.
func (s *succession) admit(w *api.Write) error {
	if w.GetRequest() != nil && s.closing.held() {
		return api.Refuse(api.Reason_REASON_UNAVAILABLE, "the keepers are handing over; try again in a moment")
	}
	return nil
}
