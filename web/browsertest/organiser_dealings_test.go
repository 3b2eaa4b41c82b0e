package browsertest

import (
	"fmt"
	"os"
	"testing"
)

// Keepers who lie can log any dealing. The module is handed such files here, since no honest network would prove one.
func TestTheModuleOpensNoLockFromFalseDealings(t *testing.T) {
	inBrowser(t)
	n := startNetwork(t, *electionProfile, 3, 1)
	genesis, err := os.ReadFile(n.GenesisPath)
	must(t, err)
	printed := n.organise(t, n.gateway, false, fmt.Sprintf(moduleVoters+`const evidence = new (await import("../module/log/evidence.js")).Evidence(%q);
		const secret = Buffer.from("%x", "hex");`, n.Genesis.ID(), genesis, n.Treasury.Seed())+`
		const { lockFrom, openLock } = await import("../module/organising/release.js");
		const call = async (method, request) => {
			const asked = { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(request) };
			return (await fetch(given + "/quorumglass.v1.LedgerService/" + method, asked)).json();
		};
		for (const question of [{ options: ["a", "b"] }, { kind: "stv", options: ["a", "b", "c"], seats: 1 }]) {
			const { id } = await organiser.createPoll({ ...shared, title: "Locked", rollSize: 3, questions: [question] });
			for await (const { stage } of organiser.watch(id)) if (stage === "Voting") break;
			const record = evidence.record(id, await call("GetJob", { id, withProof: true, atLeast: "STAGE_VOTING" }));
			const lock = await lockFrom(call, evidence, record);
			const began = process.cpuUsage();
			await openLock(evidence, lock, secret);
			console.log(lock.dealings.length, "dealings took", Math.round(process.cpuUsage(began).user / 1000), "ms of processor");
			const [honest, second, ...others] = lock.dealings;
			const refuses = (changed) => assert.rejects(openLock(evidence, { ...lock, ...changed }, secret), { reason: "BadProof" });
			const withFirst = (bytes) => ({ dealings: [bytes, second, ...others] });
			for (let part = 0; part < 24; part++) {
				const at = Math.floor((honest.length - 1) * part / 23);
				await refuses(withFirst(honest.map((byte, i) => (i === at ? byte ^ 1 : byte))));
			}
			await refuses(withFirst(honest.subarray(0, -1)));
			await refuses(withFirst(Buffer.concat([honest, Buffer.of(0)])));
			await refuses({ dealings: [second, honest, ...others] });
			await refuses({ dealings: lock.dealings.map(() => honest), record: { ...record, keyed: { dealings: lock.dealings.map(() => record.keyed.dealings[0]) } } });
			await refuses({ keys: lock.keys.toReversed() });
		}`)
	t.Log(printed)
}
