// The check of the roll: "The work" in docs/archives.md.
import { need } from "../../bytes.js";
import { parse, same } from "../../log/protobuf.js";
import { agreed, keptAction, wrote } from "../authors.js";
import { onlyEvent } from "../record.js";
import { blame, requiring } from "../report.js";
import { checkVotersLeft } from "./contest.js";
import { rollId } from "./request.js";

/** @import { Leaf, Message } from "../../log/types.js" */
/** @import { Poll } from "../poll.js" */
/** @typedef {{size: number, changes: Change[], vacant?: Set<number>, vacantAtClose?: Set<number>}} RollHistory the size that a roll began with, its changes, and the numbers that had no member from the request on, or at the close */
/** @typedef {Leaf & {guarded: boolean}} Change which is guarded if it may raise no number that has voted in this poll */

const rule = requiring("broken rule");
const authored = requiring("not signed by its author");
const logged = requiring("not in the log");

/** @param {number} generation */
const isVacant = (generation) => generation % 2 ** 16 === 2 ** 16 - 1;

/** @param {number} generation */
const isProxy = (generation) => isVacant(generation + 1);

/** A Roll is a roll as some of its changes have left it. */
export class Roll {
  /** @type {Map<number, number>} */
  #generations = new Map();
  #proxiesEndMs = 0n;
  raised = 0;

  /** @param {number} size */
  constructor(size) {
    this.size = size;
    this.beganEmpty = size === 0;
  }

  /** @param {number} serial */
  generationOf(serial) {
    return this.#generations.get(serial) ?? 0;
  }

  /** @param {bigint} timeMs */
  #haveProxiesEnded(timeMs) {
    return this.#proxiesEndMs !== 0n && this.#proxiesEndMs <= timeMs;
  }

  /** @param {bigint} timeMs */
  hasEndedProxies(timeMs) {
    return this.#haveProxiesEnded(timeMs) && [...this.#generations.values()].some(isProxy);
  }

  /** A proxy that lasts until a poll's close lasts until its seal. @type {(generation: number, closesMs: bigint, timeMs: bigint) => boolean} */
  hasLapsed(generation, closesMs, timeMs) {
    return isProxy(generation) && this.#haveProxiesEnded(timeMs) && this.#proxiesEndMs < closesMs;
  }

  /** @param {Pick<Message<"RollChanged">, "size" | "generations" | "proxiesEndMs">} change */
  apply({ size, generations, proxiesEndMs }) {
    this.#proxiesEndMs = proxiesEndMs || this.#proxiesEndMs;
    this.size = size;
    this.raised += generations.length;
    for (const { serial, generation } of generations) this.#generations.set(serial, generation);
  }
}

/**
 * Gives the leaf that brought the poll's roll to a revision, unless its file is missing.
 * @param {Poll} poll
 * @param {bigint} revision
 */
async function leafOf(poll, revision) {
  const file = await poll.source.rollFile(revision);
  if (!file) return undefined;
  return blame("not in the log", `revision ${revision} of the roll`, () => {
    const leaf = onlyEvent(poll, revision ? "rollChanged" : "rollMade", parse("LogProof", file, true));
    const said = leaf.rollChanged ?? { roll: leaf.rollMade.roll?.id, revision };
    need(said.roll === rollId(poll) && said.revision === revision, "it is of another roll or revision");
    return leaf;
  });
}

/**
 * @param {Poll} poll
 * @param {Leaf} leaf
 */
function checkMaking({ network, spec }, { rollMade: { roll }, signed: [write] }) {
  const { makeRoll } = keptAction(write, write?.signer);
  authored(same("MakeRoll", makeRoll, roll) && wrote(network, write, write.signer, { makeRoll }), "its author did not sign the making of the roll");
  const { id, size, listDigest } = roll;
  const fresh = { id, size, listDigest, registrar: spec.registrar, breakdowns: spec.breakdowns, standing: true, beganEmpty: size === 0 };
  rule(same("VoterRoll", roll, fresh), "the roll was not made as the request has it");
}

/**
 * Checks that a change is what its payer and the registrar asked for, and is one that the roll allowed. Gives what they asked.
 * @param {Poll} poll
 * @param {Roll} roll
 * @param {Leaf} leaf
 */
function checkChange({ network, spec }, roll, { rollChanged: change, signed: [write] }) {
  const { revision, size, generations } = change;
  const { changeRoll } = keptAction(write, write?.signer);
  const done = { ...changeRoll, ...change, registrar: spec.registrar, follows: revision - 1n, size: changeRoll?.size && size };
  authored(same("ChangeRoll", changeRoll, done) && wrote(network, write, write.signer, { changeRoll }), `its author did not sign revision ${revision} of the roll`);
  authored(agreed(network, write, write.signer, { changeRoll }, spec.registrar), `the registrar did not agree to revision ${revision} of the roll`);
  rule(changeRoll.size ? size >= roll.size : size === roll.size, `revision ${revision} gives the roll the wrong size`);
  const rising = generations.every(({ serial, generation }, i) => serial > (generations[i - 1]?.serial ?? -1) && generation > roll.generationOf(serial));
  rule(generations.length <= 1000 && rising, `revision ${revision} of the roll has the wrong generations`);
  rule(!change.proxiesEndMs || !roll.hasEndedProxies(change.timeMs), `revision ${revision} of the roll revives proxies that had ended`);
  return changeRoll;
}

/**
 * @param {Poll} poll
 * @returns {Promise<RollHistory>}
 */
export async function provedRoll(poll) {
  const { record, spec } = poll;
  const { events } = await poll.proved();
  const ended = record.final.roll ?? { size: 0, revoked: 0, revision: 0n, vacant: 0 };
  const made = spec.roll ? await leafOf(poll, 0n) : undefined;
  logged(made || !spec.roll, "the making of the roll is missing");
  if (made) {
    checkMaking(poll, made);
    rule(made.index < events.requested.index, "the roll was made after the request");
  }
  const size = made?.rollMade.roll.size ?? (spec.rollBeginsEmpty ? 0 : spec.rollSize || spec.maxVoters);
  const roll = new Roll(size);
  /** @type {Change[]} */
  const changes = [];
  const vacant = new Set(); // from the request on
  const vacantAtClose = new Set();
  for (let revision = 1n; ; revision++) {
    const counts = revision <= ended.revision;
    if (revision === ended.revision + 1n) {
      rule(roll.size === ended.size && roll.raised === ended.revoked && ended.revision >= spec.rollRevision, "the record misstates how the roll ended");
      rule(ended.vacant === 0 || ended.vacant === vacant.size, "the record misstates how many had left the roll"); // editions before the fourth count none
    }
    const leaf = await leafOf(poll, revision);
    logged(leaf || !counts, `revision ${revision} of the roll is missing`);
    if (!leaf) return { size, changes, vacant, vacantAtClose };

    const { unlessVotedIn } = checkChange(poll, roll, leaf);
    const follows = leaf.index > ((changes.at(-1) ?? made)?.index ?? -1n);
    rule(follows && revision <= spec.rollRevision === leaf.index < events.requested.index, `revision ${revision} of the roll is out of place`);
    rule(counts ? leaf.index < (events.sealed ?? events.final).index : made, `revision ${revision} of the roll came after the poll`);
    rule(!record.sealed || counts === leaf.rollChanged.timeMs < poll.closesMs, `revision ${revision} of the roll is on the wrong side of the close`);
    roll.apply(leaf.rollChanged);
    for (const { serial, generation } of counts ? leaf.rollChanged.generations : []) {
      if (isVacant(generation)) vacantAtClose.add(serial);
      else vacantAtClose.delete(serial);
      if (isVacant(generation) && revision <= spec.rollRevision) vacant.add(serial);
      else vacant.delete(serial);
    }
    changes.push({ ...leaf, guarded: !made || unlessVotedIn.includes(record.id) });
  }
}

/** @param {Poll} poll */
export async function checkRoll(poll) {
  const { changes } = await poll.roll();
  checkVotersLeft(poll, changes);
  return `the registrar agreed to each of the roll's ${changes.length} changes`;
}
