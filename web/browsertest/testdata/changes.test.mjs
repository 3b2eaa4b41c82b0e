// Changes to a standing roll while its polls are open, for TestTheModuleChangesARoll. Each case has a roll of its own.

import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import { fromBase64, fromHex } from "../../module/bytes.js";
import { deriveRegistrar } from "../../module/crypto/registrar.js";
import { firstRollFrom, nextGeneration } from "../../module/net/rolls.js";
import { settle } from "../../module/net/settle.js";
import { connectOrganiser } from "../../module/organiser.js";
import { Writer } from "../../module/organising/writer.js";
import { connect } from "../../module/quorumglass.js";

const questions = [{ options: ["Ada", "Bram"] }];
const seats = ["North", "South"].map((title) => ({ title, for: { Group: title }, questions }));

/** Runs work while each of its calls goes through meddle(url, pass). The cases beside it are left alone. */
const meddling = new AsyncLocalStorage();
const soundFetch = fetch;
globalThis.fetch = (url, options) => (meddling.getStore() ?? ((_, pass) => pass()))(String(url), () => soundFetch(url, options));

/** Returns the error of a call whose link breaks once it has carried a call of some method. */
function breakingAfter(method, call) {
  const patience = new AbortController();
  let isDown = false;
  return meddling.run(async (url, pass) => {
    if (isDown) patience.abort();
    patience.signal.throwIfAborted();
    const response = await pass();
    isDown ||= url.endsWith(method);
    return response;
  }, () => call({ signal: patience.signal }).then(() => assert.fail("it needed no more calls"), (error) => error));
}

/** Launches an election on a roll that has the first half of its list in the North, and the rest in the South. */
async function elect(connecting, weights, plan) {
  const organiser = await connectOrganiser(connecting);
  const voters = weights.map((weight, place) => ({ weight, group: place < weights.length / 2 ? "North" : "South" }));
  const members = { voters, votesMayShow: true };
  const roll = await organiser.roll(await organiser.createRoll({ ...members, groups: ["North", "South"] }));
  const schedule = { closesMs: Date.now() + 3_600_000, earliestCloseMs: Date.now() };
  const { polls } = await roll.createElection({ title: "Board", ...members, ...schedule, committee: 3, minBallots: 1, contests: seats, ...plan }, { save() {} });
  const vote = async (id, place) => {
    const network = await connect(connecting);
    await network.cast((await (await network.open(id)).makeBallot(roll.issue(place, voters[place]).pass, [[0]])).seal());
    network.close();
  };
  const weightCast = async (id) => {
    await organiser.close(id);
    return (await organiser.wait(id)).questions[0].options[0].total;
  };
  return { organiser, roll, voters, members, polls, vote, weightCast };
}

const cases = {
  async "a contest whose voters all weigh 1 counts a joiner's weight"(connecting) {
    const { roll, voters, members, polls: [north], vote, weightCast } = await elect(connecting, [1, 1, 2, 3]);
    voters.push({ group: "North", weight: 5 });
    await roll.enlarge(members);
    for (const place of [0, 4]) await vote(north, place);
    assert.equal(await weightCast(north), 6);
  },

  async "an unweighted contest counts heads, whatever the election's maxWeight"(connecting) {
    const contests = [{ title: "Chair", unweighted: true, questions }, { title: "Treasurer", questions }];
    const { roll, voters, members, polls, vote, weightCast } = await elect(connecting, [1, 1, 1, 1], { maxWeight: 1000, contests });
    voters.push({ group: "North", weight: 10 });
    await roll.enlarge(members);
    for (const id of polls) for (const place of [0, 4]) await vote(id, place);
    assert.deepEqual(await Promise.all(polls.map(weightCast)), [2, 11]);
  },

  async "nobody gets a weight that an open contest would drop"(connecting) {
    const { roll, voters, members } = await elect(connecting, [1, 1, 1, 1]);
    voters[0].weight = 5;
    await assert.rejects(roll.enlarge(members), /as 1/);
  },

  async "weight that has voted does not vote again"(connecting) {
    const { roll, voters, polls: [north], vote } = await elect(connecting, [60, 10, 10, 10]);
    const reweighed = (...weights) => ({ voters: voters.map((voter, place) => ({ ...voter, weight: weights[place] ?? voter.weight })), votesMayShow: true });
    await assert.rejects(roll.enlarge(reweighed(1, 69)), /their link may still have/);
    await vote(north, 0);
    await roll.replace(0);
    const restarted = await (await connectOrganiser(connecting)).roll(roll.id);
    for (const program of [roll, restarted]) await assert.rejects(program.enlarge(reweighed(1, 69)), /they have voted with/);
    await roll.replace(2);
    await roll.enlarge(reweighed(60, 19, 1)); // from one who has not voted
    assert.throws(() => roll.issue(2, voters[2]), /enlarge/);
    for (const program of [roll, restarted]) await assert.rejects(program.revoke(0), { reason: "AlreadyVoted" });
    await roll.revoke(3);
  },

  async "a restarted program moves a member once one who has voted has left, but gives them no weight"(connecting) {
    const { roll, voters, members, polls: [north], vote } = await elect(connecting, [60, 10, 10, 10]);
    await vote(north, 0);
    await roll.revoke(0);
    const restarted = await (await connectOrganiser(connecting)).roll(roll.id);
    const bought = { ...members, voters: voters.with(1, { ...voters[1], weight: 70 }) };
    await assert.rejects(restarted.move(1, "South", bought), /they have voted with/);
    await restarted.move(1, "South", members);
    await assert.rejects(restarted.enlarge(bought), /they have voted with/);
  },

  async "weight that has voted in a constituency which has closed does not vote in another"(connecting) {
    const { roll, voters, members, polls: [north], vote, weightCast } = await elect(connecting, [60, 10, 10, 10]);
    await vote(north, 0);
    await weightCast(north);
    await roll.replace(0);
    voters[2].weight = 69;
    await assert.rejects(roll.enlarge({ ...members, voters: voters.with(0, { group: "North" }) }), /they have voted with/);
    await roll.enlarge(members);
    await assert.rejects(roll.revoke(0), { reason: "AlreadyVoted" });
    await roll.revoke(1);
  },

  async "one gateway cannot have a voter moved"(connecting) {
    const { roll, voters, members, polls: [north], vote } = await elect(connecting, [1, 1, 1, 1]);
    await vote(north, 0);
    const hiding = (url, pass) => (url.startsWith(connecting.gateways[0]) && url.endsWith("/ListJobs") ? Response.json({}) : pass());
    await assert.rejects(meddling.run(hiding, () => roll.move(0, "South", members)), { reason: "AlreadyVoted" });
    await assert.rejects(roll.move(0, "South", { voters: voters.with(0, { group: "South" }) }), { reason: "AlreadyVoted" });
    await roll.enlarge({ voters: [...voters, { group: "North" }] });
    assert.throws(() => roll.issue(4, { group: "South" }), /use move/);
  },

  async "a change is finished wherever its link breaks"(connecting) {
    const { organiser, roll, voters, members, polls: [north, south] } = await elect(connecting, [1, 1, 1, 1]);
    const wantVoters = async (want) => assert.equal((await organiser.status(south)).voters, want);
    await organiser.settle((await breakingAfter("Submit", (options) => roll.move(0, "South", members, options))).request);
    roll.issue(0, (voters[0] = { group: "South" }));
    await wantVoters(3);
    assert.equal((await organiser.status(north)).voters, 1);
    voters.push({ group: "South" });
    const { request } = await breakingAfter("GetLeaves", (options) => roll.enlarge(members, options));
    await (await connectOrganiser(connecting)).settle(request);
    await wantVoters(4);
    voters.push({ group: "South" });
    await breakingAfter("Submit", (options) => roll.enlarge(members, options));
    await roll.withdrawProxy(1); // which changes nothing
    await wantVoters(5);
  },

  async "a size is set though another program changes the roll first"(connecting) {
    const { organiser, roll, voters, polls: [, south] } = await elect(connecting, [1, 1, 1, 1]);
    const rival = await (await connectOrganiser(connecting)).roll(roll.id);
    let [isProved, overtaking] = [false, undefined];
    await meddling.run(async (url, pass) => {
      isProved ||= url.endsWith("/GetLeaves");
      if (isProved && url.endsWith("/Submit")) await (overtaking ??= meddling.exit(() => rival.replace(0)));
      return pass();
    }, () => roll.enlarge({ voters: [...voters, { group: "South" }] }));
    assert.equal((await organiser.status(south)).voters, 3);
  },

  async "more proxies than one write holds are all ended"(connecting) {
    const organiser = await connectOrganiser(connecting);
    const roll = await organiser.roll(await organiser.createRoll({ voters: Array(1002).fill({}) }));
    // To give a thousand one by one would take minutes, so one write does.
    const [network, untilMs] = [await settle(connecting), Date.now() + 3_600_000];
    const secret = fromHex(/SECRET-KEY-1-(\w+)/.exec(connecting.key)[1]);
    const writer = new Writer(network, secret);
    const { nonce, registrar } = await writer.read((call) => firstRollFrom(call, network.evidence, roll.id));
    const generations = Array.from({ length: 1000 }, (_, i) => ({ serial: roll.numberOf(2 + i), generation: nextGeneration(0, true) })).sort((a, b) => a.serial - b.serial);
    await writer.make({ changeRoll: { roll: roll.id, registrar, generations, proxiesEndMs: untilMs } }, {}, deriveRegistrar(secret, fromBase64(nonce)));
    await roll.giveProxy(1, untilMs);
    const { request } = await breakingAfter("Submit", (options) => roll.endProxies(options));
    await roll.giveProxy(0, untilMs);
    await organiser.settle(request);
    assert.deepEqual(roll.givers().places, [0]);
  },

  async "no close is put off beyond the proxies' end"(connecting) {
    const { organiser, roll, polls: [north] } = await elect(connecting, [1, 1, 1, 1]);
    const [election, { closesMs }] = [await organiser.election(north), await organiser.status(north)];
    await roll.giveProxy(0, closesMs + 1000);
    await assert.rejects(organiser.extend(north, closesMs + 2000), /move their end/);
    await assert.rejects(election.extend(closesMs + 2000), /move their end/);
    await election.extend(closesMs + 1000);
    await roll.endProxies();
    await election.extend(closesMs + 2000);
  },
};

export async function run(connecting) {
  const failed = [];
  await Promise.all(Object.entries(cases).map(([name, play]) => play(connecting).catch((error) => failed.push(`${name}: ${error.stack}`))));
  assert.equal(failed.length, 0, failed.join("\n"));
}
