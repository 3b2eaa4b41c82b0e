// What the pages say about questions and failed polls.

export function titleOf(id, title) {
  return title || `Poll ${id}`;
}

export function instruction({ options, min, max, maxScore }) {
  if (maxScore > 0) return `Give each a score from 0 to ${maxScore}.`;
  if (max === 1) return min === 1 ? "Choose one." : "Choose one, or leave it blank.";
  if (min === max) return `Choose exactly ${max}.`;
  if (max === options.length) return min === 0 ? "Choose as many as you like." : `Choose at least ${min}.`;
  return min === 0 ? `Choose up to ${max}.` : `Choose at least ${min} and at most ${max}.`;
}

const failures = {
  RandomnessTimeout: "The public randomness for drawing its committee did not arrive in time.",
  NotEnoughOperators: "The network had too few operators to form its committee.",
  KeyGenTimeout: "Too few members of its committee helped to make the key in time.",
  TooFewBallots: "Too few people voted to keep each vote secret, so nothing was decrypted.",
  DecryptionTimeout: "Too few members of its committee helped to decrypt the total in time.",
  Cancelled: "Its organiser cancelled it before anybody had voted.",
  LedgerUnavailable: "The network's ledger was down for too long. No member is to blame.",
};

export function explainFailure(name) {
  return failures[name] ?? `The reason given is ${name}.`;
}
