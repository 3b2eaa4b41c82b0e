// Questions in the form that the proof takes: some bits, forms in them that must come
// to -1, 0 or 1, and a form for each counter. Their order is part of the ballot's format.
//
// The rule and the vote are written side by side, so that they cannot disagree.
// The rule does not depend on the answers, and nothing branches on them.

import { mostVotes, noAnswer } from "../crypto/question.js";
import { vector } from "./field.js";

const mostBits = 16384;

/** Returns {bits, trits, counters} for legal answers. A form is {constant, terms: [{bit, times}]}. */
export function encode(questions, answers) {
  const builder = new Builder();
  questions.forEach((question, i) => kinds[question.kind](builder, question, answers[i]));
  return { bits: builder.bits.subarray(0, builder.length), trits: builder.trits, counters: builder.counters };
}

// Every value here is a small integer to the engine, and differences fit 32 bits.
const less = (a, b) => (a - b) >>> 31;
const equal = (a, b) => 1 - (less(a, b) | less(b, a));

const range = (length) => Array.from({ length }, (_, i) => i);
const constant = (value) => ({ constant: value, terms: [] });
const alone = (bit) => ({ constant: 0, terms: [{ bit, times: 1 }] });

function scaled(factor, form) {
  return { constant: factor * form.constant, terms: form.terms.map(({ bit, times }) => ({ bit, times: factor * times })) };
}

function total(forms) {
  return { constant: forms.reduce((sum, form) => sum + form.constant, 0), terms: forms.flatMap((form) => form.terms) };
}

const plus = (a, factor, b) => total([a, scaled(factor, b)]);

class Builder {
  bits = vector(mostBits);
  length = 0;
  trits = [];
  counters = [];

  bit(value) {
    this.bits[this.length] = value;
    return alone(this.length++);
  }

  /** The top bit's place value is whatever brings the largest number up to most, so no bits can say more. */
  number(value, most) {
    if (most === 0) return constant(0);
    const low = 31 - Math.clz32(most);
    const [topPlace, top] = [most + 1 - (1 << low), 1 - less(value, 1 << low)];
    const rest = value - (-top & topPlace);
    return total([...range(low).map((i) => scaled(1 << i, this.bit((rest >> i) & 1))), scaled(topPlace, this.bit(top))]);
  }

  count(form) {
    this.counters.push(form);
    return form;
  }

  requireBit(form) {
    this.trits.push(plus(constant(-1), 2, form));
  }

  requireEqual(form, value) {
    this.trits.push(plus(form, 1, constant(1 - value)), plus(form, 1, constant(-1 - value)));
  }

  /** Adds a slack that tops the form, which has this value, up to most. */
  requireBetween(form, value, least, most) {
    this.requireEqual(plus(form, 1, this.number(most - value, most - least)), most);
  }
}

function pick(builder, { options, min, max }, picks) {
  const isPicked = (option) => picks.reduce((found, picked) => found | equal(picked, option), 0);
  builder.requireBetween(total(range(options).map((option) => builder.count(builder.bit(isPicked(option))))), picks.length, min, max);
}

function rating(builder, { min, max, optional }, value) {
  const steps = total(range(max - min + 1).map((step) => builder.count(builder.bit(equal(value, min + step)))));
  if (optional) builder.requireBit(steps);
  else builder.requireEqual(steps, 1);
}

function number(builder, { min, max, optional, variance }, value) {
  const isGiven = 1 - equal(value, noAnswer);
  const given = optional ? builder.bit(isGiven) : constant(1);
  const excess = builder.number(-isGiven & (value - min), max - min);
  if (optional) excess.terms.forEach(({ bit }) => builder.requireBit(plus(given, -1, alone(bit))));
  builder.count(plus(excess, min, given));
  if (variance) builder.count(total([square(builder, excess), scaled(2 * min, excess), scaled(min * min, given)]));
  if (optional) builder.count(given);
}

/** Adds a bit for the product of each two of a number's bits. x + y - 2p is a bit only if p = x·y. */
function square(builder, { terms }) {
  const crossTerm = (x, y) => {
    const product = builder.bit(builder.bits[x.bit] & builder.bits[y.bit]);
    builder.requireBit(plus(total([alone(x.bit), alone(y.bit)]), -2, product));
    return scaled(2 * x.times * y.times, product);
  };
  return total(terms.flatMap((x, i) => [scaled(x.times * x.times, alone(x.bit)), ...terms.slice(0, i).map((y) => crossTerm(x, y))]));
}

function budget(builder, { min, max }, points) {
  const spent = total(points.map((value) => builder.count(builder.number(value, max))));
  builder.requireBetween(spent, points.reduce((sum, value) => sum + value), min, max);
}

/** Counts each option's votes plus the most that it can be given, so that no counter falls below zero. */
function quadratic(builder, question, answer) {
  const most = mostVotes(question);
  const costs = answer.flatMap((votes) => {
    const steps = range(2 * most + 1).map((raised) => builder.bit(equal(votes + most, raised)));
    builder.requireEqual(total(steps), 1);
    builder.count(total(steps.map((bit, raised) => scaled(raised, bit))));
    return steps.map((bit, raised) => scaled((raised - most) ** 2, bit));
  });
  builder.requireBetween(total(costs), answer.reduce((sum, votes) => sum + Math.imul(votes, votes), 0), 0, question.max);
}

function ranking(builder, { kind, options, ties }, answer) {
  const all = range(options);
  const places = answer.map((place) => place + (-equal(place, noAnswer) & (options + 2)));
  const beats = all.map(() => all.map(() => constant(0)));
  const pairs = all.flatMap((x) => all.filter((y) => y !== x).map((y) => [x, y]));
  for (const [x, y] of pairs) {
    const hasBit = x < y || ties;
    beats[x][y] = hasBit ? builder.bit(less(places[x], places[y])) : plus(constant(1), -1, beats[y][x]);
    if (hasBit && kind === "ranking") builder.count(beats[x][y]);
  }

  // Without ties, no three options may form a cycle. With them, no two may beat
  // each other; and if x beats z, any y is beaten by x or beats z.
  if (ties) pairs.filter(([x, y]) => x < y).forEach(([x, y]) => builder.trits.push(plus(beats[x][y], 1, beats[y][x])));
  for (const [x, y] of pairs) {
    for (const z of all.filter((other) => other !== x && other !== y)) {
      const detour = plus(total([beats[x][y], beats[y][z]]), -1, beats[x][z]);
      if (ties) builder.trits.push(plus(detour, 1, constant(-1)));
      else if (x < y && y < z) builder.requireBit(detour);
    }
  }
  if (kind === "borda") beats.forEach((row) => builder.count(total(row)));
}

const eachOption = (add) => (builder, question, values) => values.forEach((value) => add(builder, question, value));

const kinds = { pick, scale: eachOption(rating), number: eachOption(number), budget, quadratic, ranking, borda: ranking };
