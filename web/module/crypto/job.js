// The digest that binds a ballot to its poll. A job is all that a prover needs to know of one:
// {profile, network, id, members: [{identity, keyDigest}], threshold, maxBallots, maxWeight, groups, questions}.

import { Chain } from "./chain.js";
import { kinds } from "./question.js";

const version = 2;

export function jobDigest({ profile, network, id, members, threshold, maxBallots, maxWeight, groups, questions }) {
  const chain = new Chain("job").absorbNumbers(version).absorb(network, profile, id);
  chain.absorbNumbers(members.length, threshold, maxBallots, maxWeight, groups, questions.length);
  for (const { kind, options, min, max, optional, variance, ties } of questions) {
    chain.absorbNumbers(kinds.indexOf(kind), options, min, max, optional, variance, ties);
  }
  for (const { identity, keyDigest } of members) chain.absorb(identity, keyDigest);
  return chain.digest;
}

export function keyDigest(key) {
  return new Chain("job-key", key).digest;
}
