// The seal of a poll of version 3. What it says of the rows is checked with them.
import { hex } from "../../bytes.js";
import { chain3 } from "../../crypto/chain.js";
import { same } from "../../log/protobuf.js";
import { requiring } from "../report.js";
import { enoughBallots } from "../rules.js";
import { naming } from "../seal.js";

/** @import { Poll } from "../poll.js" */

const sealing = requiring("wrong seal");

/** @param {import("../../log/types.js").Message<"Trouble">} trouble */
const saysSomething = ({ absent, unreachable, givenUp, awaited }) => absent || unreachable || givenUp + awaited > 0;

/**
 * Gives the digest that a total has as its context.
 * @param {Poll} poll
 */
export function sealDigest({ record: { drawn, keyed, sealed } }) {
  const context = chain3("context", drawn.jobDigest, keyed.keyDigest).digest;
  return chain3("seal", context, sealed.turnout?.rowsDigest ?? "", sealed.planDigest, sealed.frozenDigest).digest;
}

/** @param {Poll} poll */
export function checkSeal(poll) {
  const { sealed, final } = poll.record;
  const { timeMs, cutShort, planDigest, withheld, troubles } = sealed;
  sealing(timeMs >= poll.closesMs || poll.wasSetAside, "the poll was sealed before its close");
  const lastMoment = sealed.lastMomentMs || poll.sealsBy;
  const reserve = poll.sealsBy - poll.closesMs;
  sealing(lastMoment >= poll.sealsBy && lastMoment <= poll.closesMs + poll.spec.decryptWindowMs - reserve, "the poll's window does not allow the seal's last moment");
  sealing(cutShort === timeMs >= lastMoment, `the poll is ${cutShort ? "wrongly" : "not"} marked as cut short`);
  sealing(sealed.holds.length + sealed.serialsHash.length === 0, "the seal has parts of another version's");
  const carried = !poll.spec.version;
  sealing(sealed.frozenDigest.length > 0 === (carried && enoughBallots(poll) && poll.turnout.batches > 0), "the seal lacks its frozen sum, or should have none");
  sealing(same("Turnout", sealed.turnout ?? {}, poll.turnout), "the turnout changed after the seal");
  sealing(sealed.rollRevision === (final.roll?.revision ?? 0n), "the roll changed after the seal");
  if (enoughBallots(poll)) {
    const exposed = poll.turnout.groups.some((ballots, group) => ballots > 0 && ballots < poll.spec.groupMinimum && !withheld.includes(group));
    sealing(planDigest.length === (carried ? 0 : 32) && !exposed, "the seal has the wrong kind of plan, or releases a group that is too small");
  } else {
    sealing(planDigest.length + withheld.length === 0, "the seal has a plan for too few ballots");
  }
  sealing(new Set(troubles.map(({ gateway }) => hex(gateway))).size === troubles.length, "the seal names a gateway twice");
  sealing(troubles.every(saysSomething), "the seal has a trouble that says nothing");
  return `${troubles.length} gateways had trouble at the close; ballots counted after it: ${poll.turnout.afterClose}`;
}

/**
 * @param {NonNullable<Poll["record"]["sealed"]>} sealed
 * @param {number} served is how many of the network's gateways had no trouble, by the seal's leaf
 */
function headline({ cutShort, troubles }, served) {
  const ofGateways = troubles.filter(({ gateway, url }) => gateway.length > 0 || url);
  const uncounted = ofGateways.reduce((sum, { givenUp, awaited }) => sum + givenUp + awaited, 0);
  if (uncounted === 1) return "1 voter who came in time was not counted, by a gateway's own count, and others may have been shut out.";
  if (uncounted > 1) return `Up to ${uncounted} voters who came in time were not counted, by the gateways' own counts, which can overlap, and others may have been shut out.`;
  if (cutShort || troubles.length > 1 || ofGateways.length === 0 || !(served > 0)) return "Voters who came in time may have been shut out.";
  return "One gateway was out near the close while the others served: no voter is known to have been lost, but one who used only that gateway may have been shut out.";
}

/**
 * Says why voters who came in time may have been shut out. It is empty if nothing shows that.
 * @param {Poll} poll
 */
export function shutOut({ record: { sealed }, gatewaysServed }) {
  if (!sealed || (!sealed.cutShort && !sealed.troubles.some(saysSomething))) return [];
  const { cutShort, troubles } = sealed;
  return [
    headline(sealed, gatewaysServed),
    cutShort && "Time ran out before every gateway had cleared the poll.",
    naming("These gateways were down near the close:", troubles.filter(({ absent }) => absent)),
    naming("These gateways could not be reached near the close:", troubles.filter(({ unreachable }) => unreachable)),
    ...troubles.map(({ url, givenUp, awaited }) => url && givenUp + awaited > 0 && `Voters that ${url} gave up: ${givenUp}; that it still awaited: ${awaited}.`),
    ...troubles.map(({ url, givenUp }) => !url && `Ballots refused because the poll had reached its cap on voters or weight: ${givenUp}.`),
  ].filter(Boolean);
}
