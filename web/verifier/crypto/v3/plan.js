// Which sums are decrypted: docs/disclosure.md.
import { hex, list, need } from "../../bytes.js";
import { chain3 } from "../chain.js";

/**
 * @typedef {object} Policy
 * @property {number[]} breakdowns the number of groups in each of the roll's breakdowns
 * @property {number[]} uses
 * @property {number} groupMinimum
 * @property {number} cellMinimum
 * @property {boolean} ranked
 */

/** @typedef {{groups: number[], ballots: number}} Entry some ballots, and their group in each breakdown of a table */

/** @param {number[]} numbers */
const product = (numbers) => numbers.reduce((a, b) => a * b, 1);
/** @param {number[]} numbers */
const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);

/** @param {Policy} policy */
export function checkPolicy({ breakdowns, uses, groupMinimum: f, cellMinimum: c, ranked }) {
  need(breakdowns.length <= 8 && !breakdowns.includes(0) && sum(breakdowns) <= 64, "the roll has too many breakdowns or groups, or an empty breakdown");
  need(new Set(uses).size === uses.length && uses.every((use) => use < breakdowns.length), "the poll uses a breakdown twice, or one that its roll lacks");
  need(uses.length === 0 ? f === 0 && c === 0 : f >= 2 && c >= 1 && c <= f && !ranked, "the poll's minimums or questions do not fit its breakdowns");
  need(product(uses.map((use) => breakdowns[use])) <= 65536, "the poll's breakdowns make too many cells");
}

/** @param {{breakdowns: number[]}} policy */
export const cellCount = ({ breakdowns }) => product(breakdowns);

/**
 * Lists the poll's groups: those of the breakdowns that it uses, end to end. Below, a group is a place in this list.
 * @param {Policy} policy
 */
export const groupsOf = ({ breakdowns, uses }) => uses.flatMap((breakdown) => list(breakdowns[breakdown], (index) => ({ breakdown, index })));

/**
 * Gives a cell's group in each breakdown that the poll uses.
 * @param {Policy} policy
 * @param {number} cell
 */
export function groupsOfCell({ breakdowns, uses }, cell) {
  const sizes = uses.map((use) => breakdowns[use]);
  return uses.map((use, i) => sum(sizes.slice(0, i)) + (Math.floor(cell / product(breakdowns.slice(0, use))) % sizes[i]));
}

/**
 * @param {Policy} policy
 * @param {Map<number, number>} cells the number of ballots in each cell
 * @returns {{released: number[], withheld: number[], precincts: number[], digest: Uint8Array}} with the size of each precinct
 */
export function planOf(policy, cells) {
  const entries = [...cells].filter(([, ballots]) => ballots > 0).map(([cell, ballots]) => ({ groups: groupsOfCell(policy, cell), ballots }));
  const everyone = sum([...cells.values()]);
  const groups = groupsOf(policy).map((group, number) => {
    return { ...group, number, ballots: sum(entries.filter((entry) => entry.groups.includes(number)).map((entry) => entry.ballots)) };
  });

  const pooled = new Set(groups.filter((group) => group.ballots === 0 || everyone < policy.groupMinimum).map((group) => group.number));
  policy.uses.forEach((use, i) => {
    for (const { number } of groups.filter((group) => group.breakdown === use).sort((a, b) => a.ballots - b.ballots)) {
      if (isSafe(policy, tableOf(entries, i + 1, pooled), i + 1)) break;
      pooled.add(number);
    }
  });

  const released = groups.filter((group) => !pooled.has(group.number));
  const precincts = policy.ranked ? precinctSizes(everyone) : [];
  const sums = [[0, everyone], ...released.map(({ breakdown, index, ballots }) => [1, breakdown, index, ballots]), ...precincts.map((ballots) => [2, ballots])];
  const { digest } = chain3("plan", sums.length, ...sums.flat());
  return { released: released.map((group) => group.number), withheld: [...pooled].sort((a, b) => a - b), precincts, digest };
}

/**
 * Sorts the ballots by the first few breakdowns, with each pool as the group -1.
 * @param {Entry[]} entries
 * @param {number} depth
 * @param {Set<number>} pooled
 * @returns {Entry[]}
 */
function tableOf(entries, depth, pooled) {
  const table = new Map();
  for (const entry of entries) {
    const groups = entry.groups.slice(0, depth).map((group) => (pooled.has(group) ? -1 : group));
    table.set(String(groups), { groups, ballots: entry.ballots + (table.get(String(groups))?.ballots ?? 0) });
  }
  return [...table.values()];
}

/**
 * @param {Policy} policy
 * @param {Entry[]} table which has no empty entry
 * @param {number} depth
 */
function isSafe({ groupMinimum, cellMinimum }, table, depth) {
  if (table.some((entry) => entry.ballots < cellMinimum)) return false;
  const ballots = new Map(table.map((entry) => [String(entry.groups), entry.ballots]));
  for (let i = 0; i < depth; i++) {
    const groups = [...new Set(table.map((entry) => entry.groups[i]))];
    const reached = new Set(groups.slice(0, 1));
    for (const from of reached) {
      const own = table.filter((entry) => entry.groups[i] === from);
      for (const to of groups.filter((group) => !reached.has(group))) {
        const pairs = sum(own.map((entry) => Math.min(entry.ballots, ballots.get(String(entry.groups.with(i, to))) ?? 0)));
        if (pairs >= groupMinimum) reached.add(to);
      }
    }
    if (reached.size < groups.length) return false;
  }
  return true;
}

/** @param {number} ballots */
const precinctCount = (ballots) => Math.max(1, Math.floor(ballots / 100));

/** @type {(ballots: number) => number[]} */
export function precinctSizes(ballots) {
  const P = precinctCount(ballots);
  return list(P, (i) => Math.floor(ballots / P) + Number(i < ballots % P));
}

/**
 * Gives the precinct of each counted voter number.
 * @param {Uint8Array} rowsDigest
 * @param {number[]} serials
 */
export function precinctsOf(rowsDigest, serials) {
  const voters = serials.map((serial) => ({ serial, key: hex(chain3("precinct", rowsDigest, serial).digest) }));
  voters.sort((a, b) => (a.key < b.key ? -1 : 1));
  return new Map(voters.map(({ serial }, place) => [serial, place % precinctCount(serials.length)]));
}
