package casting

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/follow"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/cache"
)

const (
	// copyBytes bounds the polls that are kept for voters, and checkerBytes their keys as ballots are checked with them.
	// A copy with a committee of 11 has 22 KB, so 20,000 fit with some to spare.
	copyBytes, checkerBytes = 576 << 20, 128 << 20
	// keyGrowth is about how many times its encoding a key then takes.
	keyGrowth = 6
	// searchesPerSecond and mostSearches bound the unknown polls that are asked of the ledger because a
	// ballot names them. Beats list those, and that of a poll's own gateway has room for few.
	searchesPerSecond, mostSearches = 200, intake.MaxRows / 2
	// mostCopying is how many polls are fetched at once before any voter has asked.
	mostCopying = 16
)

// polls knows which polls this gateway serves, and has their keys.
type polls struct {
	env       *env
	copies    *cache.Cache[version, *api.GetJobResponse]
	checkers  *cache.Cache[uint64, *ballot.Poll]
	details   *keptDetails
	elections openElections
	peers     *peers
	copying   *semaphore.Weighted
	rate      *limit.Rate
	budget    *limit.Budget
	// wanted has the versions that are being copied, and the polls whose details are.
	wanted sync.Map

	mu sync.Mutex
	// discovered is set once the polls are known that were requested before this run, or before the settings last gained this gateway.
	discovered *atomic.Bool
	settings   *evidence.Settings
	// proof is that of the settings, if one has been seen.
	proof    *api.LogProof
	searches map[uint64]*search
	// own has the earliest close of each unsealed poll that names this gateway, and ownFromMs the least of them.
	own       map[uint64]int64
	ownFromMs int64
	// sites has the URL to which each of them sends voters, and unwatched those at whose URL nobody knocks.
	sites     map[uint64]string
	unwatched map[uint64]bool
	// droppedMs has when each gateway was seen to leave the settings. One that left before this run did so by startedMs.
	droppedMs map[string]int64
	startedMs int64
}

func newPolls(e *env) *polls {
	return &polls{
		env: e, copies: cache.New[version, *api.GetJobResponse](copyBytes), checkers: cache.New[uint64, *ballot.Poll](checkerBytes),
		copying: semaphore.NewWeighted(mostCopying), details: newKeptDetails(), peers: newPeers(), discovered: new(atomic.Bool),
		rate: limit.NewRate(searchesPerSecond, searchesPerSecond), budget: limit.NewBudget(mostSearches, mostSearches),
		settings: &evidence.Settings{Settings: e.Genesis.Settings}, searches: map[uint64]*search{}, own: map[uint64]int64{}, ownFromMs: awaited.Never,
		sites: map[uint64]string{}, unwatched: map[uint64]bool{}, droppedMs: map[string]int64{},
	}
}

func (ps *polls) trim() {
	isOpen := ps.env.follower.IsOpen
	isOnABallot := func(id uint64) bool { return isOpen(id) || ps.env.agendas.Closed(id).Roll != 0 }
	ps.copies.DropUnneeded(follow.Linger, func(v version) bool {
		present, _ := ps.closedVersion(v.id)
		return isOpen(v.id) || v == present
	})
	ps.details.trim(isOnABallot)
	ps.elections.trim(ps.env.agendas)
	ps.checkers.DropUnneeded(follow.Linger, isOpen)
}

func hasEnded(record *api.Job) bool { return record.GetSealed() != nil || record.GetFinal() != nil }

func takesBallots(record *api.Job) bool {
	return record.GetKeyed() != nil && record.Boxed() && !hasEnded(record)
}

// amend takes up some settings, and reports whether they are news, and whether they make this gateway one of the network's.
func (ps *polls) amend(settings evidence.Settings, proof *api.LogProof) (news, joined bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	nowMs := ps.env.keepers().Ledger.Now().UnixMilli()
	if ps.startedMs = cmp.Or(ps.startedMs, nowMs); settings.Number >= ps.settings.Number {
		ps.proof = proof
	}
	if settings.Number <= ps.settings.Number {
		return false, false
	}
	if joined = ps.isAmong(settings.Gateways) && !ps.isAmong(ps.settings.Gateways); joined {
		ps.discovered = new(atomic.Bool) // a search that is under way has the old one
	}
	for _, gateway := range ps.settings.Gateways {
		ps.droppedMs[string(gateway.Key)] = nowMs // unless it is still among them
	}
	ps.peers.noteListed(ps.settings.Gateways)
	ps.settings = &settings
	for id := range ps.sites {
		ps.checkWatched(id)
	}
	ps.env.Log.Info("the network's settings have changed", "number", settings.Number, "gateways", len(settings.Gateways))
	return true, joined
}

// noteDropped takes Q replicas' word of the gateways that left before this run could see it.
func (ps *polls) noteDropped(dropped []*api.GetSettingsResponse_Dropped) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, d := range dropped {
		ps.droppedMs[string(d.Gateway)] = max(ps.droppedMs[string(d.Gateway)], d.TimeMs)
	}
}

func (ps *polls) discovery() *atomic.Bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.discovered
}

func (ps *polls) settingsProof() *api.LogProof {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.proof
}

func (ps *polls) gateways() []genesis.Gateway { return ps.latest().Gateways }

func (ps *polls) latest() genesis.Settings {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.settings.Settings
}

func (ps *polls) ofNetwork() bool { return ps.isAmong(ps.gateways()) }

func (ps *polls) isAmong(gateways []genesis.Gateway) bool { return hasKey(gateways, ps.env.key) }

func hasKey(gateways []genesis.Gateway, key []byte) bool {
	return slices.ContainsFunc(gateways, func(g genesis.Gateway) bool { return bytes.Equal(g.Key, key) })
}

func (ps *polls) isOwn(record *api.Job) bool {
	return records.GatewayIndex(record.Spec().GetGateways(), ps.env.key) >= 0
}

func (ps *polls) serves(record *api.Job) bool { return ps.ofNetwork() || ps.isOwn(record) }

// notServed is no verdict on the ballot: another gateway may take it, and the settings may change.
func notServed(id uint64) error {
	return api.Refuse(api.Reason_REASON_UNAVAILABLE, "this is not one of the gateways of poll %d", id)
}

// wantBeats is true of a poll's own gateway from early enough that it is not taken to have been absent.
func (ps *polls) wantBeats(nowMs int64) bool {
	ofNetwork := ps.ofNetwork()
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ofNetwork || nowMs+(intake.Lead+2*intake.W).Milliseconds() >= ps.ownFromMs
}

// note takes a poll's record when it is first known, and whenever it has changed.
func (ps *polls) note(record *api.Job) {
	ps.env.agendas.Note(func() *api.Job { return cmp.Or(ps.env.follower.Known(record.Id), record) })
	ps.peers.notePoll(record)
	if ps.isOwn(record) {
		ps.mu.Lock()
		record = cmp.Or(ps.env.follower.Known(record.Id), record)
		earliest, _ := record.Spec().CloseRange()
		if ps.own[record.Id] = min(earliest, record.ClosesMs()); hasEnded(record) {
			delete(ps.own, record.Id)
			delete(ps.unwatched, record.Id)
			delete(ps.sites, record.Id)
		} else {
			own := record.Spec().GetGateways()
			ps.sites[record.Id] = strings.TrimRight(own[records.GatewayIndex(own, ps.env.key)].Url, "/")
			ps.checkWatched(record.Id)
		}
		ps.ownFromMs = slices.Min(slices.AppendSeq([]int64{awaited.Never}, maps.Values(ps.own)))
		ps.mu.Unlock()
	}
	if !ps.serves(record) {
		return
	}
	if takesBallots(record) {
		go ps.keepCopy(record.Id)
	}
	if hasDetails(record) {
		if !hasEnded(record) && ps.details.want(record) {
			go ps.keepDetails(record)
		}
		ps.keepClosedContests(record.RollID())
	}
}

// checkWatched notes whether voters of a poll that names this gateway come by a way that it checks. It never knocks
// at a URL on an organiser's word alone, since that could be anybody's.
func (ps *polls) checkWatched(id uint64) {
	if site := ps.sites[id]; ps.isAmong(ps.settings.Gateways) || site == strings.TrimRight(ps.env.URL, "/") || ps.env.IsDirect(site) {
		delete(ps.unwatched, id)
	} else if !ps.unwatched[id] {
		ps.unwatched[id] = true
		ps.env.Log.Warn("a poll names a URL for this gateway that it does not check, so its result will warn; if the URL is right, start the gateway with it as --url", "poll", id)
	}
}

// isPartner reports whether another gateway is named by every poll that sends this one's voters to a URL.
func (ps *polls) isPartner(key []byte, url string) (named bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.isAmong(ps.settings.Gateways) {
		return false // all polls send voters there
	}
	for id, site := range ps.sites {
		if site != strings.TrimRight(url, "/") {
			continue
		}
		if named = records.GatewayIndex(ps.env.follower.Known(id).Spec().GetGateways(), key) >= 0; !named {
			break
		}
	}
	return named
}

func (ps *polls) unwatchedPolls() []uint64 {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return slices.Collect(maps.Keys(ps.unwatched))
}

// honours reports whether a gateway's tickets are good in a poll. Those of one that has left the settings are
// for as long as the result names it. After that it could let latecomers in unseen, and it may have been dropped for lying.
func (ps *polls) honours(gateway []byte, record *api.Job) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if records.GatewayIndex(records.Gateways(ps.settings.Gateways, record.Spec()), gateway) >= 0 {
		return true
	}
	droppedMs := ps.droppedMs[string(gateway)]
	if records.GatewayIndex(record.Requested.GetGateways(), gateway) >= 0 {
		droppedMs = cmp.Or(droppedMs, ps.startedMs) // a run so young is named itself
	}
	return droppedMs > record.ClosesMs()-intake.Lead.Milliseconds() && droppedMs > record.Requested.GetTimeMs()
}

// A search is the fetching of one poll, for all the requests that name it.
type search struct {
	// done is closed once the rest is set.
	done    chan struct{}
	record  *api.Job
	checker *ballot.Poll
	err     error
}

// find never waits. A poll that is not known is looked up at the caller's cost, once started is closed.
// joined is set if the search was under way already.
func (ps *polls) find(caller limit.Caller, id uint64, started <-chan struct{}) (s *search, joined bool, err error) {
	s = &search{done: make(chan struct{}), record: ps.env.follower.Known(id)}
	if s.checker = ps.checker(s.record); s.checker != nil {
		close(s.done)
		return s, false, nil
	}
	if s.record != nil && !ps.serves(s.record) {
		return nil, false, notServed(id)
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if begun := ps.searches[id]; begun != nil {
		return begun, true, nil
	}
	if s.record.GetKeyed() == nil {
		if wait := ps.rate.Take(caller, 1); wait > 0 {
			return nil, false, limit.Overloaded("the rate at which this gateway looks up polls", wait)
		}
	}
	ctx, stop := context.WithTimeout(ps.env.ctx, intake.V)
	hold := ps.budget.Hold(caller, stop)
	end := func() { stop(); hold.Release() }
	if !hold.Grow(1) {
		end()
		return nil, false, limit.Overloaded("the polls that this gateway looks up at once", 0)
	}
	ps.searches[id] = s
	go func() {
		defer end()
		ps.fetch(ctx, id, s, started)
	}()
	return s, false, nil
}

func (ps *polls) fetch(ctx context.Context, id uint64, s *search, started <-chan struct{}) {
	select {
	case <-started:
		s.record, s.checker, s.err = ps.env.follower.Poll(ctx, id)
	case <-ctx.Done():
		s.record, s.err = nil, errStarting
	}
	switch {
	case s.record == nil:
	case !ps.serves(s.record):
		s.err = notServed(id)
	case s.record.Keyed == nil && s.record.Final != nil:
		s.err = api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d ended without a key: %s", id, s.record.Final.GetFailure().Name())
	case !s.record.Boxed():
		s.err = errSealedByVersion2
	default:
		ps.note(s.record)
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	delete(ps.searches, id)
	close(s.done)
}

// checker returns what checks a poll's ballots, if that takes no call.
func (ps *polls) checker(record *api.Job) *ballot.Poll {
	if record == nil {
		return nil
	}
	if checker, kept := ps.checkers.Peek(record.Id); kept {
		return checker
	}
	answer := ps.latestCopy(record)
	if answer == nil {
		return nil
	}
	// A key that fails is left to a search, which says why.
	checker, _ := ps.checkers.Get(ps.env.ctx, record.Id, func() (*ballot.Poll, int, error) {
		checker, err := ps.env.Network.Poll(record, answer.Key)
		return checker, keyGrowth * len(answer.Key), err
	})
	return checker
}
