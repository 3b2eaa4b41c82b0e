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
