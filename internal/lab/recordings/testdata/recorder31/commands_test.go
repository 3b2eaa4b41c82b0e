package recorder

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/lab/recordings/home"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A user is an organiser, and all of their voters.
type user struct {
	*recorder
	*home.Home
	// closes is when their polls that stay open do.
	closes time.Time
	// rolls counts the standing ones and their elections' contests, which are numbered along with the polls.
	rolls int
}

const members = `email,name,weight,region
m0@example.org,Member Zéro,3,North
m1@example.org,Member One,1,North
m2@example.org,Member Two,2,North
m3@example.org,Member Three,1,South
m4@example.org,Member Four,5,South
m5@example.org,Member Five,1,South
`

func address(member int) string { return fmt.Sprintf("m%d@example.org", member) }

// voteOf takes a pass or a link.
func voteOf(text string, choice int) recordings.Vote {
	pass := must(client.ParsePass(text[strings.LastIndex(text, "#")+1:]))
	return recordings.Vote{Pass: pass.Text(), Serial: pass.Serial, Group: pass.Group, Weight: pass.Weight, Choice: choice}
}

func (u *user) next() uint64 { return uint64(len(u.manifest.Polls) + u.rolls + 1) }

// latest lists the poll that was made last.
func (u *user) latest(name, owner string) *recordings.Poll {
	p := &recordings.Poll{Name: name, ID: u.next(), Owner: owner}
	u.manifest.Polls = append(u.manifest.Polls, p)
	return p
}

func (u *user) create(name string, args ...string) *recordings.Poll {
	u.Run(slices.Concat([]string{"poll", "create", "--title", name, "--committee", "3", "--min-ballots", "1", "--votes-may-show"}, args)...)
	return u.latest(name, recordings.CommandLine)
}

func saved(p *recordings.Poll, vote recordings.Vote, ending string) string {
	return fmt.Sprintf("%s/poll-%d-serial-%d%s", home.Folder, p.ID, vote.Serial, ending)
}

var changeCode = regexp.MustCompile(`[0-9A-Z]{5}(-[0-9A-Z]{5}){3}`)

func (u *user) voteByCommand(p *recordings.Poll, pass string, choice int) {
	vote := voteOf(pass, choice)
	vote.Code = changeCode.FindString(u.Run("vote", pass, "--poll", fmt.Sprint(p.ID), fmt.Sprint(choice+1)))
	vote.Receipt = saved(p, vote, ".receipt.json")
	p.Counted = append(p.Counted, vote)
}

func (u *user) useCommands() {
	key := must(keyfile.Generate(home.KeyFile))
	must(0, u.Client.Transfer(u.Context(), u.Treasury, keyfile.Public(key), 1_000_000))
	must(0, os.WriteFile("members.csv", []byte(members), 0o600))
	closes := u.closes.Format(time.RFC3339)

	p := u.create("changes", "--roll", "members.csv", "--group-column", "region", "--group-minimum", "2", "--spare", "4", "--changes", "2",
		"--option", "red", "--option", "green", "--option", "blue", "--closes", closes, "--credentials", "changes.csv")
	p.Groups = 2
	id, passes := fmt.Sprint(p.ID), u.Passes("changes.csv")
	for _, member := range []int{0, 1, 3} {
		u.voteByCommand(p, passes[address(member)], member%recordings.Options)
	}
	u.Run("vote", p.Counted[0].Pass, "--change", p.Counted[0].Code, "3")
	p.Changed++
	p.Counted[0].Choice, p.Counted[0].Receipt = 2, saved(p, p.Counted[0], "-change-1.receipt.json")
	u.Run("poll", "issue", id, "--replace", address(2), "--credentials", "replaced.csv")
	p.Revoked = []recordings.Vote{voteOf(passes[address(2)], 0)}
	p.Unused = []recordings.Vote{voteOf(u.Passes("replaced.csv")[address(2)], 1)}
	u.Mute.Store(true)
	unsent := voteOf(passes[address(4)], 1)
	u.Exits(4, "vote", unsent.Pass, "2", "--timeout", "6s")
	u.Mute.Store(false)
	unsent.Ballot = saved(p, unsent, ".ballot")
	p.InDoubt = []recordings.Vote{unsent}

	club := fmt.Sprint(u.next())
	u.manifest.Home.Roll = club
	u.rolls++
	u.Run("roll", "create", "members.csv", "--title", "Club", "--group-column", "none", "--votes-may-show", "--credentials", "club.csv")
	passes = u.Passes("club.csv")
	p = u.create("motion", "--roll-id", club, "--kind", "motion", "--earliest-close", "0s")
	u.voteByCommand(p, passes[address(0)], 0)
	u.voteByCommand(p, passes[address(1)], 1)
	u.Run("poll", "close", fmt.Sprint(p.ID))
	u.export(p)
	u.Run("roll", "replace", club, address(2), "--weight", "4", "--votes-may-show", "--credentials", "club-replaced.csv")
	u.Run("roll", "remove", club, address(3))
	p = u.create("open motion", "--roll-id", club, "--kind", "motion", "--closes", closes)
	u.voteByCommand(p, passes[address(0)], 2)
	p.Revoked = []recordings.Vote{voteOf(passes[address(2)], 0), voteOf(passes[address(3)], 0)}
	p.Unused = []recordings.Vote{voteOf(u.Passes("club-replaced.csv")[address(2)], 0), voteOf(passes[address(4)], 1)}
}

// leavePayments leaves a note of each kind: with a reference, never sent, and made with its answer lost.
func (u *user) leavePayments() {
	payee := hex.EncodeToString(keyfile.Public(must(keyfile.Generate("payee.key"))))
	u.manifest.Home.Payee = recordings.Account{KeyFile: home.Folder + "/payee.key", Balance: 111}
	byReference := []string{"transfer", payee, "1", "--reference", "invoice 7"}
	lost := [][]string{{"transfer", payee, "10"}, {"poll", "create", "--title", "unfinished", "--option", "a", "--option", "b", "--voters", "5", "--committee", "3"}}
	unsent := []string{"transfer", payee, "100"}
	u.manifest.Home.Payments = append(lost, byReference, unsent)

	u.Run(byReference...)
	u.Mute.Store(true)
	for _, args := range lost {
		u.Exits(4, append(slices.Clone(args), "--timeout", "6s")...)
	}
	for _, note := range must(filepath.Glob("unsettled-*.payment")) {
		must(u.Client.Settle(u.Context(), must(os.ReadFile(note))))
	}
	u.AwaitStage(u.next(), api.Stage_STAGE_VOTING)
	u.Exits(4, append(slices.Clone(unsent), "--timeout", "6s")...)
}
