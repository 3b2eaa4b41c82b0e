package browsertest

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/google/go-cmp/cmp"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

// Of the first four members, two vote online in both contests, and two in one each. A tenth of the others send a paper, and at least six.
func TestASecretaryAddsPaperBallots(t *testing.T) {
	if testing.Short() {
		t.Skip("the console is a process of its own, where the race detector does not look")
	}
	o, size := newSmallOffice(t, devnet.Config{Profile: *electionProfile}), *electionSize
	file := func(name, heading string, from, to int, row func(int) string) string {
		lines, path := []string{heading}, filepath.Join(t.TempDir(), name)
		for i := from; i < to; i++ {
			lines = append(lines, row(i))
		}
		must(t, os.WriteFile(path, []byte(strings.Join(lines, "\r\n")), 0o600))
		return path
	}
	o.visit("#/")
	o.click("#new-election")
	o.await("h1", "Untitled election")
	o.upload("file", file("union.csv", "Email;Region;Card", 0, size, func(i int) string { return fmt.Sprintf("%s;Zone %d;%d", member(i), i%2, 1000+i) }))
	o.fill("column-group", "2", "column-member", "3")
	o.await("#import", "Zone 1")
	o.await("#import", "Next: contests")
	o.click("#import a.primary", "#add-contest", "#more")
	o.fill("poll-title", "Elections", "poll-committee", "3", "poll-min_ballots", "1", "poll-quorum", "5", "earliest_close-choice", "0s")
	o.click("#poll-paper")
	o.fill("c0-title", "President", "c0-q0-options", "Ada\n<b>Bram</b>")
	o.click("#add-contest")
	o.fill("c1-title", "Treasurer", "c1-q0-options", "Chen\nDara")
	o.launchAsItIs()
	rows, err := csv.NewReader(strings.NewReader(o.downloaded("#merge", "poll-2-links.csv"))).ReadAll()
	must(t, err)
	link := func(i int) string { return regexp.MustCompile(`http[^ ,]+`).FindString(strings.Join(rows[i+1], " ")) }
	for _, i := range []int{0, 1, 2} {
		must(t, o.castIn(2, link(i), 0))
		must(t, o.castIn(3, link(i+i/2), 0))
	}
	o.click("#tab-turnout")
	o.await(".tiles", "4 of ")
	o.click("#close-early", "#confirm")
	o.await("#audit-state", "Passed")
	o.await("#outcomes", "online only")
	if text := o.text("#outcomes"); strings.Contains(text, "Elected") || strings.Contains(text, "quorum") {
		t.Errorf("the online ballots decide:\n%s", text)
	}

	papers := max(6, size/10)
	o.click("#to-paper")
	o.await("#senders", "")
	colleague := o.browser.open(t, desktop, evaluate[string](o.tab, "location.href"))
	colleague.await("#senders", "")

	o.upload("senders", file("slip.csv", "E-mail", size-1, size+1, member))
	o.await("#paper-faults", "Row 3")
	o.timed("strike off", func() {
		o.upload("senders", file("sent.csv", "Card", 2, 4+papers, func(i int) string { return fmt.Sprint(1000 + i) }))
		o.await("#struck-off", "struck off")
	})
	o.await("#set-aside", member(3))

	colleague.upload("senders", file("others.csv", "email", size-2, size, member))
	colleague.await("body", "or by somebody else")
	colleague.do(chromedp.Reload())
	colleague.fill("paper0-papers", "1", "paper0-q0-o0-total", "1", "paper0-q0-o1-total", "0", "paper1-papers", "0", "paper1-q0-o0-total", "0", "paper1-q0-o1-total", "0")

	if fates := o.downloaded("#save-senders", "paper-senders.csv"); strings.Count(fates, "set aside: voted online") != 2 || strings.Count(fates, ",count") != papers {
		t.Errorf("the senders are:\n%.1000s", fates)
	}
	o.fill("paper0-papers", fmt.Sprint(papers+1), "paper0-q0-o0-total", "0", "paper0-q0-o1-total", fmt.Sprint(papers), "paper1-papers", "1", "paper1-q0-o0-total", "1", "paper1-q0-o1-total", "0")
	o.inspectAtBothWidths("console-paper")
	o.click("#sign-paper", "#confirm")
	o.await("dialog", "of its voters are struck off")
	o.click("#close")
	o.fill("paper0-papers", fmt.Sprint(papers))
	o.timed("sign, until the results show it", func() {
		o.click("#sign-paper", "#confirm")
		o.await("#outcomes", "Elected: <b>Bram</b>")
	})
	o.await("#outcomes", "Nobody wins: the quorum was not met")

	colleague.click("#sign-paper", "#confirm")
	colleague.await("dialog", "or by somebody else")

	report := o.opened("#report")
	report.await("main", fmt.Sprintf("This combines 3 online and %d on paper", papers))
	all, err := zip.OpenReader(o.download("#archives", "election-2.zip"))
	must(t, err)
	defer all.Close()
	signed, err := fs.ReadFile(all, "paper.json")
	must(t, err)
	certificate := o.opened("#certificate")
	certificate.await("#verdict", "Nobody who was struck off voted online")
	certificate.await("main", fmt.Sprintf("%x", sha256.Sum256(signed)))

	election := o.hash()
	o.visit("#/")
	o.await(".turnout", fmt.Sprint(4+papers, " of "))
	o.visit(election)
	o.click("#outcomes a")
	o.await("#parts", "Combined")
	o.await("#answers", "<b>Bram</b>")
	o.inspect("console-paper-contest")
	o.click("#to-election", "#tab-paper")
	o.await("#paper-state", "Signed")
	o.upload("senders", file("more.csv", "email", 2, 5+papers, member))
	o.await("#paper-state", "Out of date")
	o.click("#tab-result")
	o.await("main", "The paper count is out of date")
	o.await("#outcomes", "None until the paper count is signed again")
	if text := o.text("main"); strings.Contains(text, "Elected") || strings.Contains(text, "Printable report") || strings.Contains(text, "struck off voted online") {
		t.Errorf("the outdated count is still in use:\n%s", text)
	}
	for _, opened := range []*tab{report, certificate} {
		opened.do(chromedp.Reload())
		opened.await("body", "has changed since its count was signed")
	}
	o.click("#outcomes a")
	o.await("main", "has changed since its count was signed")
	o.click("#to-election")
	o.click("#tab-voters")
	o.await("main", "On paper")
	o.click("#tab-log")
	o.await("main", "Signed the count of paper ballots")
	o.await("main", fmt.Sprintf("Struck off %d for paper ballots, and set aside 2", papers))

	public := o.browser.open(t, desktop, o.gateway+"/results/2")
	public.await("main", "only the online votes")
	voter := o.browser.open(t, phone, link(0))
	voter.click(".agenda a")
	voter.await("main", "only the online votes")
}

// The command and the second verifier must take the module's return, and the command must give the same figures.
func TestTheModuleAddsPaperBallots(t *testing.T) {
	inBrowser(t)
	n := startNetwork(t, "toy", 3, 1)
	printed := n.organise(t, n.gateway, false, fmt.Sprintf(moduleVoters, n.Genesis.ID())+`
		const voters = Array.from({ length: 10 }, (_, i) => ({ group: i % 2 ? "South" : "North", weight: i + 1 }));
		const roll = await organiser.roll(await organiser.createRoll({ voters, votesMayShow: true, breakdowns: [{ name: "region", groups: ["North", "South"] }] }));
		const written = { ...shared, locked: false, paper: true, votesMayShow: true, title: "Elections", voters, contests: [
			{ title: "President", quorum: 9, byGroup: true, groupMinimum: 2, questions: [{ options: ["Ada", "Bram"], seats: 1, optional: true }, { text: "Sell", kind: "motion" }] },
			{ title: "South", for: { region: "South" }, unweighted: true, questions: [{ options: ["Finn", "Gus"], seats: 1, min: 0, max: 1 }] },
		] };
		await assert.rejects(roll.quoteElection({ ...written, contests: [{ title: "Board", questions: [{ kind: "ranking", options: ["a", "b"] }] }] }), /cannot take paper/);
		await assert.rejects(roll.quote({ ...written.contests[0], ...shared, voters, paper: true }), /only an election/);
		const { polls } = await roll.createElection(written, { save() {} });
		await cast(polls[0], roll.issue(0, voters[0]).pass, [0], [1]);
		await cast(polls[1], roll.issue(1, voters[1]).pass, [0]);
		await roll.revoke(9);
		await assert.rejects(roll.sortPaper(polls[0], []), { reason: "TooEarly" });
		const election = await organiser.election(polls[0]);
		while ((await election.statuses()).some(({ voted }) => voted === 0)) await new Promise((resolve) => setTimeout(resolve, 100));
		await election.close();
		const [{ result: online }] = await election.wait();
		assert.deepEqual([online.online_only, online.quorum_met, online.questions[0].winners, online.questions[1].carried], [true, undefined, undefined, undefined]);
		await roll.revoke(2);
		const { struckOff, setAside } = await roll.sortPaper(polls[1], [1, 2, 3, 5, 7, 9]);
		assert.deepEqual([struckOff, setAside], [[2, 3, 5, 7], [1, 9]]);
		const president = { papers: 2, weight: 9, questions: [{ options: [0, 6], blank: 3 }, { options: [9, 0, 0] }] };
		const south = { papers: 3, questions: [{ options: [0, 2], blank: 1 }] };
		const sign = (struckOff, first, second) => roll.signPaper(polls[0], { voters, struckOff, counts: { [polls[0]]: first, [polls[1]]: second } });
		await assert.rejects(sign([1, ...struckOff], president, south), { reason: "AlreadyVoted" });
		await assert.rejects(sign(struckOff, president, { ...south, papers: 4 }), /only 3 of its voters/);
		await assert.rejects(sign(struckOff, { ...president, weight: 2 }, south), /cannot weigh 2/);
		await assert.rejects(sign(struckOff, president, { ...south, papers: 2 }), /cannot give these totals/);
		await assert.rejects(sign(struckOff, president, undefined), /no count of "South"/);
		const paper = await sign(struckOff, president, south);
		await assert.rejects(election.withPaper(paper.replace('["0","2"]', '["2","0"]')), { reason: "BadSignature" });
		const results = (await election.withPaper(paper)).map(({ result }) => result);
		assert.deepEqual(results.map(({ ballots, questions }) => [ballots, ...questions[0].winners]), [[3, "Bram"], [4, "Gus"]]);
		console.log(JSON.stringify({ paper, results }));`)
	var module struct {
		Paper   string
		Results []map[string]any
	}
	must(t, json.Unmarshal([]byte(printed), &module))
	dir := t.TempDir()
	paper := filepath.Join(dir, "paper.json")
	must(t, os.WriteFile(paper, []byte(module.Paper), 0o600))
	run := func(args ...string) []byte {
		output, err := exec.Command(n.binary, append(args, "--gateway", n.gateway, "--genesis", n.GenesisPath)...).Output()
		if err != nil {
			t.Fatalf("%s: %v: %s", args, err, output)
		}
		return output
	}
	var command struct{ Contests []map[string]any }
	must(t, json.Unmarshal(run("election", "results", "2", "--paper", paper, "--json"), &command))
	for i, result := range module.Results {
		for _, key := range []string{"voters", "ballots", "weight", "quorum", "quorum_met", "questions", "online", "paper", "groups", "online_only"} {
			if diff := cmp.Diff(command.Contests[i][key], result[key]); diff != "" {
				t.Errorf("%s of contest %d (-command +module):\n%s", key, i, diff)
			}
		}
	}
	run("election", "export", "2", "-o", dir)
	run("election", "audit", dir)
	if output, err := exec.Command("node", "../verifier/audit.mjs", filepath.Join(dir, "poll-2.zip"), "--genesis", n.GenesisPath, "--paper", paper).CombinedOutput(); err != nil || !strings.Contains(string(output), "decide nothing alone") {
		t.Errorf("the second verifier: %v: %s", err, output)
	}
}
