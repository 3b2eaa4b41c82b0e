// An election that has been launched, found from any of its polls and steered as one. organiser.d.ts documents it.

import { digestOf, isContest } from "../election/election.js";
import { decode } from "../log/wire.js";
import { blobFrom } from "../net/blobs.js";
import { closesMsOf, meetsLimits, nameOf } from "../records.js";
import { checked, Refusal } from "../refusal.js";
import { checkEarlyClose, closeNow, extend, noticeMs } from "./closing.js";
import { inContest } from "./contests.js";
import { neverOpened, withOutlived } from "../election/outlived.js";
import { checkPaper, endedOf, withPaper } from "./paper.js";
import { listingFrom, progressOf, statusOf, watch } from "./progress.js";

/** @import { Retrying } from "../quorumglass.js" */
/** @import { Organiser, Status } from "../organiser.js" */
/** @import { Message } from "../election/election.js" */
/** @import { Progress } from "./progress.js" */
/** @import { Writer } from "./writer.js" */
/** @typedef {{id: number, nonce?: string, requested: {spec: any, requester: string, timeMs: string}, stage: string, moves: object[], keyed?: object, final?: {failure?: string}}} Proved a poll's record */

const atOnce = 16;

/** Like Promise.all of a map, with only so many under way. @type {<T, U>(items: T[], work: (item: T) => Promise<U>) => Promise<U[]>} */
export async function each(items, work) {
  const [done, queue] = [Array(items.length), items.entries()];
  await Promise.all(Array.from({ length: atOnce }, async () => {
    for (const [i, item] of queue) done[i] = await work(item);
  }));
  return done;
}

/** @type {(writer: Writer, id: number, atLeast: string, options?: Retrying) => Promise<Proved>} */
const recordOf = (writer, id, atLeast, options) => writer.read(async (call) => {
  const response = await call("GetJob", { id, withProof: true, atLeast });
  return checked(() => writer.network.evidence.record(id, response));
}, options);

/** @type {(writer: Writer, id: number, options?: Retrying) => Promise<Status & {neverOpened: boolean}>} */
export async function openingOf(writer, id, options) {
  for await (const status of watch(writer, id, options)) {
    if (status.stage === "Drawing" || status.stage === "KeyGen") continue;
    return { ...status, neverOpened: status.stage === "Failed" && neverOpened(await recordOf(writer, id, "STAGE_FAILED", options)) };
  }
  throw new Refusal("Unavailable", `it is not known yet whether poll ${id} has opened`);
}

/** @type {(writer: Writer, record: {requested: {spec: any}}, options?: Retrying) => Promise<{election?: Message, contest?: number}>} */
export async function detailsOf(writer, { requested: { spec } }, options) {
  return spec.roll && spec.detailsHash ? decode("Details", await writer.read((call) => blobFrom(call, spec.detailsHash), options)) : {};
}

/**
 * Returns the election that a poll is part of, with each contest's record, or nothing if it stands alone.
 * @type {(writer: Writer, id: number, options?: Retrying) => Promise<{message: Message, records: (Proved | undefined)[]} | undefined>}
 */
export async function findElection(writer, id, options) {
  const one = await recordOf(writer, id, "STAGE_DRAWING", options);
  const { election: message } = await detailsOf(writer, one, options);
  if (!message) return undefined;
  const { spec: { roll, closesMs }, requester, timeMs } = one.requested;
  // Any two polls of an election overlap, since its launch ends at the first close. That spares a look at last year's, whose details may be gone.
  const mayBePart = (/** @type {Proved} */ { requested }) => String(requested.spec.roll) === String(roll)
    && Number(requested.timeMs) <= Number(closesMs) && Number(timeMs) <= Number(requested.spec.closesMs) && message.contests.some(({ title }) => title === requested.spec.title);
  // Of two gateways, since one could leave a contest out.
  const listed = await writer.readTwo((call) => listingFrom(call, requester, Number(roll), mayBePart), options);
  const records = message.contests.map(() => /** @type {Proved | undefined} */ (undefined));
  const candidates = await each([...new Set([id, ...listed.flat()])].sort((a, b) => a - b), async (other) => {
    const record = await recordOf(writer, other, "STAGE_FAILED", options);
    return { record, details: await detailsOf(writer, record, options).catch((error) => (error.reason === "Gone" && record.final ? undefined : Promise.reject(error))) };
  });
  for (const { record, details: { election, contest = 0 } = {} } of candidates) {
    if (!election || digestOf(election) !== digestOf(message) || String(record.requested.spec.roll) !== String(roll) || !isContest(record.requested.spec, message, contest)) continue;
    const held = records[contest];
    if (!held || neverOpened(held)) records[contest] = record;
    else if (!neverOpened(record)) throw new Refusal("NotAllowed", `the election has two polls for "${record.requested.spec.title}", ${held.id} and ${record.id}`);
  }
  const outlived = candidates.filter(({ record, details }) => !details && String(record.requested.spec.roll) === String(roll)).map(({ record }) => record);
  return { message, records: withOutlived(message, records, outlived) };
}

/**
 * Returns the polls that a change must name as unlessVotedIn, if it moves a member from one cell to another.
 * @type {(writer: Writer, open: {id: number}[], from: number, to: number, options?: Retrying) => Promise<number[]>}
 */
export async function guardOfMove(writer, open, from, to, options) {
  const [guarded, seen] = [/** @type {number[]} */ ([]), new Set()];
  for (const { id } of open) {
    if (seen.has(id)) continue;
    const found = (await findElection(writer, id, options))?.records ?? [await recordOf(writer, id, "STAGE_FAILED", options)];
    const records = found.flatMap((record) => record ?? []);
    const admits = (/** @type {Proved} */ { requested: { spec } }, /** @type {number} */ cell) => meetsLimits(spec.electorate?.limits, spec.breakdowns, cell);
    for (const record of records) seen.add(Number(record.id));
    if (records.length === found.length && records.every((record) => admits(record, from) === admits(record, to))) continue;
    for (const record of records.filter((record) => admits(record, from) && !neverOpened(record))) {
      if (!record.final && ["Drawing", "KeyGen", "Voting"].includes(nameOf(record.stage)) && Date.now() < closesMsOf(record)) guarded.push(Number(record.id));
      else if (!admits(record, to)) throw new Refusal("TooLate", `poll ${record.id} has closed, and nobody can be moved out of it while the rest of its election is open`);
    }
  }
  return guarded.sort((a, b) => a - b);
}

export class LaunchedElection {
  #writer;
  #organiser;
  #contests;

  /**
   * @param {Writer} writer
   * @param {Pick<Organiser, "cancel" | "wait" | "release">} organiser
   * @param {{message: Message, records: (Proved | undefined)[]}} found
   */
  constructor(writer, organiser, { message, records }) {
    this.#writer = writer;
    this.#organiser = organiser;
    this.#contests = records.map((record, place) => ({ title: message.contests[place].title ?? "", id: Number(record?.id ?? 0), spec: record?.requested.spec }));
    this.title = message.title ?? "";
    this.polls = this.#contests.map(({ id }) => id);
  }

  /** @param {Retrying} [options] */
  statuses(options) {
    return each(this.#contests, async ({ id }) => (id ? statusOf(this.#writer, id, options) : undefined));
  }

  /** @param {Retrying} [options] */
  async #launched(options) {
    return each(this.#contests.filter(({ id }) => id), async (contest) => ({ ...contest, ...(await progressOf(this.#writer, contest.id, options)) }));
  }

  /**
   * Changes no contest if the record of any shows that it would refuse. Otherwise it tries them all, and then throws the first error.
   * @type {(atMs: number, check: (progress: Progress, spec: any) => void, change: (id: number) => Promise<unknown>, options?: Retrying) => Promise<number>}
   */
  async #steer(atMs, check, change, options) {
    const open = (await this.#launched(options)).filter(({ status }) => ["Drawing", "KeyGen", "Voting"].includes(status.stage) && atMs < status.closesMs);
    for (const contest of open) await inContest(contest.title, async () => check(contest, contest.spec));
    const outcomes = await Promise.allSettled(open.map(({ title, id }) => inContest(title, () => change(id))));
    for (const outcome of outcomes) if (outcome.status === "rejected") throw outcome.reason;
    return open.length;
  }

  /** @type {(closesMs: number, options?: Retrying) => Promise<void>} */
  async extend(closesMs, options) {
    const check = (/** @type {Progress} */ { status }, /** @type {any} */ spec) => {
      const latest = Number(spec.latestCloseMs ?? spec.closesMs);
      if (!(closesMs >= status.closesMs && closesMs <= latest)) throw new Refusal("InvalidJob", `it can close from ${new Date(status.closesMs).toISOString()} to ${new Date(latest).toISOString()}, so nothing was changed`);
    };
    if ((await this.#steer(Date.now(), check, (id) => extend(this.#writer, id, closesMs, options), options)) === 0) throw noneOpen();
  }

  /** @param {Retrying} [options] */
  async close(options) {
    const soonMs = Date.now() + noticeMs;
    await this.#steer(soonMs, (progress, spec) => checkEarlyClose(progress, spec, soonMs), (id) => closeNow(this.#writer, id, options), options);
  }

  /** @param {Retrying} [options] */
  async cancel(options) {
    const voted = (await this.#launched(options)).find(({ status }) => status.voted > 0);
    if (voted) throw new Refusal("TooLate", `"${voted.title}" has ballots, so no contest was cancelled`);
    if ((await this.#steer(Date.now(), () => {}, (id) => this.#organiser.cancel(id, options), options)) === 0) throw noneOpen();
  }

  /** @param {Retrying} [options] */
  wait(options) {
    return each(this.#contests, async ({ id, title }) => {
      if (!id) return { title, failure: "NotLaunched" };
      return this.#organiser.wait(id, options).then((result) => ({ title, result }), (error) => (error.reason === "PollFailed" ? { title, failure: error.failure } : Promise.reject(error)));
    });
  }

  /** @type {(text: string, options?: Retrying) => ReturnType<LaunchedElection["wait"]>} */
  async withPaper(text, options) {
    const paper = JSON.parse(text);
    if (!Array.isArray(paper?.contests)) throw new TypeError("this is not a return of paper ballots");
    const records = await each(this.#contests, async ({ id }) => (id ? recordOf(this.#writer, id, "STAGE_FAILED", options) : undefined));
    checkPaper(paper, await endedOf(this.#writer, records, options));
    return each([...(await this.wait(options)).entries()], async ([place, ended]) => ("result" in ended ? { ...ended, result: await withPaper(records[place], ended.result, paper) } : ended));
  }

  /** @param {Retrying} [options] */
  async release(options) {
    const launched = await this.#launched(options);
    const underWay = launched.find(({ status }) => status.stage !== "Complete" && status.stage !== "Failed");
    if (underWay) throw new Refusal("TooEarly", `"${underWay.title}" has not ended, so nothing was released`);
    const locked = launched.filter(({ status, spec }) => status.stage === "Complete" && spec.lockKey);
    if (locked.length === 0) throw new Refusal("NotAllowed", "the election has no locked result");
    for (const { id, title } of locked) await inContest(title, () => this.#organiser.release(id, options));
  }
}

const noneOpen = () => new Refusal("TooLate", "no contest of the election is open");
