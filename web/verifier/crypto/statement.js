// A Statement lets equations be written as the documents write them, and gives the
// transpose that the proof engines need.
//
// An expression is a vector that is affine in the witness: {length, pass}. Given a
// weight for each of its entries, pass hands weights on to the expressions that it
// was made from. Running every pass, latest first, turns r into Aᵀr.
import { add, addTo, dot, mul, reduce } from "./field.js";
import { ntt, product } from "./ntt.js";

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
    const places = [];
    let reach = 0n;
    for (let place = 1n; reach + place < bound; place *= 3n) {
      places.push(place);
      reach += place;
    }
    places.push(bound - reach);
    return this.sum(...places.map((place) => this.scaled(place, this.witness(length))));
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

  joined(first, second) {
    return this.#expression(first.length + second.length, (r) => {
      addTo(first.weights, r.subarray(0, first.length));
      addTo(second.weights, r.subarray(first.length));
    });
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
    return this.#outputs.reduce((length, output) => length + output.length, 0);
  }

  /** For outputs A·w + c, gives Aᵀr and ⟨r, c⟩. */
  transpose(r) {
    this.#transposed = new Float64Array(this.witnessLength);
    this.#constant = 0;
    for (const expression of this.#expressions) expression.weights = new Float64Array(expression.length);
    let at = 0;
    for (const output of this.#outputs) {
      addTo(output.weights, r.subarray(at, at + output.length));
      at += output.length;
    }
    for (const expression of [...this.#expressions].reverse()) expression.pass(expression.weights);
    return { vector: this.#transposed, constant: this.#constant };
  }
}
