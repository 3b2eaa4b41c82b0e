// How far an organiser's polls have come.

import { followAgenda } from "../net/agenda.js";
import { inPresentEra } from "../net/second.js";
import { closesMsOf, movesOf, nameOf, rollSizeOf, isLaterThan } from "../records.js";
import { checked, Refusal } from "../refusal.js";
import { shutOutOf } from "../seal.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { Listed, Status } from "../organiser.js" */
/** @import { Call } from "../net/rolls.js" */
/** @import { Writer } from "./writer.js" */

/** @typedef {{status: Status, isFull: boolean}} Progress A poll is full if the ledger takes everybody to have voted. */

/** The later of two gateways' records, since either may leave the last events out. @type {(writer: Writer, id: number, options?: Retrying) => Promise<Progress>} */
export function progressOf(writer, id, options) {
  const ask = (/** @type {Call} */ call) => progressFrom(call, writer, id);
  const latest = async () => (await writer.readTwo(ask, options)).reduce((a, b) => (isLaterThan(b.status, a.status) ? b : a));
  return inPresentEra(writer.network, latest, options);
}

/** @type {(writer: Writer, id: number, options?: Retrying) => Promise<Status>} */
export const statusOf = async (writer, id, options) => (await progressOf(writer, id, options)).status;

/**
 * The latest record costs a call to every replica. One of at least some stage costs one.
 * @type {(call: Call, writer: Writer, id: number, stage?: string) => Promise<Progress>}
 */
async function progressFrom(call, writer, id, stage) {
  const response = await call("GetJob", { id, withProof: true, atLeast: stage && `STAGE_${stage.toUpperCase()}` });
  const record = checked(() => writer.network.evidence.record(id, response));
  const { spec } = record.requested;
  const job = { ...record, roll: record.final ? undefined : response.job?.roll, turnout: (record.final ?? response.job)?.turnout };
  const status = { ...listed(job), roll: Number(spec.roll ?? id), moves: movesOf(record), ...(record.sealed && shutOutOf(record) && { shutOut: true }) };
  return { status, isFull: isFull(job) };
}

/** Unlike a turnout, this counts those who have left or were moved out, and wants a contest to have been counted since the roll last changed. @param {any} job */
function isFull({ requested: { spec }, roll = {}, turnout: { ballots = 0 } = {} }) {
  if (!spec.electorate) return ballots >= (roll.size ?? spec.rollSize ?? spec.maxVoters);
  const { size, rollRevision = 0 } = roll.electorate ?? { size: spec.electorate.size, rollRevision: spec.rollRevision };
  return ballots >= size && Number(rollRevision) === Number(roll.revision ?? 0);
}

/** @type {(job: any) => Listed} */
function listed(job) {
  const { id, stage, requested, final, turnout } = job;
  const shown = nameOf(stage).replace("Publishing", "Decrypting"); // which the log does not tell apart
  return {
    id: Number(id), title: requested.spec.title ?? "", stage: shown, failure: final?.failure && nameOf(final.failure),
    closesMs: closesMsOf(job), voters: rollSizeOf(job), voted: turnout?.ballots ?? 0,
  };
}

/**
 * A gateway's list says when to look, and a different gateway is asked each time. So none can hold the news back for long.
 * @param {Writer} writer
 * @param {number} id
 * @param {Retrying} [options]
 */
export async function* watch(writer, id, options) {
  let [last, turn] = [await statusOf(writer, id, options), 0];
  const hasEnded = ({ stage } = last) => stage === "Complete" || stage === "Failed";
  yield last;
  if (hasEnded()) return;
  for await (const items of followAgenda(writer.network, last.roll, options)) {
    const said = items.find((item) => item.id === id)?.stage;
    const stage = ["Drawing", "KeyGen", "Voting", "Decrypting"].find((name) => name === said) ?? "Complete";
    const { status: seen } = await writer.read((call) => progressFrom(call, writer, id, stage), options, turn++);
    const next = hasEnded(seen) ? await statusOf(writer, id, options) : seen;
    if (isLaterThan(last, next) || JSON.stringify(next) === JSON.stringify(last)) continue;
    yield (last = next);
    if (hasEnded()) return;
  }
  options?.signal?.throwIfAborted();
}

/** @type {(writer: Writer, id: number, options?: Retrying) => Promise<Status | undefined>} */
export async function endOf(writer, id, options) {
  let last;
  for await (const status of watch(writer, id, options)) last = status;
  return last;
}

/**
 * @param {Writer} writer
 * @param {string} requester
 * @param {Retrying} [options]
 * @returns {AsyncGenerator<Listed>}
 */
export function pollsOf(writer, requester, options) {
  return listing(writer, { requester, brief: true }, listed, options);
}

/** @type {<T>(writer: Writer, request: object, shape: (job: any) => T, options?: Retrying) => AsyncGenerator<T>} */
async function* listing(writer, request, shape, options) {
  let before = 0;
  do {
    const page = await writer.read(async (call) => {
      const { jobs = [], next = 0 } = await call("ListJobs", { ...request, before });
      if (!(Number(next) < (before || Infinity))) throw new Refusal("FalseAnswer", "its list does not move on");
      return { polls: jobs.map(shape), next: Number(next) };
    }, options);
    yield* page.polls;
    before = page.next;
  } while (before > 0);
}

/** Allows for contests that were asked for again, and for other elections with the same titles. */
const mostCandidates = 2048;

/** Returns the numbers of those that one gateway lists since a roll was made, and that are wanted. @type {(call: Call, requester: string, roll: number, isWanted: (job: any) => boolean) => Promise<number[]>} */
export async function listingFrom(call, requester, roll, isWanted) {
  const ids = [];
  for (let before = 0; ; ) {
    const { jobs = [], next = 0 } = await call("ListJobs", { requester, before });
    ids.push(...jobs.filter(isWanted).map((/** @type {{id: string}} */ { id }) => Number(id)));
    if (!(Number(next) < (before || Infinity)) || ids.length > mostCandidates) throw new Refusal("FalseAnswer", "its list does not come to an end");
    before = Number(next);
    if (before <= roll) return ids;
  }
}

/**
 * @typedef {object} OpenPoll
 * @property {number} id
 * @property {string} stage
 * @property {number} closesMs
 * @property {{size: number, rollRevision?: string}} [counted]
 * @property {{electorate?: {limits: object[], size: number}, maxVoters: number, maxWeight: string, unweighted?: boolean, rollRevision?: string, closesMs: string, latestCloseMs?: string}} spec
 */

/**
 * A roll's polls that have yet to be sealed. It asks two gateways, since one could leave a poll out. Nothing proves
 * a list, so a poll is there once for each account of it.
 * @type {(writer: Writer, requester: string, roll: number, options?: Retrying) => Promise<OpenPoll[]>}
 */
export async function openPollsOf(writer, requester, roll, options) {
  const lists = await writer.readTwo(async (call) => {
    /** @type {OpenPoll[]} */
    const open = [];
    for (let before = 0; ; ) {
      const { jobs = [], next = 0 } = await call("ListJobs", { requester, openOnly: true, before });
      if (!(Number(next) < (before || Infinity))) throw new Refusal("FalseAnswer", "its list does not move on");
      for (const job of jobs.filter((/** @type {any} */ { requested, sealed, final }) => Number(requested?.spec?.roll) === roll && !sealed && !final)) {
        open.push({ id: Number(job.id), stage: nameOf(job.stage), closesMs: closesMsOf(job), spec: job.requested.spec, counted: job.roll?.electorate });
      }
      before = Number(next);
      if (before === 0) return open;
    }
  }, options);
  return [...new Map(lists.flat().map((poll) => [JSON.stringify(poll), poll])).values()];
}

/**
 * Comes before a change that ends links or gives out weight, and returns once those of a roll's polls that have closed are sealed.
 * Until then a ballot that came in time may be on its way, and the ledger would refuse it as Revoked.
 * It gives the ids of those that turn out to have been extended instead.
 * @type {(writer: Writer, unsealed: Pick<OpenPoll, "id" | "stage" | "closesMs">[], options?: Retrying) => Promise<number[]>}
 */
export async function awaitSeals(writer, unsealed, options) {
  const awaitsSeal = (/** @type {{stage: string, closesMs: number}} */ { stage, closesMs }) => stage === "Voting" && closesMs <= Date.now();
  const extended = [];
  for (const { id } of unsealed.filter(awaitsSeal)) {
    try {
      for await (const status of watch(writer, id, options)) {
        if (awaitsSeal(status)) continue;
        if (status.stage === "Voting") extended.push(id);
        break;
      }
    } catch (error) {
      if (error instanceof Refusal && error.reason === "NotFound") continue;
      throw new Refusal("TooEarly", `poll ${id} has closed, and is still counting ballots that came in time, so the roll was not changed; try again in a minute`);
    }
  }
  return extended;
}
