// Reads the API's JSON, in which zeros are left out and 64-bit numbers are strings.

import { exactly } from "./numbers.js";

/** Turns "STAGE_KEYGEN" into "KeyGen", and "FAILURE_TOO_FEW_BALLOTS" into "TooFewBallots". A short name stays as it is. */
export function nameOf(constant) {
  if (!constant.includes("_")) return constant;
  const words = constant.replace("KEYGEN", "KEY_GEN").split("_").slice(1);
  return words.map((word) => word[0] + word.slice(1).toLowerCase()).join("");
}

export function questionsOf(spec) {
  return (spec.questions ?? []).map((question) => {
    const { text = "", description = "", options = [], min = 0, max = 0, labels = [], optional = false, variance = false, ties = false } = question;
    const kind = question.kind ? nameOf(question.kind).toLowerCase() : "pick";
    return { kind, text, description, options, min, max, labels, optional, variance, ties, ...newerFieldsOf(question), ...decidersOf(kind, question) };
  });
}

/** A question has version 3's fields only if it uses them. */
function newerFieldsOf({ points, costs, maxCost, categories }) {
  const category = ({ name = "", options, min = 0, max = 0, maxCost = 0 }) => ({ name, options, min, max, maxCost: Number(maxCost) });
  return { ...(points && { points }), ...(costs && { costs: costs.map(exactly) }), ...(maxCost && { maxCost: Number(maxCost) }), ...(categories && { categories: categories.map(category) }) };
}

/** The fields that say who wins, as an organiser writes them. */
function decidersOf(kind, { seats, funds, majority, base, rule }) {
  return {
    ...(seats && { seats }),
    ...(funds && { funds: exactly(funds) }),
    ...(majority && { majority: `${majority.numerator}/${majority.denominator}`.replace(/\/100$/, "%") }),
    ...(base && { base: { of: nameOf(base.of).toLowerCase(), weight: Number(base.weight) } }),
    ...(kind === "stv" && { rule: rule ? nameOf(rule).toLowerCase() : "scottish" }),
  };
}

export function detailsOf({ options = [] }) {
  return options.map(({ question = 0, option = 0, description = "", link = "" }) => ({ question, option, description, link }));
}

/** Whether a poll's ballots go to boxes, as all do from edition 3 on. */
export function isBoxed({ requested, carried }) {
  return Boolean(requested.spec.version || carried);
}

/** A poll's close, as its moves have left it. */
export function closesMsOf({ requested, moves }) {
  return Number((moves?.at(-1) ?? requested.spec).closesMs);
}

/** Each move of a poll's close: when it was made, and the close before and after. */
export function movesOf({ requested, moves = [] }) {
  return moves.map(({ timeMs, closesMs }, i) => ({ atMs: Number(timeMs), fromMs: Number((moves[i - 1] ?? requested.spec).closesMs), toMs: Number(closesMs) }));
}

/** The groups by which a poll gives results, in the order of its turnout and counts. */
export function groupNamesOf({ groups = [], breakdowns, usedBreakdowns = [] }) {
  return [...groups, ...usedBreakdowns.flatMap((used) => breakdowns[used].groups)];
}

/** Those of them that have the voters of a cell. Its lowest digit is for the first breakdown. */
export function groupsOfCell({ groups, breakdowns, usedBreakdowns = [] }, cell) {
  return groups ? [groups[cell]] : usedBreakdowns.map((used) => breakdowns[used].groups[groupIn(breakdowns, used, cell)]);
}

function groupIn(breakdowns, which, cell) {
  const place = breakdowns.slice(0, which).reduce((product, before) => product * before.groups.length, 1);
  return Math.floor(cell / place) % breakdowns[which].groups.length;
}

/** Whether the passes of a cell meet a contest's limits. With none, all do. */
export function meetsLimits(limits, breakdowns, cell) {
  return (limits ?? []).every(({ breakdown = 0, groups }) => groups.includes(groupIn(breakdowns, breakdown, cell)));
}

/** All of a JobSpec that a voter is shown. */
export function describe(spec) {
  const { title = "", description = "", organiser = "", contact = "", shuffle = false, changes = 0, committee, threshold } = spec;
  const [opensMs, closesMs] = [spec.opensMs, spec.closesMs].map((ms) => Number(ms ?? 0));
  const isWeighted = !spec.unweighted && Number(spec.maxWeight) > Number(spec.maxVoters);
  const [earliestCloseMs, latestCloseMs] = [spec.earliestCloseMs, spec.latestCloseMs].map((ms) => Number(ms ?? closesMs));
  const more = { earliestCloseMs, latestCloseMs, hasDetails: Boolean(spec.detailsHash), hasLock: Boolean(spec.lockKey), ...(spec.paper && { takesPaper: true }), groupMinimum: spec.groupMinimum ?? 0, cellMin: spec.cellMinimum ?? 0 };
  return { title, description, organiser, contact, questions: questionsOf(spec), shuffle, groups: groupNamesOf(spec), opensMs, closesMs, committee, threshold, isWeighted, changes, ...more };
}

/** How many voters the roll has, or a contest's part of it, which turnout is a part of. Spare voter numbers, and those of members who had left, are not among them. */
export function rollSizeOf(job) {
  const { roll, rollBeginsEmpty, rollSize, maxVoters, electorate: requested } = job.requested.spec;
  const { size = roll || rollBeginsEmpty ? 0 : (rollSize ?? maxVoters), vacant = 0, electorate = requested } = job.final?.roll ?? job.roll ?? {};
  const { ballots = 0 } = job.final?.turnout ?? job.turnout ?? {};
  const left = job.votersLeft || (!job.final && job.roll?.votersLeft);
  return electorate ? Math.max(left || electorate.size, ballots) : Math.max(size - vacant, Math.min(ballots, size));
}

const stageRanks = { Drawing: 0, KeyGen: 1, Voting: 2, Decrypting: 3, Complete: 4, Failed: 4 };

/** Compares two proved records of one poll. */
export function isLaterThan(a, b) {
  return (stageRanks[a.stage] - stageRanks[b.stage] || a.moves.length - b.moves.length) > 0;
}
