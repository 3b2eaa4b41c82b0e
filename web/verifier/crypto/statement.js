// A Statement lets equations be written as the documents write them, and gives the
// transpose that the proof engines need.
//
// An expression is a vector that is affine in the witness: {length, pass}. Given a
// weight for each of its entries, pass hands weights on to the expressions that it
// was made from. Running every pass, latest first, turns r into Aᵀr.
import { add, addTo, dot, mul, reduce } from "./field.js";
import { ntt, product } from "./ntt.js";

/** @typedef {{length: number}} Expression */
/** @typedef {{constant: number, terms: number[][]}} Form */

/** Gives the place values of the trits that write a value within ±bound. All are BigInts. */
export function placeValues(bound) {
  const places = [];
  let reach = 0n;
  for (let place = 1n; reach + place < bound; place *= 3n) {
    places.push(place);
    reach += place;
  }
  return [...places, bound - reach];
}

const lengthOf = (parts) => parts.reduce((length, part) => length + part.length, 0);

// Hands weights to expressions that lie end to end.
function spread(r, parts) {
  let at = 0;
  for (const part of parts) {
    addTo(part.weights, r.subarray(at, at + part.length));
    at += part.length;
  }
}

export class Statement {
  witnessLength = 0;
  #expressions = [];
  #outputs = [];
  #transposed;
  #constant;

  #expression(length, pass) {
    const expression = { length, pass, weights: null };
    this.#expressions.push(expression);
    return expression;
  }

  /** Appends `length` trits to the witness. */
  witness(length) {
    const at = this.witnessLength;
    this.witnessLength += length;
    return this.#expression(length, (r) => this.#transposed.set(r, at));
  }

  /** Appends the digits of `length` values within ±bound to the witness, in planes, and gives the values. */
  digits(length, bound) {
    return this.sum(...placeValues(bound).map((place) => this.scaled(place, this.witness(length))));
  }

  known(vector) {
    return this.#expression(vector.length, (r) => {
      this.#constant = add(this.#constant, dot(vector, r));
    });
  }

  sum(...terms) {
    return this.#expression(terms[0].length, (r) => terms.forEach((term) => addTo(term.weights, r)));
  }

  /** Gives the first less all the others. */
  less(first, ...others) {
    return this.sum(first, this.scaled(-1, this.sum(...others)));
  }

  scaled(integer, x) {
    const factor = reduce(integer);
    return this.#expression(x.length, (r) => {
      for (let i = 0; i < r.length; i++) x.weights[i] = add(x.weights[i], mul(factor, r[i]));
    });
  }

  /** Multiplies x by a known polynomial, which is given as ntt.js's `transposed` makes it. */
  times(polynomial, x) {
    return this.#expression(x.length, (r) => addTo(x.weights, product(polynomial, ntt(r))));
  }

  part(x, from, length) {
    return this.#expression(length, (r) => addTo(x.weights.subarray(from), r));
  }

  joined(...parts) {
    return this.#expression(lengthOf(parts), (r) => spread(r, parts));
  }

  /** Gives an entry for each form, which is {constant, terms: [[index into x, factor], …]} in elements. */
  forms(forms, x) {
    return this.#expression(forms.length, (r) => {
      forms.forEach(({ constant, terms }, i) => {
        this.#constant = add(this.#constant, mul(constant, r[i]));
        for (const [index, factor] of terms) x.weights[index] = add(x.weights[index], mul(factor, r[i]));
      });
    });
  }

  /** Appends to what the statement is about: A·w - y for the proof engine, and z for the short proof. */
  output(...expressions) {
    this.#outputs.push(...expressions);
  }

  get outputLength() {
    return lengthOf(this.#outputs);
  }

  /** For outputs A·w + c, gives Aᵀr and ⟨r, c⟩. */
  transpose(r) {
    this.#transposed = new Float64Array(this.witnessLength);
    this.#constant = 0;
    for (const expression of this.#expressions) expression.weights = new Float64Array(expression.length);
    spread(r, this.#outputs);
    for (const expression of [...this.#expressions].reverse()) expression.pass(expression.weights);
    return { vector: this.#transposed, constant: this.#constant };
  }
}
