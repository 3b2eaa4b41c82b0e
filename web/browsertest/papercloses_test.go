package browsertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// The command must take the module's return.
func TestTheModuleJudgesPaperAtEachClose(t *testing.T) {
	inBrowser(t)
	n := startNetwork(t, "toy", 3, 1)
	printed := n.organise(t, n.gateway, false, fmt.Sprintf(moduleVoters, n.Genesis.ID())+`
		const voters = Array.from({ length: 8 }, (_, i) => ({ group: i % 2 ? "South" : "North" }));
		const roll = await organiser.roll(await organiser.createRoll({ voters, breakdowns: [{ name: "region", groups: ["North", "South"] }] }));
		const contests = ["North", "South"].map((region) => ({ title: region, for: { region }, questions: [{ options: ["Ada", "Bram"], seats: 1 }] }));
		const { polls } = await roll.createElection({ ...shared, locked: false, paper: true, title: "Elections", voters, contests }, { save() {} });
		for (const [place, poll] of polls.entries()) await cast(poll, roll.issue(place, voters[place]).pass, [0]);
		const election = await organiser.election(polls[0]);
		while ((await election.statuses()).some(({ voted }) => voted === 0)) await new Promise((resolve) => setTimeout(resolve, 100));
		await organiser.close(polls[0]);
		await organiser.wait(polls[0]);
		await roll.revoke(2);
		await roll.revoke(3);
		await election.close();
		await election.wait();
		await assert.rejects(roll.sortPaper(polls[0], [2, 3, 5]), { reason: "NotAllowed" });
		assert.deepEqual([...await roll.sortPaperByContest(polls[0], [1, 2, 3, 5], { voters })], [[2, [polls[0]]], [5, [polls[1]]]]);
		const one = { papers: 1, questions: [{ options: [0, 1] }] };
		const sign = (struckOff) => roll.signPaper(polls[0], { voters, struckOff, counts: { [polls[0]]: one, [polls[1]]: one } });
		await assert.rejects(sign([2, 3, 5]), { reason: "Ineligible" });
		const paper = await sign([2, 5]);
		assert.deepEqual((await election.withPaper(paper)).map(({ result }) => [result.ballots, result.paper.struck_off]), [[2, 1], [2, 1]]);
		console.log(paper);`)
	paper := filepath.Join(t.TempDir(), "paper.json")
	must(t, os.WriteFile(paper, []byte(printed), 0o600))
	if output, err := exec.Command(n.binary, "election", "audit", "2", "--paper", paper, "--gateway", n.gateway, "--genesis", n.GenesisPath).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
