package browsertest

import (
	"fmt"
	"testing"
)

func TestAFastClockGivesOutNoSharesThatHaveVoted(t *testing.T) {
	inBrowser(t)
	n := startNetwork(t, "toy", 3, 1)
	n.organise(t, n.gateway, false, fmt.Sprintf(moduleVoters, n.Genesis.ID())+`
		const voters = [{ weight: 400 }, { weight: 300 }, { weight: 300 }];
		const members = { voters, votesMayShow: true };
		const roll = await organiser.roll(await organiser.createRoll(members));
		const { id } = await roll.createPoll({ ...members, title: "Merger", committee: 3, closesMs: Date.now() + 200_000, questions: [{ kind: "motion" }] });
		await cast(id, roll.issue(0, voters[0]).pass, [0]);
		await roll.revoke(0);
		const trueNow = Date.now;
		Date.now = () => trueNow() + 210_000;
		voters.push({ weight: 400 });
		await assert.rejects(roll.enlarge(members, { signal: AbortSignal.timeout(5000) }));
		Date.now = trueNow;
		assert.equal((await organiser.roll(roll.id)).size, 3);
		await assert.rejects(roll.enlarge(members), /twice/);`)
}

func TestTheModulePlansAgainIfAPollThatSeemedClosedIsExtended(t *testing.T) {
	inBrowser(t)
	n := startNetwork(t, "toy", 3, 1)
	n.organise(t, n.gateway, false, fmt.Sprintf(moduleVoters, n.Genesis.ID())+`
		const voters = [{ weight: 400 }, { weight: 300 }, { weight: 300 }];
		const members = { voters, votesMayShow: true };
		const roll = await organiser.roll(await organiser.createRoll(members));
		const closesMs = Date.now() + 120_000;
		const { id } = await roll.createPoll({ ...members, title: "Merger", committee: 3, closesMs, latestCloseMs: closesMs + 600_000, questions: [{ kind: "motion" }] });
		voters[1] = { weight: 700 };
		await roll.enlarge(members);
		await cast(id, roll.issue(0, voters[0]).pass, [0]);

		// The extension comes once the list of polls has been read.
		const [trueNow, soundFetch] = [Date.now, fetch];
		let extension;
		Date.now = () => trueNow() + 130_000;
		globalThis.fetch = async (url, ...rest) => {
			const response = await soundFetch(url, ...rest);
			if (String(url).includes("ListJobs")) await (extension ??= organiser.extend(id, closesMs + 600_000));
			return response;
		};
		await assert.rejects(roll.revoke(0), { reason: "AlreadyVoted" });
		assert.ok(extension);`)
}
