package casting

// A gateway that is dropped while cut off from the keepers would go on giving tickets, for which no seal waits.
// So the others send it the amendment's proof, for as long as a poll is open that it may know.

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/gateway/logbook"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// DroppedPath is where a gateway takes the proof of settings that do not list it.
const DroppedPath = "/dropped"

// peers knows which of the network's gateways, past or present, may be serving unsealed polls. It is safe for concurrent use.
type peers struct {
	mu       sync.Mutex
	unsealed map[uint64]bool
	// lastPoll has the latest that each may know.
	lastPoll map[logbook.Door]uint64
}

func newPeers() *peers {
	return &peers{unsealed: map[uint64]bool{}, lastPoll: map[logbook.Door]uint64{}}
}

// notePoll passes over its own gateways, whose URLs are only an organiser's word.
func (ps *peers) notePoll(record *api.Job) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if hasEnded(record) {
		delete(ps.unsealed, record.Id)
	}
	if hasEnded(record) || ps.unsealed[record.Id] {
		return
	}
	ps.unsealed[record.Id] = true
	for _, gateway := range record.Requested.GetGateways() {
		if door := (logbook.Door{Gateway: string(gateway.Key), URL: gateway.Url}); records.GatewayIndex(record.Spec().GetGateways(), gateway.Key) < 0 {
			ps.lastPoll[door] = max(ps.lastPoll[door], record.Id)
		}
	}
}

// noteListed takes the gateways of settings that are being replaced.
func (ps *peers) noteListed(gateways []genesis.Gateway) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	last := slices.Max(slices.AppendSeq([]uint64{0}, maps.Keys(ps.unsealed)))
	for _, gateway := range gateways {
		ps.lastPoll[logbook.Door{Gateway: string(gateway.Key), URL: gateway.URL}] = last
	}
}

// untold returns those that are not listed. It forgets the polls that have ended, and the gateways that knew no others.
func (ps *peers) untold(listed []genesis.Gateway, known func(uint64) *api.Job) (doors []logbook.Door) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	isDropped := func(door logbook.Door) bool { return !hasKey(listed, []byte(door.Gateway)) }
	if !slices.ContainsFunc(slices.Collect(maps.Keys(ps.lastPoll)), isDropped) {
		return nil // as nearly always, with no walk over the polls
	}
	maps.DeleteFunc(ps.unsealed, func(id uint64, _ bool) bool { return known(id) == nil || hasEnded(known(id)) })
	first := slices.Min(slices.AppendSeq([]uint64{^uint64(0)}, maps.Keys(ps.unsealed)))
	for door, last := range ps.lastPoll {
		if last < first {
			delete(ps.lastPoll, door)
		} else if isDropped(door) {
			doors = append(doors, door)
		}
	}
	return doors
}

func (ps *peers) noteTold(door logbook.Door) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	delete(ps.lastPoll, door)
}

func (k knocker) tellDropped(ctx context.Context) {
	for sleep.For(ctx, intake.W) == nil {
		var telling sync.WaitGroup
		for _, door := range k.polls.peers.untold(k.polls.gateways(), k.env.follower.Known) {
			telling.Go(func() {
				if k.tell(ctx, door.URL) {
					k.polls.peers.noteTold(door)
				}
			})
		}
		telling.Wait()
	}
}

// tell reports whether a gateway has answered that it is not listed.
func (k knocker) tell(ctx context.Context, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*intake.W)
	defer cancel()
	proof, _ := proto.Marshal(k.polls.settingsProof()) // it has been decoded once
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimRight(url, "/")+DroppedPath, bytes.NewReader(proof))
	if err != nil {
		return false
	}
	transport := k.transport.Clone()
	defer transport.CloseIdleConnections() // which ends its dial too
	response, err := transport.RoundTrip(request)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusNoContent
}

// HearOfDrop answers a request to [DroppedPath]. It takes no other change of the settings but from the log.
func (p *Path) HearOfDrop(w http.ResponseWriter, r *http.Request, body []byte) {
	if err := p.Ready(); err != nil {
		rpc.Refuse(w, r, err)
		return
	}
	if proof := new(api.LogProof); wire.Unmarshal(body, proof) == nil {
		settings, err := p.env.Network.Settings(proof)
		if err == nil && p.polls.isDroppedBy(settings) && p.amend(proof) == nil {
			p.env.Log.Warn("another gateway has shown that this one is no longer in the settings")
		}
	}
	if p.polls.ofNetwork() {
		rpc.Refuse(w, r, api.Refuse(api.Reason_REASON_MALFORMED, "this is no proof of later settings that drop this gateway"))
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (ps *polls) isDroppedBy(settings evidence.Settings) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return settings.Number > ps.settings.Number && !ps.isAmong(settings.Gateways)
}
