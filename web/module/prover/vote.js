// Encrypts a vote, proves it legal, and signs it: "Ballots" in docs/cryptography.md.

import { concat, littleEndian, utf8 } from "../bytes.js";
import { chainOfBody, openPass, termsOf } from "../crypto/ballot.js";
import { Chain } from "../crypto/chain.js";
import { jobDigest, keyDigest } from "../crypto/job.js";
import { sign } from "../crypto/signature.js";
import { add, addProducts, addScaled, cut, multiply, pack, reduce, unpack, vector, wipe, wipedLater } from "./field.js";
import { evaluate, interpolate } from "./ntt.js";
import { encode } from "./rule.js";
import { prove } from "./shortproof.js";
import { profiles, slotsOf } from "./slots.js";
import { drawFrom, expand } from "./stream.js";

/** e0 is eight balanced digits in base 3. */
const noiseDigits = 8;

/**
 * Returns a signed ballot, which follows from the arguments alone. The answers
 * must be legal. The seed must be secret, and serve for one ballot.
 */
export function makeBallot({ job, key, pass, answers, seed }) {
  try {
    const { credential, secret } = openPass(pass);
    wipedLater(secret);
    const { ciphertext, proof } = encryptAndProve(job, key, credential, answers, seed);
    const body = concat(credential, littleEndian(ciphertext.length, 2), ciphertext, proof);
    return concat(body, sign(concat(utf8("quorumglass/v2/ballot-signature\n"), chainOfBody(body).digest), secret));
  } finally {
    wipe();
  }
}

function encryptAndProve(job, key, credential, answers, seed) {
  const { degree } = profiles[job.profile];
  const digests = [jobDigest(job), keyDigest(key)];
  const voter = termsOf(credential);
  const setting = {
    degree,
    a: evaluate(drawFrom(new Chain("polynomial-a", digests[0])).elements(vector(degree))),
    b: evaluate(unpack(key, degree)),
    slots: slotsOf(job, voter),
    rule: encode(job.questions, answers),
  };

  const k = setting.slots.length;
  const noise = expand(new Chain("encryption", ...digests, seed)).trits(vector(2 * degree + noiseDigits * k));
  const [u, e1, e0] = cut(noise, degree, degree, noiseDigits * k);
  const ciphertext = pack(encrypt(setting, u, e1, e0));

  const chain = new Chain("ballot-proof", ...digests, credential).absorbNumbers(voter.weight, voter.group);
  chain.absorb(new Chain("ciphertext", ciphertext).digest);
  const lengths = lengthsOf(setting);
  const statement = { chain, committed: lengths[0] + lengths[1] + lengths[2], transpose: (target, weights) => transpose(setting, target, weights) };
  // The masks follow from the statement too, so two ballots from one seed never share them.
  const masks = expand(new Chain("ballot-masks", chain.digest, seed));
  return { ciphertext, proof: prove(job.profile, statement, tritsOf(setting, u, e1, e0), masks) };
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

  const values = valuesOf(rule.counters, rule.bits);
  const spread = vector(slots.length);
  slots.forEach(({ counter }, i) => spread.set(values.subarray(counter, counter + 1), i));
  addProducts(c0, spread, Float64Array.from(slots, ({ scale }) => scale));
  return ciphertext;
}

function transform(coefficients, degree) {
  return evaluate(add(vector(degree), coefficients));
}

/** The parts of z. The first three are x: u, digits 1 to 7 of e0, and the bits. Then come e1, digit 0, the bits less one, and the forms. */
function lengthsOf({ degree, slots, rule: { bits, trits } }) {
  return [degree, (noiseDigits - 1) * slots.length, bits.length, degree, slots.length, bits.length, trits.length];
}

function tritsOf(setting, u, e1, e0) {
  const { slots, rule: { bits, trits } } = setting;
  const lengths = lengthsOf(setting);
  const z = vector(lengths.reduce((sum, length) => sum + length));
  const parts = [u, e0.subarray(slots.length), bits, e1, e0.subarray(0, slots.length), add(vector(bits.length).fill(-1), bits), valuesOf(trits, bits)];
  cut(z, ...lengths).forEach((part, i) => part.set(parts[i]));
  return z;
}

function valuesOf(forms, bits) {
  const values = vector(forms.length);
  for (let i = 0; i < forms.length; i++) {
    values[i] = reduce(forms[i].constant);
    for (const { bit, times } of forms[i].terms) values[i] = reduce(values[i] + multiply(bits[bit], reduce(times)));
  }
  return values;
}

/** Turns weights on z into weights on x, since e1 = c1 - a·u, and digit 0 is c0 less everything else in it. */
function transpose(setting, target, weights) {
  const { degree, a, b, slots, rule } = setting;
  const lengths = lengthsOf(setting);
  const [, , , onE1, onLowDigit, onBitsLessOne, onForms] = cut(weights, ...lengths);
  target.set(weights.subarray(0, target.length));
  const [onU, onHighDigits, onBits] = cut(target, ...lengths.slice(0, 3));

  // Multiplying by p(1/X) is the transpose of multiplying by p, and its values are p's in reverse.
  const products = addProducts(vector(degree), a.slice().reverse(), transform(onE1, degree));
  add(onU, interpolate(addProducts(products, b.slice().reverse(), transform(onLowDigit, degree))), -1);
  for (let d = 1; d < noiseDigits; d++) addScaled(onHighDigits, onLowDigit, -(3 ** d), (d - 1) * slots.length);

  const onCounters = vector(rule.counters.length);
  slots.forEach(({ counter, scale }, i) => (onCounters[counter] = reduce(onCounters[counter] - multiply(onLowDigit[i], scale))));
  spreadOverBits(onBits, rule.counters, onCounters);
  spreadOverBits(onBits, rule.trits, onForms);
  add(onBits, onBitsLessOne);
}

function spreadOverBits(onBits, forms, weights) {
  forms.forEach(({ terms }, i) => {
    for (const { bit, times } of terms) onBits[bit] = reduce(onBits[bit] + multiply(weights[i], reduce(times)));
  });
}
