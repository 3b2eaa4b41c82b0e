// Questions as bits, forms and counters: "Questions" in docs/cryptography.md.
import { list, need } from "../bytes.js";
import { reduce } from "./field.js";

// While it is being built, a form is a list of [bit, factor] in BigInts, in which bit -1 stands for the constant 1.
const constant = (value) => [[-1, BigInt(value)]];
const times = (factor, form) => form.map(([bit, old]) => [bit, old * BigInt(factor)]);
const sum = (...forms) => forms.flat();
const less = (form, other) => sum(form, times(-1, other));

function inElements(form) {
  const fixed = form.filter(([bit]) => bit < 0).reduce((total, [, factor]) => total + factor, 0n);
  return { constant: reduce(fixed), terms: form.filter(([bit]) => bit >= 0).map(([bit, factor]) => [bit, reduce(factor)]) };
}

/** The most entries that a ballot's z may have. */
export const longestZ = 16384;

class Rule {
  bits = 0;
  forms = [];
  counters = [];

  bit() {
    need(this.bits < longestZ, "the questions do not fit a ballot");
    return [[this.bits++, 1n]];
  }

  isTrit(form) {
    need(this.forms.length < longestZ, "the questions do not fit a ballot");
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
    const h = 32 - Math.clz32(upTo);
    return list(h, (i) => times(i < h - 1 ? 2 ** i : upTo + 1 - 2 ** (h - 1), this.bit())).flat();
  }

  within(form, min, max) {
    this.equals(sum(form, this.number(max - min)), max);
  }

  count(form, bound) {
    this.counters.push({ ...inElements(form), bound: BigInt(bound) });
    return form;
  }
}

function pick(rule, { options, min, max }) {
  need(max >= 1 && max <= options, "a question picks too many options, or none");
  rule.within(sum(...list(options, () => rule.count(rule.bit(), 1))), min, max);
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

function borda(rule, question) {
  for (const row of order(rule, question).x) rule.count(row.flat(), question.options - 1);
}

const kinds = [
  { build: pick, flags: [] },
  { build: scale, flags: ["optional"] },
  { build: number, flags: ["optional", "variance"] },
  { build: budget, flags: [] },
  { build: quadratic, flags: [] },
  { build: ranking, flags: ["ties"] },
  { build: borda, flags: ["ties"] },
];

/** Gives the number of a poll's bits, its forms, and its counters with their bounds. */
export function ruleOf(questions) {
  need(questions.length > 0, "there are no questions");
  const rule = new Rule();
  for (const question of questions) {
    const kind = kinds[question.kind];
    need(kind, "a question is of no known kind");
    need(question.options >= 1 && question.options <= 256 && question.min <= question.max, "a question is out of range");
    const stray = ["optional", "variance", "ties"].find((flag) => question[flag] && !kind.flags.includes(flag));
    need(!stray, `a question of its kind cannot set ${stray}`);
    kind.build(rule, question);
  }
  return rule;
}
