// Votes through a gateway that has only the last era's proof of a poll, until it has given a ticket.

import { mock } from "node:test";
import { encode } from "../module/log/encode.js";
import { Evidence } from "../module/log/evidence.js";
import { connect } from "../module/quorumglass.js";

/** Has each poll that is read name another key, as retired keys could. */
function forge() {
  const { setting } = Evidence.prototype;
  mock.method(Evidence.prototype, "setting", /** @this {Evidence} */ function (/** @type {any} */ record, /** @type {string} */ key) {
    const made = setting.call(this, record, key);
    record.keyed.keyDigest = record.drawn.jobDigest;
    return made;
  });
}

/**
 * Returns the paths to which the ballot went, each with the era whose proof had been given last.
 * A program that restarts has saved only the ballot, and casts it after the pause.
 */
export async function voteInAPause({ genesis, poll, pass, before, after, restarts = false, isForged = false }) {
  const sent = new Set();
  let [hasTicket, era] = [false, "last"];
  globalThis.fetch = async (url) => {
    const { pathname, search } = new URL(url);
    if (pathname.endsWith("GetJob")) {
      era = hasTicket ? "present" : "last";
      return Response.json(hasTicket ? after : before);
    }
    if (pathname !== "/stub" && pathname !== "/cast") return Response.json({});
    sent.add(`${pathname} ${era}`);
    hasTicket ||= search.includes("given");
    if (pathname === "/cast") return Response.json({ message: "TooLarge: it has come", details: [{}] }, { status: 400 });
    return new Response(encode("CastResponse", { room: true }), { status: 202, headers: { "Quorumglass-Ticket": "given" } });
  };
  const [first, second] = [await connect({ genesis }), await connect({ genesis })];
  try {
    if (isForged) forge();
    const sealed = (await (await first.open(poll)).makeBallot(pass, [[0]])).seal();
    mock.restoreAll();
    hasTicket = restarts;
    await (restarts ? second : first).cast(sealed).catch((error) => ["TooLarge", "BadProof"].includes(error.reason) || Promise.reject(error));
    return [...sent];
  } finally {
    first.close();
    second.close();
  }
}
