// Times a polling firm's calls, for BenchmarkBackend.

import { connect } from "../../module/quorumglass.js";

/** Returns the milliseconds that each took. */
export async function run(organiser, { genesis, size }) {
  const times = {};
  const time = async (name, call) => {
    const began = performance.now();
    const value = await call();
    times[name] = performance.now() - began;
    return value;
  };
  const network = await connect({ genesis });
  const voters = Array.from({ length: size }, (_, place) => ({ weight: 1 + (place % 2) }));
  const rollId = await time("createRoll", () => organiser.createRoll({ voters }));
  const roll = await time("roll", () => organiser.roll(rollId));
  await time("firstLink", () => roll.issue(0, voters[0]));
  const links = await time("allLinks", () => voters.map((voter, place) => roll.issue(place, voter)));
  voters.push({ weight: 2 });
  await time("enlarge", () => roll.enlarge({ voters }));
  await time("replace", () => roll.replace(4));
  await time("revoke", () => roll.revoke(5));

  const closesMs = Date.now() + 3_600_000;
  const plan = { title: `Wave of ${size}`, questions: [{ options: ["a", "b"] }], voters, minBallots: 3, earliestCloseMs: Date.now(), closesMs };
  Object.assign(plan, await time("quote", () => roll.quote(plan)));
  const { id } = await time("createPoll", () => roll.createPoll(plan));
  const poll = await network.open(id);
  for (const { pass } of links.slice(0, 3)) await network.cast((await poll.makeBallot(pass, [[0]])).seal());
  await time("polls", () => organiser.polls().next());
  await time("status", () => organiser.status(id));
  await time("watch", () => organiser.watch(id).next());
  await time("extend", () => organiser.extend(id, closesMs + 60_000));
  await time("close", () => organiser.close(id));
  await time("wait", () => organiser.wait(id));
  const unwanted = await roll.createPoll(plan);
  await time("cancel", () => organiser.cancel(unwanted.id));
  return times;
}
