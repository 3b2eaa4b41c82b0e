package console

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"regexp"
	"strconv"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
)

const votersPerPage = 25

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

func (c *Console) settingsRoutes() []route {
	return []route{
		reads(staff.Look, "/api/home", c.home),
		reads(staff.Look, "/api/ticket", c.newTicket), // the file's own route checks the role
		reads(staff.Own, "/api/look-up", func(r call) (any, error) { return organiser.LookUp(r.ctx, r.FormValue("address")) }),
		does(staff.Own, "POST /api/join", "join a network", taking(func(r call, to struct{ Address, ID string }) error { return r.desk.Join(r.ctx, to.Address, to.ID) })),
		reads(staff.Run, "/api/balance", func(r call) (any, error) { return r.desk.Balance(r.Context()) }),
		does(staff.Own, "POST /api/restore", loggedByTheDesk, c.restore),
		does(staff.Own, "PUT /api/passphrase", "choose the passphrase of backups", taking(func(_ call, text string) error { c.SetPassphrase(text); return nil })),
		reads(staff.Own, "/api/callback", showing(c.readCallback)),
		does(staff.Own, "PUT /api/callback", "change the callback", c.saver.over("callback", c.readCallback, taking(func(r call, url string) error { return r.desk.SetCallback(url) }))),
	}
}

func (c *Console) pollRoutes() []route {
	const edited, listed = "edited the draft", "edited the draft's voters"
	return []route{
		does(staff.Run, "POST /api/polls", "begin a draft", c.newDraft),
		reads(staff.Look, "/api/polls/{poll}", showing(c.readPoll)),
		does(staff.Run, "DELETE /api/polls/{poll}", "delete it", c.delete),
		does(staff.Run, "DELETE /api/polls/{poll}/notice", "dismiss a notice", func(r call) (any, error) { return nil, r.desk.Dismiss(r.poll) }),
		does(staff.Run, "POST /api/polls/{poll}/copy", "duplicate it", func(r call) (any, error) { return r.desk.Copy(r.poll) }),
		edits(staff.Run, "PUT /api/polls/{poll}/plan", edited, merging(&c.saver, func(s organiser.Status) plan.Poll { return s.Plan }, (*organiser.Desk).SaveDraft)),
		reads(staff.Look, "/api/polls/{poll}/preview", func(r call) (any, error) { return r.desk.Preview(r.poll) }),
		reads(staff.Run, "/api/polls/{poll}/fit", func(r call) (any, error) { return nil, r.desk.CheckFit(r.poll) }),
		does(staff.Run, "PUT /api/polls/{poll}/roll", "import voters", c.saver.over("reading", c.readPoll, c.importRoll)),
		does(staff.Run, "POST /api/polls/{poll}/sample", "import the sample voters", c.importSample),
		reads(staff.Read, "/api/polls/{poll}/roll", func(r call) (any, error) { return r.desk.ReadRoll(r.poll) }),
		edits(staff.Run, "PUT /api/polls/{poll}/reading", listed, c.saver.over("reading", c.readPoll, taking(func(r call, how organiser.Reading) error { return r.desk.SetReading(r.poll, how) }))),
		reads(staff.Run, "/api/polls/{poll}/review", c.review),
		does(staff.Run, "POST /api/polls/{poll}/launch", "launch it", c.launch),
		does(staff.Run, "POST /api/polls/{poll}/release", "release the result", func(r call) (any, error) { return nil, r.desk.Release(r.ctx, r.poll) }),
		does(staff.Run, "POST /api/polls/{poll}/cancel", "cancel it", func(r call) (any, error) { return nil, r.desk.Cancel(r.ctx, r.poll) }),
		reads(staff.Read, "/api/polls/{poll}/result", c.result),
	}
}

func (c *Console) voterRoutes() []route {
	return []route{
		reads(staff.Look, "/api/polls/{poll}/voters", c.voters),
		does(staff.Run, "POST /api/polls/{poll}/voters", loggedByTheDesk, c.takingVoter(c.addVoter)),
		does(staff.Run, "POST /api/polls/{poll}/recall", "name a voter whom another copy added", c.takingVoter(func(r call, v newcomer) error { return r.desk.Recall(r.ctx, r.poll, v.Voter) })),
		does(staff.Run, "POST /api/polls/{poll}/untold", loggedByTheDesk, taking(func(r call, a aboutUntold) error { return r.desk.RecallReplacement(r.poll, a.Number, a.Email) })),
		does(staff.Help, "POST /api/polls/{poll}/resend", loggedByTheDesk, taking(func(r call, a aboutVoter) error { return r.desk.Resend(r.poll, a.Voter) })),
		does(staff.Run, "POST /api/polls/{poll}/replace", loggedByTheDesk, taking(func(r call, a aboutVoter) error { return r.desk.Replace(r.ctx, r.poll, a.Voter, a.Email) })),
		reads(staff.Run, "/api/polls/{poll}/link", c.link),
	}
}

func (c *Console) home(r call) (any, error) {
	network, err := r.desk.Network()
	if err != nil {
		return nil, err
	}
	polls, err := r.desk.List()
	return map[string]any{"network": network, "polls": polls, "demo": c.demo, "me": c.me(r), "has_passphrase": c.knownPassphrase() != ""}, err
}

func (c *Console) delete(r call) (any, error) {
	if r.FormValue("unreleased") == "true" {
		return nil, r.desk.DeleteUnreleased(r.poll)
	}
	return nil, r.desk.Delete(r.poll)
}

// A newReminder with no time is for now.
type newReminder struct {
	DueMs *int64 `json:"due_ms"`
}

func (c *Console) remind(r call, asked newReminder) error {
	if asked.DueMs == nil {
		return r.desk.Outbox.Remind(r.poll, time.Now())
	}
	due := time.UnixMilli(*asked.DueMs)
	if err := outbox.CheckReminderTime(due, time.Now()); err != nil {
		return err
	}
	return r.desk.Outbox.Remind(r.poll, due)
}

func (c *Console) newTicket(r call) (any, error) {
	file, err := url.Parse("/files/" + r.FormValue("file"))
	if err != nil {
		return nil, err
	}
	return callerOf(r.Request).ticket(file.EscapedPath(), file.Query(), time.Now().Add(ticketLife)), nil
}

func (c *Console) newDraft(r call) (any, error) { return r.desk.NewDraft(c.blankDraft()) }

func (c *Console) blankDraft() plan.Poll {
	draft := plan.Poll{Closes: "7d", Questions: []plan.Question{{Kind: "pick"}}}
	if c.demo != nil {
		draft.Closes = c.demo.Closes
	}
	return draft
}

func (c *Console) importRoll(r call) (any, error) {
	content, err := readRollFile(r)
	if err != nil {
		return nil, err
	}
	return nil, r.desk.Import(r.poll, r.URL.Query().Get("name"), content)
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
		if v.Weight, err = r.desk.Units(r.poll, cmp.Or(v.Written.String(), "0")); err != nil {
			return err
		}
		return do(r, v)
	})
}

func (c *Console) addVoter(r call, v newcomer) error {
	return r.desk.AddVoterWith(r.ctx, r.poll, v.Voter, v.Consent)
}

func (c *Console) importSample(r call) (any, error) {
	if c.demo == nil {
		return nil, organiser.Problem("Only the demo has a sample file.")
	}
	return nil, r.desk.Import(r.poll, "members.csv", c.demo.Roll)
}

func (c *Console) voters(r call) (any, error) {
	voters, err := r.desk.Voters(r.poll, r.FormValue("selection"), r.FormValue("search"))
	return pageOf(r, voters), err
}

func (c *Console) link(r call) (any, error) {
	voter, err := strconv.ParseUint(r.FormValue("voter"), 10, 32)
	if err != nil {
		return nil, err
	}
	return r.desk.Link(r.poll, uint32(voter))
}

func (c *Console) result(r call) (any, error) {
	result, err := r.desk.Result(r.poll, "json")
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
