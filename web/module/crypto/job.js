// The digest that binds a ballot to its poll. A job is all that a prover needs to know of one:
// {version, profile, network, id, members: [{identity, keyDigest}], threshold, maxBallots, maxWeight, groups, questions}.
// Version 3 adds {poll, roll, breakdowns, uses, groupMin, cellMin, minBallots, minWeight, ignoresWeights, changes, lockKey}.

import { formats } from "./ballot.js";
import { Chain } from "./chain.js";
import { kinds } from "./question.js";

export function jobDigest(job) {
  const { version, profile, network, id, members, threshold, maxBallots, maxWeight, groups, questions } = job;
  const chain = new formats[version].Chain("job").absorbNumbers(version).absorb(network, profile, id);
  chain.absorbNumbers(members.length, threshold, maxBallots, maxWeight);
  if (version === 2) chain.absorbNumbers(groups);
  else absorbTerms(chain, job);
  chain.absorbNumbers(questions.length);
  for (const question of questions) {
    const { kind, options, min, max, optional, variance, ties } = question;
    chain.absorbNumbers(kinds.indexOf(kind), options, min, max, optional, variance, ties);
    if (version !== 2) absorbLimits(chain, question);
  }
  for (const { identity, keyDigest } of members) chain.absorb(identity, keyDigest);
  return chain.digest;
}

const list = (numbers = []) => [numbers.length, ...numbers];

function absorbTerms(chain, { roll, breakdowns, uses, groupMin, cellMin, minBallots, minWeight, ignoresWeights, changes, lockKey = new Uint8Array(32) }) {
  chain.absorbNumbers(roll, ...list(breakdowns), ...list(uses), groupMin, cellMin, minBallots, minWeight, ignoresWeights, changes).absorb(lockKey);
}

function absorbLimits(chain, { points, costs, maxCost, categories = [] }) {
  chain.absorbNumbers(...list(points), ...list(costs), maxCost, categories.length);
  for (const category of categories) chain.absorbNumbers(...list(category.options), category.min, category.max, category.maxCost);
}

/** Its label is version 2's in either version. */
export function keyDigest(key) {
  return new Chain("job-key", key).digest;
}
