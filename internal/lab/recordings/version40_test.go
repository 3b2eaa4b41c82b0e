package recordings_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/lab/recordings/home"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser"
)

func (r resumed) wantWords(text string, want ...string) {
	r.t.Helper()
	for _, words := range want {
		if !strings.Contains(text, words) {
			r.t.Errorf("%q is not in:\n%s", words, text)
		}
	}
}

// wantCounts is for a contest's online ballots.
func (r resumed) wantCounts(id uint64, want ...uint64) {
	r.t.Helper()
	r.AwaitStage(id, api.Stage_STAGE_COMPLETE)
	if got := r.Open(id).Result().Counts[:len(want)]; !slices.Equal(got, want) {
		r.t.Errorf("poll %d counted %v, want %v", id, got, want)
	}
}

func TestTheCommandLineFinishesVersion40sElections(t *testing.T) {
	atHome(t, recordings.WithElections, func(r resumed, h *home.Home) {
		open, links := r.recording.Home.Elections["open election"], h.Passes("open.csv")
		var first uint64
		_, err := fmt.Sscan(open.First, &first)
		r.must(err)
		r.wantWords(h.Run("election", "create", "open.yaml", "--reference", "open"), open.First)
		if _, err := r.Ledger.GetJob(r.Context(), &api.GetJobRequest{Id: r.recording.Home.LastPoll + 1}); api.ReasonOf(err) != api.Reason_REASON_NOT_FOUND {
			r.t.Errorf("the election may have been bought again: %v", err)
		}
		for _, ended := range []string{"m2@example.org", "m3@example.org"} {
			pass, err := client.ParsePass(links[ended])
			r.must(err)
			if _, err := r.Open(first).VoteWith(pass, []int{0}); api.ReasonOf(err) != api.Reason_REASON_REVOKED {
				r.t.Errorf("the first link of %s got %v", ended, err)
			}
		}
		h.Run("vote", links["m1@example.org"], "--poll", fmt.Sprint(first+1), "Dara")
		h.Run("vote", h.Passes("open-replaced.csv")["m2@example.org"], "Bram", "Dara")
		h.Run("vote", links["m5@example.org"], "Bram")
		h.Run("vote", h.Passes("open-proxy.csv")["m5@example.org"], "Bram") // which is the pass for m3
		h.Run("election", "close", open.First)
		r.wantCounts(first, 4, 5)
		r.wantCounts(first+1, 1, 2)
		r.wantWords(h.Run("election", "results", open.First, "--wait"), "Elected: Bram", "Elected: Dara")

		paper := r.recording.Home.Elections["paper election"].First
		folder := "election-" + paper
		r.wantWords(h.Run("election", "results", paper, "--paper", folder+"/paper.json"), "Elected: Bram", "Elected: Chen")
		h.Run("election", "audit", folder)
		r.wantWords(h.Run("election", "certificate", folder), "Elected: Bram", "2 online, 2 on paper", "The audit passed")
	})
}

func TestTheConsoleKeepsVersion40sElectionsMeetingAndTeam(t *testing.T) {
	atHome(t, recordings.WithElections, func(r resumed, h *home.Home) {
		desk, rows := r.openConsole(home.ConsoleDB), r.recording.Home.Console
		defer desk.Close()
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(r.t.Context())
		defer stop()
		running.Go(func() { desk.Run(ctx) })

		if team, err := desk.Team(); len(team) != 2 {
			r.t.Errorf("the team is %v, %v", team, err)
		}
		meeting := rows["console meeting"].ID
		if a, err := desk.Attendance(meeting); a.Present.Heads != 2 || a.Together.Weight != "7" || a.Rule.Written != "50%" {
			r.t.Errorf("the attendance is %+v, %v", a, err)
		}
		if proxies, err := desk.Proxies(meeting); len(proxies.Held) != 1 {
			r.t.Errorf("the proxies are %+v, %v", proxies, err)
		}
		_, paper, err := desk.PaperReturn(rows["console paper election"].ID)
		r.must(err)
		if got := paper.Contests[0].Questions[0].Options; !slices.Equal(got, []uint64{0, 7}) {
			r.t.Errorf("the paper totals are %v", got)
		}

		id := rows["console open election"].ID
		contests, err := desk.Contests(id)
		r.must(err)
		h.Run("vote", rows["console open election"].Links["m1@example.org"], "--poll", fmt.Sprint(contests[1].Number), "Dara")
		h.Run("vote", rows["console open election"].Links["m2@example.org"], "Bram", "Dara")
		r.must(desk.CloseNow(r.Context(), id))
		r.wantCounts(contests[0].Number, 4, 3)
		r.wantCounts(contests[1].Number, 4, 3)
		r.Await(func(context.Context) error {
			if status, err := desk.Status(id); err != nil || status.Stage != organiser.Complete {
				return errors.Join(err, fmt.Errorf("the election is %s", status.Stage))
			}
			return nil
		})
	})
}
