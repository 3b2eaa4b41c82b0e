// Moves a poll's close, as internal/net/client/organising/schedule.go does.

import { firstRollFrom, isProxy, laterRollFrom } from "../net/rolls.js";
import { checkClock, writeLifetimeMs } from "../net/write.js";
import { checked, Refusal } from "../refusal.js";
import { progressOf } from "./progress.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { Status } from "../organiser.js" */
/** @import { Call } from "../net/rolls.js" */
/** @import { Progress } from "./progress.js" */
/** @import { Writer } from "./writer.js" */

const dayMs = 86_400_000;
/** The ledger takes no close that is nearer. */
export const noticeMs = 3000;
/** How long a move is given to reach the ledger at each try, beyond a round trip. A room is waiting for the result, so the first are short. */
const marginsMs = [300, 700, 2000, 15_000];
/** The ledger's limit. */
const mostMoves = 16;

/** As long again as the poll is open, up to a week, and within the network's 90 days. @param {{opensMs?: number, closesMs: number}} plan */
export function defaultLatestClose({ opensMs = 0, closesMs }) {
  const [now, closes] = [Date.now(), Number(closesMs)];
  const again = Math.min(closes - Math.max(now, Number(opensMs)), 7 * dayMs);
  return Math.max(closes, Math.min(closes + again, now + 90 * dayMs - writeLifetimeMs));
}

/**
 * Moves the close to the time that choose gives, if any. If another move comes first, choose is asked again.
 * @type {(writer: Writer, id: number, choose: (status: Status, isFull: boolean) => Promise<number | false>, options?: Retrying) => Promise<number>}
 */
async function move(writer, id, choose, options) {
  await checkClock(writer.network, options);
  for (let turn = 0; ; turn++) {
    const { status, isFull } = await progressOf(writer, id, options);
    if (status.failure) throw Object.assign(new Refusal("PollFailed", `poll ${id} failed: ${status.failure}`), { failure: status.failure });
    const closesMs = await choose(status, isFull);
    if (!closesMs) return status.closesMs;
    try {
      await writer.settle(writer.sign({ move: { job: id, number: status.moves.length + 1, closesMs } }), options);
      return closesMs;
    } catch (error) {
      if (!(error instanceof Refusal && error.reason === "Stale" && turn < mostMoves)) throw error;
    }
  }
}

/** @type {(writer: Writer, id: number, closesMs: number, options?: Retrying) => Promise<number>} */
export function extend(writer, id, closesMs, options) {
  return move(writer, id, async (status) => {
    if (!Number.isSafeInteger(closesMs)) throw new TypeError("a close is a whole number of milliseconds");
    if (closesMs < status.closesMs) throw new Refusal("InvalidJob", `that is before poll ${id}'s close, ${new Date(status.closesMs).toISOString()}`);
    if (closesMs > status.closesMs && status.roll !== status.id) await checkProxiesLast(writer, status.roll, closesMs, options);
    return closesMs > status.closesMs && closesMs;
  }, options);
}

/** Whether proxies that have yet to end would do so before a close. @type {(endMs: number, closesMs: number, nowMs: number) => boolean} */
export const cutsProxiesOff = (endMs, closesMs, nowMs) => nowMs < endMs && endMs < closesMs;

/** Whether a new end would cut off proxies that were to last until a poll's close. @type {(lastEndMs: number, endMs: number, closesMs: number) => boolean} */
export const endsProxiesWithin = (lastEndMs, endMs, closesMs) => endMs < closesMs && closesMs <= lastEndMs;

/** Their holders would otherwise lose their votes in mid-poll. @type {(writer: Writer, id: number, closesMs: number, options?: Retrying) => Promise<void>} */
async function checkProxiesLast(writer, id, closesMs, options) {
  const { evidence } = writer.network;
  const cuts = (/** @type {{proxiesEndMs?: number | string} | undefined} */ roll) => cutsProxiesOff(Number(roll?.proxiesEndMs), closesMs, Date.now());
  // A roll's changes can be many, so they are read only if a gateway gives a reason to.
  const said = await writer.readTwo((call) => call("GetRoll", { id, afterRevision: Number.MAX_SAFE_INTEGER }), options);
  if (!said.some(({ roll }) => cuts(roll))) return;
  const rolls = await writer.readTwo(async (call) => laterRollFrom(call, evidence, await firstRollFrom(call, evidence, id)), options);
  const roll = rolls.reduce((a, b) => (b.revision > a.revision ? b : a));
  if (!cuts(roll) || ![...roll.generations.values()].some((generation) => isProxy(generation))) return;
  throw new Refusal("InvalidJob", `the proxies of roll ${id} end at ${new Date(Number(roll.proxiesEndMs)).toISOString()}, before that close, so nothing was changed; first move their end, or withdraw them`);
}

/** What to add to `performance.now()` for the ledger time at which a write would arrive. @param {Call} call */
async function arrivalFrom(call) {
  const asked = performance.now();
  const { timeMs } = await call("GetStatus", {});
  const arrival = Number(BigInt(timeMs)) - asked;
  // This computer's clock has been checked, so a time that is further off than a write lasts is false.
  const own = Date.now() - asked;
  return Math.abs(arrival - own) < writeLifetimeMs ? arrival : own;
}

/**
 * A poll that names no earliest close keeps to the one that its voters were last told. Before edition 5 the ledger does not see to that.
 * @type {(writer: Writer, progress: Progress, options?: Retrying) => Promise<void>}
 */
async function checkExtension(writer, { status: { id, closesMs }, isFull }, options) {
  const specFrom = async (/** @type {Call} */ call) => {
    const response = await call("GetJob", { id, withProof: true, atLeast: "STAGE_VOTING" });
    return checked(() => writer.network.evidence.record(id, response)).requested.spec;
  };
  const { earliestCloseMs, changes, rollBeginsEmpty } = await writer.read(specFrom, options);
  if (earliestCloseMs || (isFull && !changes && !rollBeginsEmpty)) return;
  throw new Refusal("InvalidJob", `voters were promised that poll ${id} stays open until ${new Date(closesMs).toISOString()}`);
}

/** Says why the ledger would refuse to bring a close forward. @type {(progress: Progress, spec: any, soonMs: number) => void} */
export function checkEarlyClose({ status: { voted, closesMs }, isFull }, { minBallots, earliestCloseMs = closesMs, changes, rollBeginsEmpty }, soonMs) {
  if (voted < minBallots) throw new Refusal("InvalidJob", `it has ${voted} of the ${minBallots} ballots that it needs, so nothing was changed`);
  if (soonMs >= Number(earliestCloseMs) || (isFull && !changes && !rollBeginsEmpty)) return;
  throw new Refusal("InvalidJob", `voters were promised that it stays open until ${new Date(Number(earliestCloseMs)).toISOString()}, so nothing was changed`);
}

/**
 * The ledger refuses a close that is too near. So with the nearest first, a gateway that lies about the time only costs tries.
 * @type {(writer: Writer, id: number, options?: Retrying) => Promise<number>}
 */
export async function closeNow(writer, id, options) {
  const arrivals = await writer.readTwo(arrivalFrom, options);
  const [earliest, latest] = [Math.min(...arrivals), Math.max(...arrivals)];
  const believed = latest - earliest > marginsMs[1] ? [earliest, latest] : [earliest];
  /** @type {(leads: number[]) => Promise<number>} */
  const attempt = ([lead, ...longer]) => {
    const soon = async (/** @type {Status} */ status, /** @type {boolean} */ isFull) => {
      const soonMs = () => Math.ceil(performance.now() + lead);
      if (status.moves.length > 0 && soonMs() < status.closesMs) await checkExtension(writer, { status, isFull }, options);
      return soonMs() < status.closesMs && soonMs();
    };
    return move(writer, id, soon, options).catch((error) => (error.reason === "InvalidJob" && longer.length > 0 ? attempt(longer) : Promise.reject(error)));
  };
  return attempt(believed.flatMap((arrival) => marginsMs.map((marginMs) => arrival + noticeMs + marginMs)).sort((a, b) => a - b));
}
