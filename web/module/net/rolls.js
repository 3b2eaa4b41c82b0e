// Reads a roll from the log: "Rolls" in docs/formats-3.md.

import { checked, Refusal } from "../refusal.js";

/**
 * @typedef {(method: string, request: object) => Promise<any>} Call
 * @typedef {import("../log/evidence.js").Evidence} Evidence
 * @typedef {{name: string, groups: string[]}} Breakdown
 *
 * @typedef {object} Roll is as the log proves it to have been at its revision.
 * @property {number} id
 * @property {boolean} isStanding
 * @property {string} registrar
 * @property {string} nonce that of the write which made it
 * @property {Breakdown[]} breakdowns
 * @property {number} firstSize
 * @property {number} size
 * @property {number} revision
 * @property {string} [listDigest]
 * @property {number} [proxiesEndMs]
 * @property {Map<number, number>} generations those that were raised, by voter number
 * @property {Map<number, number>} raisedAt the revision at which each last was
 * @property {number} [grewAt] the last revision that added voter numbers
 */

/** A generation's low 16 bits say what kind it is. */
const [generationSpan, proxyBits] = [2 ** 16, 2 ** 16 - 2];

/** Whether a pass of this generation ends with its roll's proxies. */
export const isProxy = (generation = 0) => generation % generationSpan === proxyBits;

/** The generation of a voter number's next pass. By default a proxy stays one. @type {(last: number, asProxy?: boolean) => number} */
export function nextGeneration(last, asProxy = isProxy(last)) {
  const next = last % generationSpan < proxyBits - 1 ? last + 1 : last - (last % generationSpan) + generationSpan;
  return asProxy ? next - (next % generationSpan) + proxyBits : next;
}

/** @type {(id: number, event: Record<string, any>) => Roll} */
function rollMadeBy(id, { job, requested, rollMade, signed }) {
  const own = Number(job) === id && requested?.spec.version && !requested.spec.roll && requested.spec;
  if (!own && Number(rollMade?.roll.id) !== id) throw new Error(`the proof does not begin with the making of roll ${id}`);
  const { registrar, breakdowns = [], listDigest } = own || rollMade.roll;
  const size = own ? (own.rollSize ?? (own.rollBeginsEmpty ? 0 : own.maxVoters)) : (rollMade.roll.size ?? 0);
  return { id, isStanding: !own, registrar, nonce: signed?.[0].nonce, breakdowns, firstSize: size, size, revision: 0, listDigest, generations: new Map(), raisedAt: new Map() };
}

/**
 * Returns a roll as it began.
 * @type {(call: Call, evidence: Evidence, id: number) => Promise<Roll>}
 */
export async function firstRollFrom(call, evidence, id) {
  const { proof } = await call("GetRoll", { id, afterRevision: Number.MAX_SAFE_INTEGER });
  return checked(() => rollMadeBy(id, evidence.eras.events(proof)[0]));
}

/**
 * Adds the changes that one gateway shows. It could hide the last few, but the ledger refuses a write that follows an old revision.
 * @type {(call: Call, evidence: Evidence, known: Roll, upTo?: number) => Promise<Roll>} with upTo, it gives just that revision
 */
export async function laterRollFrom(call, evidence, known, upTo) {
  const roll = copyOf(known);
  /** @param {Record<string, any>} event */
  const apply = ({ rollChanged: { roll: id, revision, size = 0, listDigest, generations = [], proxiesEndMs } }) => {
    if (Number(id) !== roll.id || Number(revision) !== roll.revision + 1) throw new Error(`this is not the next change to roll ${roll.id}`);
    applyChange(roll, { size, listDigest, generations, proxiesEndMs });
  };
  for (;;) {
    const afterRevision = roll.revision;
    const answer = await call("GetRoll", { id: roll.id, afterRevision });
    checked(() => evidence.eras.events(answer.proof).slice(1, upTo === undefined ? undefined : 1 + upTo - afterRevision).forEach(apply));
    if (!(roll.revision < (upTo ?? Number(answer.roll?.revision)))) return roll;
    if (roll.revision === afterRevision) throw new Refusal("Unavailable", `it does not yet prove the last change to roll ${roll.id}`);
  }
}

/** @typedef {{size?: number, listDigest?: string, unlessVotedIn?: number[], proxiesEndMs?: number, generations?: {serial?: number, generation: number}[]}} Change */

/** @type {(roll: Roll) => Roll} */
const copyOf = (roll) => ({ ...roll, generations: new Map(roll.generations), raisedAt: new Map(roll.raisedAt) });

/** @type {(roll: Roll, change: Change) => Roll} */
function applyChange(roll, { size = 0, listDigest, generations = [], proxiesEndMs }) {
  if (proxiesEndMs) roll.proxiesEndMs = Number(proxiesEndMs);
  if (size > roll.size) roll.grewAt = roll.revision + 1;
  Object.assign(roll, { revision: roll.revision + 1, size: Math.max(roll.size, size), listDigest });
  for (const { serial = 0, generation } of generations) {
    roll.generations.set(serial, generation);
    roll.raisedAt.set(serial, roll.revision);
  }
  return roll;
}

/** Returns the roll as its next change leaves it. @type {(roll: Roll, change: Change) => Roll} */
export const rollAfter = (roll, change) => applyChange(copyOf(roll), change);
