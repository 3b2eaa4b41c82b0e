// The rule of CheckScale, in internal/net/client/organising/scales.go.

const figure = /^[-+−]?\d+(?:[.,]\d+)?$/;
const numbered = /^([-+−]?\d{1,3})(?:$|[^\p{L}\d]+\p{L})/u;
/** A scale of numbers may name its ends. */
const mostWords = 2;

/** It is NaN if the label begins with none. @param {string} label */
const numberOf = (label) => Number(numbered.exec(label)?.[1].replace("−", "-"));

/**
 * Refuses steps that are labelled with other numbers than they count as, since the mean and the median would mislead.
 * @param {{labels?: string[], min?: number}} question
 */
export function checkScale({ labels = [], min = 0 }) {
  const named = labels.map((label, i) => ({ label: label.trim(), value: min + i })).filter(({ label }) => label);
  const goBy = (/** @type {number} */ step) => named.every(({ label, value }) => numberOf(label) === numberOf(named[0].label) + step * (value - named[0].value));
  const figures = goBy(1) || goBy(-1) ? named : named.filter(({ label }) => figure.test(label));
  const wrong = figures.find(({ label, value }) => numberOf(label) !== value);
  if (!wrong || figures.length < 2 || named.length - figures.length > mostWords) return;
  throw new RangeError(`the step "${wrong.label}" would count as ${wrong.value} in the mean and the median: number the steps upwards one by one, from the min, or name them in words`);
}
