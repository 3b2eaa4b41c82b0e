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
  return signed(author, write.signature, "quorumglass write v1\n", encodedWrite(network, write, action, write.countersignature));
}

/** Says whether a write whose author has signed it has the registrar's word too: "Countersignatures" in docs/formats-3.md. */
export function agreed(network, write, author, action, registrar) {
  if (equal(author, registrar)) return true;
  return signed(registrar, write.countersignature, "quorumglass/v3/countersignature\n", author, encodedWrite(network, write, action));
}

function encodedWrite(network, { nonce, expiresMs }, action, countersignature) {
  return encode("Write", { ...action, network: network.id, nonce, expiresMs, countersignature });
}

/**
 * Gives the action that a Signed keeps whole, or an empty one if the given author is not its signer.
 * @returns {import("../log/types.js").Message<"Write">}
 */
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
  const move = ({ number, closesMs }) => ({ author: requested.requester, action: { move: { job, number, closesMs } }, what: `move ${number} of the close` });
  return {
    requested: [{ author: requested.requester, action: { request: requested.spec }, what: "the request" }],
    drawn: drawn?.committee.map(keyWrite) ?? [],
    keyed: keyed?.dealings.map(({ member, hash }) => byMember(member, { deal: { job, hash } }, "dealing")) ?? [],
    moved: record.moves.map(move),
    final: ending,
  };
}

/** Gives the number that a SetElectorate's nonce may have: "Contests" in docs/formats-3.md. @param {Uint8Array} [nonce] */
function votersLeftIn(nonce) {
  const mark = new TextEncoder().encode("leftwith");
  return nonce?.length === 16 && equal(nonce.subarray(0, mark.length), mark) ? new DataView(nonce.buffer, nonce.byteOffset).getUint32(mark.length) : 0;
}

export async function checkAuthors(poll) {
  const { network } = poll;
  const { events, record } = await poll.proved();
  let count = 0;
  for (const [kind, expected] of Object.entries(expectedWrites(record, events))) {
    const writes = kind === "moved" ? events.moved.map((event) => event.signed[0]) : (events[kind]?.signed ?? []);
    expected.forEach(({ author, action, what }, i) => authored(wrote(network, writes[i], author, action), `its author did not sign ${what}`));
    count += expected.length;
  }
  const { requester, spec } = record.requested;
  authored(!spec.roll || agreed(network, events.requested.signed[0], requester, { request: spec }, spec.registrar), "the roll's registrar did not agree to the request");
  if (record.final.roll?.electorate && events.sealed) {
    const [write] = events.sealed.signed;
    const action = { setElectorate: { ...record.final.roll.electorate, job: record.id, registrar: spec.registrar } };
    authored(wrote(network, write, write?.signer, action) && agreed(network, write, write.signer, action, spec.registrar), "the registrar did not agree to the size of the electorate");
    count++;
  }
  authored(poll.votersLeft === (poll.edition >= 6 ? votersLeftIn(events.sealed?.signed[0]?.nonce) : 0), "the registrar did not agree to the number of voters left");
  for (const { leftInLine, signed: writes } of await poll.notes()) {
    const action = { countLine: { job: record.id, ballots: leftInLine.ballots } };
    authored(wrote(network, writes[0], record.requested.gateways[leftInLine.gateway]?.key, action), "a gateway did not sign its count of its line");
  }
  return `the organiser and the members signed the ${count} writes that are in their names`;
}
