// An organiser's program. It reads a request of program_test.go from each line, and writes a line in reply.

import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { connectOrganiser } from "../../../../web/module/organiser.js";
import { proxiesIn } from "../../../../web/module/quorumglass.js";

const [genesisPath, keyPath, ...gateways] = process.argv.slice(2);
const organiser = await connectOrganiser({ genesis: readFileSync(genesisPath, "utf8"), key: readFileSync(keyPath, "utf8"), gateways });

const electionLastsMs = 2 * 3600_000;

/** @type {import("../../../../web/module/organiser.js").StandingRoll} */
let roll;

/** @type {(r: any) => {voters: any[], votesMayShow: true}} */
const members = ({ voters }) => ({ voters, votesMayShow: true });

/** @type {Record<string, (r: any, options: {signal: AbortSignal}) => Promise<any>>} */
const calls = {
  createRoll: async (r, options) => ({ number: await organiser.createRoll({ ...members(r), groups: ["North", "South"] }, options) }),
  settle: async (r, options) => ({ number: await organiser.settle(r.write, options) }),
  createElection,
  enlarge: (r, options) => roll.enlarge(members(r), options),
  revoke: (r, options) => roll.revoke(r.place, options),
  move: (r, options) => roll.move(r.place, r.group, members(r), options),
  replace: (r, options) => roll.replace(r.place, options),
  giveProxy: (r, options) => roll.giveProxy(r.place, r.closesMs, options),
  withdrawProxy: (r, options) => roll.withdrawProxy(r.place, options),
  endProxies: (_, options) => roll.endProxies(options),
  close: async (r, options) => ({ closesMs: await organiser.close(r.polls[r.place], options) }),
  cancel: (r, options) => organiser.cancel(r.polls[r.place], options),
  closeElection: async (r, options) => (await organiser.election(r.polls[0], options)).close(options),
  cancelElection: async (r, options) => (await organiser.election(r.polls[0], options)).cancel(options),
  sortPaper: async (r, options) => ({ struckOff: [...(await roll.sortPaperByContest(r.polls[0], r.senders ?? [], r, options)).keys()] }),
  links,
  results,
};

/** @type {(typeof calls)[string]} */
function createElection(r, options) {
  const contests = r.seats.map(({ title, region, weighted }) => ({
    title, questions: [{ text: title, options: r.options }], unweighted: !weighted, ...(region && { for: { Group: region } }),
  }));
  const plan = { ...members(r), title: r.title, paper: r.paper, closesMs: r.closesMs, earliestCloseMs: r.closesMs - electionLastsMs, committee: 3, minBallots: 1, contests };
  const save = (/** @type {string} */ text) => {
    writeFileSync(`${r.file}.new`, text);
    renameSync(`${r.file}.new`, r.file);
  };
  return roll.createElection(plan, { ...options, save, saved: existsSync(r.file) ? readFileSync(r.file, "utf8") : undefined });
}

/**
 * Gives every proxy to the first member who has given none, since it is for a program to say who holds what.
 * @param {{present: number[], voters: any[]}} request
 */
async function links({ present, voters }) {
  const givers = roll.givers().places;
  const holder = present.find((place) => !givers.includes(place));
  const linkOf = (/** @type {number} */ place) => (givers.includes(place)
    ? proxiesIn(roll.issue(holder, voters[holder], [{ ...voters[place], place, name: "giver" }]).link)[0].pass
    : roll.issue(place, voters[place]).link);
  return { links: Object.fromEntries(present.map((place) => [place, linkOf(place)])) };
}

/** @type {(typeof calls)[string]} */
async function results(r, options) {
  const election = await organiser.election(r.polls[0], options);
  const counts = Object.fromEntries(Object.entries(r.counts).map(([poll, { Ballots, Totals }]) => (
    [poll, { papers: Ballots, weight: Totals[0] + Totals[1], questions: [{ options: Totals }] }]
  )));
  const paper = { voters: r.voters, votersAt: r.votersAt, struckOff: r.senders ?? [], counts };
  const all = r.paper ? await election.withPaper(await roll.signPaper(r.polls[0], paper, options), options) : await election.wait(options);
  return { written: all.flatMap(({ result }) => result ?? []) };
}

/** @type {(r: any, signal: AbortSignal) => Promise<object>} */
async function answer(r, signal) {
  try {
    if (r.roll) roll ??= await organiser.roll(r.roll, { signal });
    return (await calls[r.call](r, { signal })) ?? {};
  } catch (error) {
    return { error: String(error), write: error.request };
  }
}

let call = new AbortController();
for await (const line of createInterface({ input: process.stdin })) {
  const request = JSON.parse(line);
  if (request.call === "abort") {
    call.abort();
  } else {
    call = new AbortController();
    void answer(request, call.signal).then((reply) => process.stdout.write(`${JSON.stringify(reply)}\n`));
  }
}
