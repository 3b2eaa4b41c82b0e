package recorder

import (
	"context"
	"encoding/hex"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/lab/recordings/home"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/post"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/vault"
)

type console struct {
	*user
	desk *organiser.Desk
}

func (u *user) useConsole(work ...func(console)) {
	keys := vault.Keeper{PreferPassphrase: true, Passphrase: func(bool) (string, error) { return home.Passphrase, nil }}
	c := console{u, must(organiser.Open(organiser.Config{Path: home.ConsoleDB, Keys: keys.Key, Render: cli.RenderResult}))}
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { c.desk.Run(ctx) })
	for _, do := range work {
		do(c)
	}
	stop()
	running.Wait()
	c.noteRows()
	must(0, c.desk.Close())
	u.Run("console", "backup", home.BackupFile, "--dir", "console")
}

func (c console) work() {
	d, id := c.desk, c.Genesis.ID()
	must(0, d.Join(c.Context(), c.Genesis.Gateways[0].URL, hex.EncodeToString(id[:])))
	must(0, c.Client.Transfer(c.Context(), c.Treasury, must(hex.DecodeString(must(d.Network()).Account)), 1_000_000))
	must(0, d.SetMail(organiser.Mail{Server: post.Server{Host: "localhost", Port: 1, User: "polls", Password: home.Passphrase, From: "polls@example.org"}, PerMinute: 30}))
	closes := c.closes.Format(time.RFC3339)

	must(d.NewDraft(plan.Poll{Title: "bare draft"}))
	c.withMembers(must(d.NewDraft(written("draft", "1h"))))

	locked := written("console locked", "15s")
	locked.Locked = true
	var ended []string
	var polls []*recordings.Poll
	for _, w := range []plan.Poll{written("console complete", "15s"), locked} {
		id := c.withMembers(must(d.NewDraft(w)))
		p := c.launch(id, w.Title)
		c.cast(p, c.voteOf(id, 0, 1))
		c.cast(p, c.voteOf(id, 4, 2))
		ended, polls = append(ended, id), append(polls, p)
	}

	open := c.withMembers(must(d.NewDraft(written("console voting", closes))))
	p := c.launch(open, "console voting")
	c.cast(p, c.voteOf(open, 0, 0))
	p.Revoked = append(p.Revoked, c.voteOf(open, 1, 0))
	must(0, d.Replace(c.Context(), open, 1, "right@example.org"))
	must(0, d.AddVoterWith(c.Context(), open, roll.Voter{Email: "late@example.org", Weight: 1}, organiser.Consent{VotesMayShow: true}))
	p.Unused = append(p.Unused, c.voteOf(open, 1, 1), c.voteOf(open, 6, 2))
	must(0, d.SetWording(open, organiser.Wording{Invitation: organiser.Text{Subject: "Our own words", Body: "{link}"}, Reminder: organiser.DefaultWording.Reminder}))

	club := c.withMembers(must(d.NewRoll(plan.Poll{Title: "console roll", Committee: 3, VotesMayShow: true})))
	must(0, d.Launch(c.Context(), club, 100_000))
	c.rolls++
	time.Sleep(5 * time.Second) // for the console to hear that it is made
	replaced := c.voteOf(club, 1, 0)
	must(0, d.AmendMember(c.Context(), club, 1, &organiser.Renewal{Email: "moved@example.org", VotesMayShow: true}))
	motion := written("console motion", closes)
	motion.Questions = []plan.Question{{Text: "Adopt the accounts", Kind: "motion"}}
	onRoll := must(d.NewDraftOn(club, motion))
	p = c.launch(onRoll, motion.Title)
	c.cast(p, c.voteOf(club, 0, 0))
	p.Revoked, p.Unused = append(p.Revoked, replaced), append(p.Unused, c.voteOf(club, 1, 1))
	must(d.NewMotion(club, organiser.Motion{Text: "On the agenda", MinBallots: 1, VotesMayShow: true}))

	for _, id := range ended {
		c.Await(func(context.Context) error {
			if status := must(d.Status(id)); !status.HasResult || status.Archive.Audit == "" {
				return errors.New(status.Title + " has no audited archive")
			}
			return nil
		})
	}
	for _, id := range []string{open, onRoll} {
		must(0, d.Refresh(c.Context(), id))
	}
	c.export(polls[0])
}

func written(title, closes string) plan.Poll {
	return plan.Poll{
		Title: title, Closes: closes, Committee: 3, MinBallots: 1, VotesMayShow: true,
		Questions: []plan.Question{{Text: "Which?", Options: plan.Options("red", "green", "blue")}},
	}
}

func (c console) withMembers(id string) string {
	must(0, c.desk.Import(id, "members.csv", []byte(ungrouped)))
	return id
}

func (c console) launch(id, name string) *recordings.Poll {
	must(0, c.desk.Launch(c.Context(), id, 100_000))
	must(0, c.desk.AwaitOpening(c.Context(), id))
	return c.latest(name, recordings.Console)
}

func (c console) voteOf(id string, voter uint32, choice int) recordings.Vote {
	return voteOf(must(c.desk.Link(id, voter)), choice)
}

func (c console) noteRows() {
	rows := map[string]recordings.ConsoleRow{}
	for _, status := range must(c.desk.List()) {
		row := recordings.ConsoleRow{ID: status.ID, Stage: string(status.Stage), Links: map[string]string{}}
		if status.Stage != organiser.Draft {
			for _, voter := range must(c.desk.Voters(status.ID, "all", "")) {
				if status.Stage == organiser.Voting {
					row.Links[voter.Email], _ = c.desk.Link(status.ID, voter.ID) // the giver of a proxy has none
				}
				if voter.Voted {
					row.Voted = append(row.Voted, voter.Email)
				}
			}
		}
		rows[status.Title] = row
	}
	c.manifest.Home.Console = rows
}

var ungrouped = strings.NewReplacer(",region", "", ",North", "", ",South", "").Replace(members)
