// Takes a poll's rows again, as docs/archives.md says, and compares what that gives with the record.
import { bigEndian, equal, join } from "../../bytes.js";
import { cellCount, groupsOfCell, planOf } from "../../crypto/v3/plan.js";
import { treeRoot } from "../../log/log.js";
import { sha256 } from "../../vendor/noble.js";
import { requiring } from "../report.js";
import { enoughBallots } from "../rules.js";
import { allOfContestVoted, inElectorate } from "./contest.js";
import { closeRange } from "./request.js";
import { Roll } from "./roll.js";
import { rowBytes } from "./rows.js";

/** @import { Message } from "../../log/types.js" */
/** @import { Poll } from "../poll.js" */
/** @import { Row } from "./rows.js" */

const rule = requiring("broken rule");
const notAdded = requiring("ballot added");
const sealing = requiring("wrong seal");

/** Each step of a Count that can be made is made, even if it breaks a rule, so that one fault does not show as many. */
export class Count {
  /** @type {Map<number, Row[]>} each voter number's rows */
  voters = new Map();
  /** @type {number[]} the voter numbers of ballots that could not be had */
  unavailable = [];
  /** @type {number[]} those who signed for ballots that were not confirmed */
  keepers = [];
  /** @type {Map<number, number>} the number of voters in each cell */
  #cells = new Map();
  /** @type {Uint8Array | undefined} */
  #rowsDigest;
  #poll;
  #job;
  #roll;
  #revision = 0n;

  /**
   * @param {Poll} poll
   * @param {import("../../crypto/v3/job.js").Job} job
   * @param {number} rollSize before any change
   */
  constructor(poll, job, rollSize) {
    this.#poll = poll;
    this.#job = job;
    this.#roll = new Roll(rollSize);
    this.turnout = { ballots: 0, weight: 0n, batches: 0, afterClose: 0, groups: poll.groups.map(() => 0), groupWeights: poll.groups.map(() => 0n) };
  }

  /**
   * Gives the count of a carried poll's rows, which goes on from that of its batches.
   * @param {Poll} poll
   * @param {{turnout: any, counted: Map<number, Uint8Array>, unavailable: number[]}} frozen
   */
  static after(poll, frozen) {
    const groups = poll.groups.length;
    const job = { breakdowns: groups > 0 ? [groups] : [], uses: groups > 0 ? [0] : [] };
    const count = new Count(poll, /** @type {any} */ (job), 0);
    count.turnout = structuredClone(frozen.turnout);
    count.unavailable = frozen.unavailable;
    for (const serial of frozen.counted.keys()) count.voters.set(serial, [/** @type {Row} */ ({ serial, turn: 0 })]);
    return count;
  }

  /**
   * @param {Row} row
   * @param {bigint} timeMs that of its leaf
   */
  take(row, timeMs) {
    const { spec } = this.#poll;
    const { serial, turn, cell } = row;
    this.#rowsDigest = sha256(join([this.#rowsDigest ?? new Uint8Array(32), rowBytes(row)]));
    notAdded(cell < cellCount(this.#job), `voter number ${serial} is in no cell of the roll`);
    const earlier = this.voters.get(serial) ?? [];
    this.voters.set(serial, [...earlier, row]);
    if (turn === 0) this.#addVoter(row, timeMs);

    notAdded(turn === earlier.length && turn <= spec.changes, `voter number ${serial} had no turn ${turn} to take`);
    notAdded(serial < Math.max(spec.maxVoters, this.#roll.size), `voter number ${serial} is not on the roll`);
    notAdded(inElectorate(spec, cell), `voter number ${serial} is not in the contest's electorate`);
    const mayBeOld = turn > 0 && this.#poll.edition < 5;
    notAdded(mayBeOld || row.generation >= this.#roll.generationOf(serial), `voter number ${serial} voted with a pass that had been replaced`);
    notAdded(mayBeOld || !this.#roll.hasLapsed(row.generation, this.#poll.closesMs, timeMs), `voter number ${serial} voted by a proxy that had ended`);
    if (turn > 0) return;
    rule(this.turnout.ballots <= spec.maxVoters && this.turnout.weight <= spec.maxWeight, `voter number ${serial} took the poll beyond its cap`);
  }

  /**
   * @param {Row} row
   * @param {bigint} timeMs
   */
  #addVoter(row, timeMs) {
    const { turnout } = this;
    const weight = this.#job.unweighted ? 1n : row.weight;
    turnout.ballots++;
    turnout.weight += weight;
    if (timeMs >= this.#poll.closesMs) turnout.afterClose++;
    for (const group of groupsOfCell(this.#job, row.cell)) {
      turnout.groups[group]++;
      turnout.groupWeights[group] += weight;
    }
    this.#cells.set(row.cell, (this.#cells.get(row.cell) ?? 0) + 1);
  }

  /** @param {import("./roll.js").Change} change */
  changeRoll({ rollChanged: { revision, size, generations, proxiesEndMs }, guarded }) {
    // A change after the close keeps passes out, but admits nobody.
    const counts = revision <= this.#poll.record.final.roll?.revision;
    this.#roll.apply({ generations, proxiesEndMs, size: counts ? size : this.#roll.size });
    if (counts) this.#revision = revision;
    rule(!guarded || generations.every(({ serial }) => !this.voters.has(serial)), `revision ${revision} of the roll replaced a pass that had voted`);
  }

  /** @param {Message<"Moved">} move */
  checkMove({ number, timeMs, closesMs }) {
    const { spec, record } = this.#poll;
    const before = (record.moves[number - 2] ?? spec).closesMs;
    rule(closesMs >= before || enoughBallots({ spec, turnout: this.turnout }), `move ${number} brought the close forward before there were enough ballots`);
    const earliest = this.#poll.edition >= 5 && !spec.earliestCloseMs ? before : closeRange(spec).earliest;
    rule(closesMs >= earliest || this.#everybodyVoted(timeMs), `move ${number} ended the poll early, before everybody had voted`);
  }

  /** @param {bigint} timeMs */
  #everybodyVoted(timeMs) {
    if (this.#poll.spec.electorate) return this.#job.changes === 0 && allOfContestVoted(this.#poll, { timeMs, revision: this.#revision, ballots: this.turnout.ballots });
    const { size, beganEmpty } = this.#roll;
    return this.#job.changes === 0 && !beganEmpty && [...this.voters.keys()].filter((serial) => serial < size).length === size;
  }

  get hasLoggedRows() {
    return equal(this.#rowsDigest ?? [], this.#poll.turnout.rowsDigest);
  }

  plan() {
    return planOf(this.#job, this.#cells);
  }

  compareSeal() {
    const { sealed } = this.#poll.record;
    sealing(this.hasLoggedRows, "the record has the digest of other rows");
    if (!sealed) return;
    sealing(equal(turnsRoot([...this.voters.values()].flat()), sealed.turnsRoot), "the seal misstates who voted");
    const spareIsLeft = this.voters.size < Math.max(this.#poll.spec.maxVoters, this.#roll.size);
    sealing(sealed.troubles.length === 0 || !this.#everybodyVoted(sealed.timeMs) || spareIsLeft, "the seal warns of voters shut out, though everybody voted");
  }

  comparePlan() {
    const { sealed } = this.#poll.record;
    if (!sealed || !enoughBallots(this.#poll) || !this.#poll.spec.version) return;
    const { digest, withheld } = this.plan();
    sealing(equal(digest, sealed.planDigest) && equal(withheld, sealed.withheld), "the seal's plan is not the one that the rows give");
  }
}

/**
 * "Turns" in docs/formats-3.md.
 * @param {Row[]} rows
 */
function turnsRoot(rows) {
  const pages = new Map([[0, new Uint8Array(128)]]);
  for (const { serial, turn } of rows) {
    const number = 2 ** 32 * turn + Math.floor(serial / 1024);
    const page = pages.get(number) ?? new Uint8Array(128);
    page[(serial % 1024) >> 3] |= 1 << serial % 8;
    pages.set(number, page);
  }
  const sorted = [...pages].sort(([a], [b]) => a - b);
  return treeRoot(sorted.map(([number, page], i) => join([bigEndian(number), bigEndian(sorted[i + 1]?.[0] ?? -1), page])));
}
