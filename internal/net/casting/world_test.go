package casting

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// Times in these tests are milliseconds from the first step.
const (
	horizon = 300_000
	// far and near are two closes.
	far, near = 3_600_000, 500
)

func at(ms int) time.Time { return time.UnixMilli(int64(ms)) }

// A word is something that comes of a request, so long after it was sent.
type word struct {
	after      int
	event      string
	reason     api.Reason
	ticket     bool
	pause      int
	outOfTouch bool
}

// A post is a request as its gateway sees it.
type post struct {
	at           int
	stub, ticket bool
}

// A conduct is what a gateway does with a request.
type conduct func(post) []word

func always(words ...word) conduct { return func(post) []word { return words } }

func refuses(reason api.Reason) conduct {
	return always(word{after: 10, event: "refused", reason: reason})
}

func until(change int, before, then conduct) conduct {
	return func(p post) []word {
		if p.at < change {
			return before(p)
		}
		return then(p)
	}
}

// holding gives signs of life until the last word.
func holding(event string, last word) (words []word) {
	for after := 10; after <= last.after; after += 400 {
		words = append(words, word{after: after, event: event, ticket: after == 10 && event == "held"})
	}
	return append(words, last)
}

// withRoom answers stubs at once, and uploads as it is told.
func withRoom(uploads conduct) conduct {
	return func(p post) []word {
		if p.stub {
			return holding("held", word{after: 10, event: "room"})
		}
		return uploads(p)
	}
}

// cutOff answers voters, and cannot reach the ledger.
func cutOff(p post) []word {
	words := slices.Clone(swallows(p))
	for i := range words {
		words[i].outOfTouch = true
	}
	return words
}

func fullUntil(t int) conduct { return pausesUntil(t, 1500) }

func pausesUntil(t, pause int) conduct {
	return until(t, func(p post) []word {
		if p.stub {
			return holding("held", word{after: 10, event: "paused", pause: pause})
		}
		return refuses(api.Reason_REASON_OVERLOADED)(p)
	}, healthy)
}

// closedAt is for a poll that is sealed at the second time.
func closedAt(closes, seals int) conduct {
	return func(p post) []word {
		if p.ticket || p.at < closes {
			return healthy(p)
		}
		return holding("late", word{after: max(seals-p.at, 10), event: "refused", reason: api.Reason_REASON_TOO_LATE})
	}
}

var (
	healthy  = withRoom(always(holding("held", word{after: 300, event: "receipt"})...))
	swallows = withRoom(always(holding("held", word{after: horizon, event: "broke"})...))
	badProof = withRoom(always(holding("held", word{after: 50, event: "refused", reason: api.Reason_REASON_BAD_PROOF})...))
	teases   = withRoom(always(word{after: 900, event: "broke"}))
	hung     = always()
	dead     = always(word{after: 1, event: "broke"})
	lies     = always(word{after: 10, event: "lied"})
	feigns   = pausesUntil(horizon, far)
	// switchedOff neither takes a connection nor refuses one.
	switchedOff = always(word{after: 250, event: "unconnected"})
	// freezes gives a ticket, and then loses its power.
	freezes = until(1, always(word{after: 10, event: "held", ticket: true}), hung)
)

// A vector is one ballot's whole story, as README.md describes it.
type vector struct {
	Name      string `json:"name"`
	Order     []int  `json:"order"`
	Own       []int  `json:"own,omitempty"`
	Closes    int    `json:"closes"`
	Due       int    `json:"due,omitempty"`
	Ahead     int    `json:"ahead,omitempty"`
	Voters    int    `json:"voters,omitempty"`
	RoundTrip int    `json:"roundTrip,omitempty"`
	Upload    int    `json:"upload,omitempty"`
	Draw      int    `json:"draw,omitempty"`
	Turns     []turn `json:"turns"`
}

type turn struct {
	At         int    `json:"at"`
	Event      string `json:"event,omitempty"`
	Gateway    int    `json:"gateway,omitempty"`
	Stub       bool   `json:"stub,omitempty"`
	Reason     string `json:"reason,omitempty"`
	Pause      int    `json:"pause,omitempty"`
	Ticket     bool   `json:"ticket,omitempty"`
	OutOfTouch bool   `json:"outOfTouch,omitempty"`

	Stubs   []int  `json:"stubs,omitempty"`
	Uploads []int  `json:"uploads,omitempty"`
	MovedOn bool   `json:"movedOn,omitempty"`
	Wake    int    `json:"wake,omitempty"`
	Verdict string `json:"verdict,omitempty"`
	Lone    bool   `json:"lone,omitempty"`
}

type pending struct {
	word
	at   int
	from Request
}

// play runs a policy against gateways, which it tries in the order given, and fills in the turns.
func (v *vector) play(conducts []conduct) {
	for number := range conducts {
		v.Order = append(v.Order, number)
	}
	policy := New(Config{
		Order: v.Order, Own: v.Own, Closes: at(v.Closes), Voters: v.Voters, Draw: v.Draw,
		Due: at(cmp.Or(v.Due, v.Closes)), Ahead: time.Duration(v.Ahead) * time.Millisecond,
		RoundTrip: time.Duration(v.RoundTrip) * time.Millisecond, Upload: time.Duration(v.Upload) * time.Millisecond,
	})
	var coming []pending
	var givers []int
	for now := (turn{}); now.At < horizon; {
		step := policy.Step(at(now.At))
		v.Turns = append(v.Turns, now.with(step))
		if step.Done {
			return
		}
		for _, send := range step.Sends {
			coming = slices.DeleteFunc(coming, func(p pending) bool { return p.from == send })
			for _, w := range conducts[send.Gateway](post{now.At, send.Stub, givers != nil}) {
				coming = append(coming, pending{w, now.At + w.after, send})
			}
		}
		slices.SortStableFunc(coming, func(a, b pending) int { return a.at - b.at })
		if now = (turn{At: int(step.Wake.UnixMilli())}); len(coming) == 0 || coming[0].at > now.At {
			continue
		}
		next := coming[0]
		now, coming = next.tell(policy), coming[1:]
		if next.ticket && len(givers) < 2 && !slices.Contains(givers, now.Gateway) {
			now.Ticket, givers = true, append(givers, now.Gateway)
			policy.Ticketed()
		}
		if now.Event == "receipt" {
			v.Turns = append(v.Turns, now)
			return
		}
	}
}

func (p pending) tell(policy *Policy) turn {
	told := turn{At: p.at, Event: p.event, Gateway: p.from.Gateway, Stub: p.from.Stub}
	switch now := at(p.at); p.event {
	case "held":
		policy.Held(p.from, now)
	case "late":
		policy.Late(p.from, now)
	case "room":
		policy.Room(p.from.Gateway, now)
	case "paused":
		policy.Paused(p.from.Gateway, time.Duration(p.pause)*time.Millisecond, now)
		told.Pause = p.pause
	case "unconnected":
		policy.Unconnected(p.from, now)
	case "broke":
		policy.Broke(p.from, now)
	case "refused":
		policy.Refused(p.from, p.reason, now)
		told.Reason = p.reason.Name()
	case "lied":
		policy.Lied(p.from.Gateway)
	}
	if told.OutOfTouch = p.outOfTouch; p.outOfTouch {
		policy.OutOfTouch(p.from.Gateway)
	}
	return told
}

func (t turn) with(step Step) turn {
	switch {
	case step.Refusal != nil:
		t.Verdict, t.Lone = step.Refusal.Reason.Name(), step.Refusal.Lone
	case step.Done:
		t.Verdict = "AllLied"
	default:
		t.MovedOn, t.Wake = step.MovedOn, int(step.Wake.UnixMilli())
	}
	for _, send := range step.Sends {
		if send.Stub {
			t.Stubs = append(t.Stubs, send.Gateway)
		} else {
			t.Uploads = append(t.Uploads, send.Gateway)
		}
	}
	return t
}

// An ending is how and when a story ended, and what was sent.
type ending struct {
	how                string
	at, uploads, stubs int
}

func (v *vector) ending() (e ending) {
	for _, t := range v.Turns {
		e.at, e.uploads, e.stubs = t.At, e.uploads+len(t.Uploads), e.stubs+len(t.Stubs)
		switch {
		case t.Event == "receipt":
			e.how = "receipt"
		case t.Lone:
			e.how = "lone " + t.Verdict
		default:
			e.how = t.Verdict
		}
	}
	return e
}
