package elections

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"
)

// A program is an organiser's own, on the Go client or the JavaScript module. Their calls are alike, so it is written once.
type program struct {
	library library
	key     ed25519.PublicKey
	// made has what the program would keep in its own database.
	made request
	// unsettled is the call that was cut short, counted among its step's.
	unsettled int
}

// A library makes one call. It starts afresh, knowing nothing, after stop.
type library interface {
	call(context.Context, request) (reply, error)
	stop()
}

// A request has the name of a library's call, and whatever any call takes. It is also what organiser.js reads.
type request struct {
	Call   string   `json:"call"`
	Roll   uint64   `json:"roll"`
	Polls  []uint64 `json:"polls"`
	Place  int      `json:"place"`
	Group  string   `json:"group"`
	Voters []voter  `json:"voters"`
	// Present has the places of those who have not left.
	Present []int `json:"present"`

	Title    string      `json:"title"`
	Seats    []seatTerms `json:"seats"`
	Options  []string    `json:"options"`
	Paper    bool        `json:"paper"`
	ClosesMs int64       `json:"closesMs"`
	// File is where a launch is saved.
	File  string `json:"file"`
	Write string `json:"write"`

	Senders  []int              `json:"senders"`
	VotersAt map[uint64][]voter `json:"votersAt"`
	Counts   map[uint64]tally   `json:"counts"`
}

type voter struct {
	Weight uint64 `json:"weight"`
	Group  string `json:"group"`
}

type seatTerms struct {
	Title    string `json:"title"`
	Region   string `json:"region"`
	Weighted bool   `json:"weighted"`
}

type reply struct {
	Number    uint64
	Polls     []uint64
	Links     map[int]string
	StruckOff []int
	Results   map[string]outcome
}

// An unsettled is an error with a write that must be settled.
type unsettled struct {
	error
	write string
}

func listOf(members []member) (list []voter) {
	for _, m := range members {
		list = append(list, voter{m.weight, m.region})
	}
	return list
}

func (p *program) account() ed25519.PublicKey { return p.key }

func (p *program) prepare(s step) {
	if s.action != launch {
		return
	}
	p.made.Title, p.made.Paper, p.made.ClosesMs, p.made.Options = s.title, s.paper, s.closes.UnixMilli(), options
	p.made.Seats, p.made.VotersAt = nil, map[uint64][]voter{}
	for _, seat := range s.seats {
		p.made.Seats = append(p.made.Seats, seatTerms{seat.title, seat.region, seat.weighted})
	}
}

// callsFor has the names of the calls that make each kind of step.
var callsFor = map[action][]string{
	makeRoll: {"createRoll"}, launch: {"createElection"},
	join: {"enlarge"}, leave: {"revoke"}, move: {"move"}, reweigh: {"replace", "enlarge"}, replace: {"replace"},
	giveProxy: {"giveProxy"}, withdrawProxy: {"withdrawProxy"}, endProxies: {"endProxies"},
	closeContest: {"close"}, cancelContest: {"cancel"}, closeElection: {"closeElection"}, cancelElection: {"cancelElection"},
}

func (p *program) do(ctx context.Context, s step) error { return p.doFrom(ctx, s, 0) }

func (p *program) doFrom(ctx context.Context, s step, first int) error {
	if s.action == rejoin {
		return errors.New("a library withdraws a place for good")
	}
	r := p.made
	if r.Place, r.Voters = s.who, listOf(s.after); s.action == move {
		r.Group, r.Voters = s.after[s.who].region, listOf(s.before)
	}
	if r.File += "-" + r.Title; s.action == giveProxy {
		r.ClosesMs = time.Now().Add(24 * time.Hour).UnixMilli()
	}
	switch s.action { // a list as it was at each close is needed for paper
	case closeContest:
		p.made.VotersAt[r.Polls[s.who]] = r.Voters
	case closeElection, cancelContest:
		p.made.Voters = r.Voters
	}
	for p.unsettled = first; p.unsettled < len(callsFor[s.action]); p.unsettled++ {
		r.Call = callsFor[s.action][p.unsettled]
		answer, err := p.library.call(ctx, r)
		if err != nil {
			return err
		}
		p.note(s, answer)
	}
	return nil
}

func (p *program) note(s step, answer reply) {
	switch s.action {
	case makeRoll:
		p.made.Roll = answer.Number
	case launch:
		p.made.Polls = answer.Polls
	}
}

func (p *program) restart(context.Context) { p.library.stop() }

// resume settles a write that the program had saved. With none, nothing was made, or the call is one that may be repeated.
func (p *program) resume(ctx context.Context, s step, cut error) error {
	saved, ok := errors.AsType[unsettled](cut)
	if !ok || s.action == launch || s.action == closeElection || s.action == cancelElection {
		return p.doFrom(ctx, s, p.unsettled)
	}
	answer, err := p.library.call(ctx, request{Call: "settle", Roll: p.made.Roll, Write: saved.write})
	if err != nil {
		return err
	}
	p.note(s, answer)
	return p.doFrom(ctx, s, p.unsettled+1)
}

// keep has nothing to put back, since a launch's file is the program's to keep. But it takes the chance to restart.
func (p *program) keep() (restore func()) {
	p.library.stop()
	return nil
}

func (p *program) polls() []uint64 { return p.made.Polls }

func (p *program) links(members []member) map[int]string {
	r := request{Call: "links", Roll: p.made.Roll, Voters: listOf(members)}
	for who, m := range members {
		if m.present {
			r.Present = append(r.Present, who)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return must(p.library.call(ctx, r)).Links
}

func (p *program) strike(ctx context.Context, senders []int) ([]int, error) {
	r := p.made
	r.Call, r.Senders = "sortPaper", senders
	answer, err := p.library.call(ctx, r)
	p.made.Senders = answer.StruckOff
	return slices.Clone(answer.StruckOff), err
}

func (p *program) results(ctx context.Context, contests []*contest, hasPaper bool) (map[string]outcome, error) {
	r := p.made
	r.Call, r.Paper, r.Counts = "results", hasPaper, map[uint64]tally{}
	for place, c := range contests {
		if c.hasResult() {
			r.Counts[r.Polls[place]] = c.paper
		}
	}
	answer, err := p.library.call(ctx, r)
	return answer.Results, err
}
