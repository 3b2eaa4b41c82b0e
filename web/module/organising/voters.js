// What the voters of any roll have in common: their links, their groups, and the check of their weights.

import { unitsOf } from "../numbers.js";

/** @import { Terms } from "../organiser.js" */

/**
 * The links name every gateway between them, and so do the second links of any one gateway's voters.
 * @type {(sites: string[], voter: {poll: number, serial: number}, pass: string) => {link: string, secondLink?: string}}
 */
export function linksOf(sites, { poll, serial }, pass) {
  const [n, first] = [sites.length, poll + serial];
  const linkAt = (/** @type {number} */ i) => `${sites[i % n]}/vote#${pass}`;
  return { link: linkAt(first), secondLink: n > 1 ? linkAt(first + 1 + (Math.floor(serial / n) % (n - 1))) : undefined };
}

/**
 * A pass's cell has a digit for each breakdown, the first lowest.
 * @type {(lists: string[][], group?: string | string[]) => number}
 */
export function cellOf(lists, group) {
  const names = [group ?? []].flat();
  if (names.length !== lists.length || lists.some((groups, i) => !groups.includes(names[i]))) throw new RangeError(`the poll's groups are ${JSON.stringify(lists.length === 1 ? lists[0] : lists)}`);
  return lists.reduceRight((cell, groups, i) => cell * groups.length + groups.indexOf(names[i]), 0);
}

/** @param {Terms} voter */
export const crowdOf = ({ weight = 1, group = "" }) => JSON.stringify([weight, group].flat());

/** Counts the voters whose ballots look alike in public. @param {Terms[]} voters */
export function crowdsOf(voters) {
  /** @type {Map<string, number>} */
  const sizes = new Map();
  for (const crowd of voters.map(crowdOf)) sizes.set(crowd, (sizes.get(crowd) ?? 0) + 1);
  return { sizes, isWeighted: new Set(voters.map(({ weight = 1 }) => weight)).size > 1 };
}

/** @type {(voters: Terms[], decimals?: number) => import("./room.js").Size} */
export const sizeOf = (voters, decimals = 0) => ({ voters: voters.length, weight: voters.reduce((sum, { weight = 1 }) => sum + unitsOf(weight, decimals), 0) });

/** @param {Terms[]} voters */
export const hasWeights = (voters) => voters.some(({ weight = 1 }) => weight !== 1);

const unequal = "weights are public, and these are unequal, so the totals may show how anybody voted; make them equal, or set votesMayShow";

/** Does for an added voter what a request did for the first. @type {(voter: Terms, listed?: {crowds: ReturnType<typeof crowdsOf>, votesMayShow?: boolean}) => void} */
export function checkNewcomer(voter, listed) {
  if (!listed?.crowds.sizes.has(crowdOf(voter))) throw new RangeError("weights are public, and unequal ones may show a vote: for a new voter or a new weight, give withVoters the whole roll, with them on it");
  if (listed.crowds.isWeighted && listed.votesMayShow !== true) throw new RangeError(`${unequal} in withVoters' options`);
}

/** Refuses unequal weights, however many hold each: only those who vote hide each other. @param {Terms[]} voters */
export function checkCrowds(voters) {
  if (crowdsOf(voters).isWeighted) throw new RangeError(unequal);
}
