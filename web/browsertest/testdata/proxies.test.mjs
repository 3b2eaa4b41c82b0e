// A company's general meeting, for TestAMeetingWithProxiesInJavaScript. The member at place 1 has given a proxy.

import assert from "node:assert/strict";
import { setTimeout as pause } from "node:timers/promises";
import { compareMembers, placeOf } from "../../module/organiser.js";
import { connect, proxiesIn } from "../../module/quorumglass.js";

export async function run(organiser, given) {
  const [network, roll] = [await connect({ genesis: given.genesis }), await organiser.roll(given.roll)];
  const old = roll.issue(2).pass;
  assert.equal(roll.issue(0, {}, [{ place: 1, name: given.name }]).link, given.link, "Go's roll gives the same link here");

  const first = ["001", "002", "003", "004", "005"].map((memberNo) => ({ memberNo }));
  const { voters, joined, absent, changed } = compareMembers(first, [6, 4, 3, 2, 1].map((memberNo) => ({ memberNo, weight: memberNo === 4 ? 2 : 1 })));
  assert.deepEqual([joined, absent, [...changed.keys()], placeOf(voters, "06"), placeOf(voters, "")], [[5], [4], [3], 5, undefined]);
  await assert.rejects(roll.enlarge({ voters: [...first, { memberNo: 5 }] }), /twice/);
  await assert.rejects(organiser.createRoll({ voters: [...first, {}] }), /some have none/);
  await roll.enlarge({ voters });
  await roll.revoke(4);

  const hourMs = 3_600_000;
  const untilMs = Date.now() + hourMs;
  for (const place of [2, 3]) await roll.giveProxy(place, untilMs);
  await Promise.all([roll.replace(2), roll.withdrawProxy(3)]);
  assert.deepEqual(roll.givers(), { places: [1, 2], untilMs });
  assert.throws(() => roll.issue(1), /has given a proxy/);
  assert.throws(() => roll.issue(0, {}, [{ place: 3 }]), /no proxy/);
  const holder = roll.issue(0, {}, [{ place: 1, name: given.name }, { place: 2 }]);
  const held = proxiesIn(holder.secondLink);
  assert.deepEqual(held.map(({ name }) => name), [given.name, ""]);

  const questions = ["present", "roll"].map((majorityOf) => ({ text: "Sell", kind: "motion", majorityOf }));
  const plan = { title: "Meeting", questions, voters, committee: 3, minBallots: 1, earliestCloseMs: Date.now(), closesMs: Date.now() + 2 * hourMs };
  await assert.rejects(roll.quote(plan), /in present/);
  await assert.rejects(roll.quote({ ...plan, present: 6 }), /has only 5/);
  plan.present = 3;
  const { id } = await roll.createPoll({ ...plan, ...(await roll.quote(plan)) });
  const poll = await network.open(id);
  assert.deepEqual(poll.questions.map(({ base }) => base), [{ of: "present", weight: 3 }, { of: "roll", weight: 5 }]);
  const vote = async (pass, side) => network.cast((await poll.makeBallot(pass, [[side], [side]])).seal());
  await assert.rejects(vote(old, 0), { reason: "Revoked" });
  for (const { pass } of [holder, held[0]]) await vote(pass, 0);
  assert.equal(await network.isWithdrawn(held[1].pass), false);
  const passes = [old, holder.pass, ...held.map(({ pass }) => pass)];
  assert.deepEqual(await network.withdrawnAmong(passes), [old]);

  // This poll outlasts the proxies anyway. Their end cannot be brought within one that does not.
  const { id: brief } = await roll.createPoll({ ...plan, closesMs: untilMs });
  await assert.rejects(roll.moveProxiesEnd(untilMs - 1), /before poll \d+ closes/);
  await assert.rejects(roll.giveProxy(3, untilMs - 1), /before poll \d+ closes/);
  await organiser.cancel(brief);

  const endMs = Date.now() + 1000;
  await roll.moveProxiesEnd(endMs);
  await pause(endMs - Date.now() + 1); // the meeting is then over
  await assert.rejects(vote(held[1].pass, 0), { reason: "Revoked" });
  assert.equal(await network.isWithdrawn(held[1].pass), true);
  assert.deepEqual(await network.withdrawnAmong(passes), passes.toSpliced(1, 1));
  await assert.rejects(roll.giveProxy(3, untilMs), { reason: "TooLate" });
  await roll.endProxies();
  await vote(roll.issue(2).pass, 1);
  await organiser.close(id);
  const result = await organiser.wait(id);
  assert.deepEqual(result.questions.map(({ options }) => options.map(({ total }) => total)), [[2, 1, 0], [2, 1, 0]]);
  assert.deepEqual(result.questions.map(({ carried }) => carried), [true, false]);
  network.close();
}
