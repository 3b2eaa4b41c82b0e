// Changes to a standing roll while its polls are open, for TestTheModuleChangesARoll. Each case has a roll of its own.

import assert from "node:assert/strict";
import { connectOrganiser } from "../../module/organiser.js";
import { connect } from "../../module/quorumglass.js";

const questions = [{ options: ["Ada", "Bram"] }];
const seats = ["North", "South"].map((title) => ({ title, for: { Group: title }, questions }));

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
};

export async function run(connecting) {
  const failed = [];
  await Promise.all(Object.entries(cases).map(([name, play]) => play(connecting).catch((error) => failed.push(`${name}: ${error.stack}`))));
  assert.equal(failed.length, 0, failed.join("\n"));
}
