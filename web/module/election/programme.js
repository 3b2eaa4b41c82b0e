// Sorts a standing roll's polls for one member: into those that stand alone, their elections, and others' contests.
// A list gives only numbers and titles. A poll's record and details prove which it is (journal/one-ballot-of-contests.md).

/* eslint-disable no-unused-labels -- the voting page is built without what is FOR_PROGRAMS */

import { readPass } from "../crypto/pass.js";
import { itemOf } from "../net/agenda.js";
import { pause, within } from "../net/gateways.js";
import { Refusal } from "../refusal.js";
import { digestOf, Election, isContest } from "./election.js";
import { freshListFrom } from "./guesses.js";
import { withOutlived } from "./outlived.js";
import { listedAs, pollsTitled } from "./search.js";

/** @import { AgendaItem, Entry, Poll, Retrying } from "../quorumglass.js" */
/** @import { Message } from "./election.js" */
/** @import { Call } from "./search.js" */

/**
 * @typedef {object} Source is the network.
 * @property {(id: number, options?: Retrying) => Promise<Poll>} poll
 * @property {(id: number) => {spec: any, requester: string, nonce?: string}} requestOf for a poll that has been fetched
 * @property {(id: number, options?: Retrying) => Promise<any>} detailsOf
 * @property {(id: number) => boolean} isOutlived says, by this device's clock, that a fetched poll's retention has ended
 * @property {<T>(ask: (call: Call) => Promise<T>, options?: Retrying) => Promise<T>} read
 * @property {<T>(ask: (call: Call) => Promise<T>, options?: Retrying) => Promise<T[]>} hearTwo
 * @property {import("./guesses.js").Guesses} guesses
 *
 * @typedef {{election: Election, message: Message, beside: number, place: number, searches?: number, soughtMs?: number, firstSearch?: Promise<unknown>}} Held has the number and the place of one of its polls.
 *
 * @typedef {object} Known
 * @property {Poll} poll
 * @property {number} fetchedMs
 * @property {Election} [election]
 * @property {boolean} [lacksDetails] It stands alone until they come, so that its voters can still get their tickets.
 * @property {boolean} [isOutlived] Its details have gone for good, so only its request can say whose contest it is.
 */

const atOnce = 16;
/** A list waits this long for a poll's details, and for each of their bytes. */
const [detailsWaitMs, msPerByte] = [6000, 0.05];
/** And this long for a contest that it lacks, which is sought again after that, and then ever less often. */
const [searchWaitMs, searchEveryMs] = [8000, 30_000];
const freshMs = 3000;
/** Stands for the details of an outlived poll. */
const gone = {};

/** @param {Pick<AgendaItem, "stage">} item */
const hasEnded = ({ stage }) => stage === "Complete" || stage === "Failed";
/** An election is at the first of these that one of the member's contests is at. @type {Poll["stage"][]} */
const stages = ["Voting", "KeyGen", "Drawing", "Decrypting", "Complete", "Failed"];

/** Gives up once every gateway has failed. @type {<T>(get: (options: Retrying) => Promise<T>, signal?: AbortSignal) => Promise<T>} */
function once(get, signal) {
  const trying = new AbortController();
  signal?.addEventListener("abort", () => trying.abort(signal.reason));
  return get({ signal: trying.signal, onRetry: (why) => trying.abort(why) });
}

export class Programme {
  #source;
  #pass;
  #voter;
  /** @type {Map<number, Known>} */
  #known = new Map();
  /** @type {Map<number, Promise<void>>} */
  #fetching = new Map();
  /** The polls whose records could not be had. @type {Set<number>} */
  #failed = new Set();
  /** Those that are taken for others' contests by their titles. @type {Set<number>} */
  #presumed = new Set();
  /** @type {Map<string, Held>} */
  #elections = new Map();

  /**
   * @param {Source} source
   * @param {string} pass
   */
  constructor(source, pass) {
    this.#source = source;
    this.#pass = pass;
    this.#voter = readPass(pass);
  }

  /** @param {number} id */
  electionOf(id) {
    const { poll, election } = this.#known.get(id) ?? {};
    return poll?.admits(this.#voter) ? election : undefined;
  }

  /** @param {Election} election */
  partOf(election) {
    return this.#elections.get(election.id)?.election;
  }

  /** @param {number} id */
  justFetched(id) {
    const known = this.#known.get(id);
    return known && performance.now() < known.fetchedMs + freshMs ? known.poll : undefined;
  }

  /** @type {(wanted: Pick<AgendaItem, "id">[], items: AgendaItem[], given?: Poll) => Promise<void>} */
  async learn(wanted, items, given) {
    let hasDetails = true;
    await this.#fetchEach(wanted.filter(({ id }) => !this.#known.has(id)), items, async (id, isFirst) => {
      await this.#tryToLearn(id, given, hasDetails);
      if (isFirst) hasDetails = !this.#known.get(id)?.lacksDetails;
    });
    await Promise.all([...this.#elections.values()].map((held) => this.#tryToComplete(held, items)));
    // These hold up no list. The next one has what they find.
    for (const [id, { poll, election, lacksDetails }] of this.#known) {
      const isListed = items.some((item) => item.id === id);
      const isDue = lacksDetails ? isListed : election && !isListed && !hasEnded(poll);
      if (isDue && poll.admits(this.#voter) && !this.justFetched(id)) this.#tryToLearn(id);
    }
  }

  /** @type {(items: AgendaItem[]) => {entries: Entry[], unsorted: AgendaItem[]}} */
  sort(items) {
    const unknown = items.filter(({ id }) => !this.#known.has(id) && !this.#isPresumed(id, items));
    // Whoever opens a poll proves it first. So the only one that could not be fetched is no contest among many, and may be tried.
    const failed = unknown.filter((item) => this.#failed.has(item.id) && !hasEnded(item));
    const standsAlone = (/** @type {AgendaItem} */ item) => {
      const known = this.#known.get(item.id);
      return known ? !known.election && known.poll.admits(this.#voter) : failed.length === 1 && failed[0] === item;
    };
    const alone = items.filter(standsAlone).map((item) => ({ ...item, polls: [item], isWhole: true, hasDetails: this.#known.get(item.id)?.poll.hasDetails }));
    const elections = [...this.#elections.values()].flatMap(({ election }) => entryOf(election, items) ?? []);
    return { entries: [...alone, ...elections].sort((a, b) => b.id - a.id), unsorted: unknown.filter((item) => !standsAlone(item)) };
  }

  /**
   * Unlike learn, this keeps trying, and presumes nothing that could leave an election out.
   * @param {Retrying & {poll?: number}} [options]
   */
  async election({ poll, ...options } = {}) {
    FOR_PROGRAMS: {
      const held = await (poll === undefined ? this.#guess(options) : this.#withPoll(poll, options));
      // A poll that is refused does not exist, or is another year's, whose details are gone.
      await this.#search(held, (id) => this.#prove(id, options).catch(() => options.signal?.throwIfAborted()), options);
      const polls = held.election.contests.flatMap((contest) => contest.poll?.id ?? []);
      this.#source.guesses.note(polls, this.#voter.serial, poll === undefined ? (signal) => this.#lookForRivals(held, signal) : undefined);
      return held.election;
    }
  }

  /** @type {(id: number, options: Retrying) => Promise<Held>} */
  async #withPoll(id, options) {
    FOR_PROGRAMS: {
      await this.#prove(id, options);
      const { election, isOutlived } = this.#known.get(id) ?? {};
      if (isOutlived && !election) throw new Refusal("Gone", `poll ${id} ended so long ago that nothing shows its election, so name another of its polls`);
      if (!election) throw new Refusal("NotFound", `poll ${id} is not part of an election of roll ${this.#voter.poll}`);
      return /** @type {Held} */ (this.#elections.get(election.id));
    }
  }

  /** Goes by an old list only if no gateway has a fresh one, as in an outage. @type {(options: Retrying) => Promise<Held>} */
  async #guess(options) {
    FOR_PROGRAMS: {
      /** @type {AgendaItem[] | undefined} */
      let old;
      let proving = 0;
      const haveOld = new AbortController();
      const ask = async (/** @type {Call} */ call) => {
        const items = await freshListFrom(call, this.#voter.poll, (listed) => (old = listed));
        proving++;
        return this.#onlyOf(await this.#openIn(items, options).finally(() => proving--));
      };
      const onRetry = (/** @type {Refusal} */ why) => (old && proving === 0 ? haveOld.abort() : options.onRetry?.(why));
      const fresh = this.#source.read(ask, { ...options, signal: AbortSignal.any([haveOld.signal, options.signal ?? haveOld.signal]), onRetry });
      return fresh.catch(async (error) => (old && haveOld.signal.aborted ? this.#onlyOf(await this.#openIn(old, options)) : Promise.reject(error)));
    }
  }

  /** @type {(guessed: Held, signal?: AbortSignal) => Promise<boolean>} */
  async #lookForRivals(guessed, signal) {
    FOR_PROGRAMS: {
      const ask = (/** @type {Call} */ call) => freshListFrom(call, this.#voter.poll);
      const lists = await this.#source.hearTwo(ask, { signal });
      // That passes over a slow gateway, which may be the only one that is left. So a ballot that waits goes by any.
      if (lists.length === 0 && signal) await this.#source.read(ask, { signal }).then((items) => lists.push(items), () => {});
      // A liar could list a poll that does not exist.
      const each = await Promise.all(lists.map((items) => once((options) => this.#openIn(items, options), signal).catch(() => undefined)));
      // Or one that has ended, as if it were open.
      const isRival = (/** @type {Held} */ { election }) => [...this.#known.values()].some((known) => known.election === election && !hasEnded(known.poll));
      this.#onlyOf([...new Set([guessed, ...each.flatMap((open) => open ?? []).filter(isRival)])]);
      return each.some(Boolean);
    }
  }

  /** @type {(items: AgendaItem[], options: Retrying) => Promise<Held[]>} */
  async #openIn(items, options) {
    FOR_PROGRAMS: {
      const isOpen = (/** @type {AgendaItem} */ { stage }) => stage !== "Decrypting" && !hasEnded({ stage });
      await this.#fetchEach(items.filter(isOpen), items, (id) => this.#prove(id, options));
      return [...this.#elections.values()].filter(({ election, beside }) => election.contests.length > 0 && isOpen(entryOf(election, items) ?? /** @type {Known} */ (this.#known.get(beside)).poll));
    }
  }

  /** @type {(open: Held[]) => Held} */
  #onlyOf(open) {
    FOR_PROGRAMS: {
      if (open.length === 1) return open[0];
      const choices = open.map(({ election, beside }) => `${beside} for "${election.title}"`).join(", or ");
      throw new Refusal("NotFound", open.length === 0 ? `roll ${this.#voter.poll} has no open election for this member` : `several elections are open, so name a poll: ${choices}`);
    }
  }

  /**
   * Fetches some of a list's polls side by side, and passes over those that are presumed to be others' contests.
   * @type {(wanted: Pick<AgendaItem, "id">[], items: AgendaItem[], fetch: (id: number, isFirst: boolean) => Promise<void>) => Promise<void>}
   */
  async #fetchEach(wanted, items, fetch) {
    const queue = wanted.map(({ id }) => id);
    const next = () => {
      while (queue.length > 0 && this.#isPresumed(queue[0], items)) queue.shift();
      return queue.shift();
    };
    // The first may well show that most of the others are other constituencies'. So one that the list calls a contest is first.
    const contest = queue.findIndex((id) => items.some((item) => item.id === id && item.electionNonce));
    if (contest > 0) queue.unshift(...queue.splice(contest, 1));
    const first = next();
    if (first !== undefined) await fetch(first, true);
    await Promise.all(Array.from({ length: atOnce }, async () => {
      for (let id = next(); id !== undefined; id = next()) await fetch(id, false);
    }));
  }

  /** @type {(call: Call) => Promise<AgendaItem[]>} */
  async #listAt(call) {
    const { items = [] } = await call("GetAgenda", { roll: this.#voter.poll, orOld: true });
    return items.map(itemOf);
  }

  /**
   * Sixty constituencies are not fetched by every member. But a poll that could be another with the same title is.
   * @type {(id: number, items: AgendaItem[]) => boolean}
   */
  #isPresumed(id, items) {
    const item = items.find((listed) => listed.id === id);
    const isOthersIn = (/** @type {Held} */ { election }) => election.nonce === item?.electionNonce && election.hasOthersContest(item?.title ?? "");
    if (item?.electionNonce && [...this.#elections.values()].some(isOthersIn)) return true;
    if (!item || items.some((other) => other.title === item.title && other !== item)) return false;
    const closesWith = (/** @type {Election} */ election) => items.some((other) => other.closesMs === item.closesMs && this.#known.get(other.id)?.election === election);
    const isOver = item.stage === "Decrypting" || hasEnded(item);
    if ([...this.#elections.values()].some(({ election }) => election.hasOthersContest(item.title) && (isOver || closesWith(election)))) this.#presumed.add(id);
    return this.#presumed.has(id);
  }

  /** @type {(id: number, given?: Poll, wantsOthersDetails?: boolean) => Promise<void>} */
  #tryToLearn(id, given, wantsOthersDetails = true) {
    const learn = async () => {
      const poll = given?.id === id ? given : await once((options) => this.#source.poll(id, options));
      const waitMs = detailsWaitMs + msPerByte * (this.#source.requestOf(id).spec.detailsSize ?? 0);
      const fetchDetails = (/** @type {AbortSignal} */ signal) => once((options) => this.#detailsOf(poll, options), signal);
      const isWanted = poll.hasDetails && (wantsOthersDetails || poll.admits(this.#voter));
      this.#take(poll, isWanted ? await within(waitMs, undefined, fetchDetails).catch(() => undefined) : {});
    };
    const fetching = this.#fetching.get(id) ?? learn().catch(() => void this.#failed.add(id)).finally(() => this.#fetching.delete(id));
    this.#fetching.set(id, fetching);
    return fetching;
  }

  /** @type {(id: number, options: Retrying) => Promise<void>} */
  async #prove(id, options) {
    FOR_PROGRAMS: {
      if (this.#known.has(id) && !this.#known.get(id)?.lacksDetails) return;
      const poll = await this.#source.poll(id, options);
      this.#take(poll, poll.hasDetails && poll.roll === this.#voter.poll ? await this.#detailsOf(poll, options) : {});
    }
  }

  /**
   * After the retention a poll has none, for good. Only the ledger could say so, and a member must not wait for that.
   * @type {(poll: Poll, options: Retrying) => Promise<any>}
   */
  async #detailsOf(poll, options) {
    if (this.#source.isOutlived(poll.id)) return gone;
    return this.#source.detailsOf(poll.id, options).catch((error) => (error.reason === "Gone" && hasEnded(poll) ? gone : Promise.reject(error)));
  }

  /** @type {(poll: Poll, details?: {election?: Message, contest?: number}) => void} */
  #take(poll, details) {
    const { spec } = this.#source.requestOf(poll.id);
    const { election: message, contest: place = 0 } = details ?? {};
    /** @type {Known} */
    const known = { poll, fetchedMs: performance.now(), lacksDetails: !details, isOutlived: details === gone };
    this.#known.set(poll.id, known);
    if (!message || poll.roll !== this.#voter.poll || !isContest(spec, message, place)) return;
    const held = this.#elections.get(digestOf(message)) ?? { election: new Election(message, spec, this.#pass, this.#voter.group), message, beside: poll.id, place };
    this.#elections.set(held.election.id, held);
    const contest = held.election.contests.find((own) => own.place === place);
    const inferred = this.#known.get(contest?.poll?.id ?? 0);
    if (contest && inferred?.isOutlived) contest.poll = inferred.election = undefined; // details outrank the order of the launch
    if (!poll.admits(this.#voter) || held.election.take(place, poll)) known.election = held.election;
  }

  /**
   * Gives the member's contests that have no poll an outlived one, unless a listed poll that has yet to be sorted may be theirs.
   * @type {(held: Held, items: AgendaItem[]) => void}
   */
  #placeOutlived({ election, message, beside, place }, items) {
    const outlived = [...this.#known.values()].filter(({ poll, isOutlived }) => isOutlived && poll.roll === this.#voter.poll).map(({ poll }) => ({
      id: poll.id, requested: this.#source.requestOf(poll.id), nonce: this.#source.requestOf(poll.id).nonce, keyed: poll.hasOpened, final: { failure: poll.failure },
    })).sort((a, b) => a.id - b.id);
    const records = message.contests.map((_, at) => election.contests.find((own) => own.place === at)?.poll ?? (at === place ? { id: beside } : undefined));
    const placed = withOutlived(message, /** @type {any[]} */ (records), /** @type {any[]} */ (outlived));
    const isUnsorted = (/** @type {AgendaItem} */ item) => !hasEnded(item) && (this.#known.get(item.id)?.lacksDetails ?? true);
    for (const contest of election.contests) {
      const known = this.#known.get(Number(placed[contest.place]?.id));
      if (!contest.poll && known && !items.some((item) => item.title === contest.title && isUnsorted(item))) [contest.poll, known.election] = [known.poll, election];
    }
  }

  /** @type {(held: Held, items: AgendaItem[]) => Promise<unknown>} */
  async #tryToComplete(held, items) {
    const { election, searches = 0, soughtMs = -Infinity } = held;
    const learn = async (/** @type {number} */ id) => this.#known.has(id) || this.#tryToLearn(id);
    await Promise.all(election.sought.flatMap(({ title }) => listedAs(items, title, election.nonce)).map(learn));
    this.#placeOutlived(held, items);
    if (election.sought.length > 0 && searches === (held.searches ?? 0) && performance.now() >= soughtMs + searchEveryMs * 2 ** (searches - 1)) {
      [held.searches, held.soughtMs] = [searches + 1, performance.now()];
      const search = within(searchEveryMs, undefined, (/** @type {AbortSignal} */ signal) => once((options) => this.#search(held, learn, options), signal)).catch(() => {});
      held.firstSearch ??= Promise.race([search, pause(searchWaitMs)]);
    }
    return election.sought.length > 0 && held.firstSearch;
  }

  /**
   * Looks for the contests that have no poll, until a second gateway lacks them too.
   * @type {(held: Held, learn: (id: number) => Promise<unknown>, options: Retrying) => Promise<void>}
   */
  async #search(held, learn, options) {
    const { election, beside } = held;
    const near = { id: beside, roll: this.#voter.poll, requester: this.#source.requestOf(beside).requester };
    const seek = (/** @type {(title: string) => number[] | Promise<number[]>} */ candidates) => Promise.all(election.sought.map(async (contest) => {
      for (const id of await candidates(contest.title)) if (election.sought.includes(contest)) await learn(id);
    }));
    const ask = async (/** @type {Call} */ call) => {
      const items = await this.#listAt(call);
      await seek((title) => listedAs(items, title, election.nonce));
      this.#placeOutlived(held, items);
      await seek((title) => pollsTitled(call, title, near));
      this.#placeOutlived(held, items);
      if (election.sought.length > 0) throw new Refusal("NotFound", "it lacks a contest");
    };
    if (election.sought.length > 0) await this.#source.read(ask, options).catch((error) => error.reason === "NotFound" || Promise.reject(error));
  }
}

/** @type {(election: Election, items: AgendaItem[]) => Entry | undefined} */
function entryOf({ title, contests }, items) {
  const polls = contests.flatMap(({ poll }) => (poll ? [items.find(({ id }) => id === poll.id) ?? poll] : [])).map(({ id, stage, title, opensMs, closesMs }) => ({ id, stage, title, opensMs, closesMs }));
  const stage = stages.find((stage) => polls.some((poll) => poll.stage === stage));
  if (!stage) return undefined;
  const soonest = (/** @type {"opensMs" | "closesMs"} */ time) => Math.min(...polls.filter((poll) => poll.stage === stage).map((poll) => poll[time]));
  const isWhole = polls.length === contests.length && polls.every(({ stage }) => stage !== "Drawing" && stage !== "KeyGen");
  return { id: polls[0].id, title, stage, opensMs: soonest("opensMs"), closesMs: soonest("closesMs"), polls, isWhole, isElection: true, hasDetails: true };
}
