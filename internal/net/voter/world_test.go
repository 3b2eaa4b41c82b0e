package voter

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// Times in these tests are milliseconds from the first step.
const never = 120_000

func at(ms int) time.Time { return time.UnixMilli(int64(ms)) }

// A word is something that comes of an attempt, so long after it was sent.
type word struct {
	after  int
	event  string
	reason api.Reason
}

// A conduct is what a gateway does with a ballot that is sent at some time.
type conduct func(sent int) []word

func always(words ...word) conduct { return func(int) []word { return words } }

func refuses(reason api.Reason) conduct { return always(word{10, "refused", reason}) }

func until(change int, before, then conduct) conduct {
	return func(sent int) []word {
		if sent < change {
			return before(sent)
		}
		return then(sent)
	}
}

// countsAt has the ballot in line until a time.
func countsAt(t int) conduct {
	return func(sent int) []word {
		return []word{{after: 10, event: "inLine"}, {after: max(t-sent, 300), event: "receipt"}}
	}
}

var (
	healthy  = countsAt(0)
	hung     = always()
	dead     = always(word{after: 1, event: "broke"})
	lies     = always(word{after: 10, event: "lied"})
	swallows = always(word{after: 10, event: "inLine"})
	dies     = until(200, always(word{after: 10, event: "inLine"}, word{after: 200, event: "broke"}), dead)
	full     = refuses(api.Reason_REASON_OVERLOADED)
	tooLate  = refuses(api.Reason_REASON_TOO_LATE)
)

// A vector is one ballot's whole story, as docs/casting.md describes it.
type vector struct {
	Name      string `json:"name"`
	Poll      uint64 `json:"poll"`
	Serial    uint32 `json:"serial"`
	Order     []int  `json:"order"`
	RoundTrip int    `json:"roundTrip"`
	Upload    int    `json:"upload"`
	Turns     []turn `json:"turns"`
}

// A turn is an event, if there was one, and the step that followed it.
type turn struct {
	At      int    `json:"at"`
	Event   string `json:"event,omitempty"`
	Gateway int    `json:"gateway,omitempty"`
	Reason  string `json:"reason,omitempty"`

	Send    []int  `json:"send,omitempty"`
	Copies  []int  `json:"copies,omitempty"`
	Knocks  []int  `json:"knocks,omitempty"`
	Wake    int    `json:"wake,omitempty"`
	Verdict string `json:"verdict,omitempty"`
	Lone    bool   `json:"lone,omitempty"`
}

// play fills in a vector's turns. The conducts are in the voter's own order of gateways.
func (v *vector) play(conducts []conduct) {
	type due struct {
		word
		at, gateway int
	}
	v.Order = Order(v.Poll, v.Serial, LeastStripe, len(conducts))
	p := New(v.Order, Link{time.Duration(v.RoundTrip) * time.Millisecond, time.Duration(v.Upload) * time.Millisecond})
	var coming []due
	for t := (turn{}); t.At < never; {
		if t.Event == "receipt" {
			v.Turns = append(v.Turns, t)
			return
		}
		step := p.Step(at(t.At))
		if step.Done {
			t.Verdict = "FalseAnswer"
			if step.Refusal != nil {
				t.Verdict, t.Lone = step.Refusal.Reason.Name(), step.Refusal.Lone
			}
			v.Turns = append(v.Turns, t)
			return
		}
		for _, send := range step.Sends {
			t.Send = append(t.Send, send.Gateway)
			if send.Copy {
				t.Copies = append(t.Copies, send.Gateway)
			}
			coming = slices.DeleteFunc(coming, func(d due) bool { return d.gateway == send.Gateway })
			for _, w := range conducts[slices.Index(v.Order, send.Gateway)](t.At) {
				coming = append(coming, due{w, t.At + w.after, send.Gateway})
			}
		}
		t.Knocks = step.Knocks
		for _, gateway := range step.Knocks {
			// It takes as long as the first word on a ballot would.
			if words := conducts[slices.Index(v.Order, gateway)](t.At); len(words) > 0 {
				coming = append(coming, due{word{event: "knocked"}, t.At + words[0].after, gateway})
			}
		}
		t.Wake = int(step.Wake.UnixMilli())
		if t.Wake <= t.At {
			panic("the policy would sleep for ever, or spin")
		}
		v.Turns = append(v.Turns, t)

		slices.SortStableFunc(coming, func(a, b due) int { return a.at - b.at })
		t = turn{At: t.Wake}
		if len(coming) > 0 && coming[0].at <= t.At {
			t = tell(p, coming[0].word, coming[0].gateway, coming[0].at)
			coming = coming[1:]
		}
	}
}

func tell(p *Policy, w word, gateway, now int) turn {
	t := turn{At: now, Event: w.event, Gateway: gateway}
	switch w.event {
	case "inLine":
		p.InLine(gateway, at(now))
	case "late":
		p.Late(gateway, at(now))
	case "renewed":
		p.Renewed(gateway, at(now))
	case "knocked":
		p.Knocked(gateway)
	case "broke":
		p.Broke(gateway, at(now))
	case "lied":
		p.Lied(gateway, at(now))
	case "refused":
		t.Reason = w.reason.Name()
		p.Refused(gateway, w.reason, at(now))
	}
	return t
}

// outcome returns how and when the story ended, and how often the ballot was sent.
func (v *vector) outcome() (how string, when, sends int) {
	for _, t := range v.Turns {
		sends += len(t.Send)
	}
	last := v.Turns[len(v.Turns)-1]
	if last.Event == "receipt" {
		return "Receipt", last.At, sends
	}
	return last.Verdict, last.At, sends
}
