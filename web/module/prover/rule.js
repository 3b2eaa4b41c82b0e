// Questions in the form that the proof takes: some bits, forms in them that must come
// to -1, 0 or 1, and a form for each counter. Their order is part of the ballot's format.
//
// The rule and the vote are written side by side, so that they cannot disagree.
// The rule does not depend on the answers, and nothing branches on them.

import { limitsOf, mostVotes, noAnswer, topPlaces } from "../crypto/question.js";
import { multiply, reduce, vector, wipedLater } from "./field.js";

/** Each bit is two entries of z. */
const mostBits = 32768;

/**
 * Returns {bits, unknowns, trits, counters, cubes} for legal answers. The unknowns are the bits, and then so many powers
 * of a ranking. A form is {constant, terms: [{bit, times}]} in those. A cube is two forms, with base³ - base = defect.
 */
export function encode(questions, answers, powers = 0) {
  const builder = new Builder();
  questions.forEach((question, i) => kinds[topPlaces(question) > 0 ? "top" : question.kind](builder, question, answers[i]));
  const bits = builder.bits.subarray(0, builder.length);
  const cubes = powers > 0 ? addPowers(builder, powers) : [];
  return { bits, unknowns: builder.bits.subarray(0, builder.length), trits: builder.trits, counters: builder.counters, cubes };
}

export function valuesOf(forms, unknowns) {
  const values = vector(forms.length);
  for (let i = 0; i < forms.length; i++) {
    values[i] = reduce(forms[i].constant);
    for (const { bit, times } of forms[i].terms) values[i] = reduce(values[i] + multiply(unknowns[bit], reduce(times)));
  }
  return values;
}

// Every value here is a small integer to the engine, and differences fit 32 bits.
const less = (a, b) => (a - b) >>> 31;
const equal = (a, b) => 1 - (less(a, b) | less(b, a));

// A cost may need 39 bits. So that it stays small too, a secret amount is a pair: its lowest 20 bits, and the rest with the sign.
/** @typedef {[number, number]} Amount */
const lowBits = 20;
/** @type {(low: number, high?: number) => Amount} */
const amount = (low, high = 0) => [low & ((1 << lowBits) - 1), high + (low >> lowBits)];
/** @type {(to: Amount, bit: number, known: number) => Amount} */
const addIf = ([low, high], bit, known) => amount(low + (-bit & (known % 2 ** lowBits)), high + (-bit & Math.trunc(known / 2 ** lowBits)));
/** @type {(of: Amount, place: number) => number} */
const bitAt = ([low, high], place) => (place < lowBits ? low >> place : high >> (place - lowBits)) & 1;

const range = (length) => Array.from({ length }, (_, i) => i);
const constant = (value) => ({ constant: value, terms: [] });
const alone = (bit) => ({ constant: 0, terms: [{ bit, times: 1 }] });

function scaled(factor, form) {
  return { constant: factor * form.constant, terms: form.terms.map(({ bit, times }) => ({ bit, times: factor * times })) };
}

function total(forms) {
  const sum = constant(0);
  // With flatMap, this was a fifth of a long ranking's time.
  for (const form of forms) {
    sum.constant += form.constant;
    for (const term of form.terms) sum.terms.push(term);
  }
  return sum;
}

const plus = (a, factor, b) => total([a, scaled(factor, b)]);

class Builder {
  bits = vector(mostBits);
  length = 0;
  trits = [];
  counters = [];
  /** The form of a transferable vote, which has a digit for each place. */
  ranking;

  bit(value) {
    this.bits[this.length] = value;
    return alone(this.length++);
  }

  /** Adds an amount's bits. The top one's place value is whatever brings the largest number up to most, so no bits can say more. */
  number(value, most) {
    if (most === 0) return constant(0);
    const low = most.toString(2).length - 1;
    const [topPlace, top] = [most + 1 - 2 ** low, 1 - less(addIf(value, 1, -(2 ** low))[1], 0)];
    const rest = addIf(value, top, -topPlace);
    return total([...range(low).map((i) => scaled(2 ** i, this.bit(bitAt(rest, i)))), scaled(topPlace, this.bit(top))]);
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

  /** Adds the slack, an amount that tops the form up to most. If the voter abstains, that is up to 0. */
  requireBetween(form, slack, least, most, answered = constant(1)) {
    this.requireEqual(total([form, this.number(slack, most - least), scaled(-most, answered)]), 0);
  }
}

function pick(builder, question, picks) {
  // Without the padding, the time would show how many were picked.
  const padded = wipedLater(new Int32Array(question.max).fill(noAnswer));
  padded.set(picks);
  // No pick may choose an address, so each meets every word of 16 options.
  const words = wipedLater(new Int32Array(Math.ceil(question.options / 16)));
  for (let word = 0; word < words.length; word++) {
    for (let i = 0; i < padded.length; i++) words[word] |= equal(padded[i] >> 4, word) << (padded[i] & 15);
  }
  const picked = range(question.options).map((option) => (words[option >> 4] >> (option & 15)) & 1);
  const bits = picked.map((value) => builder.count(builder.bit(value)));
  const isAnswered = question.optional ? less(0, picks.length) : 1;
  const answered = question.optional ? builder.count(builder.bit(isAnswered)) : constant(1);
  for (const { options, costs, least, most } of limitsOf(question)) {
    const costOf = (option) => costs?.[option] ?? 1;
    const left = options.reduce((rest, option) => addIf(rest, picked[option], -costOf(option)), addIf(amount(0), isAnswered, most));
    builder.requireBetween(total(options.map((option) => scaled(costOf(option), bits[option]))), left, least, most, answered);
  }
  picked.fill(0);
}

function rating(builder, { min, max, optional }, value) {
  const steps = total(range(max - min + 1).map((step) => builder.count(builder.bit(equal(value, min + step)))));
  if (optional) builder.requireBit(steps);
  else builder.requireEqual(steps, 1);
}

function number(builder, { min, max, optional, variance }, value) {
  const isGiven = 1 - equal(value, noAnswer);
  const given = optional ? builder.bit(isGiven) : constant(1);
  const excess = builder.number(amount(-isGiven & (value - min)), max - min);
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
  const spent = total(points.map((value) => builder.count(builder.number(amount(value), max))));
  builder.requireBetween(spent, amount(points.reduce((rest, value) => rest - value, max)), min, max);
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
  builder.requireBetween(total(costs), amount(answer.reduce((rest, votes) => rest - Math.imul(votes, votes), question.max)), 0, question.max);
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
  const negated = beats.map((row) => row.map((form) => scaled(-1, form)));
  for (const [x, y] of pairs) {
    for (const z of all.filter((other) => other !== x && other !== y)) {
      if (ties) builder.trits.push({ constant: -1, terms: [beats[x][y].terms[0], beats[y][z].terms[0], negated[x][z].terms[0]] }); // there may be 60,000
      else if (x < y && y < z) builder.requireBit(total([beats[x][y], beats[y][z], negated[x][z]]));
    }
  }
  if (kind === "borda") beats.forEach((row) => builder.count(total(row)));
}

/** Adds a bit for each place and option. */
function top(builder, question, answer) {
  const { options, min, points } = question;
  const bits = range(topPlaces(question)).map((place) => answer.map((given) => builder.bit(equal(given, place + 1))));
  const ofOption = range(options).map((option) => bits.map((row) => row[option]));
  const filled = bits.map(total);
  ofOption.forEach((column) => builder.requireBit(total(column)));
  filled.forEach((form, place) => builder.requireBit(plus(filled[place - 1] ?? constant(1), -1, form)));
  if (min > 0) builder.requireEqual(filled[min - 1], 1);
  if (question.kind === "stv") builder.ranking = bits.reduceRight((rest, row) => plus(total(row.map((bit, option) => scaled(option + 1, bit))), options + 1, rest), constant(0));
  else ofOption.forEach((column) => builder.count(total(column.map((bit, place) => scaled(points[place], bit)))));
}

/** Counts the first powers of the ranking, and returns the cubes that fix each from those before it. */
function addPowers(builder, count) {
  const [first, [value]] = [builder.length, valuesOf([builder.ranking], builder.bits)];
  const powers = [constant(1), ...range(count).map((i) => builder.count(builder.bit(i === 0 ? value : reduce(multiply(builder.bits[first + i - 1], value)))))];
  builder.requireEqual(plus(powers[1], -1, builder.ranking), 0);
  const mix = (from, ...multiples) => total(multiples.map((times, i) => scaled(times, powers[from + i])));
  const cube = (i, a, b) => ({ base: mix(i, a, b), defect: plus(mix(3 * i, a ** 3, 3 * a * a * b, 3 * a * b * b, b ** 3), -1, mix(i, a, b)) });
  return range(count / 3).flatMap((i) => [cube(i, 1, 1), ...(i > 0 ? [cube(i, 1, -1)] : []), cube(i, 0, 1)]);
}

const eachOption = (add) => (builder, question, values) => values.forEach((value) => add(builder, question, value));

const kinds = { pick, scale: eachOption(rating), number: eachOption(number), budget, quadratic, ranking, borda: ranking, top };
