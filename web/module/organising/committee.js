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

/**
 * Whether two gateways prove enough operators for the small committee, and too few for the large.
 * @type {(network: import("./writer.js").Network, options?: import("../quorumglass.js").Retrying) => Promise<boolean>}
 */
export async function provesOnlySmall(network, options = {}) {
  const signal = AbortSignal.any([AbortSignal.timeout(proofWaitMs), ...(options.signal ? [options.signal] : [])]);
  const counts = await hearTwo(network, (call) => provedOperators(call, network.evidence), { signal });
  options.signal?.throwIfAborted();
  const count = Math.max(...counts);
  return count >= smallCommittee && count < operatorsForLarge;
}

/** @type {(call: Call, evidence: Evidence) => Promise<number>} */
async function provedOperators(call, evidence) {
  /** @type {{operators?: {identity: string, left?: boolean}[]}} */
  const { operators = [] } = await call("ListOperators", { limit: mostListed });
  const [listed, proved] = [operators.filter(({ left }) => !left).slice(0, operatorsForLarge), new Set()];
  while (listed.length > 0) {
    await Promise.all(listed.splice(0, atOnce).map(async ({ identity }) => {
      const [{ operator }] = evidence.eras.events((await call("GetOperator", { identity, withProof: true })).proof);
      if (!operator.left) proved.add(operator.identity);
    }));
  }
  return proved.size;
}
