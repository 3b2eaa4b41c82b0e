// Votes through a gateway that has only the last era's proof of a poll, until it has given a ticket.

import { encode } from "../module/log/encode.js";
import { connect } from "../module/quorumglass.js";

/** Returns the paths to which the ballot went, each with the era whose proof had been given last. */
export async function voteInAPause({ genesis, poll, pass, before, after }) {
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
  const network = await connect({ genesis });
  try {
    const ballot = await (await network.open(poll)).makeBallot(pass, [[0]]);
    await network.cast(ballot.seal()).catch((error) => error.reason === "TooLarge" || Promise.reject(error));
    return [...sent];
  } finally {
    network.close();
  }
}
