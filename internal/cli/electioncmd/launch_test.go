package electioncmd_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/command"
)

// A killer is a gateway that kills a command twice at each write: before the network has it, and before the answer is heard.
type killer struct {
	proxy *httputil.ReverseProxy

	mu    sync.Mutex
	tries map[string]int
	kill  context.CancelFunc
}

func (k *killer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if strings.HasSuffix(r.URL.Path, "/Submit") {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		k.mu.Lock()
		k.tries[string(body)]++
		try, kill := k.tries[string(body)], k.kill
		k.mu.Unlock()
		if try == 2 {
			k.proxy.ServeHTTP(httptest.NewRecorder(), r)
		}
		if try <= 2 {
			kill()
			<-r.Context().Done()
			return
		}
	}
	k.proxy.ServeHTTP(w, r)
}

func TestALaunchThatIsKilledAtEveryWritePaysOnce(t *testing.T) {
	u := newUnion(t, 6, "North", "South")
	u.Write("election.yaml", twoSeats)
	before, quoted := u.ask("balance").Balance, u.ask("election quote election.yaml")
	target, _ := url.Parse(u.Network.GatewayURLs()[0])
	k := &killer{proxy: httputil.NewSingleHostReverseProxy(target), tries: map[string]int{}}
	k.proxy.ErrorLog = log.New(io.Discard, "", 0)
	gateway := httptest.NewServer(k)
	defer gateway.Close()

	const writes = 4
	for run := range 2 * writes {
		ctx, kill := context.WithCancel(t.Context())
		k.mu.Lock()
		k.kill = kill
		k.mu.Unlock()
		output, _ := u.Command(ctx, create+" --gateway "+gateway.URL).CombinedOutput()
		if ctx.Err() == nil {
			t.Fatalf("run %d was not killed:\n%s", run, output)
		}
		kill()
		if run == 3 {
			u.Write("other.yaml", strings.Replace(twoSeats, "Eve", "Eva", 1))
			u.Refused(command.ExitUsage, "did not finish", "election create other.yaml")
			u.Refused(command.ExitRefused, `yet to launch "Seat for the North"`, "vote "+u.Pass("links.csv")+" Ada")
		}
	}
	made := u.ask(create)
	if paid := before - u.ask("balance").Balance; paid != quoted.Total || !made.Open || !slices.Equal(made.Polls, []uint64{2, 3, 4}) {
		t.Fatalf("it was quoted at %d and cost %d, and made %+v", quoted.Total, paid, made)
	}
	for _, contest := range made.Contests {
		if contest.Closes != made.Contests[0].Closes {
			t.Errorf("the contests close at %s and %s", made.Contests[0].Closes, contest.Closes)
		}
	}
	u.Says("vote "+u.Pass("links.csv")+" Ada Chen", "your whole ballot was counted")
	u.Refused(command.ExitError, "links.csv exists already", create)
	u.Refused(command.ExitRefused, "no contest was cancelled", "election cancel 2")
}

func TestALaunchThatIsKilledEverLaterPaysOnce(t *testing.T) {
	u := newUnion(t, 6, "North", "South")
	u.Write("election.yaml", twoSeats)
	before, quoted := u.ask("balance").Balance, u.ask("election quote election.yaml")
	for life, isKilled := 10*time.Millisecond, true; isKilled; life += life / 8 {
		ctx, cancel := context.WithTimeout(t.Context(), life)
		output, err := u.Command(ctx, create+" --reference agm").CombinedOutput()
		if isKilled = ctx.Err() != nil; err != nil && !isKilled {
			t.Fatalf("%v: %s", err, output)
		}
		cancel()
	}
	made := u.ask(create + " --reference agm")
	if paid := before - u.ask("balance").Balance; paid != quoted.Total || !made.Open || !slices.Equal(made.Polls, []uint64{2, 3, 4}) {
		t.Fatalf("it was quoted at %d and cost %d, and made %+v", quoted.Total, paid, made)
	}
	u.Says("vote "+u.passes("links.csv")[5]+" Ada Eve", "your whole ballot was counted")
}

func TestTheSameCommandReplacesAContestThatGotNoKey(t *testing.T) {
	u := newUnion(t, 6, "North", "South")
	u.Write("members.csv", strings.ReplaceAll(u.Read("members.csv"), "Region", "region"))
	roll := u.ask("roll create members.csv --group-column region --credentials first.csv").Roll
	u.Write("election.yaml", strings.Replace(twoSeats, "members.csv", fmt.Sprint(roll), 1)+"key-window: 10s\n")
	signal := func(signal syscall.Signal) {
		for _, operator := range u.Network.Operators {
			operator.Signal(signal)
		}
	}
	signal(syscall.SIGSTOP)
	failed := u.parse(u.Refused(command.ExitPollFailed, "run the same command again", create+" --reference agm --json"))
	signal(syscall.SIGCONT)
	if failed.Open || len(failed.Polls) != 3 || failed.Contests[1].Stage != "Failed" {
		t.Fatalf("with no operator it says %+v", failed)
	}
	u.Run("poll create --voters 3 --option a --option b") // by when the operators are at work again
	made := u.ask(create + " --reference agm")
	if again := u.ask(create + " --reference agm"); !made.Open || made.Polls[0] <= failed.Polls[2] || !slices.Equal(again.Polls, made.Polls) {
		t.Fatalf("it made %+v, and then %+v", made, again)
	}
	if found := u.ask("election show %d", failed.Polls[1]); !slices.Equal(found.Polls, made.Polls) || u.Read("links.csv") != u.Read("first.csv") {
		t.Errorf("a failed poll leads to %v, or the links differ", found.Polls)
	}
	u.Refused(command.ExitUsage, "has been used for an election", create+" --reference agm --title Other")
	for _, contest := range u.ask("election cancel %d", made.Polls[0]).Contests {
		if contest.Stage != "Failed" {
			t.Errorf("after the cancellation, %s is %s", contest.Title, contest.Stage)
		}
	}
}

func TestAFileIsRefusedByLineAndCauseAndNothingIsPaid(t *testing.T) {
	u := newUnion(t, 7, "North", "South", "North", "South", "North", "South", "Isles")
	before := u.ask("balance").Balance
	for contest, words := range map[string]string{
		"{title: X, for: {region: Nord}, options: [a, b]}":                     `line 8: "X": no member's region is "Nord"; the roll has: `,
		"{title: X, for: {regon: North}, options: [a, b]}":                     `line 8: "X": members.csv has no column "regon"`,
		"{title: X, for: North, options: [a, b]}":                              "line 8: for: names a column",
		"{title: X, for: {}, options: [a, b]}":                                 "line 8: for: names a column",
		"{title: X, for: , options: [a, b]}":                                   "line 8: for: names a column",
		"{title: X, for: {region: []}, options: [a, b]}":                       `line 8: "X": for: needs one list`,
		"{title: X, for: {region: Isles, sector: Rail}, options: [a, b]}":      `line 8: "X": nobody on the roll`,
		"{title: X, fro: {region: North}, options: [a, b]}":                    "line 8: field fro not found",
		"{title: X, questions: [{text: Y, option: [a, b]}]}":                   "line 8: field option not found",
		"{title: X, options: [a, b], questions: [{text: Y, options: [a, b]}]}": "line 8: a contest has either",
		"{title: X, options: [a, b], seats: two}":                              "line 8: this should be a whole number",
		"{title: X, options: [a, a]}":                                          `line 8: "X": question 1 has the option "a" twice`,
		"{title: X}":                                                           `line 8: "X": the poll has no question`,
		"{title: President, options: [a, b]}":                                  `line 8: "President": each contest needs a title of its own`,
		"{options: [a, b]}":                                                    "line 8: each contest needs a title of its own",
		"Treasurer":                                                            "line 8: a contest is a map",
	} {
		u.Write("election.yaml", twoSeats+"  - "+contest+"\n")
		u.Refused(command.ExitUsage, "election.yaml: "+words, create)
	}
	u.Write("election.yaml", twoSeats+"  - {title: X, options: [a, b], seats: 3}\n")
	u.Refused(command.ExitRefused, `election.yaml: line 8: "X"`, create)

	u.Write("election.yaml", twoSeats+"  - {title: Isles, for: {region: Isles}, options: [a, b]}\n")
	u.Says("election quote election.yaml", `Warning: "Isles" is too small for its minimum: it needs 3 ballots, and its voters number 1`)
	if paid := before - u.ask("balance").Balance; paid != 0 {
		t.Errorf("%d was paid", paid)
	}
	quoted := u.ask("election quote election.yaml")
	poor := strings.Fields(u.Run("key new poor.key"))
	u.Run(fmt.Sprintf("transfer %s %d", poor[slices.IndexFunc(poor, func(word string) bool { return len(word) >= 64 })][:64], quoted.Total-1))
	u.Refused(command.ExitRefused, "no contest was paid for", create+" --key poor.key")
	if made := u.ask(create); len(made.Warnings) != 1 || made.Roll != 1 {
		t.Errorf("it made %+v", made)
	}
}

func TestSixtyConstituenciesBesideASecondColumn(t *testing.T) {
	file := "title: Congress\nroll: members.csv\ncontests:\n  - {title: Rail, for: {sector: Rail}, options: [Ada, Bram]}\n"
	var regions []string
	for i := range 60 {
		regions = append(regions, fmt.Sprint("Branch", i))
		file += fmt.Sprintf("  - {title: Delegate %d, for: {region: Branch%[1]d}, options: [A%[1]d, B%[1]d]}\n", i)
	}
	u := newUnion(t, 180, regions...)
	u.Write("election.yaml", file+"key-window: 5m\n")
	members := u.Read("members.csv")
	u.Write("members.csv", members+"X,x@example.org,Branch0,Post\nY,y@example.org,Branch0,Docks\nZ,z@example.org,Branch0,Mines\n")
	u.Refused(command.ExitUsage, "65 groups in all, and the most is 64: sector has 5, Region has 60", create)
	u.Write("members.csv", members)
	made := u.ask(create)
	u.Says("vote "+u.passes("links.csv")[59]+" Bram B59", "counted, in 2 contests")
	for i, contest := range u.ask("election show %d", made.Polls[30]).Contests {
		if isOwn := i == 0 || i == 60; (contest.Ballots == 1) != isOwn || (i > 0 && contest.Voters != 3) {
			t.Errorf("%s has %d ballots of %d", contest.Title, contest.Ballots, contest.Voters)
		}
	}
}
