// Says what a question decides, by docs/counting.md, and as "quorumglass results --json" words it.

import { exactly, parseShare, withDecimals } from "../numbers.js";
import { schulzeOrder } from "../outcome.js";
import { meek } from "./meek.js";
import { scottish } from "./scottish.js";
import { byLot, changed, countOut, lost, open, won } from "./ties.js";

/** @import { Question, QuestionResult } from "../quorumglass.js" */
/** @import { Counting, Decision, Lot, Position } from "./ties.js" */

/** @type {(costs: bigint[], projects: number[]) => bigint} */
const costOf = (costs, projects) => projects.reduce((sum, project) => sum + costs[project], 0n);

/** Groups the options by falling score. @param {number[]} scores */
function tiersOf(scores) {
  return [...new Set(scores)].sort((a, b) => b - a).map((score) => [...scores.keys()].filter((option) => scores[option] === score));
}

/** @type {(scores: number[], seats: number, lot: Lot) => Decision} */
function fillSeats(scores, seats, lot) {
  const winners = [];
  for (const level of tiersOf(scores)) {
    const left = seats - winners.length;
    if (left === 0) break;
    if (level.length > left) return lot ? { winners: [...winners, ...byLot(lot, level).slice(0, left)], tied: [], byLot: true } : { winners, tied: level };
    winners.push(...level);
  }
  return { winners, tied: [] };
}

/** Of two options with different places, neither need be above the other. @type {(beats: number[][], places: number[], seats: number, lot: Lot) => Decision} */
function schulzeSeats(beats, places, seats, lot) {
  const [all, isAbove] = [[...places.keys()], schulzeOrder(beats)];
  const winners = all.filter((a) => all.filter((b) => !isAbove(a, b)).length <= seats);
  const tied = all.filter((a) => places[a] <= seats && !winners.includes(a));
  const waiting = lot ? byLot(lot, tied) : [];
  while (waiting.length > 0 && winners.length < seats) winners.push(...waiting.splice(waiting.findIndex((b) => !waiting.some((a) => isAbove(a, b))), 1));
  return { winners: winners.sort((a, b) => places[a] - places[b]), tied: lot ? [] : tied, byLot: lot && tied.length > 0 };
}

/** @type {(totals: number[], costs: bigint[], funds: bigint, counting: Counting) => Promise<Decision>} */
async function fund(totals, costs, funds, counting) {
  const tiers = tiersOf(totals);
  /** Funds projects up to the next tie that leaves one out. It writes to the fates. @type {(fates: number[], left: bigint) => Position<any>} */
  const settled = (fates, left) => {
    /** @type {number[]} */
    let moves = [];
    for (let i = 0; i < tiers.length && moves.length === 0; i++) {
      const rivals = tiers[i].filter((project) => fates[project] === open && costs[project] <= left);
      const cost = costOf(costs, rivals);
      if (cost > left) {
        moves = rivals;
      } else {
        for (const project of rivals) fates[project] = won;
        left -= cost;
      }
    }
    fates = fates.map((fate, project) => (fate === open && costs[project] > left ? lost : fate));
    return { fates, moves, isLoss: false, isAnyOrderAlike: false, key: fates.join(""), after: (project) => settled(changed(fates, project, won), left - costs[project]) };
  };
  const { path, ...decision } = await countOut(settled(totals.map(() => open), funds), counting);
  decision.winners.sort((a, b) => totals[b] - totals[a]);
  return decision;
}

/**
 * Counts a transferable vote.
 * @param {Question} question
 * @param {number[][]} rankings
 * @param {Counting & {stands: boolean}} poll
 */
async function transfer({ options, seats = 1, rule }, rankings, { stands, ...counting }) {
  const valid = rankings.filter((ranking) => ranking.length > 0);
  const alike = new Map(valid.map((ranking) => [String(ranking), { ranking, weight: 0 }]));
  for (const ranking of valid) /** @type {{weight: number}} */ (alike.get(String(ranking))).weight++;
  const { start, decimals } = rule === "meek" ? meek : scottish;
  const { path, ...decision } = await countOut(start({ options: options.length, seats, ballots: [...alike.values()], valid: valid.length }), counting);
  const stages = path.map(({ stage }) => stage);
  /** @param {import("./round.js").Stage} stage */
  const inWords = ({ step, option = 0, elected }) => {
    const did = { first: "first preferences", surplus: `the surplus of ${options[option]}`, surpluses: "the surpluses", exclusion: `${options[option]} is excluded` }[step];
    return stands && elected.length > 0 ? `${did}. Elected: ${elected.map((winner) => options[winner]).join("; ")}` : did;
  };
  const rounds = {
    quota: Number(withDecimals(stages[stages.length - 1].quota, decimals)),
    stages: stages.map(({ totals }) => totals.map((total) => withDecimals(total, decimals))),
    moves: stages.map(inWords),
  };
  return { decision, rounds };
}

/** @type {(totals: number[], question: Question) => boolean} */
function isCarried([ayes, against, abstentions], { majority = "1/2", base }) {
  const noes = base ? Math.max(base.weight - ayes, against + abstentions) : against;
  const { numerator, denominator } = parseShare(majority);
  return 2 * numerator === denominator ? ayes > noes : ayes > 0 && BigInt(ayes) * BigInt(denominator) >= BigInt(ayes + noes) * BigInt(numerator);
}

/** @type {(question: Question, votes: {totals: number[], places?: number[], beats?: number[][]}, poll: Counting & {edition?: number}) => Promise<Decision | undefined>} */
async function decideByTotals({ seats, funds, costs = [] }, { totals, places, beats }, { lot, signal, edition = 0 }) {
  if (funds) return fund(totals, costs.map(BigInt), BigInt(funds), { lot, signal });
  if (places && beats && edition >= 4) return schulzeSeats(beats, places, seats ?? 1, lot);
  if (places) return fillSeats(places.map((place) => -place), seats ?? 1, lot);
  return seats ? fillSeats(totals, seats, lot) : undefined;
}

/**
 * @param {Question} question
 * @param {{totals: number[], places?: number[], beats?: number[][], rankings: number[][]}} votes everyone's, in units of weight
 * @param {Counting & {stands: boolean, edition?: number}} poll which stands if it met its quorum
 * @returns {Promise<Partial<QuestionResult>>}
 */
export async function decide(question, votes, poll) {
  const { kind, options, majority, seats, funds, rule, costs = [] } = question;
  if (kind === "motion") return { carried: poll.stands && isCarried(votes.totals, question), ...(majority && { majority }) };
  const { decision, rounds } = kind === "stv" ? await transfer(question, votes.rankings, poll) : { decision: await decideByTotals(question, votes, poll), rounds: {} };
  if (!decision) return {};
  /** @type {Decision} */
  const { winners, tied, byLot, tooManyTies } = poll.stands ? decision : { winners: [], tied: [] };
  const spent = funds && exactly(costOf(costs.map(BigInt), winners));
  const ifAny = { tied: tied.length > 0 && tied.map((option) => options[option]), by_lot: byLot, too_many_ties: tooManyTies, seats, funds, spent, rule };
  return { winners: winners.map((option) => options[option]), ...Object.fromEntries(Object.entries(ifAny).filter(([, value]) => value)), ...rounds };
}
