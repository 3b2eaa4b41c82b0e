// The verifier of "The proof engine" in docs/cryptography.md, whose letters it keeps.
import { list, need } from "../bytes.js";
import * as E from "./extension.js";
import { add, dot, inverse, mul, powers, rows, sub } from "./field.js";
import { columnLeaf, Messages } from "./messages.js";
import { point, transposed } from "./ntt.js";

const tables = {
  standard: [
    { upTo: 8192, L: 128, S: 3072, T: 58, G: 12 },
    { upTo: 131072, L: 512, S: 8192, T: 61, G: 12 },
    { upTo: 524288, L: 1024, S: 16384, T: 61, G: 12 },
  ],
  toy: [
    { upTo: 4096, L: 64, S: 512, T: 19, G: 8 },
    { upTo: 65536, L: 128, S: 1024, T: 18, G: 8 },
  ],
};

const repetitions = 3;
const folds = 4;

/**
 * Throws unless the proof shows trits that make all the statement's outputs zero. Version 3 has `sizes` of its own. The statement
 * of its shares is in values whose digits have the given `places`, and binds some fields `late`.
 * @param {{sizes?: object, places?: bigint[], late?: Uint8Array[]}} changes
 */
export function verifyProof(profile, statement, chain, proof, changes = {}) {
  const { sizes = tables, places = [1n], late = [] } = changes;
  const W = places.length * statement.witnessLength;
  const size = sizes[profile].find((row) => W <= row.upTo);
  need(size, "the statement is too large to prove");
  const { L, S, T, G } = size;
  const K = L + T + 3;
  const U = 3 * K - L - 2;
  const R = Math.ceil(statement.witnessLength / L);
  const witnessRows = places.length * R;
  const folded = witnessRows + 3 * repetitions;

  const messages = new Messages(proof, chain.absorb(W, L, S, T, G));
  const root = messages.sentBytes(32);
  const alpha = rows(messages.draw(repetitions * witnessRows), witnessRows);
  const sigma = messages.sent(repetitions);
  chain.absorb(...late);
  const r = rows(messages.draw(repetitions * statement.outputLength), statement.outputLength);
  const F = rows(messages.sent(repetitions * U), U);
  const zeta = E.powers(drawOutsideBase(chain), U);
  const claimed = E.elements(messages.sent(3 * (folded + folds)));
  const gamma = rows(messages.draw(folds * folded), folded);
  const f = rows(messages.sent(folds * K), K);
  const columns = messages.queries(size);

  const w = claimed.slice(0, witnessRows);
  const values = list(R, (i) => combine(places.map(Number), places.map((_, d) => w[d * R + i])));
  const basis = lagrangeBasis(zeta, L);
  const Z = E.add(E.get(zeta, L), E.one);
  for (let c = 0; c < repetitions; c++) {
    const { vector, constant } = statement.transpose(r[c]);
    need(sumOverH(F[c], L) === sub(sigma[c], constant), "the proof's equations do not hold");

    const [m0, m1, m2] = claimed.slice(witnessRows + 3 * c);
    const M = total([m0, E.mul(E.get(zeta, L), m1), E.mul(E.get(zeta, U - K), m2)]);
    const linear = total(rows(vector, L).map((v, i) => E.mul(E.dot(v, basis), values[i])));
    const left = E.mul(Z, E.sub(E.dot(F[c], zeta), E.add(M, linear)));
    need(E.equal(left, combine(alpha[c], w.map(E.cubeLessItself))), "the proof does not show trits");
  }
  for (let d = 0; d < folds; d++) {
    const expected = E.add(combine(gamma[d], claimed), claimed[folded + d]);
    need(E.equal(E.dot(f[d], zeta), expected), "the proof's folds do not hold");
  }

  const opened = rows(messages.appended(T * folded), folded);
  const leaves = columns.map((column, i) => {
    const x = powers(point(2 ** Math.ceil(Math.log2(S)), column), K);
    const masks = list(folds, (d) => sub(dot(f[d], x), dot(gamma[d], opened[i])));
    return columnLeaf([...opened[i], ...masks], messages.appendedBytes(16));
  });
  messages.open(root, S, columns, leaves);
}

function drawOutsideBase(chain) {
  const stream = chain.draw();
  for (;;) {
    const zeta = Array.from(stream.elements(3));
    if (zeta[1] !== 0 || zeta[2] !== 0) return zeta;
  }
}

// The polynomial that is 1 at point p of H and 0 at the others is Σ (X/p)^h / L. So
// their values at ζ are the NTT of ζ's powers, taken at the points' inverses.
function lagrangeBasis(zetaPowers, L) {
  const scale = inverse(L);
  return zetaPowers.map((part) => transposed(part.subarray(0, L)).map((value) => mul(value, scale)));
}

function sumOverH(polynomial, L) {
  let sum = 0;
  for (let i = 0; i * L < polynomial.length; i++) sum = (i % 2 === 0 ? add : sub)(sum, polynomial[i * L]);
  return mul(sum, L);
}

const total = (values) => values.reduce(E.add, E.zero);
const combine = (factors, values) => total(Array.from(factors, (factor, i) => E.scale(values[i], factor)));
