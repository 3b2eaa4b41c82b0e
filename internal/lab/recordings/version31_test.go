package recordings_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/lab/recordings/home"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/vault"
)

func (r resumed) each(steps ...func(*recordings.Poll)) {
	for _, step := range steps {
		for _, p := range r.recording.Polls {
			if !strings.HasSuffix(p.Name, "locked") {
				step(p)
			}
		}
	}
}

// since31 runs a test on each recording that has a user's computer.
func since31(t *testing.T, test func(t *testing.T, recording string)) {
	for _, name := range []string{recordings.WithHome, recordings.WithElections} {
		t.Run(name, func(t *testing.T) { test(t, name) })
	}
}

func TestNetworksSinceVersion31FinishTheirPolls(t *testing.T) {
	t.Parallel()
	since31(t, finishPolls)
}

func finishPolls(t *testing.T, name string) {
	resume(t, name, func(*bubble.Config) {}, func(r resumed) {
		r.each(r.vote, r.checkReceipts)
		r.Replicas[0].Wipe() // so that the polls end on one that has replayed both eras
		start(r.Replicas[0])
		r.Replicas[1].Kill()
		r.each(r.checkEnd, r.checkAudits)
		r.checkBalances()
		r.releaseLocked()
	})
}

func TestWidePollsOfVersion31Finish(t *testing.T) {
	resume(t, recordings.Ranked, func(*bubble.Config) {}, func(r resumed) {
		r.each(r.vote, r.checkReceipts, r.checkEnd, r.checkAudits)
		r.checkBalances()
		for name, want := range map[string][]observing.Preferences{"complete": {{0, 1, 2}, {2, 0, 1}}, "voting": {{0, 1, 2}, {2, 0, 1}, {2, 1, 0}}} {
			result := r.Open(r.poll(name).ID).Result()
			if got := slices.SortedFunc(slices.Values(slices.Concat(result.Precincts...)), slices.Compare); !result.Wide || !slices.EqualFunc(got, want, slices.Equal) {
				t.Errorf("%s: wide is %t, and the rankings are %v", name, result.Wide, got)
			}
		}
	})
}

// atHome is [resume] for a test that takes over the process.
func atHome(t *testing.T, name string, test func(resumed, *home.Home)) {
	recording := recordings.Unpack(t, name)
	bubble.Run(t, recording.Config(), func(t *testing.T, n *bubble.Network) { test(resumed{n, t, recording}, home.Enter(t, n)) })
}

func atEachHome(t *testing.T, test func(resumed, *home.Home)) {
	since31(t, func(t *testing.T, name string) { atHome(t, name, test) })
}

func (r resumed) must(err error) {
	if r.t.Helper(); err != nil {
		r.t.Fatal(err)
	}
}

// voteAs casts a pass or a link, and adds the vote to those that the poll must count.
func (r resumed) voteAs(p *recordings.Poll, link string, choice int) {
	r.t.Helper()
	pass, err := client.ParsePass(link[strings.LastIndex(link, "#")+1:])
	r.check(p, err)
	_, err = r.Open(p.ID).VoteWith(pass, voting.Answer{choice})
	r.check(p, err)
	p.InDoubt = append(p.InDoubt, recordings.Vote{Group: pass.Group, Weight: pass.Weight, Choice: choice})
}

func TestTheCommandLineCarriesOnFromOldFiles(t *testing.T) {
	atEachHome(t, func(r resumed, h *home.Home) {
		held := r.recording.Home
		for _, args := range held.Payments {
			h.Run(args...)
		}
		if paid := h.Run("balance", "--key", filepath.Join(r.Dir, held.Payee.KeyFile)); !strings.Contains(paid, fmt.Sprint(held.Payee.Balance)) {
			r.t.Errorf("the payee has %s, want %d", paid, held.Payee.Balance)
		}
		if _, err := r.Ledger.GetJob(r.Context(), &api.GetJobRequest{Id: held.LastPoll + 1}); api.ReasonOf(err) != api.Reason_REASON_NOT_FOUND {
			r.t.Errorf("the unfinished poll may have been bought again: %v", err)
		}

		p, motion := r.poll("changes"), r.poll("open motion")
		unsent, unchanged, changed := p.InDoubt[0], p.Counted[1], &p.Counted[0]
		h.Run("vote", unsent.Pass)
		h.Run("vote", unchanged.Pass, fmt.Sprint(unchanged.Choice+1))
		h.Run("vote", changed.Pass, "--change", changed.Code, "2")
		changed.Choice = 1
		for _, vote := range p.Counted {
			h.Run("receipt", "check", filepath.Join(r.Dir, vote.Receipt))
		}

		// Each register must know whose link was replaced before, and who has left.
		h.Run("poll", "issue", fmt.Sprint(p.ID), "--replace", "m2@example.org", "--credentials", "again.csv")
		h.Run("roll", "replace", held.Roll, "m2@example.org", "--votes-may-show", "--credentials", "club-again.csv")
		for poll, file := range map[*recordings.Poll]string{p: "again.csv", motion: "club-again.csv"} {
			r.vote(&recordings.Poll{Name: poll.Name, ID: poll.ID, Revoked: append(poll.Revoked, poll.Unused[0])})
			poll.Unused = nil
			r.voteAs(poll, h.Passes(file)["m2@example.org"], 0)
		}
		if listed := h.Run("roll", "voters", held.Roll); !strings.Contains(listed, "has 5 members") {
			r.t.Errorf("the roll's members are\n%s", listed)
		}
		h.Run("poll", "create", "--roll-id", held.Roll, "--kind", "motion", "--title", "Fresh", "--committee", "3", "--votes-may-show")
		r.voteAs(&recordings.Poll{Name: "fresh", ID: held.LastPoll + 1}, h.Passes("club.csv")["m5@example.org"], 0)
		r.checkEnd(p)
		r.checkEnd(motion)
	})
}

func (r resumed) openConsole(path string) *organiser.Desk {
	keys := vault.Keeper{PreferPassphrase: true, Passphrase: func(bool) (string, error) { return home.Passphrase, nil }}
	render := func(result *observing.Result) (map[string][]byte, error) {
		counts, err := json.Marshal(map[string]any{"counts": result.Counts})
		return map[string][]byte{"json": counts}, err
	}
	renderElection := func(*election.Election, []*observing.Result, error) (map[string][]byte, error) {
		return map[string][]byte{"html": []byte("a report")}, nil
	}
	desk, err := organiser.Open(organiser.Config{Path: path, Keys: keys.Key, Render: render, RenderElection: renderElection})
	r.must(err)
	return desk
}

// checkRows wants a console to show all that it did.
func (r resumed) checkRows(desk *organiser.Desk) {
	listed, err := desk.List()
	r.must(err)
	titles := map[string]bool{} // an election's roll has its title
	for _, status := range listed {
		titles[status.Title] = true
	}
	if len(titles) != len(r.recording.Home.Console) {
		r.t.Errorf("the console lists %d titles, want %d", len(titles), len(r.recording.Home.Console))
	}
	for title, row := range r.recording.Home.Console {
		status, err := desk.Status(row.ID)
		r.must(err)
		if status.Title != title || string(status.Stage) != row.Stage {
			r.t.Errorf("%s: it is now %q, and %s", title, status.Title, status.Stage)
		}
		if status.Stage == organiser.Draft {
			continue
		}
		voters, err := desk.Voters(row.ID, "all", "")
		r.must(err)
		for _, voter := range voters {
			if voter.Voted != slices.Contains(row.Voted, voter.Email) {
				r.t.Errorf("%s: for %s, voted is now %t", title, voter.Email, voter.Voted)
			}
			if len(row.Links) == 0 {
				continue
			}
			if link, err := desk.Link(row.ID, voter.ID); link != row.Links[voter.Email] || len(voters) != len(row.Links) {
				r.t.Errorf("%s: of %d voters, %s now has the link %q; %v", title, len(voters), voter.Email, link, err)
			}
		}
		if status.Stage == organiser.Complete {
			_, noResult := desk.Result(row.ID, "html")
			r.must(noResult)
			r.checkArchives(desk, status)
		}
	}
	if mail, err := desk.Outbox.Mail(); mail.User != "polls" {
		r.t.Errorf("the mail's settings are %+v, %v", mail, err)
	}
}

// checkArchives wants those of a poll, or of each of an election's contests.
func (r resumed) checkArchives(desk *organiser.Desk, status organiser.Status) {
	if status.Plan.Contests == nil {
		_, err := os.Stat(status.Archive.Path)
		r.must(err)
		return
	}
	write, err := desk.ElectionArchives(status.ID)
	r.must(err)
	r.must(write(io.Discard))
}

func TestABackupOfAnOldConsoleRestores(t *testing.T) {
	atEachHome(t, func(r resumed, h *home.Home) {
		h.Run("console", "restore", home.BackupFile, "--dir", "elsewhere")
		desk := r.openConsole(filepath.Join("elsewhere", filepath.Base(home.ConsoleDB)))
		defer desk.Close()
		r.checkRows(desk)
	})
}

func TestTheConsoleCarriesOnFromAnOldStore(t *testing.T) {
	atEachHome(t, func(r resumed, _ *home.Home) {
		desk, rows := r.openConsole(home.ConsoleDB), r.recording.Home.Console
		defer desk.Close()
		r.checkRows(desk)
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(r.t.Context())
		defer stop()
		running.Go(func() { desk.Run(ctx) })

		r.must(desk.Release(r.Context(), rows["console locked"].ID))
		r.checkEnd(r.poll("console locked"))

		link := func(title string, voter uint32) string {
			link, err := desk.Link(rows[title].ID, voter)
			r.must(err)
			return link
		}
		p, motion := r.poll("console voting"), r.poll("console motion")
		r.must(desk.Replace(r.Context(), rows[p.Name].ID, 1, "again@example.org"))
		r.must(desk.AmendMember(r.Context(), rows["console roll"].ID, 1, &rollchange.Renewal{Email: "again@example.org", VotesMayShow: true}))
		for poll, title := range map[*recordings.Poll]string{p: p.Name, motion: "console roll"} {
			poll.Revoked, poll.Unused = append(poll.Revoked, poll.Unused[0]), poll.Unused[1:]
			r.vote(poll)
			r.voteAs(poll, link(title, 1), 2)
		}
		for i, title := range []string{"draft", "On the agenda"} {
			r.must(desk.Launch(r.Context(), rows[title].ID, 100_000))
			r.must(desk.AwaitOpening(r.Context(), rows[title].ID))
			r.voteAs(&recordings.Poll{Name: title, ID: r.recording.Home.LastPoll + 1 + uint64(i)}, link(title, 5), 0)
		}
		for _, poll := range []*recordings.Poll{p, motion} {
			r.checkEnd(poll)
			r.Await(func(context.Context) error {
				if status, err := desk.Status(rows[poll.Name].ID); err != nil || !status.HasResult || status.Archive.Audit != "ok" {
					return fmt.Errorf("%s has the archive %+v; %v", poll.Name, status.Archive, err)
				}
				return nil
			})
		}
	})
}
