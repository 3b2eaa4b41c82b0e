// Authors' signatures: "Writes" in docs/formats.md.
import { equal } from "../bytes.js";
import { signed } from "../crypto/signature.js";
import { decode, encode, same } from "../log/protobuf.js";
import { failureOf } from "./record.js";
import { blame, requiring } from "./report.js";

const fault = "not signed by its author";
const authored = requiring(fault);

/** Says whether a Signed has the author's signature on an action, which is a Write with nothing else set. */
export function wrote(network, write, author, action) {
  if (!write || !author) return false;
  const encoded = encode("Write", { ...action, network: network.id, nonce: write.nonce, expiresMs: write.expiresMs });
  return signed(author, write.signature, "quorumglass write v1\n", encoded);
}

/** Gives the action that a Signed keeps whole, or an empty one if the given author is not its signer. */
export function keptAction(write, author) {
  const theirs = write && author && equal(write.signer, author);
  return blame(fault, "a write", () => decode("Write", theirs ? write.action : new Uint8Array(0)));
}

// Lists the writes that each milestone must have behind it, as {author, action, what}.
function expectedWrites(record, events) {
  const { id: job, requested, drawn, keyed, final } = record;
  const keyWrite = ({ operator, key }, i) => {
    const { register, rotate } = keptAction(events.drawn?.signed[i], operator);
    const what = `member ${i + 1}'s key`;
    authored(key && same("EpochKey", (register ?? rotate)?.key, key), `its author did not sign ${what}`);
    return { author: operator, action: register ? { register } : { rotate }, what };
  };
  const byMember = (member, action, what) => ({ author: drawn?.committee[member - 1]?.operator, action, what: `member ${member}'s ${what}` });
  const ending = final.shares.map((share) => byMember(share.member, { giveShare: { ...share, job } }, "share"));
  if (final.publisher.length > 0) ending.push({ author: final.publisher, action: { publish: { job, counts: final.counts } }, what: "the result" });
  if (failureOf(record) === "Cancelled") ending.push({ author: requested.requester, action: { cancel: { job } }, what: "the cancellation" });
  return {
    requested: [{ author: requested.requester, action: { request: requested.spec }, what: "the request" }],
    drawn: drawn?.committee.map(keyWrite) ?? [],
    keyed: keyed?.dealings.map(({ member, hash }) => byMember(member, { deal: { job, hash } }, "dealing")) ?? [],
    final: ending,
  };
}

export async function checkAuthors(poll) {
  const { network } = poll;
  const { events, record } = await poll.proved();
  let count = 0;
  for (const [kind, expected] of Object.entries(expectedWrites(record, events))) {
    const writes = events[kind]?.signed ?? [];
    expected.forEach(({ author, action, what }, i) => authored(wrote(network, writes[i], author, action), `its author did not sign ${what}`));
    count += expected.length;
  }
  for (const { leftInLine, signed: writes } of await poll.notes()) {
    const action = { countLine: { job: record.id, ballots: leftInLine.ballots } };
    authored(wrote(network, writes[0], record.requested.gateways[leftInLine.gateway]?.key, action), "a gateway did not sign its count of its line");
  }
  return `the organiser and the members signed the ${count} writes that are in their names`;
}
