package browsertest

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	public "github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// panel has uneven groups in three columns, as a roll's file and as each member's groups.
func panel(t *testing.T, size int) (path string, members [][]string) {
	random, lines := rand.New(rand.NewPCG(6, 0)), []string{"email,age,sex,income"}
	for i := range size {
		var groups []string
		for column, count := range []int{4, 2, 5} {
			groups = append(groups, fmt.Sprintf("%c%d", 'A'+column, min(random.IntN(count), random.IntN(count))))
		}
		members, lines = append(members, groups), append(lines, member(i)+","+strings.Join(groups, ","))
	}
	path = filepath.Join(t.TempDir(), "panel.csv")
	must(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	return path, members
}

func TestTheCommandAndBothLibrariesForetellTheSameGroups(t *testing.T) {
	inBrowser(t)
	n := startNetwork(t, "toy", 3, 1)
	path, members := panel(t, 1500)
	quote := exec.Command(n.binary, "poll", "create", "--quote", "--option", "a", "--option", "b", "--roll", path, "--group-column", "age", "--group-column", "sex", "--group-column", "income", "--committee", "3", "--json")
	quote.Env = append(os.Environ(), n.Env()...)
	quote.Stderr = t.Output()
	output, err := quote.Output()
	must(t, err)
	var quoted struct{ Withheld []organising.Forecast }
	must(t, json.Unmarshal(output, &quoted))
	if f := quoted.Withheld; len(f) != 4 || len(f[3].Withheld) <= len(f[0].Withheld) || len(f[3].Withheld) == 11 {
		t.Fatalf("the command foretells %+v", f)
	}

	network, err := public.Connect(n.GenesisPath, n.gateway)
	must(t, err)
	defer network.Close()
	poll := public.Poll{Questions: []public.Question{{Options: []string{"a", "b"}}}, Breakdowns: []string{"age", "sex", "income"}}
	for _, groups := range members {
		poll.Voters = append(poll.Voters, public.Voter{Group: public.Cell(groups...)})
	}
	inGo, err := network.Withheld(poll)
	must(t, err)
	listed, err := json.Marshal(members)
	must(t, err)
	var inJS []organising.Forecast
	must(t, json.Unmarshal([]byte(n.organise(t, n.gateway, false, `const { predictWithheld } = await import("../module/organiser.js");
		const members = `+string(listed)+`;
		const breakdowns = ["age", "sex", "income"].map((name, b) => ({ name, groups: [...new Set(members.map((groups) => groups[b]))] }));
		console.log(JSON.stringify(predictWithheld({ breakdowns, voters: members.map((group) => ({ group })) })));`)), &inJS))
	if !reflect.DeepEqual(inGo, quoted.Withheld) || !reflect.DeepEqual(inJS, quoted.Withheld) {
		t.Errorf("the command foretells\n%+v\nGo\n%+v\nand JavaScript\n%+v", quoted.Withheld, inGo, inJS)
	}
}

func TestTheConsoleWritesSkipsAndForetellsGroups(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	o.click("#add-question", "#add-question")
	o.fill("q1-text", "Your age?", "q1-options", "Young\nOld", "q2-text", "Why not?", "q2-options", "Cost\nNoise")
	o.click("#q2-skip", "#q2-if0-1", "#q1-up")
	o.await("#q2-skip", "question 2")
	o.click("#q2-skip")
	o.inspectAtBothWidths("console-skips")
	path, _ := panel(t, 120)
	o.click("#tab-import")
	o.upload("file", path)
	o.await("#import", "120")
	o.fill("column-group", "2")
	o.await("#import", "A3")
	o.click("#tab-launch")
	o.await("main", "question 2 is answered “No”")
	o.await("#withheld", "A3")
	o.inspectAtBothWidths("console-forecast")
	o.launchAsItIs()

	page := o.browser.incognito(t, "").open(t, phone, o.savedLinks()[0])
	page.click(input("q0", 0), input("q1", 0))
	if evaluate[bool](page, `[...document.querySelectorAll("legend")].some((e) => e.checkVisibility() && e.textContent.includes("Why not?"))`) {
		t.Error("one who answered Yes is asked why not")
	}
	page.click(input("q1", 1), input("q2", 1))
}

func TestTheConsoleSkipsByAMotionsAnswer(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	o.click("#add-question")
	o.fill("q0-kind", "motion", "q0-against-text", "Keep the hall", "q1-text", "At what price?", "q1-options", "Low\nHigh")
	o.click("#q1-skip")
	if offered := evaluate[string](o.tab, `[...document.querySelectorAll("[id^=q1-if0-]")].map((tick) => tick.labels[0].textContent.trim()).join()`); offered != "For,Keep the hall,Abstain" {
		t.Errorf("it offers %q", offered)
	}
}
