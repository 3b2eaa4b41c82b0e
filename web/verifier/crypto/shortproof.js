// The verifier of "The short proof" in docs/cryptography.md, whose letters it keeps.
import { list, need } from "../bytes.js";
import * as E from "./extension.js";
import { add, addTo, dot, mul, powers, rows, sub } from "./field.js";
import { columnLeaf, Messages } from "./messages.js";
import { point } from "./ntt.js";

const tables = {
  standard: [
    { upTo: 2304, L: 32, S: 4096, T: 20, eta: 11, G: 12 },
    { upTo: 3072, L: 39, S: 4096, T: 21, eta: 12, G: 12 },
    { upTo: 16384, L: 47, S: 4096, T: 22, eta: 13, G: 12 },
  ],
  toy: [{ upTo: 16384, L: 32, S: 512, T: 9, eta: 5, G: 8 }],
};

/**
 * Throws unless the proof shows a witness that makes all the statement's outputs trits. Version 3 has `sizes` of its own, and
 * may have `cubes`: a statement in the same witness, whose outputs are what z³ - z must be for the first few outputs z.
 * @param {{sizes?: object, cubes?: import("./statement.js").Statement}} changes
 */
export function verifyShortProof(profile, statement, chain, proof, changes = {}) {
  const { sizes = tables, cubes } = changes;
  const W = statement.witnessLength;
  const size = sizes[profile].find((row) => W <= row.upTo);
  need(size, "the statement is too large to prove");
  const { L, S, T, eta, G } = size;
  const K = L + T + 1;
  const n = Math.ceil(Math.log2(statement.outputLength));
  const witnessRows = Math.ceil((W + 9 * n + 12) / L);

  const messages = new Messages(proof, chain.absorb(W, statement.outputLength, L, S, T, eta, G));
  if (cubes) chain.absorb(cubes.outputLength);
  const root = messages.sentBytes(32);
  const gamma = rows(messages.draw(eta * (witnessRows + 6)), witnessRows + 6);
  const f = rows(messages.sent(eta * K), K);
  const { V, y } = linearClaim(statement, cubes, readSumcheck(messages, n));
  const F = rows(messages.sent(3 * (K + L - 2)), K + L - 2).map((sent, c) =>
    Float64Array.of(...sent.subarray(0, L - 1), y[c], ...sent.subarray(L - 1)),
  );
  const columns = messages.queries(size);

  const opened = rows(messages.appended(T * (witnessRows + 3)), witnessRows + 3);
  const rowsOfV = V.map((weights) => rows(weights, L));
  const leaves = columns.map((column, i) => {
    const x = powers(point(S, column), K + L - 1);
    const falling = x.slice(0, L).reverse();
    const m0 = list(3, (c) => {
      const linear = dot(Float64Array.from(rowsOfV[c], (row) => dot(row, falling)), opened[i]);
      return sub(dot(F[c], x), add(linear, mul(x[L - 1], opened[i][witnessRows + c])));
    });
    const folded = Float64Array.of(...opened[i], ...m0);
    return columnLeaf([...folded, ...list(eta, (d) => sub(dot(f[d], x), dot(gamma[d], folded)))]);
  });
  messages.open(root, S, columns, leaves);
}

// Replays the prover's steps 5 and 6, and the draw of step 7.
function readSumcheck(messages, n) {
  const rounds = E.elements(messages.draw(3 * n)).map((tau, j) => {
    const degree = j === n - 1 ? 6 : 3;
    const coefficients = E.elements(messages.sent(3 * degree));
    return { tau, coefficients, rho: Array.from(messages.draw(3)) };
  });
  const e = Array.from(messages.sent(3));
  const [lambda1, lambda2] = E.elements(messages.draw(6));
  return { rounds, e, lambda1, lambda2 };
}

// Gives step 7's equation: in each component c, V[c] times the committed list is y[c].
function linearClaim(statement, cubes, { rounds, e, lambda1, lambda2 }) {
  const transposes = eqTable(lambda1, rounds.map((round) => round.rho)).map((r) => statement.transpose(r));
  if (cubes) {
    eqTable(E.sub(E.zero, lambda2), rounds.map((round) => round.tau)).forEach((r, c) => {
      const { vector, constant } = cubes.transpose(r);
      addTo(transposes[c].vector, vector);
      transposes[c].constant = add(transposes[c].constant, constant);
    });
  }
  let y = E.sub(E.mul(lambda1, e), transposes.map((transpose) => transpose.constant));
  y = E.sub(y, E.mul(lambda2, E.cubeLessItself(e)));

  const padWeights = [];
  for (const { tau, coefficients, rho } of rounds) {
    let rhoPower = E.one;
    for (const coefficient of coefficients) {
      rhoPower = E.mul(rhoPower, rho);
      const weight = E.mul(lambda2, E.sub(rhoPower, tau));
      padWeights.push(weight);
      y = E.add(y, E.mul(weight, coefficient));
    }
  }
  const last = rounds.at(-1).rho;
  const weightOfR = E.mul(lambda1, E.mul(last, E.sub(E.one, last)));
  const omegas = [...padWeights, weightOfR].flatMap((omega) => {
    const byTheta = E.mul(omega, E.theta);
    return [omega, byTheta, E.mul(byTheta, E.theta)];
  });

  const V = transposes.map(({ vector }, c) => {
    const weights = new Float64Array(vector.length + omegas.length);
    weights.set(vector);
    weights.set(omegas.map((omega) => omega[c]), vector.length);
    return weights;
  });
  return { V, y };
}

// Gives factor·eq(ρ, i) for every i, in components.
function eqTable(factor, rho) {
  const table = E.components(2 ** rho.length);
  E.set(table, 0, factor);
  rho.forEach((coordinate, j) => {
    for (let i = 0, filled = 1 << j; i < filled; i++) {
      const whole = E.get(table, i);
      const set = E.mul(whole, coordinate);
      E.set(table, filled + i, set);
      E.set(table, i, E.sub(whole, set));
    }
  });
  return table;
}
