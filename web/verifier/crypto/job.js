// A job's parameters, and its tally: "Parameters and admission" and "Tally" in docs/cryptography.md, and "Groups" in audit/version-2.md.
import { list, need } from "../bytes.js";
import { chain } from "./chain.js";
import { add, bigQ, inverse, mul, reduce, rows } from "./field.js";
import { transposed } from "./ntt.js";
import { ruleOf } from "./questions.js";

const profiles = new Map([
  ["standard", { N: 2048, mostSlots: 256 }],
  ["toy", { N: 256, mostSlots: 128 }],
]);

const least = (values) => values.reduce((a, b) => (a < b ? a : b));

/**
 * Admits a request, or throws. It takes {profile, n, t, maxBallots, maxWeight (a BigInt), groups, questions},
 * and adds N, k, beta, the rule, and each counter's layout in a block.
 */
export function admit(request) {
  const { n, groups, maxBallots } = request;
  const { N, mostSlots } = profileOf(request);
  need(maxBallots <= 2 ** 20 && groups !== 1, "the voters or groups are out of range");
  const rule = ruleOf(request.questions, 2);
  for (const { layouts, block, beta } of widerLayouts(request, rule)) {
    const k = block * (1 + groups);
    need(k <= mostSlots && rule.fits(2 * N + 8 * k), "the poll does not fit a ballot");
    if (beta * beta < BigInt(4096 * N * Math.max(k, 16)) * BigInt(maxBallots) ** 2n) continue;
    return { ...request, N, k, beta, rule, block, layouts, seats: n, slice: { length: 3 * N + 2 * k, xAt: N, xLength: N + k } };
  }
}

/** Checks what every version asks of a request, and gives its profile's limits. @returns {{N: number, mostSlots: number}} */
export function profileOf({ profile, n, t, maxBallots, maxWeight }) {
  need(profiles.has(profile), "the profile is unknown");
  need(n >= 2 && n <= 32 && 2 * t > n && t <= n, "the committee or its threshold is out of range");
  need(maxBallots >= 1 && maxWeight >= 1n, "the poll has no voters");
  return profiles.get(profile);
}

/** Gives the β that a slot with this room leaves, in a sum of so many ballots. */
export function smudging(request, room, ballots) {
  const V = BigInt(ballots) * BigInt(2 * profileOf(request).N * request.t + 3280);
  return room < V ? 0n : 16n * ((room - V) / BigInt(16 * request.t));
}

/**
 * Yields the layouts that admission tries in turn, with their slots and the β that they leave. With no counter there is only one.
 * @returns {Generator<{layouts: ReturnType<typeof layout>[], block: number, beta: bigint}>}
 */
export function* widerLayouts(request, rule) {
  let layouts = rule.counters.map((counter) => layout(request.maxWeight * counter.bound, 1));
  do {
    const room = least([bigQ, ...layouts.map((counter) => counter.room)]);
    yield { layouts, block: layouts.reduce((slots, { D }) => slots + D, 0), beta: smudging(request, room, request.maxBallots) };
    layouts = layouts.map((counter) => (counter.room === room ? layout(counter.T, counter.D + 1) : counter));
  } while (layouts.length > 0);
}

/** Lays a counter whose total is at most T over D slots. */
export function layout(T, D) {
  need(T < bigQ, "a count could reach q");
  const delta = bigQ / (T + 1n);
  let P = BigInt(Math.max(1, Math.floor(Number(T) ** (1 / D)) - 1));
  while (P ** BigInt(D) < T + 1n) P++;
  const H = P ** BigInt(D - 1);
  const room = D === 1 ? (delta - 1n) / 2n : least([(delta * H - 1n) / 2n, (bigQ - 1n) / (2n * (P + 1n))]);
  return { T, D, delta, P, H, room };
}

/** Adds to admitted parameters what the draw fixes: {network, id, members: [{identity, keyDigest}]}. */
export function newJob(parameters, { network, id, members }) {
  const { profile, n, t, maxBallots, maxWeight, groups, questions, N } = parameters;
  const job = chain("job", 2, network, profile, id, n, t, maxBallots, maxWeight, groups, questions.length);
  for (const { kind, options, min, max, optional, variance, ties } of questions) {
    job.absorb(kind, options, min, max, optional, variance, ties);
  }
  for (const { identity, keyDigest } of members) job.absorb(identity, keyDigest);
  const uniform = (name, ...fields) => transposed(chain(name, ...fields).draw().elements(N));
  return {
    ...parameters,
    network,
    members,
    digest: job.digest,
    a: uniform("polynomial-a", job.digest),
    g: uniform("polynomial-g", network),
    h: list(4, (i) => uniform("polynomial-h", network, i + 1)),
  };
}

/** Says whether a slot is in the block of one of the given groups. */
export const inGroups = (job, slot, groups) => groups.includes(Math.floor(slot / job.block) - 1);

/** Gives the groups to withhold, rising, from the number of each group's ballots. */
export function withheldGroups(ballots, minimum) {
  const withheld = [];
  let hidden = 0;
  for (const group of list(ballots.length, (i) => i).sort((a, b) => ballots[a] - ballots[b] || a - b)) {
    if (ballots[group] >= minimum && (hidden === 0 || hidden >= minimum)) break;
    withheld.push(group);
    hidden += ballots[group];
  }
  return withheld.sort((a, b) => a - b);
}

/** Gives the decrypted slots, with their noise, from the total's c0 and t shares, each {member, value}. */
export function recombine(c0, shares) {
  const y = c0.slice();
  for (const { member, value } of shares) {
    const others = shares.filter((other) => other.member !== member);
    const weight = others.reduce((w, other) => mul(w, mul(other.member, inverse(reduce(other.member - member)))), 1);
    value.forEach((element, slot) => (y[slot] = add(y[slot], mul(weight, element))));
  }
  return y;
}

/** Gives the counts, as BigInts, of one block of decrypted slots. @returns {bigint[]} */
export function decodeBlock({ layouts }, y) {
  let slot = 0;
  return layouts.map((counter) => decode(counter, Array.from(y.subarray(slot, (slot += counter.D)), BigInt)));
}

/** Gives everyone's counts and then each group's. */
export function tally(job, c0, shares, withheld) {
  return rows(recombine(c0, shares), job.block).flatMap((y, i) => (withheld.includes(i - 1) ? job.layouts.map(() => 0n) : decodeBlock(job, y)));
}

function decode({ D, delta, P, H }, y) {
  const modulo = (value, modulus) => ((value % modulus) + modulus) % modulus;
  const centred = (value) => modulo(value + bigQ / 2n, bigQ) - bigQ / 2n;
  let s = 0n;
  for (let i = 0; i < D - 1; i++) s = s * P + centred(P * y[i] - y[i + 1]);
  return modulo(H * y[0] - s + (H * delta) / 2n, H * bigQ) / (H * delta);
}
