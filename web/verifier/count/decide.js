// Who wins each question of a poll: docs/counting.md.
import { list } from "../bytes.js";
import { ruleOf } from "../crypto/questions.js";
import { enums } from "../log/schema.js";
import { lotOf, rising, runCount } from "./ties.js";
import { decimals, lowest, meek, scottish } from "./transferable.js";

/** @import { Message } from "../log/types.js" */
/** @import { Lot, Position, Verdict } from "./ties.js" */
/** @typedef {{text: string, winners?: string[], tied?: string[], carried?: boolean, quota?: number, stages?: string[][]}} Decision */

/** Fills seats by place. @type {(options: number, isAbove: (a: number, b: number) => boolean, seats: number, lot: Lot) => Verdict} */
function byPlace(options, isAbove, seats, lot) {
  const all = list(options, (i) => i);
  const places = all.map((b) => all.filter((a) => isAbove(a, b)).length);
  const last = rising(places)[seats - 1];
  const [sure, level] = [all.filter((i) => places[i] < last), all.filter((i) => places[i] === last)];
  if (!lot && sure.length + level.length > seats) return { winners: sure, tied: level };
  return { winners: rising([...sure, ...(lot?.(level) ?? level)].slice(0, seats)), tied: [] };
}

/** Fills seats by a partial order, one at a time. @type {typeof byPlace} */
function byOrder(options, isAbove, seats, lot) {
  const all = list(options, (i) => i);
  const mayWin = all.filter((b) => all.filter((a) => isAbove(a, b)).length < seats);
  const unseated = mayWin.filter((a) => all.filter((b) => isAbove(a, b)).length < options - seats);
  while (lot && unseated.length > 0 && mayWin.length - unseated.length < seats) {
    const [next] = lot(unseated.filter((b) => unseated.every((a) => !isAbove(a, b))));
    unseated.splice(unseated.indexOf(next), 1);
  }
  return { winners: mayWin.filter((option) => !unseated.includes(option)), tied: lot ? [] : unseated };
}

/** @type {(question: Message<"Question">, counts: bigint[], weight: bigint) => (a: number, b: number) => boolean} */
function schulze({ options, ties }, counts, weight) {
  const all = [...options.keys()];
  const above = all.map(() => all.map(() => 0n));
  all.flatMap((a) => all.filter((b) => (ties ? a !== b : a < b)).map((b) => [a, b])).forEach(([a, b], i) => {
    above[a][b] = counts[i];
    if (!ties) above[b][a] = weight - counts[i];
  });
  const path = all.map((a) => all.map((b) => (above[a][b] > above[b][a] ? above[a][b] : 0n)));
  for (const via of all) {
    for (const from of path) {
      for (const to of all) {
        const weakest = from[via] < path[via][to] ? from[via] : path[via][to];
        if (weakest > from[to]) from[to] = weakest;
      }
    }
  }
  return (a, b) => path[a][b] > path[b][a];
}

/** @type {(totals: bigint[], costs: bigint[], left: bigint, won?: number[]) => Position} */
function funding(totals, costs, left, won = []) {
  const funded = new Set(won);
  const undecided = [...costs.keys()].filter((option) => !funded.has(option) && costs[option] <= left);
  const best = lowest(undecided, (option) => -totals[option]);
  const allFit = best.reduce((sum, option) => sum + costs[option], 0n) <= left;
  const after = (/** @type {number} */ choice) => funding(totals, costs, left - costs[choice], [...won, choice]);
  return { won, undecided, choices: allFit ? best.slice(0, 1) : best, key: String(rising(won)), after };
}

/** @type {(question: Message<"Question">, rankings: number[][], lot: Lot) => Verdict & {quota: number, stages: string[][]}} */
function transfer(question, rankings, lot) {
  const rule = enums.Rule[question.rule] === "MEEK" ? "meek" : "scottish";
  const election = { options: question.options.length, seats: question.seats || 1, rankings: rankings.filter((ranking) => ranking.length > 0) };
  const { path, ...verdict } = runCount({ scottish, meek }[rule](election), lot);
  const stages = path.flatMap(({ stage }) => stage ?? []);
  const one = 10n ** BigInt(decimals[rule]);
  const written = (/** @type {bigint} */ units) => `${units / one}.${String(one + (units % one)).slice(1)}`;
  return { ...verdict, quota: Number(written(stages[stages.length - 1].quota)), stages: stages.map(({ totals }) => totals.map(written)) };
}

/**
 * @param {Message<"Question">} question
 * @param {{counts: bigint[], rankings: number[][], weight: bigint}} votes with this question's counters
 * @param {Lot} lot
 * @param {number} [edition] whose rules count the poll
 * @returns {Partial<Verdict> & Pick<Decision, "carried" | "quota" | "stages">}
 */
export function decide(question, { counts, rankings, weight }, lot, edition = 0) {
  const { options, seats, funds, costs, majority, base } = question;
  const kind = enums.Kind[question.kind];
  if (kind === "STV") return transfer(question, rankings, lot);
  if (kind === "MOTION") {
    const [[yes, against], p, q] = [counts, BigInt(majority?.numerator ?? 1), BigInt(majority?.denominator ?? 2)];
    const no = base ? (base.weight > weight ? base.weight : weight) - yes : against;
    return { carried: 2n * p === q ? yes > no : yes > 0n && yes * q >= (yes + no) * p };
  }
  if (funds) {
    const { winners, tied } = runCount(funding(counts, costs, funds), lot);
    return { winners, tied };
  }
  if (kind === "RANKING") return (edition >= 4 ? byOrder : byPlace)(options.length, schulze(question, counts, weight), seats || 1, lot);
  return seats || kind === "BORDA" ? byPlace(options.length, (a, b) => counts[a] > counts[b], seats || 1, lot) : {};
}

/**
 * "Polls" in docs/counting.md.
 * @param {import("../audit/poll.js").Poll} poll
 * @param {{questions: object[]}} job
 * @param {{counts: bigint[], rankings: number[][]}} tallied
 * @returns {Decision[]}
 */
export function decideAll({ spec, record, turnout: { weight } }, job, { counts, rankings }) {
  const lot = spec.tiesByLot ? lotOf(record.drawn.beacon.signature) : undefined;
  const [rest, stands] = [[...counts], weight >= spec.quorum];
  return spec.questions.map((question, i) => {
    if (spec.paper) return { text: question.text };
    const own = rest.splice(0, ruleOf([job.questions[i]], spec.version ? 3 : 2).counters.length);
    const { winners, tied = [], carried, ...rounds } = decide(question, { counts: own, rankings, weight }, lot, record.sealed.countEdition);
    const named = (/** @type {number[]} */ options) => (stands ? options.map((option) => question.options[option]) : []);
    return { text: question.text, ...(winners && { winners: named(winners), tied: named(tied) }), ...(carried !== undefined && { carried: carried && stands }), ...rounds };
  });
}
