package browsertest

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

const moduleVoters = `const { default: assert } = await import("node:assert/strict");
	const { connect } = await import("../module/quorumglass.js");
	const network = await connect({ gateways: [given], networkId: "%x" });
	const cast = async (id, pass, ...answers) => network.cast((await (await network.open(id)).makeBallot(pass, answers)).seal());
	const shared = { closesMs: Date.now() + 3600_000, earliestCloseMs: Date.now(), committee: 3, minBallots: 1, locked: true };
`

func TestTheModuleRunsAnElection(t *testing.T) {
	inBrowser(t)
	n := startNetwork(t, "toy", 3, 2)
	polls := n.organise(t, n.gateway, false, fmt.Sprintf(moduleVoters, n.Genesis.ID())+`
		const voters = Array.from({ length: 8 }, (_, i) => ({ group: i % 2 ? "South" : "North" }));
		const roll = await organiser.roll(await organiser.createRoll({ voters, breakdowns: [{ name: "region", groups: ["North", "South"] }] }));
		const written = { ...shared, title: "Elections", voters, language: "en", translations: { fr: { Elections: "Élections" } }, contests: [
			{ title: "President", byGroup: true, groupMinimum: 2, questions: [{ options: ["Ada", "Bram"], seats: 1 }] },
			{ title: "North", for: { region: "North" }, questions: [{ kind: "stv", options: ["Chen", "Dara", "Eve"] }] },
			{ title: "South", for: { region: ["South"] }, quorum: "50%", questions: [{ options: ["Finn", "Gus"], seats: 1 }] },
		] };
		await assert.rejects(roll.quoteElection({ ...written, minBallots: 5 }), /"North": it is too small/);
		assert.deepEqual((await roll.quoteElection(written)).contests.map(({ voters }) => voters), [8, 4, 4]);

		// It crashes after each save, before that request is sent, and then again once it has been made.
		let saved, oldest, polls;
		for (let tries = 0; !polls; tries++) {
			const save = (text) => {
				[saved, oldest] = [text, oldest ?? text];
				throw new Error("crash");
			};
			({ polls } = await roll.createElection(written, { saved, save }).catch((error) => (assert.match(error.message, /crash/), {})));
			if (tries === 0) await assert.rejects(roll.createElection({ ...written, title: "Other" }, { saved, save }), /not the election/);
		}
		assert.deepEqual(await roll.createElection(written, { saved: oldest, save() {} }), { polls }, "from an older copy of what was saved");
		assert.equal((await organiser.polls().next()).value.id, roll.id + 3);

		const passOf = (place) => roll.issue(place, voters[place]).pass;
		await cast(polls[0], passOf(0), [0]);
		await cast(polls[1], passOf(0), [2, 1, 3]);
		await assert.rejects(cast(polls[2], passOf(0), [0]));
		assert.throws(() => roll.issue(2, { group: "South" }), /use move/);
		await assert.rejects(roll.move(0, "South", { voters }), { reason: "AlreadyVoted" });
		await roll.move(2, "South", { voters });
		voters[2] = { group: "South" };
		voters.push({ group: "North" }, { group: "North" });
		await roll.enlarge({ voters });
		await roll.replace(1);

		const election = await organiser.election(polls[2]);
		assert.deepEqual(election.polls, polls);
		await assert.rejects(election.close(), /"South".*it has 0 of the 1/);
		await assert.rejects(election.cancel(), /has ballots/);
		await assert.rejects(election.release(), { reason: "TooEarly" });
		await assert.rejects(election.extend(shared.closesMs + 864e5), /nothing was changed/);
		await election.extend(shared.closesMs + 60_000);
		assert.deepEqual((await election.statuses()).map(({ closesMs, voters }) => [closesMs - shared.closesMs, voters]), [[60_000, 10], [60_000, 5], [60_000, 5]]);
		for (const place of [1, 2]) await cast(polls[2], passOf(place), [1]);
		while ((await election.statuses()).some(({ voted }) => voted === 0)) await new Promise((resolve) => setTimeout(resolve, 100));
		await election.close();
		const winners = async () => (await election.wait()).map(({ result }) => [...result.questions[0].winners, result.locked]);
		assert.deepEqual(await winners(), [["Ada", true], ["Dara", true], ["Gus", true]]);
		await assert.rejects(network.result(polls[1]), { reason: "Locked" });
		await election.release();
		await election.release();
		assert.deepEqual(await winners(), [["Ada", undefined], ["Dara", undefined], ["Gus", undefined]]);
		console.log(polls[0]);`)
	output, err := exec.Command(n.binary, "election", "audit", polls, "--gateway", n.gateway, "--genesis", n.GenesisPath).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "The election passes") {
		t.Errorf("%v: %s", err, output)
	}
}

// The ledger takes only the one true release, so it is the judge. Many options by many groups give its slice many planes, in two runs.
func TestTheModuleReleasesAWidePollAndWritesSkips(t *testing.T) {
	inBrowser(t)
	n := startNetwork(t, *electionProfile, 5, 2)
	n.organise(t, n.gateway, false, fmt.Sprintf(moduleVoters, n.Genesis.ID())+`
		const names = (length) => Array.from({ length }, (_, i) => "n" + i);
		const questions = [{ options: ["Bus", "Car"] }, { options: names(90), seats: 1 }, { options: ["Petrol", "Electric"], onlyIf: [{ question: 1, options: ["Car"] }] }];
		const wide = { ...shared, committee: 5, rollSize: 10, groups: names(60), questions };
		await assert.rejects(organiser.quote({ ...wide, questions: questions.toReversed() }), /only on an earlier pick/);
		const poll = await organiser.createPoll({ ...wide, ...(await organiser.quote(wide)) });
		await cast(poll.id, poll.issue(0, { group: "n3" }).pass, [0], [89], []);
		assert.deepEqual((await network.presentation(poll.id)).textsIn().questions[2].conditions, [{ earlier: 0, options: [1] }]);
		while ((await organiser.status(poll.id)).voted === 0) await new Promise((resolve) => setTimeout(resolve, 100));
		await organiser.close(poll.id);
		assert.deepEqual((await organiser.wait(poll.id)).questions[1].winners, ["n89"]);
		await organiser.release(poll.id);
		assert.deepEqual((await network.result(poll.id)).questions[1].winners, ["n89"]);`)
}

// A turnout leaves out a member who was moved, and the ledger's "everybody has voted" does not.
func TestTheModuleClosesNoContestEarlyIfOneHasLostAMember(t *testing.T) {
	inBrowser(t)
	n := startNetwork(t, "toy", 3, 2)
	n.organise(t, n.gateway, false, fmt.Sprintf(moduleVoters, n.Genesis.ID())+`
		const voters = [..."NNSS"].map((group) => ({ group }));
		const roll = await organiser.roll(await organiser.createRoll({ voters, groups: ["N", "S"] }));
		const contests = ["N", "S"].map((title) => ({ title, for: { Group: title }, questions: [{ options: ["Ada", "Bram"], seats: 1 }] }));
		const { polls } = await roll.createElection({ ...shared, earliestCloseMs: undefined, title: "Board", voters, contests }, { save() {} });
		await roll.move(0, "S", { voters });
		voters[0] = { group: "S" };
		for (const [place, voter] of voters.entries()) await cast(polls[voter.group === "S" ? 1 : 0], roll.issue(place, voter).pass, [0]);

		const election = await organiser.election(polls[0]);
		while ((await election.statuses()).some(({ voted, voters }) => voted < voters)) await new Promise((resolve) => setTimeout(resolve, 100));
		await assert.rejects(election.close(), /"N".*nothing was changed/);
		assert.deepEqual((await election.statuses()).map(({ moves }) => moves.length), [0, 0]);`)
}
