// Questions as bits, forms and counters: "Questions" in docs/cryptography.md and docs/cryptography-3-ballots.md.
import { list, need } from "../bytes.js";
import { bigQ, reduce } from "./field.js";
import { checkPickLimits } from "./v3/picks.js";

// While it is being built, a form is a list of [bit, factor] in BigInts, in which bit -1 stands for the constant 1.
const constant = (value) => [[-1, BigInt(value)]];
const times = (factor, form) => form.map(([bit, old]) => [bit, old * BigInt(factor)]);
const sum = (...forms) => forms.flat();
const less = (form, other) => sum(form, times(-1, other));

const constantOf = (form) => form.filter(([bit]) => bit < 0).reduce((total, [, factor]) => total + factor, 0n);
const termsOf = (form) => form.filter(([bit]) => bit >= 0);
const inElements = (form) => ({ constant: reduce(constantOf(form)), terms: termsOf(form).map(([bit, factor]) => [bit, reduce(factor)]) });
const absolute = (value) => (value < 0n ? -value : value);
const reachOf = (form) => termsOf(form).reduce((total, [, factor]) => total + absolute(factor), absolute(constantOf(form)));

class Rule {
  bits = 0;
  forms = [];
  counters = [];
  /** @type {import("./statement.js").Form | undefined} v, if the poll is ranked */
  ranking;
  #longestZ;

  constructor(longestZ) {
    this.#longestZ = longestZ;
  }

  /** Says whether a ballot's z has room for the bits and the forms, beside so many other entries. */
  fits(others) {
    return others + 2 * this.bits + this.forms.length <= this.#longestZ;
  }

  bit() {
    need(this.fits(0), "the questions do not fit a ballot");
    return [[this.bits++, 1n]];
  }

  isTrit(form) {
    need(this.fits(0), "the questions do not fit a ballot");
    need(reachOf(form) < 2n ** 39n, "a question's numbers are too large together");
    this.forms.push(inElements(form));
  }

  isBit(form) {
    this.isTrit(sum(times(2, form), constant(-1)));
  }

  equals(form, value) {
    this.isTrit(sum(form, constant(1 - value)));
    this.isTrit(sum(form, constant(-1 - value)));
  }

  number(upTo) {
    const h = upTo === 0 ? 0 : upTo.toString(2).length;
    return list(h, (i) => times(i < h - 1 ? 2 ** i : upTo + 1 - 2 ** (h - 1), this.bit())).flat();
  }

  within(form, min, max, a = constant(1)) {
    this.equals(sum(form, this.number(max - min), times(-max, a)), 0);
  }

  count(form, bound) {
    this.counters.push({ ...inElements(form), bound: BigInt(bound) });
    return form;
  }
}

function pick(rule, { options, min, max, optional, costs = [], maxCost = 0, categories = [] }) {
  need(max >= 1 && max <= options, "a question picks too many options, or none");
  checkPickLimits({ options, min, max, costs, maxCost, categories });
  const all = list(options, (option) => option);
  const picks = all.map(() => rule.count(rule.bit(), 1));
  const a = optional ? rule.count(rule.bit(), 1) : constant(1);
  const cost = (some) => some.flatMap((option) => times(costs[option], picks[option]));
  rule.within(picks.flat(), optional ? Math.max(min, 1) : min, max, a);
  if (maxCost > 0) rule.within(cost(all), 0, maxCost, a);
  for (const category of categories) {
    const picked = category.options.flatMap((option) => picks[option]);
    if (category.min + category.max > 0) rule.within(picked, category.min, category.max || picked.length, a);
    if (category.maxCost > 0) rule.within(cost(category.options), 0, category.maxCost, a);
  }
}

function scale(rule, { options, min, max, optional }) {
  need(min < max && max <= 255, "a scale has the wrong range");
  for (let option = 0; option < options; option++) {
    const marked = sum(...list(max - min + 1, () => rule.count(rule.bit(), 1)));
    if (optional) rule.isBit(marked);
    else rule.equals(marked, 1);
  }
}

function number(rule, { options, min, max, optional, variance }) {
  need(min < max && max <= 1e9, "a number has the wrong range");
  for (let option = 0; option < options; option++) {
    const a = optional ? rule.bit() : constant(1);
    const v = rule.number(max - min);
    if (optional) for (const [bit] of v) rule.isBit(less(a, [[bit, 1n]]));
    rule.count(sum(times(min, a), v), max);
    if (variance) rule.count(sum(times(BigInt(min) ** 2n, a), times(2 * min, v), square(rule, v)), BigInt(max) ** 2n);
    if (optional) rule.count(a, 1);
  }
}

function square(rule, v) {
  return v.flatMap(([bit, place], i) => {
    const products = v.slice(0, i).map(([other, otherPlace]) => {
      const both = rule.bit();
      rule.isBit(sum([[bit, 1n], [other, 1n]], times(-2, both)));
      return times(2n * place * otherPlace, both);
    });
    return sum([[bit, place * place]], ...products);
  });
}

function budget(rule, { options, min, max }) {
  need(max >= 1 && max <= 1e9, "a budget has the wrong size");
  rule.within(sum(...list(options, () => rule.count(rule.number(max), max))), min, max);
}

function quadratic(rule, { options, min, max }) {
  need(min === 0 && max >= 1 && max <= 10000, "a quadratic vote has the wrong credits");
  const s = Math.floor(Math.sqrt(max));
  const costs = list(options, () => {
    const marks = list(2 * s + 1, () => rule.bit());
    rule.equals(sum(...marks), 1);
    rule.count(marks.flatMap((mark, i) => times(i, mark)), 2 * s);
    return marks.flatMap((mark, i) => times((i - s) ** 2, mark));
  });
  rule.within(sum(...costs), 0, max);
}

// Appends a ranking's bits and forms. Gives its bits, and x, where x[a][b] says that a is above b.
function order(rule, { options, max, ties }) {
  need(max === 0 && options >= 2, "a ranking has a range, or only one option");
  const all = list(options, (a) => a);
  const pairs = all.flatMap((a) => all.filter((b) => (ties ? a !== b : a < b)).map((b) => [a, b]));
  const x = list(options, () => []);
  const bits = pairs.map(([a, b]) => {
    x[a][b] = rule.bit();
    if (!ties) x[b][a] = less(constant(1), x[a][b]);
    return x[a][b];
  });
  if (ties) for (const [a, b] of pairs.filter(([a, b]) => a < b)) rule.isTrit(sum(x[a][b], x[b][a]));
  for (const [a, b] of pairs) {
    for (const c of all.filter((c) => (ties ? c !== a && c !== b : c > b))) {
      const path = less(sum(x[a][b], x[b][c]), x[a][c]);
      if (ties) rule.isTrit(sum(path, constant(-1)));
      else rule.isBit(path);
    }
  }
  return { bits, x };
}

function ranking(rule, question) {
  for (const bit of order(rule, question).bits) rule.count(bit, 1);
}

// Appends the bits and forms of a ranking with so many places. Gives the bits, by place and then by option.
function placed(rule, { options, min }, places) {
  need(options >= 2 && places >= Math.max(min, 1) && places <= options, "a ranking has too few options, or too many places");
  const bits = list(places, () => list(options, () => rule.bit()));
  for (let option = 0; option < options; option++) rule.isBit(bits.flatMap((place) => place[option]));
  const filled = bits.map((place) => place.flat());
  filled.forEach((place, i) => rule.isBit(less(filled[i - 1] ?? constant(1), place)));
  if (min > 0) rule.equals(filled[min - 1], 1);
  return bits;
}

function scored(rule, question) {
  const { options, max, ties, points } = question;
  need(max === 0 && !ties && points[0] >= 1 && points.every((score, i) => score <= (points[i - 1] ?? 1e9)), "a Borda count has the wrong points");
  const bits = placed(rule, question, points.length);
  for (let option = 0; option < options; option++) rule.count(bits.flatMap((place, i) => times(points[i], place[option])), points[0]);
}

function transferable(rule, question) {
  const bits = placed(rule, question, question.max);
  const base = BigInt(question.options + 1);
  need(!rule.ranking && base ** BigInt(question.max) < bigQ, "the rankings do not fit a ballot");
  rule.ranking = inElements(bits.flatMap((place, i) => place.flatMap((bit, option) => times(base ** BigInt(i) * BigInt(option + 1), bit))));
}

function borda(rule, question) {
  if (question.points?.length > 0) return scored(rule, question);
  for (const row of order(rule, question).x) rule.count(row.flat(), question.options - 1);
}

// For each version that has a kind, what else a question of that kind may set.
const kinds = [
  { build: pick, 2: [], 3: ["optional", "costs", "maxCost", "categories"] },
  { build: scale, 2: ["optional"], 3: ["optional"] },
  { build: number, 2: ["optional", "variance"], 3: ["optional", "variance"] },
  { build: budget, 2: [], 3: [] },
  { build: quadratic, 2: [], 3: [] },
  { build: ranking, 2: ["ties"], 3: ["ties"] },
  { build: borda, 2: ["ties"], 3: ["ties", "points"] },
  { build: transferable, 3: [] },
];
const extras = ["optional", "variance", "ties", "costs", "maxCost", "categories", "points"];
const limits = { 2: { longestZ: 16384, mostOptions: 256 }, 3: { longestZ: 65536, mostOptions: 2048 } };

/** Gives the number of a poll's bits, its forms, and its counters with their bounds. */
export function ruleOf(questions, version) {
  need(questions.length > 0, "there are no questions");
  const { longestZ, mostOptions } = limits[version];
  const rule = new Rule(longestZ);
  for (const question of questions) {
    const kind = kinds[question.kind];
    need(kind?.[version], "a question is of no known kind");
    const most = question.points?.length || question.max;
    need(question.options >= 1 && question.options <= mostOptions && question.min <= most, "a question is out of range");
    const stray = extras.find((name) => (question[name]?.length ?? question[name]) && !kind[version].includes(name));
    need(!stray, `a question of its kind cannot set ${stray}`);
    kind.build(rule, question);
  }
  return rule;
}
