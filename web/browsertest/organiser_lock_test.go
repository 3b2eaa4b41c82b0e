package browsertest

import (
	"fmt"
	"testing"
)

// Replicas whose disks are full give all of a locked result, but cannot say that it has no release.
func TestTheModuleOpensALockThoughNobodySaysWhetherItIsReleased(t *testing.T) {
	inBrowser(t)
	n := startNetwork(t, "toy", 3, 1)
	n.organise(t, n.gateway, false, fmt.Sprintf(moduleVoters, n.Genesis.ID())+`
		const { id } = await organiser.createPoll({ ...shared, title: "Locked", rollSize: 1, questions: [{ options: ["Ada", "Bram"], seats: 1 }] });
		for await (const { stage } of organiser.watch(id)) if (stage === "Voting") break;
		await cast(id, (await organiser.poll(id)).issue(0).pass, [1]);
		await organiser.close(id);
		await organiser.wait(id);
		const silent = ({ signal }) => new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
		const refusing = () => Response.json({ code: "unavailable", message: "no answer" }, { status: 503 });
		for (const answer of [silent, refusing]) {
			globalThis.fetch = async (url, options) => (url.includes("/GetRelease") ? answer(options) : trueFetch(url, options));
			const { locked, questions } = await organiser.wait(id, { signal: AbortSignal.timeout(60_000) });
			assert.deepEqual([locked, questions[0].winners], [true, ["Bram"]]);
		}
		globalThis.fetch = trueFetch;
		await organiser.release(id);
		let refusals = 1;
		globalThis.fetch = async (url, options) => (url.includes("/GetRelease") && refusals-- > 0 ? refusing() : trueFetch(url, options));
		assert.equal((await organiser.wait(id)).locked, undefined, "one refusal has a public result called locked");`)
}
