// Predicts which groups will be withheld, by "Withholding" in docs/disclosure.md. Its draws are those of internal/net/client/organising/forecast.go.

import { sum } from "../crypto/question.js";
import { cellOf } from "./voters.js";

/** @import { Forecast, Plan } from "../organiser.js" */
/** @typedef {{groups: number[], ballots: number}} Cell one that has ballots */

const percents = [100, 50, 25, 10];
const draws = 5;

/** Adds up the cells that agree in their first so many breakdowns, once some groups of the last are pooled. @type {(cells: Cell[], last: number, pool: number[], length: number) => Cell[]} */
function pooled(cells, last, pool, length) {
  /** @type {Map<string, Cell>} */
  const sums = new Map();
  for (const cell of cells) {
    const groups = cell.groups.slice(0, length).map((group, b) => (b === last && pool.includes(group) ? pool[0] : group));
    sums.set(`${groups}`, { groups, ballots: cell.ballots + (sums.get(`${groups}`)?.ballots ?? 0) });
  }
  return [...sums.values()];
}

/** Whether bridges of so many pairs of ballots join all the occupied groups of a breakdown. @type {(cells: Cell[], b: number, least: number) => boolean} */
function isConnected(cells, b, least) {
  /** @type {Map<number, Map<string, number>>} */
  const lines = new Map();
  for (const { groups, ballots } of cells) lines.set(groups[b], (lines.get(groups[b]) ?? new Map()).set(`${groups.filter((_, other) => other !== b)}`, ballots));
  const [first, ...rest] = lines.values();
  const reached = new Set(first ? [first] : []);
  for (const one of reached) {
    for (const other of rest) if (!reached.has(other) && sum([...one].map(([line, ballots]) => Math.min(ballots, other.get(line) ?? 0))) >= least) reached.add(other);
  }
  return reached.size === lines.size;
}

/** Returns the withheld groups of each breakdown. @type {(cells: Cell[], shape: number[], groupMinimum: number, cellMin: number) => number[][]} */
function withheldOf(cells, shape, groupMinimum, cellMin) {
  const everyone = sum(cells.map(({ ballots }) => ballots));
  return shape.map((count, b) => {
    const sizes = Array(count).fill(0);
    for (const { groups, ballots } of cells) sizes[groups[b]] += ballots;
    const order = [...sizes.keys()].sort((g, h) => sizes[g] - sizes[h]);
    const isSafe = (/** @type {Cell[]} */ table) => table.every(({ ballots }) => ballots >= cellMin) && shape.slice(0, b + 1).every((_, other) => isConnected(table, other, groupMinimum));
    let [low, high] = [everyone >= groupMinimum ? 0 : count, count];
    while (low < high) {
      const middle = (low + high) >> 1;
      [low, high] = isSafe(pooled(cells, b, order.slice(0, middle), b + 1)) ? [low, middle] : [middle + 1, high];
    }
    cells = pooled(cells, b, order.slice(0, low), shape.length);
    return order.slice(0, low).concat(order.filter((group) => sizes[group] === 0));
  });
}

/** @type {(plan: Pick<Plan, "voters" | "groups" | "breakdowns" | "groupMinimum" | "cellMin">) => Forecast[]} */
export function predictWithheld({ voters, groups: only = [], breakdowns = only.length > 0 ? [{ name: "", groups: only }] : [], groupMinimum = 20, cellMin = Math.min(5, groupMinimum) }) {
  if (!voters) throw new TypeError("a forecast needs the whole roll, as voters");
  if (breakdowns.length === 0) return [];
  const lists = breakdowns.map(({ groups }) => groups);
  /** @type {Map<number, Cell>} */
  const byNumber = new Map();
  for (const { group } of voters) {
    const number = cellOf(lists, group);
    byNumber.set(number, { groups: [group ?? []].flat().map((name, b) => lists[b].indexOf(name)), ballots: 1 + (byNumber.get(number)?.ballots ?? 0) });
  }
  const roll = [...byNumber].sort(([a], [b]) => a - b).map(([, cell]) => cell);
  let random = 1;
  const next = () => {
    random ^= random << 13;
    random ^= random >>> 17;
    return (random ^= random << 5) >>> 0;
  };
  return percents.map((percent) => {
    const outcomes = Array.from({ length: percent === 100 ? 1 : draws }, () => {
      const voted = roll.map(({ groups, ballots }) => ({ groups, ballots: sum(Array.from({ length: ballots }, () => Number(next() % 100 < percent))) }));
      return withheldOf(voted.filter(({ ballots }) => ballots > 0), lists.map(({ length }) => length), groupMinimum, cellMin);
    });
    const withheld = breakdowns.flatMap(({ name, groups }, b) => groups.flatMap((group, g) => {
      const size = sum(roll.map((cell) => (cell.groups[b] === g ? cell.ballots : 0)));
      const isLost = size > 0 && 2 * outcomes.filter((lost) => lost[b].includes(g)).length >= outcomes.length;
      return isLost ? { ...(breakdowns.length > 1 && { breakdown: name }), group, voters: size } : [];
    }));
    return { percent, withheld };
  });
}
