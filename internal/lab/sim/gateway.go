package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/node/gateway/logbook"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// These are a gateway's times.
const (
	heartbeat, checkEvery = 500 * time.Millisecond, 130 * time.Millisecond
	stepEvery, beatEvery  = 20 * time.Millisecond, 250 * time.Millisecond
	beatLife              = ledgerclient.BeatLife
)

// A gateway is one run. It is the least that feeds packages awaited and queue, and no copy of
// package casting. This file has its dealings with the ledger.
type gateway struct {
	*process
	key  []byte
	pool *pool
	log  *follower // nil until it has started
	// unstarted has the requests that wait for that.
	unstarted []func()
	desk
	book  *logbook.Book
	lanes map[uint32]*lane

	alarm    alarm
	lastBeat time.Duration
	// inTouch is when a replica last took a beat, and outOfTouch when none did.
	inTouch, outOfTouch time.Duration
	// takenMs is the time of the latest beat that was taken.
	takenMs  int64
	distrust ledgerclient.Distrust
	detours  ledgerclient.Detours
	// wanted has the voters that the ledger is about to be asked about.
	wanted []awaited.Voter
	// hoard has the ballots that a dishonest gateway may use again.
	hoard []*vote
}

func bootGateway(p *process) {
	g := &gateway{process: p, key: public(p.w.gatewayKeys[p.index]), pool: newPool(p, true), lanes: map[uint32]*lane{}, inTouch: -intake.W}
	p.w.gateways[p.index] = g
	g.openDesk()
	g.book = logbook.New(logbook.Config{Key: g.key, Standstill: 2 * beatEvery, ClosesIn: g.core.ClosesIn})
	g.alarm = alarm{in: p, ring: g.advance}
	g.trackLedger()
	g.pool.learnTime(leastPause, func() { g.pool.survey(func(bool) { g.findHead() }) })
	g.every(checkEvery, func() {
		g.pool.checkOutage()
		g.pool.checkNext()
	})
}

func (g *gateway) trackLedger() {
	g.pool.status(func(serving bool) {
		if !serving {
			g.after(checkEvery, g.trackLedger)
			return
		}
		g.after(heartbeat, g.trackLedger)
	})
}

func (g *gateway) findHead() {
	var head uint64
	agreed(g.pool, getCheckpoint, func(size uint64) bool { head = max(head, size); return true }, func(_ uint64, err error) {
		if err != nil {
			g.after(beatEvery, g.findHead)
			return
		}
		g.tracef("begins at leaf %d", head)
		g.log = g.pool.follow(head, g.read)
		for _, p := range g.w.polls {
			g.setTerms(p, false)
		}
		for _, enter := range g.unstarted {
			enter()
		}
		g.alarm.set(stepEvery)
	})
}

// advance moves the cores' time on, and beats if that is due or there is news.
func (g *gateway) advance() {
	g.core.Advance(g.pool.now().UnixMilli())
	g.book.Advance(g.pool.now().UnixMilli())
	g.book.SetServing(true)
	g.queue.Advance(g.w.time())
	if news := g.core.HasNews(); news || g.w.now-g.lastBeat >= beatEvery {
		beat := g.core.Beat()
		beat.Gateway, beat.Run, beat.LogRead, g.lastBeat = g.key, uint64(g.started), g.log.read, g.w.now
		g.attest(beat)
		g.sendBeat(g.falseBeat(beat), news || g.w.now-g.inTouch >= intake.W)
	}
	g.alarm.set(max(stepEvery, g.core.Rest(g.pool.now().UnixMilli(), g.lastBeat+beatEvery-g.w.now, stepEvery)))
}

// attest has no knocks to tell of, since these gateways have no URLs.
func (g *gateway) attest(beat *api.Beat) {
	g.book.Advance(beat.TimeMs)
	if g.w.genesis.Edition < genesis.ServiceEdition {
		beat.Unreachable = g.book.Unreachable(g.core.FirstCloseMs() - intake.Lead.Milliseconds())
		return
	}
	beat.Service = g.book.Service()
	for _, number := range slices.Sorted(maps.Keys(g.lanes)) {
		if g.queue.IsOut(number) {
			beat.Service.ShardsOut = append(beat.Service.ShardsOut, number)
		}
	}
}

// sendBeat goes to the leader, but now and then to another, and only to one that has been heard lately.
// After a beat's life it asks no other, but awaits a slow one's answer until W.
func (g *gateway) sendBeat(beat *api.Beat, news bool) {
	w, sent, leader := g.w, g.w.time(), g.pool.leader
	first := (leader + g.detours.Steps(sent, len(w.replicas), news)) % len(w.replicas)
	peers, taken := g.detours.Spread(sent, g.pool.order(first)), false
	over := func() bool { return taken || w.time().Sub(sent) >= beatLife }
	var next func()
	next = func() {
		if over() || len(peers) == 0 {
			return
		}
		peer := peers[0]
		peers = peers[1:]
		g.pool.ifHeard(peer, next, func() {
			if taken || w.time().Sub(sent) >= intake.W {
				return
			}
			pinned(g.pool, peer, submitBeat(beat, news), func(_ *struct{}, err error) {
				if err != nil {
					g.tracef("has a beat refused by replica-%d: %v", peer+1, err)
				} else if !taken && w.time().Sub(sent) < intake.W {
					g.detours.Taken(sent, peer, peer == first && first != leader)
					taken, g.inTouch, g.takenMs = true, w.now, max(g.takenMs, beat.TimeMs)
				}
				next()
			})
		})
	}
	next()
	g.after(beatLife/2, next)
	g.after(beatLife, func() {
		// While the answers to earlier beats are still coming, the ledger is slow, and not out.
		if behindOthers := beat.TimeMs > g.takenMs && w.now-g.inTouch < beatLife; !taken && !behindOthers {
			g.outOfTouch = w.now
		}
	})
}

// ask gathers the core's questions for a step.
func (g *gateway) ask(who awaited.Voter) {
	if g.wanted == nil {
		g.after(stepEvery, g.inquire)
	}
	g.wanted = append(g.wanted, who)
}

func compareVoters(a, b awaited.Voter) int {
	return cmp.Or(cmp.Compare(a.Poll, b.Poll), cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Turn, b.Turn), cmp.Compare(a.Generation, b.Generation))
}

// inquire believes a receipt from one replica, and anything else from Q.
func (g *gateway) inquire() {
	slices.SortFunc(g.wanted, compareVoters)
	wanted := slices.Compact(g.wanted)
	g.wanted = nil
	for _, p := range g.w.polls {
		voters := slices.DeleteFunc(slices.Clone(wanted), func(who awaited.Voter) bool { return who.Poll != p.job })
		if len(voters) == 0 {
			continue
		}
		words, told := map[[2]int]int{}, map[int]bool{}
		for peer := range g.w.replicas {
			pinned(g.pool, peer, getFates(voters), func(fates *[]fate, err error) {
				if err != nil {
					return
				}
				for i, f := range *fates {
					word := [2]int{i, int(f.bar)}
					if words[word]++; !told[i] && (f.receipt != nil || words[word] == g.w.genesis.Signers) {
						told[i] = true
						g.learn(voters[i], f)
					}
				}
			})
		}
	}
}
