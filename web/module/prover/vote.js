// Encrypts a vote, proves it legal, and signs it: docs/cryptography-3-ballots.md.

import { concat, littleEndian, utf8 } from "../bytes.js";
import { chainOfBody } from "../crypto/ballot.js";
import { jobDigest, keyDigest } from "../crypto/job.js";
import { openPass } from "../crypto/pass.js";
import { sign } from "../crypto/signature.js";
import { add, addProducts, addScaled, cut, multiply, pack, reduce, unpack, vector, wipe, wipedLater } from "./field.js";
import { evaluate, interpolate } from "./ntt.js";
import { encode, valuesOf } from "./rule.js";
import { prove } from "./shortproof.js";
import { powersIn, profiles, slotsOf } from "./slots.js";
import { drawFrom, expand } from "./stream.js";
import { turnOf } from "./turn.js";

/** e0 is eight balanced digits in base 3. */
const noiseDigits = 8;

/**
 * Returns a signed ballot, which follows from {job, key, pass, answers, seed, code, replaces} alone.
 * The answers must be legal. The seed must be secret, and serve for one ballot.
 */
export function makeBallot(order) {
  try {
    const { format, credential, secret } = openPass(order.pass);
    const digests = [jobDigest(order.job), keyDigest(order.key)];
    const { parent, signer, ...turn } = turnOf(order, digests[0], wipedLater(secret));
    const headerOf = (ciphertext) => format.writeHeader({ poll: order.job.poll, jobDigest: digests[0], credential, ...turn, ciphertextSize: ciphertext.length });
    const body = concat(...encryptAndProve(order, format, digests, format.readTerms(credential), headerOf), parent);
    return concat(body, sign(concat(utf8(`quorumglass/v${format.version}/ballot-signature\n`), chainOfBody(body).digest), signer));
  } finally {
    wipe();
  }
}

/** Returns the header, the ciphertext and the proof. */
function encryptAndProve({ job, key, answers, seed }, { Chain, version }, digests, voter, headerOf) {
  const { degree } = profiles[job.profile];
  const setting = {
    degree,
    a: evaluate(drawFrom(new Chain("polynomial-a", digests[0])).elements(vector(degree))),
    b: evaluate(unpack(key, degree)),
    slots: slotsOf(job, voter),
    rule: encode(job.questions, answers, powersIn(job)),
  };

  const k = setting.slots.length;
  const noise = expand(new Chain("encryption", ...digests, seed)).trits(vector(2 * degree + noiseDigits * k));
  const [u, e1, e0] = cut(noise, degree, degree, noiseDigits * k);
  const ciphertext = pack(encrypt(setting, u, e1, e0));
  const header = headerOf(ciphertext);

  // Version 2 binds its credential, which is its header but for the ciphertext's length.
  const chain = new Chain("ballot-proof", ...digests, version === 2 ? header.subarray(0, -2) : header).absorbNumbers(voter.weight, voter.group);
  chain.absorb(new Chain("ciphertext", ciphertext).digest);
  const { cubes, unknowns } = setting.rule;
  const statement = {
    chain,
    cubes: cubes.length,
    transpose: (target, weights) => transpose(setting, target, weights),
    transposeCubes: (target, weights) => spread(target.subarray(target.length - unknowns.length), cubes.map(({ defect }) => defect), weights),
  };
  // The masks follow from the statement too, so two ballots from one seed never share them.
  const masks = expand(new Chain("ballot-masks", chain.digest, seed));
  return [header, ciphertext, prove(job, statement, join(u, e0.subarray(k), unknowns), tritsOf(setting, u, e1, e0), masks)];
}

/** Returns c1 = a·u + e1, and then c0 = [b·u] + e0 + m. */
function encrypt({ degree, a, b, slots, rule }, u, e1, e0) {
  const ciphertext = vector(degree + slots.length);
  const [c1, c0] = cut(ciphertext, degree, slots.length);
  const transformed = transform(u, degree);
  const timesU = (poly) => interpolate(addProducts(vector(degree), poly, transformed));
  add(add(c1, timesU(a)), e1);
  add(c0, timesU(b).subarray(0, slots.length));
  cut(e0, ...Array(noiseDigits).fill(slots.length)).forEach((digits, d) => addScaled(c0, digits, 3 ** d));

  const values = valuesOf(rule.counters, rule.unknowns);
  const spread = vector(slots.length);
  slots.forEach(({ counter }, i) => spread.set(values.subarray(counter, counter + 1), i));
  addProducts(c0, spread, Float64Array.from(slots, ({ scale }) => scale));
  return ciphertext;
}

function transform(coefficients, degree) {
  return evaluate(add(vector(degree), coefficients));
}

function join(...parts) {
  const lengths = parts.map(({ length }) => length);
  const whole = vector(lengths.reduce((sum, length) => sum + length));
  cut(whole, ...lengths).forEach((part, i) => part.set(parts[i]));
  return whole;
}

const basesOf = ({ cubes }) => cubes.map(({ base }) => base);

/** Returns z: the cubes' bases; then u, digits 1 to 7 of e0 and the bits, with which x begins; then e1, digit 0, the bits less one, and the forms. */
function tritsOf({ slots, rule }, u, e1, e0) {
  const { bits, unknowns, trits } = rule;
  const bitsLessOne = add(vector(bits.length).fill(-1), bits);
  return join(valuesOf(basesOf(rule), unknowns), u, e0.subarray(slots.length), bits, e1, e0.subarray(0, slots.length), bitsLessOne, valuesOf(trits, unknowns));
}

/** Turns weights on z into weights on x, since e1 = c1 - a·u, and digit 0 is c0 less everything else in it. */
function transpose({ degree, a, b, slots, rule }, target, weights) {
  const [highDigits, bits] = [(noiseDigits - 1) * slots.length, rule.bits.length];
  const [onBases, onShared, onE1, onLowDigit, onBitsLessOne, onForms] = cut(weights, rule.cubes.length, degree + highDigits + bits, degree, slots.length, bits, rule.trits.length);
  target.set(onShared);
  const [onU, onHighDigits, onUnknowns] = cut(target, degree, highDigits, rule.unknowns.length);

  // Multiplying by p(1/X) is the transpose of multiplying by p, and its values are p's in reverse.
  const products = addProducts(vector(degree), a.slice().reverse(), transform(onE1, degree));
  add(onU, interpolate(addProducts(products, b.slice().reverse(), transform(onLowDigit, degree))), -1);
  for (let d = 1; d < noiseDigits; d++) addScaled(onHighDigits, onLowDigit, -(3 ** d), (d - 1) * slots.length);

  const onCounters = vector(rule.counters.length);
  slots.forEach(({ counter, scale }, i) => (onCounters[counter] = reduce(onCounters[counter] - multiply(onLowDigit[i], scale))));
  spread(onUnknowns, rule.counters, onCounters);
  spread(onUnknowns, rule.trits, onForms);
  spread(onUnknowns, basesOf(rule), onBases);
  add(onUnknowns, onBitsLessOne);
}

function spread(onUnknowns, forms, weights) {
  forms.forEach(({ terms }, i) => {
    for (const { bit, times } of terms) onUnknowns[bit] = reduce(onUnknowns[bit] + multiply(weights[i], reduce(times)));
  });
}
