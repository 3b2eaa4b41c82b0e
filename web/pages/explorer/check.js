// What the result's button checks.

import { connect } from "../../module/quorumglass.js";
import { h, notice } from "../common/dom.js";

const timeoutMs = 120_000;

/** Checks the very result that the page shows. Returns {verdict}, which draws what was found, and the {proven} result. */
export async function check(id, shown) {
  const refuse = (why) => ({ verdict: () => notice("bad", "This result is refused", `Do not rely on these figures. ${why}`) });
  const figuresOf = ({ shut_out: _, ...figures }) => JSON.stringify(figures);
  try {
    const signal = AbortSignal.timeout(timeoutMs);
    const network = await connect({ gateways: [location.origin], trustGateway: true, signal });
    const proven = await network.result(id, { signal });
    if (figuresOf(proven) !== figuresOf(shown)) return refuse("They are not the ones in the signed log.");
    const text = () => [
      `Enough replicas of network ${network.id.slice(0, 16)}… have signed a log that holds them. That is all that was checked. Taken on trust:`,
      h("ul", proven.trusted.map((claim) => h("li", claim))),
      `Members ${proven.signers.map(({ member }) => member).join(", ")} of its committee signed for the ballots. `,
      `The command “quorumglass audit ${id}” checks all of those.`,
    ];
    return { verdict: () => notice("good", "These figures are in the signed log", text()), proven };
  } catch (error) {
    if (["FalseAnswer", "TooEarly", "PollFailed"].includes(error.reason)) return refuse(error.message);
    return { verdict: () => notice("warn", "The check could not be finished", `This says nothing of the result. Please try again. (${error.message})`) };
  }
}
