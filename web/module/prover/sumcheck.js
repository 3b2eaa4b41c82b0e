// Steps 5 and 6 of the short proof: Σ eq(τ, i)·(z_i³ - z_i) = 0, one bit of i
// in each round, the lowest first.

import { addMultiple, dot, eqTable, minus, one, plus, products, times, total } from "./extension.js";
import { add, reduce, vector } from "./field.js";

/**
 * Returns ρ. The pads are three extension elements for each round, three more for
 * the last, and R. send(elements) adds a message to the proof, and draw() returns a challenge.
 */
export function sumcheck(z, tau, pads, { send, draw }) {
  const rho = [];
  const sendMasked = (coefficients) => {
    const message = vector(3 * coefficients.length);
    coefficients.forEach((coefficient, d) => message.set(coefficient, 3 * d));
    send(add(message, pads.subarray(9 * rho.length, 9 * rho.length + message.length)));
    rho.push(draw());
  };

  let entries = [z];
  for (let round = 1; round < tau.length; round++) {
    const { starts, slopes } = linesThrough(entries);
    sendMasked(cubicRound(starts, slopes, eqTable(one, tau.slice(round), starts[0].length)));
    entries = addMultiple([0, 1, 2].map((part) => starts[part] ?? vector(starts[0].length)), slopes, rho.at(-1));
  }

  // The last line gains R·X(1 - X), which hides its value at ρ_n.
  const { starts, slopes } = linesThrough(entries);
  const r = pads.subarray(-3);
  const curve = [total(starts), plus(total(slopes), r), minus(vector(3), r)];
  const cube = multiplyPolynomials(multiplyPolynomials(curve, curve), curve);
  sendMasked(cube.map((coefficient, d) => (d < curve.length ? minus(coefficient, curve[d]) : coefficient)).slice(1));
  send(curve.reduceRight((value, coefficient) => plus(times(value, rho.at(-1)), coefficient)));
  return rho;
}

/** Returns the line a + d·X through each two entries. An odd one out is paired with zero. */
function linesThrough(entries) {
  const length = Math.ceil(entries[0].length / 2);
  const [starts, slopes] = [entries.map(() => vector(length)), entries.map(() => vector(length))];
  entries.forEach((plane, part) => {
    const [padded, start, slope] = [vector(2 * length), starts[part], slopes[part]];
    padded.set(plane);
    for (let i = 0; i < length; i++) {
      start[i] = padded[2 * i];
      slope[i] = reduce(padded[2 * i + 1] - padded[2 * i]);
    }
  });
  return { starts, slopes };
}

/** Returns coefficients 1 to 3 of Σ eq_i·((a + d·X)³ - (a + d·X)). */
function cubicRound(a, d, eq) {
  const weighted = products(d, eq);
  const twice = products(d, weighted);
  const tripled = (element) => add(vector(3), element, 3);
  return [minus(tripled(dot(a, products(a, weighted))), total(weighted)), tripled(dot(a, twice)), dot(d, twice)];
}

function multiplyPolynomials(a, b) {
  const product = Array.from({ length: a.length + b.length - 1 }, () => vector(3));
  a.forEach((x, i) => b.forEach((y, j) => add(product[i + j], times(x, y))));
  return product;
}
