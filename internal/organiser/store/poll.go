package store

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// A Stage is how far a poll has come, in an organiser's words.
type Stage string

const (
	Draft     Stage = "draft"
	Launching Stage = "launching" // the request is written down, and its fate is unknown
	Opening   Stage = "opening"
	Voting    Stage = "open"
	Counting  Stage = "counting"
	Complete  Stage = "complete"
	Failed    Stage = "failed"
)

// A Poll is one row of the table of polls, with its roll.
type Poll struct {
	Public
	Roll `json:"-"`
	// Request is kept while the poll is launching.
	Request []byte `json:"request,omitempty"`
	// Record is the latest api.Job, and Batches is how many of its batches the table of turnout reflects.
	Record  []byte `json:"record,omitempty"`
	Batches uint32 `json:"batches,omitempty"`
	// Sites are the URLs of the poll's gateways, as last heard. SitesAsOf is the number of the network's settings then.
	Sites     []string `json:"sites,omitempty"`
	SitesAsOf uint64   `json:"sites_as_of,omitempty"`
	// ResetMs is the time of the last reset of the ledger that the poll has been checked against.
	ResetMs int64 `json:"reset_ms,omitempty"`
	// NextLeaf is where the poll's rows are to be read from, and Marked is how many voters that table had then.
	NextLeaf uint64 `json:"next_leaf,omitempty"`
	Marked   uint32 `json:"marked,omitempty"`
	// Notes is how many gateways' late counts of their lines the saved result has.
	Notes int `json:"notes,omitempty"`
	// Released says that the log has shown the release of a locked result.
	Released bool `json:"released,omitempty"`
	// Admitted is the room that is taken, by all who have had a link while a poll of a standing roll was open.
	Admitted organising.Size `json:"admitted,omitzero"`
	// Called is the ID of the last callback that was taken, or that nobody was owed.
	Called string `json:"called,omitempty"`
	// MarkedAside says that version 3.1 set the motion aside, which the network was not told.
	MarkedAside bool `json:"set_aside,omitempty"`
	// CallbackURL is only in a register. A console has one for all its polls.
	CallbackURL string `json:"callback_url,omitempty"`
	// Inquorate is empty unless the poll was before a meeting that lacked its quorum.
	Inquorate Inquorate `json:"inquorate,omitzero"`
	// Election is empty unless the row IsElection.
	Election Election `json:"election,omitzero"`

	// Job is Record as it is read. Change it with [Poll.SetJob].
	Job *api.Job `json:"-"`
	// Vote is what a standing roll's messages take their dates from, once [Polls.FindVote] has found one.
	Vote *api.Job `json:"-"`

	// asStored has its decidedValues in the store, if it is there.
	asStored map[topic]string
}

// Inquorate has a sentence for each of the chair's acts at which a meeting lacked its quorum.
type Inquorate struct {
	AtOpening string `json:"at_opening,omitempty"`
	AtClose   string `json:"at_close,omitempty"`
	// MeetingEnded says that it did so before the close. AtClose is then of that moment.
	MeetingEnded bool `json:"meeting_ended,omitempty"`
}

// Public is the part of a [Poll] that may be shown.
type Public struct {
	ID string `json:"id"`
	// IsRoll marks a standing roll's own row.
	IsRoll bool `json:"is_roll,omitempty"`
	// IsElection marks an election's own row. PartOf is the id of that row in each of its contests, which has its Place in the ballot, from 0.
	IsElection bool   `json:"is_election,omitempty"`
	PartOf     string `json:"part_of,omitempty"`
	Place      int    `json:"place,omitempty"`
	// ForElection is the id of the election whose draft a standing roll was begun with.
	ForElection string `json:"for_election,omitempty"`
	// InMeeting marks a poll that a chair opens and closes in front of a room.
	InMeeting bool `json:"in_meeting,omitempty"`
	// Shown is set while the chair has it on the room's screen.
	Shown Shown `json:"shown,omitzero"`
	// MeetingQuorum is on a standing roll's own row.
	MeetingQuorum MeetingQuorum `json:"meeting_quorum,omitzero"`
	// Number is the network's, once the poll is launched.
	Number  uint64    `json:"number,omitempty"`
	Plan    plan.Poll `json:"plan"`
	Reading Reading   `json:"reading"`
	Wording Wording   `json:"wording"`

	// Inviting says that each voter with an address is to have an invitation.
	Inviting  bool       `json:"inviting"`
	Paused    bool       `json:"paused"`
	Reminders []Reminder `json:"reminders"`
	HasResult bool       `json:"has_result"`
	Archive   Archive    `json:"archive"`

	// These say what is being tried again, or why something was given up.
	Trouble     string `json:"trouble,omitempty"`
	MailTrouble string `json:"mail_trouble,omitempty"`
	Notice      string `json:"notice,omitempty"`
	// CallbackTrouble says why the last try at the callback failed.
	CallbackTrouble string `json:"callback_trouble,omitempty"`
}

// Stage goes by what was last heard from the network, and by the clock.
func (p *Poll) Stage() Stage {
	switch stage := p.Job.GetStage(); {
	case p.Request != nil, p.Election.Launching:
		return Launching
	case p.Number == 0:
		return Draft
	case stage == api.Stage_STAGE_FAILED:
		return Failed
	case stage == api.Stage_STAGE_COMPLETE:
		return Complete
	case stage < api.Stage_STAGE_VOTING:
		return Opening
	case stage == api.Stage_STAGE_VOTING && time.Now().Before(p.Closes()):
		return Voting
	}
	return Counting
}

// HasClosed goes by the log alone. What cannot be undone must not go by this computer's clock.
func (p *Poll) HasClosed() bool { return p.Job.GetStage() > api.Stage_STAGE_VOTING }

// Closes is the present closing time.
func (p *Poll) Closes() time.Time { return time.UnixMilli(p.Job.ClosesMs()) }

// Form says how its roll holds weights and groups. A poll that counts each member once has no decimals, though its standing roll may.
func (p *Poll) Form() roll.Form {
	form := roll.FormOf(p.Job.Spec())
	if p.Standing != nil {
		form.Decimals = p.Standing.Decimals
	}
	return form
}

// SetJob takes a later record of the poll.
func (p *Poll) SetJob(job *api.Job) (err error) {
	if p.IsRoll {
		p.describeRoll(job.Spec())
	}
	p.moveReminders(job)
	p.Job = job
	p.Record, err = proto.Marshal(job)
	return err
}

// Need refuses a poll that is in another stage.
func (p *Poll) Need(stage Stage) error {
	switch now := p.Stage(); {
	case now == stage:
		return nil
	case stage == Draft:
		return problem.Problem("This poll has been launched, so it cannot be changed. You can duplicate it.")
	case now == Draft || now == Launching || now == Opening:
		return problem.Problem("This poll is not open yet.")
	}
	return ErrClosed
}

// ErrClosed is the answer to what can be done only while a poll is open.
const ErrClosed = problem.Problem("This poll has closed.")

// describeRoll gives a standing roll's record what only the store knows.
func (p *Poll) describeRoll(spec *api.JobSpec) {
	if spec == nil { // a reset came before the roll was first read
		return
	}
	spec.Title, spec.Description, spec.Organiser, spec.Contact = p.Plan.Title, p.Plan.Description, p.Plan.Organiser, p.Plan.Contact
	spec.WeightDecimals, p.Standing.Number = uint32(p.Standing.Decimals), spec.Roll
}

// IsOver reports whether the poll has ended, and all who voted are marked.
func (p *Poll) IsOver() bool {
	return p.Job.GetStage().Final() && !p.LacksTurnout() && p.Issuing == nil && p.Trouble == ""
}

// LacksTurnout reports whether the poll's record counts voters who are not marked.
func (p *Poll) LacksTurnout() bool {
	if p.IsElection {
		return p.Election.Unread
	}
	turnout := p.Job.GetTurnout()
	return p.Batches < turnout.GetBatches() || (p.Job.Boxed() && p.Marked < turnout.GetBallots())
}

// IsLocked reports whether its result is for the organiser alone.
func (p *Poll) IsLocked() bool { return p.Job.Spec().Locked() && !p.Released }

// IsLost reports whether the poll's record is only the desk's own note of a reset.
func (p *Poll) IsLost() bool { return p.ResetMs != 0 && len(p.Job.GetLeaves()) == 0 }

// dropFalseLoss undoes the note of a reset that version 3.0 gave to drafts. No true record is of poll 0.
func (p *Poll) dropFalseLoss() {
	if p.Job.GetId() == 0 && p.Job.GetFinal().GetFailure() == api.Failure_FAILURE_LEDGER_RESET {
		p.Job, p.Record, p.ResetMs, p.Trouble = new(api.Job), nil, 0, ""
	}
}

// SiteURLs are where a poll's links lead.
func (p *Poll) SiteURLs() (urls []string) {
	if len(p.Sites) > 0 {
		return p.Sites
	}
	for _, gateway := range p.Job.GetRequested().GetGateways() {
		urls = append(urls, strings.TrimRight(gateway.GetUrl(), "/"))
	}
	return urls
}

// KeepsNumbers is false for a poll that version 2 made, where a new link takes a new number.
func (p *Poll) KeepsNumbers() bool { return rollchange.KeepsNumbers(p.Job) }

// Page is the public page, for sharing. It is empty until the poll has a site.
func (p *Poll) Page() string {
	switch sites := p.SiteURLs(); {
	case len(sites) == 0:
		return ""
	case p.IsRoll:
		return sites[0]
	default:
		return fmt.Sprintf("%s/results/%d", sites[0], p.Number)
	}
}
