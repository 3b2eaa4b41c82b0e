// A member's contests, found and cast with the module. contests_module_test.go sets the election up.

import assert from "node:assert/strict";
import { test } from "node:test";
import { connect, newChangeCode } from "quorumglass";

const { gateways, genesis, passes, polls, lookalike, unlaunched, twice, idle, shortened } = JSON.parse(process.env.SETUP);
const [president, board, north, south] = polls;
const answers = [[[1]], [[1, 2, 3]], [[0]]];
const idsOf = ({ contests }) => contests.map(({ poll }) => poll?.id);

/** Has some gateways change their answers, until the test ends. */
function lie(t, liars, change) {
  const honest = globalThis.fetch;
  t.mock.method(globalThis, "fetch", async (url, options) => {
    const response = await honest(url, options);
    const method = url.split("/").pop();
    if (!response.ok || !liars.some((liar) => url.startsWith(liar)) || !change[method]) return response;
    return Response.json(change[method](await response.json()));
  });
  return connect({ gateways, genesis });
}

const hiding = (id) => ({
  GetAgenda: (list) => ({ ...list, items: list.items.filter((item) => Number(item.id) !== id) }),
  ListJobs: (list) => ({ ...list, jobs: list.jobs?.filter((job) => Number(job.id) !== id) }),
});

test("a link finds its own contests, casts them, and hears each one's fate", async () => {
  const network = await connect({ gateways, genesis });
  const election = await network.election(passes.north);
  assert.equal(election.title, "Elections 2027");
  assert.deepEqual(idsOf(election), [president, board, north]);
  assert.deepEqual(idsOf(await network.election(passes.south, { poll: north })), [president, board, south]);
  await assert.rejects(election.makeBallots(answers.slice(1)), { reason: "InvalidAnswer" });
  await assert.rejects(election.makeBallots([[[1]], [[1, 1, 1]], [[0]]]), { reason: "InvalidAnswer", message: /The board/ });

  const code = newChangeCode();
  const [first] = await network.castAll((await election.makeBallots([answers[0], null, null], { code })).map((ballot) => ballot?.seal()));
  const ballots = await election.makeBallots(answers, { code });
  const told = [];
  const fates = await network.castAll(ballots.map((ballot) => ballot.seal()), { onFate: (i) => told.push(i) });
  assert.equal(fates[0].refusal.reason, "AlreadyVoted");
  assert.equal(fates[0].refusal.receipt.fingerprint, first.receipt.fingerprint);
  assert.deepEqual(fates.slice(1).map(({ receipt }) => [receipt.poll, receipt.fingerprint]), [[board, ballots[1].fingerprint], [north, ballots[2].fingerprint]]);
  assert.deepEqual(told.sort(), [0, 1, 2]);
});

test("what one gateway hides is found at the other", async (t) => {
  assert.deepEqual(idsOf(await (await lie(t, [gateways[0]], hiding(north))).election(passes.north)), [president, board, north]);
});

test("so is the whole election", async (t) => {
  assert.deepEqual(idsOf(await (await lie(t, [gateways[0]], { GetAgenda: () => ({}) })).election(passes.north)), [president, board, north]);
});

test("what all hide is missed, and no other poll can take its place", async (t) => {
  const { GetAgenda, ListJobs } = hiding(north);
  const retitled = (list) => ({ items: GetAgenda(list).items.map((item) => ([south, lookalike].includes(Number(item.id)) ? { ...item, title: "Seat for Region 0" } : item)) });
  const election = await (await lie(t, gateways, { GetAgenda: retitled, ListJobs })).election(passes.north);
  assert.deepEqual(idsOf(election), [president, board, undefined]);
  await assert.rejects(election.makeBallots(answers), { reason: "TooEarly", message: /Seat for Region 0/ });
});

test("details that are not the signed ones are refused", async (t) => {
  const altered = ({ blobs }) => ({ blobs: [btoa(atob(blobs[0]).replace("The board", "The bored"))] });
  await assert.rejects((await lie(t, gateways, { GetBlobs: altered })).election(passes.north, { poll: president }), { reason: "FalseAnswer" });
});

test("it says when there is no election, or two, or a contest has yet to come", async () => {
  const network = await connect({ gateways, genesis });
  await assert.rejects(network.election(idle), { reason: "NotFound", message: /no open election/ });
  await assert.rejects(network.election(passes.north, { poll: lookalike }), { reason: "NotFound", message: /not part of an election/ });
  await assert.rejects(network.election(twice.pass), { reason: "NotFound", message: /several elections/ });
  assert.deepEqual(idsOf(await network.election(twice.pass, { poll: unlaunched })), [unlaunched, undefined, undefined]);
});

test("an answer for a cancelled contest keeps none of the others from being made", async () => {
  const network = await connect({ gateways, genesis });
  let election;
  do election = await network.election(shortened);
  while (election.contests[1].poll.stage !== "Failed"); // a gateway reads of that a moment later
  assert.deepEqual((await election.makeBallots(answers)).map(Boolean), [true, false, true]);
});
