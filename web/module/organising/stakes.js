// Tells weights.js what a program knows of its members' weights. What it does not know, it takes for the worse. It follows client/stakes.go.

import { concat, fromBase64, toBase64, toHex } from "../bytes.js";
import { hmac } from "../crypto/registrar.js";
import { isProxy } from "../net/rolls.js";
import { Refusal } from "../refusal.js";
import { weigh } from "./weights.js";

/** @import { Terms } from "../organiser.js" */
/** @import { Roll } from "../net/rolls.js" */
/** @import { OpenPoll } from "./progress.js" */
/** @typedef {{first: number[], most: number[], isLate: boolean, untilMs: number}} Listed has weights by place. If it is late, this program did not see the launch. */
/**
 * @typedef {object} View is a roll as this program sees it.
 * @property {Roll} roll
 * @property {(place: number) => number} numberOf
 * @property {(serial: number) => boolean} hasLeft
 * @property {Map<number, number>} own the weights of the present links that it has replaced, by voter number
 * @property {(poll: OpenPoll) => Promise<Map<number, number>>} castIn
 * @property {(poll: OpenPoll) => Promise<Map<number, number>>} spentIn is empty but for a constituency
 * @property {(poll: OpenPoll, list: Terms[]) => Promise<boolean>} wasLaunchedWith
 */

/**
 * Ends an election's nonce with a keyed digest of its weights, so that a program which has restarted can tell that a list gives nobody more.
 * @type {(registrar: Uint8Array, list: Terms[], nonce: string) => string}
 */
export function nonceWith(registrar, list, nonce) {
  const salt = fromBase64(nonce).subarray(0, 8);
  const digest = hmac(registrar, `quorumglass/v4/first-weights\n${toHex(salt)}\n${list.map(({ weight = 1 }) => `${weight}\n`).join("")}`);
  return toBase64(concat(salt, digest.subarray(0, 8)));
}

/** The contests of an election share one. @type {(spec: {rollRevision?: number | string, closesMs: number | string}) => string} */
const launchOf = ({ rollRevision = 0, closesMs }) => `${rollRevision} ${closesMs}`;

/** @type {(last: Listed | undefined, list: Terms[], untilMs: number) => Listed} */
function withList(last, list, untilMs) {
  const most = list.map(({ weight = 1 }, place) => Math.max(Number(weight), last?.most[place] ?? 0));
  return { first: last?.first ?? most, most, isLate: last?.isLate ?? true, untilMs: Math.max(untilMs, last?.untilMs ?? 0) };
}

/** @param {Listed} [listed] */
const hasRisen = (listed) => listed !== undefined && (listed.isLate || listed.most.some((weight, place) => weight !== listed.first[place]));

/** Whether another program has given anybody a new link since a poll's launch, at a weight that this one has not seen. @type {(view: View, poll: OpenPoll) => boolean} */
function isReplacedElsewhere({ roll, own, hasLeft }, { spec }) {
  return [...roll.generations].some(([serial, generation]) => Number(roll.raisedAt.get(serial)) > Number(spec.rollRevision ?? 0) && !own.has(serial) && !hasLeft(serial) && !isProxy(generation));
}

/** What was listed while each weighted poll has been open. */
export class Stakes {
  /** @type {Map<string, Listed>} */
  #listed = new Map();

  /** @type {(spec: {rollRevision: number, closesMs: number}, list: Terms[], untilMs: number) => void} */
  noteLaunch(spec, list, untilMs) {
    for (const [launch, listed] of this.#listed) if (listed.untilMs < Date.now()) this.#listed.delete(launch);
    const last = this.#listed.get(launchOf(spec));
    this.#listed.set(launchOf(spec), { ...withList(last, list, untilMs), isLate: last?.isLate ?? false });
  }

  /** Returns the polls in which one who is revoked must not have voted. @type {(view: View, open: OpenPoll[], serial: number) => Promise<number[]>} */
  async guardOfLeaver(view, open, serial) {
    const guarded = new Set();
    for (const poll of open.filter(({ spec }) => !spec.unweighted)) {
      const rose = hasRisen(this.#listed.get(launchOf(poll.spec))) || Number(view.roll.grewAt) > Number(poll.spec.rollRevision ?? 0) || isReplacedElsewhere(view, poll);
      if (!rose) continue;
      const { twice } = weigh([{ rose, before: 0, after: 0, cast: 0 }, { rose: false, before: 1, after: 0, cast: (await view.spentIn(poll)).get(serial) ?? 0 }]);
      if (twice.length > 0) throw new Refusal("AlreadyVoted", `voter ${serial} has voted in the election of poll ${poll.id}`);
      guarded.add(poll.id);
    }
    return [...guarded];
  }

  /**
   * Refuses a list by which weight could vote twice, and otherwise notes it.
   * @type {(view: View, open: OpenPoll[], list: Terms[]) => Promise<void>}
   */
  async admit(view, open, list) {
    const next = new Map(this.#listed);
    for (const poll of open.filter(({ spec }) => !spec.unweighted)) {
      const { id, spec } = poll;
      const listed = withList(this.#listed.get(launchOf(spec)), list, Number(spec.latestCloseMs ?? spec.closesMs));
      next.set(launchOf(spec), listed);
      const hasMissed = listed.isLate || isReplacedElsewhere(view, poll);
      const serials = list.map((_, place) => (place < view.roll.size ? view.numberOf(place) : place));
      const weights = list.map(({ weight = 1 }, place) => (view.hasLeft(serials[place]) ? 0 : Number(weight)));
      const hadLeft = (/** @type {number} */ serial) => view.hasLeft(serial) && Number(view.roll.raisedAt.get(serial)) <= Number(spec.rollRevision ?? 0);
      const hasFallen = weights.some((weight, place) => weight < listed.most[place] && !hadLeft(serials[place]));
      if (!hasMissed && !(hasRisen(listed) && hasFallen)) continue;
      const weighed = [await view.castIn(poll), await view.spentIn(poll)];
      const castBy = (/** @type {number} */ i) => Math.max(...weighed.map((weights) => weights.get(serials[i]) ?? 0));
      const [place] = weigh(weights.map((after, i) => {
        const link = view.hasLeft(serials[i]) ? 0 : (view.own.get(serials[i]) ?? listed.most[i]);
        return { rose: hasMissed || listed.most[i] > (listed.first[i] ?? 0), before: after, after, cast: Math.max(castBy(i), link > after ? link : 0) };
      })).twice;
      if (place === undefined) continue;
      if (!hasRisen({ ...listed, isLate: false }) && !isReplacedElsewhere(view, poll) && (await view.wasLaunchedWith(poll, list))) continue; // so it gives nobody more
      const which = castBy(place) > weights[place] ? "they have voted with; wait for its close" : "their link may still have; replace that first, and issue the new one afterwards";
      throw new RangeError(`poll ${id} is open, and weight could vote twice in it: others may have gained some, and the member at place ${place} has lost weight that ${which}`);
    }
    this.#listed = next;
  }
}
