// Turns an election's plan into its contests' requests, and pays for each once. It follows internal/net/client/election.

import { concat, toBase64, toHex, utf8 } from "../bytes.js";
import { sha256 } from "../crypto/chain.js";
import { contestNote } from "../election/outlived.js";
import { encode } from "../log/encode.js";
import { meetsLimits } from "../records.js";
import { Refusal } from "../refusal.js";
import { createInLine } from "./line.js";
import { cellOf, hasWeights } from "./voters.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { ElectionPlan, Launching, Status, Terms } from "../organiser.js" */
/** @import { Breakdown } from "../net/rolls.js" */
/** @typedef {{breakdown: number, groups: number[]}} Limit */
/** @typedef {{nonce: string, digest?: string, requests: Record<number, string>, keyless?: Record<number, number>}} Journal has all that a launch must not decide twice. */

const [mostContests, longestTitle, longestDescription] = [256, 256, 4096];

/** @type {(breakdowns: Breakdown[], admitted: Record<string, string | string[]>) => Limit[]} */
function limitsOf(breakdowns, admitted) {
  return Object.entries(admitted).map(([name, named]) => {
    const breakdown = breakdowns.findIndex((other) => other.name === name);
    if (breakdown < 0) throw new RangeError(`the roll is not divided by "${name}", but by: ${breakdowns.map((other) => other.name).join(", ") || "nothing"}`);
    const { groups } = breakdowns[breakdown];
    const chosen = [named].flat().map((group) => groups.indexOf(group));
    if (chosen.length === 0 || chosen.includes(-1)) throw new RangeError(`"${name}" needs some of these groups: ${groups.join(", ")}`);
    return { breakdown, groups: [...new Set(chosen)].sort((a, b) => a - b) };
  }).sort((a, b) => a.breakdown - b.breakdown);
}

/** @type {(breakdowns: Breakdown[], voter: Terms) => number} */
export const cellIn = (breakdowns, { group }) => cellOf(breakdowns.map(({ groups }) => groups), group);

/** @type {(voters: Terms[], breakdowns: Breakdown[], limits?: object[]) => Terms[]} */
export const admittedBy = (voters, breakdowns, limits) => (limits ? voters.filter((voter) => meetsLimits(limits, breakdowns, cellIn(breakdowns, voter))) : voters);

/** Gives an error the title of its contest. @type {<T>(title: string, work: () => Promise<T>) => Promise<T>} */
export async function inContest(title, work) {
  try {
    return await work();
  } catch (error) {
    // A signal's reason is the caller's own, and its message cannot be set.
    throw error instanceof Error && !(error instanceof DOMException) ? Object.assign(error, { message: `"${title}": ${error.message}` }) : error;
  }
}

/**
 * Returns the message that makes the polls one election, and a plan for each, whose voters are those who may vote in it.
 * @type {(plan: ElectionPlan, members: Terms[], breakdowns: Breakdown[], nonce: string) => {digest: string, plans: Record<string, any>[]}}
 */
export function contestPlans({ title, description = "", contests, ...shared }, members, breakdowns, nonce) {
  if (!title || utf8(title).length > longestTitle || /\p{Cc}/u.test(title)) throw new RangeError(`an election needs a title of one line, and at most ${longestTitle} bytes`);
  if (utf8(description).length > longestDescription || /\p{Cc}/u.test(description.replaceAll("\n", ""))) throw new RangeError(`an election's description is plain text of at most ${longestDescription} bytes`);
  if (!(contests?.length > 0 && contests.length <= mostContests)) throw new RangeError(`an election has from 1 to ${mostContests} contests`);
  if (contests.some((contest) => !contest.title) || new Set(contests.map((contest) => contest.title)).size < contests.length) throw new RangeError("each contest needs a title of its own");
  if (contests.some((contest) => "paper" in contest)) throw new RangeError("a member votes online or on paper in the whole election, so give paper to that");
  const listed = contests.map((contest) => ({ title: contest.title, limits: limitsOf(breakdowns, contest.for ?? {}) }));
  const election = { nonce, title, description, contests: listed };
  const cells = members.map((member) => cellIn(breakdowns, member));
  // A contest's own voters may all weigh 1 by chance, and one who joins them may not.
  const rollHasWeights = hasWeights(members);
  const plans = contests.map(({ byGroup, ...own }, place) => {
    const { limits } = listed[place];
    const voters = members.filter((_, i) => meetsLimits(limits, breakdowns, cells[i]))
      .map(({ weight, group }) => ({ weight, group: byGroup ? group : undefined }));
    if (voters.length === 0) throw new RangeError(`"${own.title}": nobody on the roll may vote in it`);
    delete own.for;
    return { ...shared, ...own, voters, rollHasWeights, partOf: { election, contest: place }, ...(limits.length > 0 && { electorate: { limits, size: voters.length } }) };
  });
  return { digest: toHex(sha256(encode("Details", { election }))), plans };
}

export const newElectionNonce = () => toBase64(crypto.getRandomValues(new Uint8Array(16)));

/** @type {(saved?: string) => Journal} */
export function openJournal(saved) {
  if (!saved) return { nonce: newElectionNonce(), requests: {} };
  try {
    const journal = JSON.parse(saved);
    if (typeof journal.nonce === "string" && typeof journal.requests === "object") return journal;
  } catch {
    // which is as bad as any other text
  }
  throw new TypeError("the record of this election's launch is damaged, so it is not known what was paid for");
}

/**
 * Is the same at every try, so the ledger makes one poll of a contest whatever its journal has forgotten. Only a poll that got no key gives it another.
 * @type {(journal: Journal, place: number) => Uint8Array}
 */
function nonceOf({ nonce, digest, keyless }, place) {
  const name = sha256(utf8(`quorumglass/v4/contest\n${digest}\n${place}\n${keyless?.[place] ?? 0}`));
  return concat(utf8("once"), name.subarray(0, 8), Uint8Array.from(contestNote({ nonce }, place)));
}

/**
 * @typedef {object} Payer
 * @property {(plan: any) => Promise<object>} quote
 * @property {(plan: any, nonce: Uint8Array) => Promise<string>} sign
 * @property {(request: string) => Promise<{id: number}>} submit
 * @property {(id: number) => Promise<Status & {neverOpened: boolean}>} opening waits until a poll has its key, or has failed
 */

/**
 * Goes in the ballot's order, and stops at the first that fails. Each request is saved before it is sent, and forgotten
 * only once the replicas have refused it for good, or the log shows that its poll never opened.
 * @type {(plans: Record<string, any>[], journal: Journal, payer: Payer, save: Launching["save"]) => Promise<number[]>}
 */
export async function payForContests(plans, journal, { quote, sign, submit, opening }, save) {
  /** @type {(place: number, request?: string) => Promise<void>} */
  const note = async (place, request) => {
    if (request) journal.requests[place] = request;
    else delete journal.requests[place];
    await save(JSON.stringify(journal));
  };
  /** @type {(place: number, request: string) => Promise<number>} */
  const settle = (place, request) => submit(request).then(({ id }) => id, async (error) => {
    if (error instanceof Refusal && !("request" in error)) await note(place, undefined);
    throw error;
  });
  /** @type {(place: number, id?: number) => Promise<number>} */
  const unlessKeyless = async (place, id = 0) => {
    if (!id || !(await opening(id)).neverOpened) return id;
    journal.keyless = { ...journal.keyless, [place]: id };
    return 0;
  };
  /** @param {number} place */
  const earlierPoll = async (place) => unlessKeyless(place, await settle(place, journal.requests[place]).catch((error) => (journal.requests[place] ? Promise.reject(error) : error.madeBefore)));
  /** @type {(place: number, plan: Record<string, any>) => Promise<number>} */
  const newPoll = (place, plan) => createInLine(plan, {
    quote,
    sign: async (asked) => sign({ ...asked, fee: asked.fee ?? /** @type {{fee: number}} */ (await quote(asked)).fee }, nonceOf(journal, place)),
    submit: (request) => note(place, request).then(() => settle(place, request)),
  }).catch(async (error) => (error.madeBefore ? (await unlessKeyless(place, error.madeBefore)) || newPoll(place, plan) : Promise.reject(error)));
  const polls = [];
  for (const [place, plan] of plans.entries()) {
    polls.push(await inContest(plan.title, async () => (journal.requests[place] && (await earlierPoll(place))) || newPoll(place, plan)));
  }
  await Promise.all(polls.map((id, place) => inContest(plans[place].title, async () => {
    const { neverOpened, failure } = await opening(id);
    if (neverOpened) throw Object.assign(new Refusal("PollFailed", `poll ${id} got no key (${failure}); launch the election again to replace it`), { failure });
  })));
  return polls;
}
