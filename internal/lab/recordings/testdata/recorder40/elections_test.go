// This file is added to recorder3 and recorder31, inside version 4.0. It records elections, paper, proxies, a meeting and a team.
package recorder

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

func TestWithElections(t *testing.T) {
	recordWithHome(t, 9*time.Minute, func(u *user) {
		u.manifest.Home.Elections = map[string]recordings.Election{}
		u.useCommands()
		u.leaveElectionOpen()
		u.countPaper()
		u.useConsole(console.work, console.leaveElectionOpen, console.countPaper, console.holdMeeting)
	})
}

const numbered = `No,email,name,weight,region
100,m0@example.org,Member Zéro,4,North
101,m1@example.org,Member One,1,North
102,m2@example.org,Member Two,2,North
103,m3@example.org,Member Three,1,South
104,m4@example.org,Member Four,5,South
105,m5@example.org,Member Five,1,South
`

const senders = "No\n102\n104\n"

func (u *user) createElection(title, file, more string) (recordings.Election, map[string]string) {
	must(0, os.WriteFile("numbered.csv", []byte(numbered), 0o600))
	must(0, os.WriteFile(file+".yaml", []byte("title: "+title+"\n"+more+`roll: numbered.csv
member-column: No
votes-may-show: true
closes: 48h
earliest-close: 0s
min-ballots: 1
committee: 3
contests:
  - {title: President, options: [Ada, Bram], seats: 1}
  - {title: Seat for the North, for: {region: North}, options: [Chen, Dara], seats: 1, weight-column: none}
`), 0o600))
	e := recordings.Election{Roll: fmt.Sprint(u.next()), First: fmt.Sprint(u.next() + 1)}
	u.Run("election", "create", file+".yaml", "--credentials", file+".csv", "--reference", file)
	u.manifest.Home.Elections[title] = e
	u.rolls += 3
	return e, u.Passes(file + ".csv")
}

func (u *user) leaveElectionOpen() {
	e, links := u.createElection("open election", "open", "")
	u.Run("vote", links[address(0)], "Ada", "Chen")
	u.Run("vote", links[address(1)], "--poll", e.First, "Bram")
	u.Run("roll", "replace", e.Roll, "102", "--votes-may-show", "--credentials", "open-replaced.csv")
	u.Run("roll", "proxy", e.Roll, "103", "105", "--open-polls-too", "--until", "72h", "--credentials", "open-proxy.csv")
}

func (u *user) countPaper() {
	e, links := u.createElection("paper election", "paper", "paper: true\n")
	u.Run("vote", links[address(0)], "Ada", "Chen")
	u.Run("vote", links[address(1)], "Bram", "Chen")
	u.Run("election", "close", e.First)
	u.Run("election", "results", e.First, "--wait")
	must(0, os.WriteFile("senders.csv", []byte(senders), 0o600))
	u.Run("election", "strike", e.First, "senders.csv")
	form, figures := "paper-"+e.First+"-count.yaml", []int{2, 7, 0, 7, 1, 0, 1}
	filled := regexp.MustCompile(`(?m)(papers|weight|total): ( #.*)?$`).ReplaceAllFunc(must(os.ReadFile(form)), func(gap []byte) []byte {
		gap, figures = fmt.Appendf(nil, "%s%d", regexp.MustCompile(`\w+: `).Find(gap), figures[0]), figures[1:]
		return gap
	})
	must(0, os.WriteFile(form, filled, 0o600))
	u.Run("election", "paper", e.First, form)
	u.Run("election", "export", e.First)
}

func (c console) importNumbered(front string) {
	must(0, c.desk.Import(front, "numbered.csv", []byte(numbered)))
	layout := roll.Layout{Header: true, Member: 1, Email: 2, Name: 3, Weight: 4, Group: 5}
	must(0, c.desk.SetReading(front, organiser.Reading{File: "numbered.csv", Layout: layout}))
}

func (c console) launchElection(title string, takesPaper bool) (id, front, first string) {
	contest := func(title string, options ...string) plan.Poll {
		return plan.Poll{Title: title, Questions: []plan.Question{{Text: title, Options: plan.Options(options...), Seats: 1}}}
	}
	w := written(title, "48h")
	w.Questions, w.EarliestClose, w.Paper = nil, "0s", takesPaper
	w.Contests = []plan.Entry{{Poll: contest("President", "Ada", "Bram")}, {Poll: contest("Seat for the North", "Chen", "Dara"), For: map[string]plan.Names{"region": {"North"}}}}
	id = must(c.desk.NewElection(w))
	front, first = must(c.desk.Status(id)).Roll, fmt.Sprint(c.next()+1)
	c.importNumbered(front)
	must(0, c.desk.SaveDraft(front, plan.Poll{Title: title + "'s roll", Committee: 3, VotesMayShow: true}))
	must(0, c.desk.Launch(c.Context(), id, 100_000))
	c.awaitStatus(id, func(s organiser.Status) bool { return s.Stage == organiser.Voting })
	c.rolls += 3
	return id, front, first
}

func (c console) awaitStatus(id string, reached func(organiser.Status) bool) {
	c.Await(func(context.Context) error {
		if status := must(c.desk.Status(id)); !reached(status) {
			return errors.New(status.Title + " is " + string(status.Stage) + " " + status.Notice)
		}
		return nil
	})
}

func (c console) leaveElectionOpen() {
	id, front, first := c.launchElection("console open election", false)
	c.Run("vote", must(c.desk.Link(front, 0)), "Ada", "Chen")
	c.Run("vote", must(c.desk.Link(front, 1)), "--poll", first, "Bram")
	must(0, c.desk.Refresh(c.Context(), id))
}

func (c console) countPaper() {
	id, front, _ := c.launchElection("console paper election", true)
	c.Run("vote", must(c.desk.Link(front, 0)), "Ada", "Chen")
	c.Run("vote", must(c.desk.Link(front, 1)), "Bram", "Chen")
	must(0, c.desk.CloseNow(c.Context(), id))
	time.Sleep(30 * time.Second) // for the results and the archives
	must(0, must(c.desk.Paper(id)).StrikeOff([]byte(senders)))
	count := func(contest, papers, weight, loser, winner string) organiser.PaperCount {
		options := []organiser.PaperOption{{Option: loser, Total: "0"}, {Option: winner, Total: weight}}
		return organiser.PaperCount{Contest: contest, Papers: papers, Weight: &weight, Questions: []organiser.PaperQuestion{{Text: contest, Options: options}}}
	}
	must(0, c.desk.AddPaper(c.Context(), id, []organiser.PaperCount{count("President", "2", "7", "Ada", "Bram"), count("Seat for the North", "1", "2", "Chen", "Dara")}))
}

func (c console) holdMeeting() {
	must(0, c.desk.GiveRole(staff.Person{Name: "owner@example.org", Role: staff.Owner}))
	must(0, c.desk.GiveRole(staff.Person{Name: "deputy@example.org", Role: staff.Deputy}))
	front := must(c.desk.NewRoll(plan.Poll{Title: "console meeting", Committee: 3, VotesMayShow: true}))
	c.importNumbered(front)
	must(0, c.desk.Launch(c.Context(), front, 100_000))
	c.rolls++
	time.Sleep(5 * time.Second) // for the console to hear that it is made
	must(0, c.desk.Delegate(c.Context(), front, rollchange.Delegation{Giver: "102", Holder: "101", EndsMs: time.Now().Add(72 * time.Hour).UnixMilli()}))
	must(0, c.desk.SetMeetingQuorum(front, store.MeetingQuorum{Written: "50%"}))
	for _, member := range []uint32{0, 1, 4} {
		must(0, c.desk.CheckIn(front, member, true))
	}
	must(0, c.desk.CheckIn(front, 4, false))
}
