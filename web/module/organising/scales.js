// The rule of CheckScale, in internal/net/client/organising/scales.go.

const figure = /^[-+−]?\d+(?:[.,]\d+)?$/;
/** A scale of numbers may name its ends. */
const mostWords = 2;

/**
 * Refuses steps that are labelled with other numbers than they count as, since the mean and the median would mislead.
 * @param {{labels?: string[], min?: number}} question
 */
export function checkScale({ labels = [], min = 0 }) {
  const named = labels.map((label, i) => ({ label: label.trim(), value: min + i })).filter(({ label }) => label);
  const figures = named.filter(({ label }) => figure.test(label));
  const wrong = figures.find(({ label, value }) => /[.,]/.test(label) || Number(label) !== value);
  if (!wrong || figures.length < 2 || named.length - figures.length > mostWords) return;
  throw new RangeError(`the step "${wrong.label}" would count as ${wrong.value} in the mean and the median: number the steps upwards one by one, from the min, or name them in words`);
}
