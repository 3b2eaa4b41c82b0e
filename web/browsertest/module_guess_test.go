package browsertest

import (
	"fmt"
	"testing"
)

// The module's first gateway gives a list from before a by-election, as one that is cut off or lies would.
func TestTheModuleCastsNothingInAnElectionThatAnOldListMadeItGuess(t *testing.T) {
	inBrowser(t)
	n := startNetwork(t, "toy", 3, 2)
	n.organise(t, n.gateway, false, fmt.Sprintf(moduleVoters, n.Genesis.ID())+`
		const voters = Array.from({ length: 8 }, () => ({}));
		const roll = await organiser.roll(await organiser.createRoll({ voters }));
		const launch = (title) => roll.createElection({ ...shared, title, voters, contests: [{ title: title + " chair", questions: [{ options: ["Ada", "Bram"], seats: 1 }] }] }, { save() {} });
		const { polls: [board] } = await launch("Board");

		const sound = fetch;
		let answerFor = () => undefined, earlier;
		globalThis.fetch = async (url, options) => {
			if (!url.includes("GetAgenda")) return sound(url, options);
			const [given, response] = [await answerFor(url), await sound(url, options)];
			earlier ??= await response.clone().json();
			return given ? Response.json(given) : response;
		};
		const vote = async (place, options) => {
			const election = await network.election(roll.issue(place, {}).pass, options);
			const [{ receipt, refusal }] = await network.castAll((await election.makeBallots([[[0]]])).map((ballot) => ballot.seal()));
			return receipt ? receipt.poll : Promise.reject(refusal);
		};
		assert.equal(await vote(0), board);
		await launch("By-election");

		const several = /several elections are open/;
		answerFor = (url) => url.startsWith(given) && { ...earlier, old: true };
		await assert.rejects(vote(1), several, "at a gateway that is cut off");
		answerFor = (url) => url.startsWith(given) && earlier;
		await assert.rejects(vote(2), several, "at a liar");
		await assert.rejects(vote(0), several, "for one who has voted in the first");
		const outageEnds = Date.now() + 3000;
		answerFor = () => Date.now() < outageEnds && { ...earlier, old: true };
		await assert.rejects(vote(3), several, "in an outage");

		answerFor = () => undefined;
		for (const place of [1, 2, 3]) assert.equal(await vote(place, { poll: board }), board, "nothing was cast before");`)
}

// Whoever asks two gateways passes over one that takes 5 s longer than the other's failure.
func TestTheModuleConfirmsAGuessAtASlowGatewayBesideADeadOne(t *testing.T) {
	inBrowser(t)
	n := startNetwork(t, "toy", 3, 2)
	n.organise(t, n.gateway, false, fmt.Sprintf(moduleVoters, n.Genesis.ID())+`
		const voters = [{}, {}, {}];
		const roll = await organiser.roll(await organiser.createRoll({ voters }));
		const { polls: [board] } = await roll.createElection({ ...shared, title: "Board", voters, contests: [{ title: "Chair", questions: [{ options: ["Ada", "Bram"], seats: 1 }] }] }, { save() {} });

		const sound = fetch;
		let lists = 0;
		globalThis.fetch = async (url, options) => {
			if (!url.includes("GetAgenda")) return sound(url, options);
			if (!url.startsWith(given)) throw new TypeError("fetch failed");
			if (lists++ > 0) await new Promise((resolve) => setTimeout(resolve, 7000));
			return sound(url, options);
		};
		const election = await network.election(roll.issue(0, {}).pass);
		const [ballot] = await election.makeBallots([[[0]]]);
		assert.equal((await network.cast(ballot.seal(), { signal: AbortSignal.timeout(100_000) })).poll, board);`)
}

func TestALiarCannotMakeAnEndedElectionTheRivalOfTheModulesGuess(t *testing.T) {
	inBrowser(t)
	n := startNetwork(t, "toy", 3, 2)
	n.organise(t, n.gateway, false, fmt.Sprintf(moduleVoters, n.Genesis.ID())+`
		const voters = [{}, {}, {}];
		const roll = await organiser.roll(await organiser.createRoll({ voters }));
		const launch = (title) => roll.createElection({ ...shared, title, voters, contests: [{ title: title + " chair", questions: [{ options: ["Ada", "Bram"], seats: 1 }] }] }, { save() {} });
		const vote = async () => {
			const [ballot] = await (await network.election(roll.issue(0, {}).pass)).makeBallots([[[0]]]);
			return (await network.cast(ballot.seal())).poll;
		};

		const sound = fetch;
		let earlier;
		globalThis.fetch = async (url, options) => {
			const response = await sound(url, options);
			if (!url.includes("GetAgenda")) return response;
			earlier ??= await response.clone().json();
			return url.startsWith(given) ? response : Response.json(earlier);
		};
		const past = await launch("Last year");
		await vote();
		await (await organiser.election(past.polls[0])).close();
		while ((await network.poll(past.polls[0])).stage !== "Complete") await new Promise((resolve) => setTimeout(resolve, 100));
		const { polls: [present] } = await launch("This year");
		assert.equal(await vote(), present);`)
}
