package console

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

const votersPerPage = 25

// A call is one request of the page. It outlives the request, so that closing a tab cuts nothing short.
type call struct {
	*http.Request
	ctx  context.Context
	poll string
}

// An endpoint's value is sent as JSON, and its error as {"problem": sentences}.
type endpoint func(call) (any, error)

func (e endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	value, err := e(call{r, context.WithoutCancel(r.Context()), r.PathValue("poll")})
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		w.WriteHeader(http.StatusUnprocessableEntity)
		value = map[string]string{"problem": organiser.Explain(err)}
	}
	json.NewEncoder(w).Encode(value) // it fails only if the browser has gone
}

// taking makes an endpoint that has a JSON body and no value.
func taking[T any](do func(call, T) error) endpoint {
	return func(r call) (any, error) {
		var body T
		if json.NewDecoder(io.LimitReader(r.Body, maxJSON)).Decode(&body) != nil {
			return nil, organiser.Problem("That could not be saved. Check that each number is a whole number, and not below zero.")
		}
		return nil, do(r, body)
	}
}

type aboutUntold struct {
	Number uint32
	Email  string
}

type aboutVoter struct {
	Voter uint32
	Email string
}

type aboutReminder struct {
	DueMs int64 `json:"due_ms"`
}

func (c *Console) api() http.Handler {
	d, mux := c.desk, http.NewServeMux()
	for pattern, e := range map[string]endpoint{
		"GET /api/home":       c.home,
		"GET /api/look-up":    func(r call) (any, error) { return organiser.LookUp(r.ctx, r.FormValue("address")) },
		"POST /api/join":      taking(func(r call, to struct{ Address, ID string }) error { return d.Join(r.ctx, to.Address, to.ID) }),
		"GET /api/balance":    func(r call) (any, error) { return d.Balance(r.Context()) },
		"GET /api/mail":       showing(c.readMail),
		"PUT /api/mail":       c.saver.over("mail", c.readMail, taking(func(_ call, m outbox.Mail) error { return d.Outbox.SetMail(m) })),
		"POST /api/restore":   c.restore,
		"PUT /api/passphrase": taking(func(_ call, text string) error { c.SetPassphrase(text); return nil }),
		"GET /api/ticket":     c.newTicket,

		"POST /api/mail/authorise": c.authoriseMail,
		"GET /api/callback":        showing(c.readCallback),
		"PUT /api/callback":        c.saver.over("callback", c.readCallback, taking(func(_ call, url string) error { return d.SetCallback(url) })),

		"POST /api/polls":                 c.newDraft,
		"GET /api/polls/{poll}":           showing(c.readPoll),
		"DELETE /api/polls/{poll}":        c.delete,
		"DELETE /api/polls/{poll}/notice": func(r call) (any, error) { return nil, d.Dismiss(r.poll) },
		"POST /api/polls/{poll}/copy":     func(r call) (any, error) { return d.Copy(r.poll) },
		"PUT /api/polls/{poll}/plan":      c.saver.over("plan", c.readPoll, taking(func(r call, p plan.Poll) error { return d.SaveDraft(r.poll, p) })),
		"GET /api/polls/{poll}/preview":   func(r call) (any, error) { return d.Preview(r.poll) },
		"GET /api/polls/{poll}/fit":       func(r call) (any, error) { return nil, d.CheckFit(r.poll) },
		"PUT /api/polls/{poll}/roll":      c.saver.over("reading", c.readPoll, c.importRoll),
		"POST /api/polls/{poll}/sample":   c.importSample,
		"GET /api/polls/{poll}/roll":      func(r call) (any, error) { return d.ReadRoll(r.poll) },
		"PUT /api/polls/{poll}/reading":   c.saver.over("reading", c.readPoll, taking(func(r call, how organiser.Reading) error { return d.SetReading(r.poll, how) })),
		"GET /api/polls/{poll}/review":    c.review,
		"POST /api/polls/{poll}/launch":   c.launch,
		"POST /api/polls/{poll}/release":  func(r call) (any, error) { return nil, d.Release(r.ctx, r.poll) },
		"POST /api/polls/{poll}/cancel":   func(r call) (any, error) { return nil, d.Cancel(r.ctx, r.poll) },

		"PUT /api/polls/{poll}/wording":      c.saver.over("wording", c.readPoll, taking(func(r call, w organiser.Wording) error { return d.Outbox.SetWording(r.poll, w) })),
		"POST /api/polls/{poll}/test":        taking(func(r call, to string) error { return d.Outbox.SendTest(r.ctx, r.poll, to) }),
		"POST /api/polls/{poll}/reminder":    taking(func(r call, to string) error { return d.Outbox.SendTestReminder(r.ctx, r.poll, to) }),
		"POST /api/polls/{poll}/invite":      func(r call) (any, error) { return nil, d.Outbox.Invite(r.poll) },
		"PUT /api/polls/{poll}/paused":       taking(func(r call, paused bool) error { return d.Outbox.Pause(r.poll, paused) }),
		"POST /api/polls/{poll}/reminders":   taking(c.remind),
		"DELETE /api/polls/{poll}/reminders": taking(func(r call, a aboutReminder) error { return d.Outbox.DropReminder(r.poll, a.DueMs) }),

		"GET /api/polls/{poll}/voters":   c.voters,
		"POST /api/polls/{poll}/voters":  c.takingVoter(c.addVoter),
		"POST /api/polls/{poll}/recall":  c.takingVoter(func(r call, v newcomer) error { return d.Recall(r.ctx, r.poll, v.Voter) }),
		"POST /api/polls/{poll}/untold":  taking(func(r call, a aboutUntold) error { return d.RecallReplacement(r.poll, a.Number, a.Email) }),
		"POST /api/polls/{poll}/resend":  taking(func(r call, a aboutVoter) error { return d.Outbox.Resend(r.poll, a.Voter) }),
		"POST /api/polls/{poll}/replace": taking(func(r call, a aboutVoter) error { return d.Replace(r.ctx, r.poll, a.Voter, a.Email) }),
		"GET /api/polls/{poll}/link":     c.link,
		"GET /api/polls/{poll}/result":   c.result,
	} {
		mux.Handle(pattern, e)
	}
	for pattern, e := range c.meetingAPI() {
		mux.Handle(pattern, e)
	}
	return mux
}

func (c *Console) home(call) (any, error) {
	network, err := c.desk.Network()
	if err != nil {
		return nil, err
	}
	polls, err := c.desk.List()
	return map[string]any{"network": network, "polls": polls, "demo": c.demo, "has_passphrase": c.knownPassphrase() != ""}, err
}

func (c *Console) delete(r call) (any, error) {
	if r.FormValue("unreleased") == "true" {
		return nil, c.desk.DeleteUnreleased(r.poll)
	}
	return nil, c.desk.Delete(r.poll)
}

// A newReminder with no time is for now.
type newReminder struct {
	DueMs *int64 `json:"due_ms"`
}

func (c *Console) remind(r call, asked newReminder) error {
	if asked.DueMs == nil {
		return c.desk.Outbox.Remind(r.poll, time.Now())
	}
	due := time.UnixMilli(*asked.DueMs)
	if err := outbox.CheckReminderTime(due, time.Now()); err != nil {
		return err
	}
	return c.desk.Outbox.Remind(r.poll, due)
}

func (c *Console) newTicket(r call) (any, error) {
	file, err := url.Parse("/files/" + r.FormValue("file"))
	if err != nil {
		return nil, err
	}
	return c.ticket(file.EscapedPath(), file.Query(), time.Now().Add(ticketLife)), nil
}

func (c *Console) newDraft(call) (any, error) { return c.desk.NewDraft(c.blankDraft()) }

func (c *Console) blankDraft() plan.Poll {
	draft := plan.Poll{Closes: "7d", Questions: []plan.Question{{Kind: "pick"}}}
	if c.demo != nil {
		draft.Closes = c.demo.Closes
	}
	return draft
}

func (c *Console) importRoll(r call) (any, error) {
	content, err := io.ReadAll(io.LimitReader(r.Body, maxRoll+1))
	if err != nil || len(content) > maxRoll {
		return nil, organiser.Problem("This file is too large. Save only the voters' sheet, as CSV.")
	}
	return nil, c.desk.Import(r.poll, r.URL.Query().Get("name"), content)
}

type newcomer struct {
	roll.Voter
	// Written is the weight as people write it, such as 1.5.
	Written json.Number `json:"weight"`
	rollchange.Consent
}

// takingVoter is taking for a voter, whose weight it puts in the poll's units.
func (c *Console) takingVoter(do func(call, newcomer) error) endpoint {
	return taking(func(r call, v newcomer) (err error) {
		if v.Weight, err = c.desk.Units(r.poll, cmp.Or(v.Written.String(), "0")); err != nil {
			return err
		}
		return do(r, v)
	})
}

func (c *Console) addVoter(r call, v newcomer) error {
	return c.desk.AddVoterWith(r.ctx, r.poll, v.Voter, v.Consent)
}

func (c *Console) importSample(r call) (any, error) {
	if c.demo == nil {
		return nil, organiser.Problem("Only the demo has a sample file.")
	}
	return nil, c.desk.Import(r.poll, "members.csv", c.demo.Roll)
}

func (c *Console) voters(r call) (any, error) {
	voters, err := c.desk.Voters(r.poll, r.FormValue("selection"), r.FormValue("search"))
	page, _ := strconv.Atoi(r.FormValue("page"))
	page = max(0, min(page, (len(voters)-1)/votersPerPage))
	first := page * votersPerPage
	return map[string]any{"total": len(voters), "page": page, "first": first, "voters": voters[first:min(first+votersPerPage, len(voters))]}, err
}

func (c *Console) link(r call) (any, error) {
	voter, err := strconv.ParseUint(r.FormValue("voter"), 10, 32)
	if err != nil {
		return nil, err
	}
	return c.desk.Link(r.poll, uint32(voter))
}

func (c *Console) result(r call) (any, error) {
	result, err := c.desk.Result(r.poll, "json")
	return json.RawMessage(withExactTotals(result)), err
}

// longTotal cannot match within a text, where its quotes would be escaped.
var longTotal = regexp.MustCompile(`"total":(-?\d{16,})(\.\d+)?`)

// withExactTotals gives the page a total that JavaScript would round as its digits, as the module does.
func withExactTotals(result []byte) []byte {
	const largestExact = 1<<53 - 1
	return longTotal.ReplaceAllFunc(result, func(field []byte) []byte {
		parts := longTotal.FindSubmatch(field)
		total, _ := strconv.ParseInt(string(parts[1]), 10, 64) // it was written from one
		if max(total, -total) <= largestExact {
			return field
		}
		return fmt.Appendf(nil, `"total":"%s%s"`, parts[1], parts[2])
	})
}
