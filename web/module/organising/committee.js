// Sizes a committee, as internal/net/client/committee.go does.

import { hearTwo } from "../net/second.js";

/** @import { Call, Evidence } from "../net/rolls.js" */

const smallCommittee = 11;
const [largeCommittee, operatorsForLarge] = [21, 30];
const [mostListed, atOnce] = [1000, 3];
const proofWaitMs = 15_000;

/**
 * Goes by one gateway's count of the operators that are present. A threshold that is given alone is of the small committee, unless it is too large for that.
 * @type {(call: Call, plan: {threshold?: number}) => Promise<number>}
 */
export async function defaultCommittee(call, { threshold }) {
  if (threshold) return threshold > smallCommittee ? largeCommittee : smallCommittee;
  const { operators = 0, operatorsAway = 0 } = await call("GetStatus", {});
  return operators - operatorsAway >= operatorsForLarge ? largeCommittee : smallCommittee;
}

/** The latest that is known of each operator, by identity. @typedef {Map<string, {index: number, isPresent: boolean}>} Leaves */

/** @param {{left?: boolean, away?: boolean}} operator */
const isPresent = ({ left, away }) => !left && !away;
/** @param {Leaves} leaves */
const areTooFew = (leaves) => [...leaves.values()].filter((leaf) => leaf.isPresent).length < operatorsForLarge;
/** @type {(all: Leaves[]) => Leaves} */
const join = (all) => new Map(all.flatMap((leaves) => [...leaves]).sort(([, a], [, b]) => a.index - b.index));

/**
 * Whether two gateways prove enough operators for the small committee, and too few present for the large.
 * @type {(network: import("./writer.js").Network, options?: import("../quorumglass.js").Retrying) => Promise<boolean>}
 */
export async function provesOnlySmall(network, options = {}) {
  const signal = AbortSignal.any([AbortSignal.timeout(proofWaitMs), ...(options.signal ? [options.signal] : [])]);
  const heard = await hearTwo(network, (call) => listedOperatorsFrom(call, network.evidence), { signal });
  const claimed = join(heard);
  // A leaf may be from before its operator went away, and then the other gateway has a later one.
  if (!areTooFew(claimed)) heard.push(...(await hearTwo(network, (call) => leavesFrom(call, network.evidence, [...claimed.keys()]), { signal })));
  options.signal?.throwIfAborted();
  return claimed.size >= smallCommittee && areTooFew(join(heard));
}

/** @type {(call: Call, evidence: Evidence) => Promise<Leaves>} */
async function listedOperatorsFrom(call, evidence) {
  /** @type {{operators?: {identity: string, left?: boolean, away?: boolean}[]}} */
  const { operators = [] } = await call("ListOperators", { limit: mostListed });
  const listed = [...operators.filter(isPresent), ...operators.filter(({ left, away }) => away && !left)];
  return leavesFrom(call, evidence, listed.slice(0, operatorsForLarge).map(({ identity }) => identity));
}

/** @type {(call: Call, evidence: Evidence, unasked: string[]) => Promise<Leaves>} */
async function leavesFrom(call, evidence, unasked) {
  const leaves = new Map();
  while (unasked.length > 0) {
    await Promise.all(unasked.splice(0, atOnce).map(async (identity) => {
      const { proof } = await call("GetOperator", { identity, withProof: true });
      const [{ operator }] = evidence.eras.events(proof);
      leaves.set(operator.identity, { index: Number(proof.leaves[0].index ?? 0), isPresent: isPresent(operator) });
    }));
  }
  return leaves;
}
