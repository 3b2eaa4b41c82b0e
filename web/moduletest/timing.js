// Looks for secrets that show in the prover's time: node timing.js [SECONDS EACH] [PATTERN].
// Run it on a core of its own.
//
// Each trial times two classes of input in random order, and compares them by Welch's t, also with the
// slowest times left out (Reparaz, Balasch and Verbauwhede's "dudect"). A t beyond 5 is a leak. The
// first trial has no secret, and must show none; the second has a planted leak, and must show it.

import { Chain } from "../module/crypto/chain.js";
import { leastAnswer } from "../module/crypto/question.js";
import { commit } from "../module/prover/commitment.js";
import { cut, wipe } from "../module/prover/field.js";
import { evaluate } from "../module/prover/ntt.js";
import { encode } from "../module/prover/rule.js";
import { expand } from "../module/prover/stream.js";
import { sumcheck } from "../module/prover/sumcheck.js";
import { makeBallot } from "../module/prover/vote.js";
import { vectors } from "./vectors.js";

const [seconds = 10, pattern = ""] = process.argv.slice(2);
const threshold = 5;

const randomBytes = () => crypto.getRandomValues(new Uint8Array(32));
const randomStream = () => expand(new Chain("timing", randomBytes()));
/** Class 0 is zeros, and class 1 random trits, made by the same steps. */
const tritsOf = (length, secret) => randomStream().trits(new Float64Array(length)).map((trit) => trit * secret + 0);
const elements = (length) => randomStream().elements(new Float64Array(length));

const [pick, everyKind] = ["standard-pick", "standard-every-kind"].map((wanted) => vectors.find(({ name }) => name === wanted).order);
const answersOf = ({ job, answers }, secret) => structuredClone([job.questions.map(leastAnswer), answers][secret]);
const ballot = (order, secret) => {
  const given = { ...order, answers: answersOf(order, secret), seed: randomBytes() };
  return () => makeBallot(given);
};

/** Each takes a class, prepares an input, and returns what is to be timed. */
const trials = {
  "no secret": () => ballot(pick, 0),
  "planted %": (secret) => {
    const values = tritsOf(4096, secret).map((trit) => trit * 2 ** 50);
    return () => values.forEach((value, i) => (values[i] = value % 1234567));
  },
  "a whole ballot, by its pick": (secret) => ballot(pick, secret),
  "a whole ballot, by answers of every kind": (secret) => ballot(everyKind, secret),
  "the bits of a pick": (secret) => {
    const answers = answersOf(pick, secret);
    return () => encode(pick.job.questions, answers);
  },
  "the bits of every kind": (secret) => {
    const answers = answersOf(everyKind, secret);
    return () => encode(everyKind.job.questions, answers);
  },
  "the transform": (secret) => {
    const u = tritsOf(2048, secret);
    return () => evaluate(u);
  },
  "the commitment": (secret) => {
    const rows = cut(elements(16 * 53), ...Array(16).fill(53));
    rows.forEach((row) => row.set(tritsOf(32, secret)));
    return () => commit(rows, 256);
  },
  "the sumcheck": (secret) => {
    const [z, tau, pads, rho] = [tritsOf(1024, secret), cut(elements(30), ...Array(10).fill(3)), elements(102), elements(3)];
    return () => sumcheck(z, tau, pads, { send() {}, draw: () => rho });
  },
};

/** Returns the largest t over several crops, and the least standard error of the classes' difference. */
function compare(samples) {
  samples.sort((a, b) => a.took - b.took);
  const results = [0.25, 0.5, 0.75, 0.9, 1].map((kept) => {
    const [a, b] = [0, 1].map((secret) => {
      const times = samples.slice(0, kept * samples.length).filter((sample) => sample.secret === secret).map(({ took }) => took);
      const mean = times.reduce((sum, x) => sum + x, 0) / times.length;
      return { mean, spread: times.reduce((sum, x) => sum + (x - mean) ** 2, 0) / (times.length - 1) / times.length };
    });
    const error = Math.sqrt(a.spread + b.spread);
    return { t: Math.abs(b.mean - a.mean) / error, error };
  }).filter(({ t }) => !Number.isNaN(t)); // a gross leak leaves a crop with one class
  return { t: Math.max(...results.map(({ t }) => t)), error: Math.min(...results.map(({ error }) => error)) };
}

function measure(prepare, ms) {
  const samples = [];
  for (const end = Date.now() + ms; Date.now() < end; wipe()) {
    const calls = Array.from({ length: 16 }, () => randomBytes()[0] & 1).map((secret) => ({ secret, run: prepare(secret) }));
    for (const { secret, run } of calls) {
      const began = performance.now();
      run();
      samples.push({ secret, took: 1000 * (performance.now() - began) });
    }
  }
  return samples;
}

makeBallot(everyKind); // as the page warms up
for (const [name, prepare] of Object.entries(trials).filter(([key]) => key.match(pattern))) {
  measure(prepare, 500);
  const samples = measure(prepare, 1000 * seconds);
  const { t, error } = compare(samples);
  const median = samples[samples.length >> 1].took;
  console.log(`${name}: ${samples.length} runs of ${median.toFixed(0)} µs; t = ${t.toFixed(1)}; five standard errors are ${(threshold * error).toFixed(2)} µs`);
  if ((t > threshold) !== name.startsWith("planted")) process.exitCode = 1;
}
