//go:build linux

package main

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// A user runs commands that are often killed halfway. As the manual says, they run one again unless it has reported its outcome.
type user struct {
	*world
	rng    *rand.Rand
	dir    string
	lasted map[string]time.Duration // the last time, by command
	skew   int64                    // of the clock of the last command, in seconds

	isOld bool // they still have the older build, whose commands are not killed

	mailPort int
	mailed   map[int64]*mailbox // by poll
	mishaps  atomic.Int32       // kills and hang-ups, after each of which one message may be sent twice
}

const notKnownYet = 4 // an exit code

func (u *user) run(name string, args ...string) (says string, code int) {
	args = slices.Concat(strings.Fields(name), args, []string{"--json"})
	if !u.isOld && u.lasted[name] > 0 && u.rng.IntN(3) > 0 {
		hangUps := u.mishaps.Load()
		says, code = u.once(args, time.Duration(u.rng.Int64N(int64(u.lasted[name]))))
		if code >= 0 && code != notKnownYet && u.mishaps.Load() == hangUps {
			return says, code
		}
		u.count("commands cut short")
		if name == "poll invite" {
			u.mishaps.Add(1)
		}
	}
	for tries := 0; tries < 3; tries++ {
		began, hangUps := time.Now(), u.mishaps.Load()
		says, code = u.once(args, 5*time.Minute)
		u.lasted[name] = time.Since(began)
		if code != 0 && u.mishaps.Load() > hangUps { // the mail server has hung up, and "poll invite" goes on from there
			tries--
		} else if code != notKnownYet {
			break
		}
	}
	return says, code
}

// once returns -1 if the command was killed before it printed a result.
func (u *user) once(args []string, killAfter time.Duration) (says string, code int) {
	var result, notes strings.Builder
	cmd := u.command(args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = u.dir, &result, &notes
	if *userClocks && args[0] == "transfer" {
		u.setClock(cmd)
	}
	must(0, cmd.Start())
	defer time.AfterFunc(killAfter, func() { cmd.Process.Kill() }).Stop()
	cmd.Wait()
	code = cmd.ProcessState.ExitCode()
	if code < 0 && result.Len() > 0 {
		code = 0
	}
	return strings.TrimSpace(result.String() + notes.String()), code
}

func (w *world) newUser(rng *rand.Rand) *user {
	return &user{world: w, rng: rand.New(rand.NewPCG(rng.Uint64(), 0)), dir: w.root, lasted: map[string]time.Duration{}, mailed: map[int64]*mailbox{}}
}

// pay makes transfers of amounts that all differ, and reads a balance after each.
func (u *user) pay() {
	for amount := int64(1); !u.calm.Load(); amount++ {
		t, sent := &Transfer{From: u.treasury, To: public(u.payers[0]), Amount: amount}, now()
		says, code := u.run("transfer", t.To, fmt.Sprint(amount), "--key", filepath.Join(u.root, "treasury.key"))
		t.Answers = []Answer{{Via: says, Says: fmt.Sprint(code), Sent: sent, Done: now()}}
		t.Skew = u.skew
		u.record(func() { u.Transfers = append(u.Transfers, t) })
		u.readBalance()
		nap(700)
	}
}

func (u *user) readBalance() {
	var shown struct{ Balance int64 }
	asked := now()
	says, code := u.once([]string{"balance", u.Sink, "--json"}, 5*time.Minute)
	switch {
	case code == notKnownYet:
	case code != 0:
		u.alarm("P7: balance exits with %d: %.200s", code, says)
	case strings.Contains(says, "its word alone"):
		u.count("balances labelled as one gateway's word")
	default:
		must(0, json.NewDecoder(strings.NewReader(says)).Decode(&shown))
		u.saw(Read{"sink", "the balance command", asked, now(), shown.Balance, false})
	}
}

// organise runs errands, one after another.
func (w *world) organise(name string, run func(*Errand)) {
	for i := 0; !w.calm.Load(); i++ {
		e := &Errand{Title: fmt.Sprint(name, " ", i), Began: now()}
		run(e)
		e.Ended = now()
		w.record(func() { w.Errands = append(w.Errands, e) })
		nap(500)
	}
}

func (e *Errand) newVoter() (email string) {
	e.Voters = append(e.Voters, fmt.Sprintf("voter%d@example.org", len(e.Voters)))
	return e.Voters[len(e.Voters)-1]
}

func (w *world) rollSize(job int64) int {
	var r api.GetJobResponse
	w.persist("GetJob", 3000, &api.GetJobRequest{Id: uint64(job)}, &r)
	return int(cmp.Or(r.Job.GetRoll().GetSize(), r.Job.GetRequested().GetSpec().GetRollSize()))
}

func (w *world) awaitKey(job int64) { w.awaitStage(job, api.Stage_STAGE_VOTING) }

func (w *world) awaitStage(job int64, stage api.Stage) (reached api.Stage) {
	var r api.GetJobResponse
	for until := now() + 90_000; r.Job.GetStage() < stage && now() < until; nap(100) {
		w.persist("GetJob", 3000, &api.GetJobRequest{Id: uint64(job)}, &r)
	}
	return r.Job.GetStage()
}

// errand creates a poll with the command, adds voters, replaces passes and mails them, and then cancels it.
func (u *user) errand(e *Errand) {
	defer u.upgradeToo()
	u.dir = must(os.MkdirTemp(u.root, "errand"))
	step := func(name string, args ...string) bool {
		says, code := u.run(name, append(args, "--key", filepath.Join(u.root, "organiser.key"))...)
		if code != 0 {
			e.Failure = fmt.Sprintf("%s %v exits with %d: %.400s", name, args, code, says)
		}
		return code == 0
	}
	newVoter := func() (roll string) {
		must(0, os.WriteFile(filepath.Join(u.dir, "roll.csv"), []byte("email\n"+e.newVoter()+"\n"), 0o600))
		return "roll.csv"
	}
	ok := step("poll create", "--title", e.Title, "--option", "a", "--option", "b", "--roll", newVoter(), "--spare", "20", "--committee", "5", "--no-wait")
	if !ok {
		return
	}
	register := must(filepath.Glob(filepath.Join(u.dir, "poll-*-register-*.json")))[0]
	id := strings.Split(filepath.Base(register), "-")[1]
	e.Job = must(strconv.ParseInt(id, 10, 64))
	for i := 0; i < 8 && ok; i++ {
		if i == 4 {
			u.upgradeToo()
		}
		if i%2 == 0 {
			ok = step("poll issue", id, "--roll", newVoter())
		} else { // each voter only once, so that no command is the same as an earlier one
			ok, e.Replaced = step("poll issue", id, "--replace", e.Voters[i/2]), e.Replaced+1
		}
		if ok && i%4 == 3 {
			u.awaitKey(e.Job)
			ok = step("poll invite", id, "--smtp-host", "127.0.0.1", "--smtp-port", fmt.Sprint(u.mailPort), "--sender", "polls@example.org", "--per-minute", "1200")
		}
	}
	e.Passes, e.RollSize = passesIn(u.dir), u.rollSize(e.Job)
	u.collectMail(e)
	u.lasted["poll cancel"] = 0 // nothing is promised of one that is killed
	step("poll cancel", id)
}

// passesIn reads every file of passes in a folder.
func passesIn(dir string) (passes []Pass) {
	for _, row := range credentials(filepath.Join(dir, "poll-*-credentials*.csv")) {
		number := must(strconv.ParseInt(row["serial"], 10, 64))
		if link := votingLink.FindStringSubmatch(row["link"]); link != nil {
			_, number = termsOf(link[1])
		}
		passes = append(passes, Pass{number, row["email"]})
	}
	return passes
}

// credentials returns the rows of some files of passes, by heading.
func credentials(pattern string) (all []map[string]string) {
	for _, file := range must(filepath.Glob(pattern)) {
		rows, _ := csv.NewReader(bytes.NewReader(must(os.ReadFile(file)))).ReadAll()
		for _, row := range rows[min(1, len(rows)):] {
			cells := map[string]string{}
			for i, heading := range rows[0] {
				cells[heading] = row[i]
			}
			all = append(all, cells)
		}
	}
	return all
}
