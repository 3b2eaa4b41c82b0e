package browsertest

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

func TestTheModuleKeepsItsRollsRight(t *testing.T) {
	n := startNetwork(t, "toy", 3, 2)
	const helpers = `const { default: assert } = await import("node:assert/strict");
		const { readPass } = await import("../module/quorumglass.js");
		const list = (length, weight) => Array.from({ length }, () => ({ weight }));
		const newRoll = async (voters) => organiser.roll(await organiser.createRoll({ voters }));
	`
	run := func(name, script string) {
		t.Run(name, func(t *testing.T) { n.organise(t, n.gateway, false, helpers+script) })
	}
	run("a place means one voter", `const poll = await organiser.createPoll(plan);
		for (let place = 0; place < 11; place++) {
			assert.equal(poll.issue(place).pass, poll.issue(poll.numberOf(place)).pass);
			assert.equal(readPass(poll.issue(place).pass).serial, poll.publicNumber(place));
		}`)
	run("a weight that nobody checked", `const poll = await organiser.poll(1);
		assert.throws(() => poll.issue(0, { weight: 3 }), /weights are public/);`)
	run("latecomers", `const voters = [...list(5, 20), ...list(5, 10)];
		await assert.rejects(organiser.createPoll({ ...plan, voters }), /set votesMayShow/);
		await assert.rejects(organiser.createRoll({ voters }), /set votesMayShow/);
		const equal = await organiser.createPoll({ ...plan, voters: list(10, 20) });
		const lighter = (options) => equal.withVoters([...list(10, 20), { weight: 10 }], options).issue(10, { weight: 10 });
		assert.throws(() => lighter(), /set votesMayShow/);
		lighter({ votesMayShow: true });
		const poll = await organiser.createPoll({ ...plan, voters, votesMayShow: true });
		const add = (weight) => poll.withVoters([...voters, { weight }]).issue(10, { weight });
		add(10);
		assert.throws(() => add(20), /room for a weight of 165/);`)
	run("joiners", `const roll = await newRoll(list(10));
		await roll.revoke(0);
		const { id } = await roll.createPoll({ ...plan, voters: list(10) });
		await roll.revoke(1);
		await assert.rejects(roll.enlarge({ voters: [...list(10), ...list(5, 3)], votesMayShow: true }), /as 1 whatever/);
		await roll.enlarge({ voters: list(30) });
		await assert.rejects(roll.enlarge({ voters: list(31) }), /no room/);
		await organiser.cancel(id);
		await roll.createPoll({ ...plan, voters: list(30), maxWeight: 100 });
		await assert.rejects(roll.enlarge({ voters: [...list(30), ...list(5, 3)] }), /set votesMayShow/);
		await roll.enlarge({ voters: [...list(30), ...list(5, 3)], votesMayShow: true });`)
	run("a link that fails after a write", `const roll = await newRoll(list(10));
		const generation = () => readPass(roll.issue(0).pass).generation;
		const replaceUntil = (method) => {
			const send = fetch;
			let isDown = false;
			const giveUp = new AbortController();
			globalThis.fetch = async (url, options) => {
				if (isDown) throw (giveUp.abort(), new Error("down"));
				const response = await send(url, options);
				isDown ||= url.endsWith(method) && response.ok;
				return response;
			};
			return roll.replace(0, { signal: giveUp.signal }).finally(() => (globalThis.fetch = send));
		};
		await replaceUntil("/GetLeaves").catch((error) => organiser.settle(error.request));
		assert.equal(generation(), 1);
		const { request } = await replaceUntil("/Submit").catch((error) => error);
		assert.throws(generation, /settle/);
		roll.issue(1);
		await organiser.settle(request);
		assert.equal(generation(), 2);`)

	settings := n.Genesis.Settings
	settings.Gateways = settings.Gateways[:1]
	must(t, n.client.Amend(t.Context(), devnettest.FirstAmendment(t, n.Network, settings)))
	run("a dropped gateway", `const poll = await organiser.poll(1);
		for (let place = 0; place < 10; place++) {
			const { link, secondLink } = poll.issue(place);
			assert.ok(link.startsWith("`+settings.Gateways[0].URL+`/") && !secondLink, link);
		}`)
}
