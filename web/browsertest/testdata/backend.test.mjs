// A polling firm's backend, for TestABackendInJavaScript.

import assert from "node:assert/strict";
import { connect, newChangeCode } from "../../module/quorumglass.js";

/** Loses the reply to each write's first sending, and calls back. */
function loseFirstReplies(onLost) {
  const [send, seen] = [fetch, new Set()];
  globalThis.fetch = async (url, options) => {
    const response = await send(url, options);
    if (!url.endsWith("/Submit") || seen.has(options.body)) return response;
    seen.add(options.body);
    onLost();
    throw new Error("lost");
  };
}

async function all(items) {
  const list = [];
  for await (const item of items) list.push(item);
  return list;
}

export async function run(organiser, given) {
  assert.equal((await organiser.roll(given.roll)).issue(4).link, given.link, "Go's roll gives the same links here");

  const [network, crash] = [await connect({ genesis: given.genesis }), new AbortController()];
  loseFirstReplies(() => crash.abort());
  const vote = async (id, { pass }, option, change) => network.cast((await (await network.open(id)).makeBallot(pass, [[option]], change)).seal());
  const voters = ["North", "South", "North", "South"].map((group) => ({ group }));
  const unsettled = await organiser.createRoll({ voters, groups: ["North", "South"] }, { signal: crash.signal }).catch((error) => error);
  const rollId = await organiser.settle(unsettled.request);
  assert.equal(rollId, given.roll + 1);

  const [roll, rival] = [await organiser.roll(rollId), await organiser.roll(rollId)];
  const linkOf = (place) => roll.issue(place, voters[place]);
  const [lost, left] = [linkOf(0), linkOf(3)];
  await assert.rejects(roll.enlarge({ voters: [...voters, { group: "South", weight: 7 }] }), /votesMayShow/);
  voters.push({ group: "South" });
  await Promise.all([roll.enlarge({ voters }), roll.replace(0), rival.revoke(3)]);

  const closesMs = Date.now() + 3_600_000;
  const plan = { title: "Wave 1", questions: [{ options: ["a", "b", "c"] }], committee: 3, earliestCloseMs: Date.now(), closesMs, changes: 1 };
  const wave = { ...plan, voters, groupMinimum: 2 };
  const { id } = await roll.createPoll({ ...wave, ...(await roll.quote(wave)) });
  const [watched, waited] = [all(organiser.watch(id)), organiser.wait(id)];
  for (const dead of [lost, left]) await assert.rejects(vote(id, dead, 0), { reason: "Revoked" });
  await assert.rejects(organiser.close(id), { reason: "InvalidJob" });
  for (const place of [0, 1, 2]) await vote(id, linkOf(place), 0);
  const code = newChangeCode();
  const replaces = await network.ballotOf(await vote(id, linkOf(4), 1, { code }));
  await assert.rejects(vote(id, linkOf(4), 0, { code: newChangeCode(), replaces }), { reason: "NotAllowed" });
  await vote(id, linkOf(4), 2, { code, replaces });
  await network.cast(replaces);
  assert.equal((await network.findReceipt(id, roll.numberOf(4))).turn, 1);

  await Promise.all([0, 1].map(() => organiser.extend(id, closesMs + 60_000)));
  await assert.rejects(organiser.extend(id, closesMs + 7_200_000), { reason: "InvalidJob" });
  const closedMs = await organiser.close(id);
  assert.equal(await organiser.close(id), closedMs);
  const result = await waited;
  assert.deepEqual(result.questions[0].options.map(({ total }) => total), [3, 0, 1]);
  assert.deepEqual(result.groups.map(({ ballots }) => ballots), [2, 2]);
  assert.deepEqual(result.close_moves.map(({ to }) => Date.parse(to)), [closesMs + 60_000, closedMs]);
  const { stage, voted } = (await watched).at(-1);
  assert.deepEqual([stage, voted], ["Complete", 4]);

  const single = { ...plan, title: "Once", rollSize: 10, voters: Array.from({ length: 10 }, (_, place) => ({ weight: 1 + (place % 2) })) };
  await assert.rejects(organiser.quote(single), /votesMayShow/);
  single.votesMayShow = true;
  const own = await organiser.createPoll({ ...single, ...(await organiser.quote(single)) });
  const add = (newcomer) => own.withVoters([...single.voters, newcomer]).issue(10, newcomer);
  assert.ok(add({ weight: 2 }).link);
  await Promise.all([own.revoke(2), own.revoke(2), own.enlarge(11)]);
  await assert.rejects(vote(own.id, own.issue(2), 0), { reason: "Revoked" });
  assert.equal((await organiser.status(own.id)).voters, 11);
  await organiser.cancel(own.id);
  await assert.rejects(organiser.wait(own.id), { reason: "PollFailed", failure: "Cancelled" });
  assert.deepEqual((await all(organiser.polls())).map(({ title, stage, voters }) => [title, stage, voters]), [["Once", "Failed", 11], ["Wave 1", "Complete", 4]]);
}
