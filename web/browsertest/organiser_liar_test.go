package browsertest

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

func TestTheModuleActsOnNoLoneWord(t *testing.T) {
	n := startNetwork(t, "toy", 3, 2)
	const liar = `const { default: assert } = await import("node:assert/strict");
		const { connect } = await import("../module/quorumglass.js");
		const lies = {};
		globalThis.fetch = async (url, options) => {
			const [response, lie] = [await trueFetch(url, options), lies[url.split("/").pop()]];
			return lie && response.ok && url.startsWith(given) ? Response.json(lie(await response.json())) : response;
		};
	`
	n.organise(t, n.gateway, false, liar+`const made = await organiser.createPoll({ ...plan, minBallots: 1, earliestCloseMs: Date.now() });
		const network = await connect({ gateways: [given], trustGateway: true });
		const poll = await network.open(made.id);
		await network.cast((await poll.makeBallot(made.issue(0).pass, [[0]])).seal());
		network.close();
		await organiser.extend(made.id, plan.closesMs + 1000);

		lies.GetJob = ({ job, proof }) => ({ job, proof: { ...proof, leaves: proof.leaves.slice(0, 3) } });
		lies.GetStatus = (status) => ({ ...status, timeMs: String(Number(status.timeMs) + 200_000) });
		assert.equal((await organiser.status(made.id)).moves.length, 1);
		assert.ok((await organiser.close(made.id)) < Date.now() + 60_000);`)

	n.organise(t, n.gateway, false, liar+`let hung = 0;
		globalThis.fetch = (url, options) => url.startsWith(given) ? trueFetch(url, options)
			: new Promise((_, reject) => (hung++, options.signal.addEventListener("abort", () => reject(options.signal.reason))));
		await organiser.status(1);
		assert.equal(hung, 1, "a gateway that hangs is waited for once");`)

	settings := n.Genesis.Settings
	settings.Gateways = settings.Gateways[1:]
	must(t, n.client.Amend(t.Context(), devnettest.FirstAmendment(t, n.Network, settings)))
	n.organise(t, n.gateway, false, liar+`lies.GetSettings = () => ({});
		const roll = await organiser.roll(await organiser.createRoll({ voters: Array(10).fill({}) }));
		for (let place = 0; place < 10; place++) assert.ok(!roll.issue(place).link.startsWith(given + "/"));

		const lying = globalThis.fetch;
		globalThis.fetch = async (url, options) => (url.endsWith("/GetSettings") ? Response.json({}) : lying(url, options));
		const issuer = await organiser.poll(1);
		for (let place = 0; place < 10; place++) assert.ok(!issuer.issue(place).link.startsWith(given + "/"), "old settings undo no later ones");`)
}
