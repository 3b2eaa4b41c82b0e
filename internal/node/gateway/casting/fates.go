package casting

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/cache"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// mostInquiries is how many polls are asked about at once, and mostParents how many changes.
	mostInquiries, mostParents = 32, 128
	// parentBytes bounds the receipts that are kept from a change's stub to its upload.
	parentBytes = 8 << 20
)

// A finding is what the ledger has shown of one voter. The zero value is nothing that keeps them from being counted.
type finding struct {
	// receipt is that of whichever ballot took their turn.
	receipt *api.Receipt
	// bar is why none ever will, or Gone if the ledger has dropped the poll's rows.
	bar api.Reason
	// proof is set if a leaf shows that.
	proof *api.LogProof
	// isSealedOut is set if the poll's seal proves that it lacks their turn.
	isSealedOut bool
}

// refusal is the answer to a ballot that the finding has no receipt for.
func (f finding) refusal(who awaited.Voter, timely bool) error {
	refusal := f.words(who, timely)
	refusal.Proof = f.proof
	return refusal
}

func (f finding) words(who awaited.Voter, timely bool) *api.Refusal {
	switch {
	case f.receipt != nil:
		return api.Refuse(api.Reason_REASON_ALREADY_VOTED, "another ballot of voter %d has been counted", who.Serial)
	case f.bar == api.Reason_REASON_REVOKED && records.IsProxy(who.Generation):
		return api.Refuse(f.bar, "the proxy for voter %d has ended with its meeting, or has been withdrawn", who.Serial)
	case f.bar == api.Reason_REASON_REVOKED:
		return api.Refuse(f.bar, "this pass of voter %d has been withdrawn", who.Serial)
	case f.bar == api.Reason_REASON_INELIGIBLE:
		return api.Refuse(f.bar, "the roll of poll %d has no voter %d", who.Poll, who.Serial)
	case f.bar == api.Reason_REASON_OVER_WEIGHT:
		return api.Refuse(f.bar, "poll %d cannot count any more voters, or so much more weight", who.Poll)
	case f.bar == api.Reason_REASON_GONE:
		return api.Refuse(f.bar, "poll %d has outlived the retention, and the ledger no longer knows who voted in it", who.Poll)
	case timely:
		return api.Refuse(api.Reason_REASON_NOT_COUNTED, "the ballot came in time, but poll %d ended without it", who.Poll)
	}
	return api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d has closed", who.Poll)
}

// fates asks the ledger what following the log cannot show: what came before, and what was not taken.
// It asks about many voters of a poll at once, and polls take turns, so no flood multiplies its calls.
type fates struct {
	env       *env
	desk      *desk
	earlier   *earlierRows
	inquiries chan struct{}
	turn      atomic.Uint64
	parents   *cache.Cache[parentKey, *api.Receipt]
	parenting *limit.Lane
	// answered is when a replica last answered an inquiry.
	answered atomic.Pointer[time.Time]

	mu sync.Mutex
	// wanted has an entry for each poll that has a goroutine.
	wanted map[uint64]map[awaited.Voter]struct{}
	count  int
}

func newFates(e *env) *fates {
	return &fates{
		env: e, inquiries: make(chan struct{}, mostInquiries), wanted: map[uint64]map[awaited.Voter]struct{}{},
		parents: cache.New[parentKey, *api.Receipt](parentBytes), parenting: limit.NewLane(mostParents),
	}
}

// ask never waits. It may come to nothing, so it is repeated until there is an answer.
func (f *fates) ask(who awaited.Voter) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, asked := f.wanted[who.Poll][who]; asked || f.count >= 2*f.env.Voters {
		return
	}
	if f.wanted[who.Poll] == nil {
		f.wanted[who.Poll] = map[awaited.Voter]struct{}{}
		go f.serve(who.Poll)
	}
	f.wanted[who.Poll][who] = struct{}{}
	f.count++
}

// withdraw drops a question that the log has answered. After a restart every voter is asked about, faster
// than the ledger answers, and the few who hold up a seal would wait behind all who have since been counted.
func (f *fates) withdraw(who awaited.Voter) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, asked := f.wanted[who.Poll][who]; asked {
		delete(f.wanted[who.Poll], who)
		f.count--
	}
}

func (f *fates) serve(id uint64) {
	for more := true; more && f.env.ctx.Err() == nil; sleep.For(f.env.ctx, f.env.Step) {
		f.inquiries <- struct{}{}
		voters := f.next(id)
		if more = len(voters) > 0; more {
			f.inquire(id, voters)
		}
		<-f.inquiries
	}
}

func (f *fates) next(id uint64) (voters []awaited.Voter) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for who := range f.wanted[id] {
		delete(f.wanted[id], who)
		if voters = append(voters, who); len(voters) == intake.MaxRows {
			break
		}
	}
	if f.count -= len(voters); voters == nil {
		delete(f.wanted, id)
	}
	return voters
}

// isProved reports whether one replica is enough for a finding. Most rest on there being no row, which only a seal can prove.
// Even then a liar could hide that a pass was revoked, and a voter who came in time must be told which it was.
func (f *fates) isProved(who awaited.Voter, found finding) bool {
	return found.receipt != nil || (found.isSealedOut && !f.desk.awaitsInTime(who))
}

// inquire tells of a finding as soon as one replica proves it, or Q agree on it.
func (f *fates) inquire(id uint64, voters []awaited.Voter) {
	ctx, cancel := context.WithTimeout(f.env.ctx, intake.V)
	defer cancel()
	record, err := f.env.follower.Record(ctx, id)
	if err != nil {
		return
	}
	// A late voter tries several gateways, and leaves the rest once one has answered. When
	// thousands of polls close, those who still wait would be in line behind all who have left.
	if hasEnded(record) {
		if voters = slices.DeleteFunc(voters, f.desk.hasLeft); len(voters) == 0 {
			return
		}
	}
	f.earlier.readOn(record)
	type word struct {
		voter int
		bar   api.Reason
	}
	k := f.env.keepers()
	pool, quorum, began := k.Relayed.Pool, k.Era.Network.Signers, time.Now()
	words, told, answers := map[word]int{}, map[int]bool{}, 0
	// In a crowd, most questions are for stubs that their own rows have overtaken. Those lack only a receipt.
	want, areCounted := quorum, !slices.ContainsFunc(voters, func(who awaited.Voter) bool { return !f.desk.isCounted(who) })
	if areCounted || record.Sealed != nil {
		want = 1
	}
	_ = hedge.Run(ctx, hedge.Call[[]finding]{ // whoever is left untold is asked about again
		Peers: pool.From(f.turn.Add(1)), Health: pool.Health, Want: want, Patience: f.env.Alive,
		Ask: func(ctx context.Context, replica int) ([]finding, error) {
			if areCounted {
				return finder{f, k.Relayed}.findRows(hedge.Pin(ctx, replica), record, voters, make([]finding, len(voters)))
			}
			return finder{f, k.Relayed}.find(hedge.Pin(ctx, replica), record, voters)
		},
		Weigh: func(_ int, findings []finding, err error) hedge.Verdict {
			if err != nil {
				return hedge.Retry
			}
			f.answered.Store(new(time.Now()))
			for i, found := range findings {
				if words[word{i, found.bar}]++; !told[i] && (words[word{i, found.bar}] == quorum || f.isProved(voters[i], found)) {
					told[i] = true
					f.desk.learn(voters[i], found)
				}
			}
			if answers++; len(told) < len(voters) {
				return hedge.Keep
			}
			return hedge.Done
		},
		GiveUp: func() bool { return answers >= quorum && time.Since(began) >= f.env.Retry },
	})
}

// A finder keeps to the replicas of one era, whose numbers its contexts are pinned by.
type finder struct {
	*fates
	ledger *ledgerclient.Client
}

// find asks one replica, and checks all that can be proved.
func (f finder) find(ctx context.Context, record *api.Job, voters []awaited.Voter) ([]finding, error) {
	// The turnout is read first. A poll that was full before it lacked a voter's row will never have one.
	findings, err := f.findLimits(ctx, record, voters)
	if err != nil {
		return nil, err
	}
	return f.findRows(ctx, record, voters, findings)
}

// findRows adds to some findings what one replica proves.
func (f finder) findRows(ctx context.Context, record *api.Job, voters []awaited.Voter, findings []finding) ([]finding, error) {
	serials := make([]uint32, len(voters))
	for i, who := range voters {
		serials[i] = who.Serial
	}
	response, err := f.ledger.GetFates(ctx, &api.GetFatesRequest{Job: record.Id, Serials: serials})
	if api.ReasonOf(err) == api.Reason_REASON_GONE && record.Final != nil {
		return f.findByReceipts(ctx, voters)
	}
	if err != nil {
		return nil, err
	}
	shown, err := f.env.Network.BoxedFates(record, serials, response)
	if err != nil {
		return nil, err
	}
	for i, who := range voters {
		switch fate := shown.Voters[who.Serial]; {
		case fate.Turns == who.Turn+1:
			findings[i] = finding{receipt: f.tidy(fate.Last)}
		case fate.Turns > who.Turn:
			if findings[i].receipt, err = f.receipt(ctx, who); err != nil {
				return nil, err
			}
		case record.NeedsCurrentPass(who.Turn) && fate.Revokes(who.Generation):
			findings[i].bar = api.Reason_REASON_REVOKED
		case shown.Ended || record.Final != nil:
			findings[i].bar, findings[i].isSealedOut = api.Reason_REASON_TOO_LATE, shown.Sealed != nil
		}
	}
	return findings, nil
}

// findByReceipts is for a poll past its retention, of which the ledger keeps those at most.
func (f finder) findByReceipts(ctx context.Context, voters []awaited.Voter) (findings []finding, err error) {
	findings = make([]finding, len(voters))
	for i, who := range voters {
		findings[i].receipt, err = f.receipt(ctx, who)
		switch reason := api.ReasonOf(err); {
		case reason == api.Reason_REASON_NOT_FOUND:
			findings[i].bar = api.Reason_REASON_TOO_LATE
		case reason == api.Reason_REASON_GONE:
			findings[i].bar = reason
		case err != nil:
			return nil, err
		}
	}
	return findings, nil
}

// findLimits gives one replica's word on whom a poll has no place for.
func (f finder) findLimits(ctx context.Context, record *api.Job, voters []awaited.Voter) ([]finding, error) {
	findings, spec := make([]finding, len(voters)), record.Spec()
	if hasEnded(record) {
		return findings, nil
	}
	response, err := f.ledger.GetJob(ctx, &api.GetJobRequest{Id: record.Id})
	census, turnout := records.NewCensus(spec), response.GetJob().GetTurnout()
	// From edition 5 the ledger's own count makes the result warn, and outlives the gateways. Until it has one, the ballot must go there.
	mayRefuse := !f.env.edition.isAtLeast(genesis.FifthEdition) || response.GetJob().GetOverWeight() > 0
	for i, who := range voters {
		weight := census.Weight(&api.Row{Weight: who.Weight})
		if !census.HasCell(who.Cell) || !records.InElectorate(spec, who.Cell) || !records.Admits(spec, response.GetJob().GetRoll().GetSize(), who.Serial) {
			findings[i].bar = api.Reason_REASON_INELIGIBLE
		} else if mayRefuse && who.Turn == 0 && (turnout.GetBallots() >= spec.MaxVoters || weight > spec.MaxWeight-turnout.GetWeight()) {
			findings[i].bar = api.Reason_REASON_OVER_WEIGHT
		}
	}
	if err != nil || !slices.ContainsFunc(voters, func(who awaited.Voter) bool { return records.IsProxy(who.Generation) }) {
		return findings, err
	}
	return findings, f.findLapsed(ctx, record, voters, findings)
}

// findLapsed adds one replica's word on the proxies that have ended. The close is read last, since it can move until it comes.
func (f finder) findLapsed(ctx context.Context, record *api.Job, voters []awaited.Voter, findings []finding) error {
	roll, err := f.ledger.GetRoll(ctx, &api.GetRollRequest{Id: record.RollID(), AfterRevision: math.MaxUint64})
	if !roll.GetProxiesEnded() {
		return err
	}
	response, err := f.ledger.GetJob(ctx, &api.GetJobRequest{Id: record.Id})
	if err != nil {
		return err
	}
	endMs := roll.GetRoll().GetProxiesEndMs()
	for i, who := range voters {
		if record.NeedsCurrentPass(who.Turn) && records.HasLapsed(who.Generation, endMs, response.GetJob().ClosesMs(), endMs) {
			findings[i].bar = api.Reason_REASON_REVOKED
		}
	}
	return nil
}

// receipt returns the proved receipt of a voter's turn, from one replica.
func (f finder) receipt(ctx context.Context, who awaited.Voter) (*api.Receipt, error) {
	response, err := f.ledger.GetReceipt(ctx, &api.GetReceiptRequest{Job: who.Poll, Serial: who.Serial, Turn: who.Turn})
	if err != nil {
		return nil, err
	}
	receipt := response.Receipt
	_, err = f.env.Network.Receipt(receipt) // one of version 2 has no row
	if err != nil || receipt.Job != who.Poll || receipt.Serial != who.Serial || receipt.GetRow().GetRow().GetTurn() != who.Turn {
		return nil, evidence.ErrWrongReceipt
	}
	return f.tidy(receipt), nil
}

var errParentUnshown error = api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ledger has yet to show the ballot that this one changes")

// parent returns the receipt of the ballot that a change replaces, or nil for a first ballot. Anybody
// can invent a parent, so until then nothing shows that a change is the voter's.
// It gives errParentUnshown if the ledger has said neither yes nor no in time.
func (f *fates) parent(request context.Context, header ballot.Header, patience time.Duration) (*api.Receipt, error) {
	row, isChange := header.ParentRow()
	if !isChange {
		return nil, nil
	}
	receipt, err := f.agreedReceipt(request, voterOf(records.Row(row)), patience)
	switch {
	case api.ReasonOf(err) == api.Reason_REASON_UNAVAILABLE:
		return nil, errParentUnshown
	case err != nil:
		return nil, err
	case receipt == nil:
		return nil, api.Refuse(api.Reason_REASON_TOO_EARLY, "the ballot that this one changes has yet to be counted")
	case !proto.Equal(receipt.Row.Row, records.Row(row)):
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "this is a change of another ballot than the one that was counted")
	}
	return receipt, nil
}

// mayChange is [fates.parent] for a notice: only the pass that cast the first ballot may give one.
func (f *fates) mayChange(request context.Context, first awaited.Voter, patience time.Duration) error {
	receipt, err := f.agreedReceipt(request, first, patience)
	switch {
	case api.ReasonOf(err) == api.Reason_REASON_UNAVAILABLE:
		return errParentUnshown
	case err == nil && (receipt == nil || voterOf(receipt.Row.Row) != first):
		return api.Refuse(api.Reason_REASON_TOO_EARLY, "no ballot of this pass has been counted, so there is none to change")
	}
	return err
}

// agreedReceipt fetches that of a voter's turn, at the cost of a request's caller. It returns nil if the replicas agree that there is none.
func (f *fates) agreedReceipt(request context.Context, who awaited.Voter, patience time.Duration) (*api.Receipt, error) {
	ctx, cancel := context.WithTimeout(limit.ChargedAs(f.env.ctx, request), patience)
	defer cancel()
	evicted := limit.Evicted(request)
	go func() {
		select {
		case <-evicted:
			cancel()
		case <-ctx.Done():
		}
	}()
	receipt, err := finder{f, f.env.keepers().Relayed}.fetchAgreed(ctx, who)
	switch {
	case api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND:
		return nil, nil
	case api.ReasonOf(err) == api.Reason_REASON_GONE:
		return nil, finding{bar: api.Reason_REASON_GONE}.refusal(who, false)
	case err != nil && errors.Is(ctx.Err(), context.Canceled):
		return nil, limit.Overloaded("the requests that wait for an earlier receipt", 0)
	case err != nil:
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ledger has yet to say whether voter %d has voted", who.Serial)
	}
	return receipt, nil
}

// A parentKey has the era too, since boxes take only the present one's receipts.
type parentKey struct {
	awaited.Voter
	era *era.Era
}

// fetchAgreed shares no call: one that began earlier could deny a ballot that has been counted since.
// A call that outlasts a stub's patience goes on, so that the voter's next try finds the receipt here.
// To begin again each time would have a slow ledger do ever more, and finish none of it.
func (f finder) fetchAgreed(ctx context.Context, who awaited.Voter) (*api.Receipt, error) {
	key := parentKey{who, f.env.Network.Era()}
	if receipt, kept := f.parents.Peek(key); kept {
		return receipt, nil
	}
	leave, err := f.parenting.Enter(ctx)
	if err != nil {
		return nil, err
	}
	patient, _ := ctx.Deadline()
	calling, cancel := context.WithTimeout(f.env.ctx, max(time.Until(patient), intake.W))
	var receipt *api.Receipt
	fetched := make(chan error, 1)
	go func() {
		defer leave()
		defer cancel()
		found, err := f.provedOrDenied(calling, who)
		if err == nil {
			receipt, err = f.parents.Get(calling, key, func() (*api.Receipt, int, error) { return found, proto.Size(found), nil })
		}
		fetched <- err
	}()
	select {
	case err := <-fetched:
		return receipt, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// provedOrDenied asks one replica first, since a receipt proves itself. Only that there is none takes the word of Q.
func (f finder) provedOrDenied(ctx context.Context, who awaited.Voter) (*api.Receipt, error) {
	first, cancel := context.WithTimeout(hedge.Prefer(ctx, f.turn.Add(1)), f.env.Retry)
	defer cancel()
	if receipt, err := f.receipt(first, who); err == nil {
		return receipt, nil
	}
	ask := func(ctx context.Context) (*api.Receipt, error) { return f.receipt(ctx, who) }
	return ledgerclient.Agreed(ctx, f.ledger, ask, func(r *api.Receipt) string { return string(r.BallotDigest) })
}

// tidy returns a proved receipt without the padding that a replica may have given it. That could make a store too large.
func (f finder) tidy(receipt *api.Receipt) *api.Receipt {
	data, _ := proto.Marshal(receipt) // it has been decoded once, so neither can fail
	tidied := new(api.Receipt)
	_ = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, tidied)
	tidied.Proof.Checkpoint = f.env.Network.Tidy(tidied.Proof.Checkpoint)
	return tidied
}
