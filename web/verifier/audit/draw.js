// "The draw" in docs/jobs.md, "The beacon" in docs/formats.md, and "The request's digest" in audit/version-2.md.
import { equal, hex, list } from "../bytes.js";
import { Chain, chain, chain3 } from "../crypto/chain.js";
import { beaconSigned } from "../crypto/signature.js";
import { decode, encode } from "../log/protobuf.js";
import { blame, requiring } from "./report.js";

const drawing = requiring("wrong committee");
const stakeOf = (entries) => entries.reduce((sum, entry) => sum + entry.stake, 0n);

function requestDigest(network, id, { timeMs, requester, registryHash, gateways, shard, spec }) {
  const counted = (items, fields = (item) => [item]) => [items.length, ...items.flatMap(fields)];
  const gateway = ({ key, url, address }) => [key, url, address];
  const start = [network.id, id, timeMs, requester, registryHash, ...counted(gateways, gateway)];
  if (spec.version) return chain3("request", ...start, shard, encode("JobSpec", spec)).digest;
  const question = (q) => [q.text, q.description, ...counted(q.options), q.min, q.max, q.kind, q.optional, q.variance, q.ties, ...counted(q.labels)];
  return chain("request", ...start)
    .absorb(spec.title, ...counted(spec.questions, question))
    .absorb(spec.committee, spec.threshold, spec.registrar, spec.maxVoters, spec.maxWeight, spec.minBallots)
    .absorb(spec.closesMs, spec.keygenWindowMs, spec.decryptWindowMs, spec.fee)
    .absorb(spec.rollSize, spec.minWeight, spec.opensMs, ...counted(spec.groups), spec.groupMinimum, ...counted(spec.gateways, gateway))
    .absorb(spec.description, spec.organiser, spec.contact, spec.shuffle, spec.unlisted, spec.maxCharge).digest;
}

async function candidates(poll) {
  const bytes = await poll.blob("registry", poll.record.requested.registryHash, "wrong committee");
  const { entries } = blame("wrong committee", "the registry", () => decode("Registry", bytes));
  const inOrder = (entry, i) => entry.stake > 0n && (i === 0 || hex(entry.operator) > hex(entries[i - 1].operator));
  drawing(entries.every(inOrder), "the registry is not in order of key, or has an operator with no stake");
  const away = entries.filter((entry) => entry.away);
  return 2n * stakeOf(away) > stakeOf(entries) ? entries : entries.filter((entry) => !entry.away);
}

function draw(entries, seats, digest, beacon) {
  const stream = new Chain("quorumglass/v1/draw").absorb(digest, beacon).draw();
  const left = [...entries];
  return list(seats, () => {
    let number = stream.below(stakeOf(left));
    let i = 0;
    for (; number >= left[i].stake; i++) number -= left[i].stake;
    return left.splice(i, 1)[0].operator;
  });
}

/** Gives the request's digest, if the request has it. */
export function checkRequest({ network, record: { id, requested } }) {
  drawing(equal(requestDigest(network, id, requested), requested.digest), "the request does not match its digest");
  return requested.digest;
}

export async function checkDraw(poll) {
  const { erasAtRequest, record, spec } = poll;
  const digest = await poll.request();
  if (!record.drawn) {
    if (poll.failure === "NotEnoughOperators") drawing((await candidates(poll)).length < spec.committee, "there were enough operators");
    return "no committee was drawn";
  }
  const beacon = record.drawn.beacon?.signature ?? [];
  drawing(beaconSigned(erasAtRequest[0].beaconKey, beacon, "quorumglass/v2/beacon\n", digest), "the beacon is not the one for this request");
  const { n } = await poll.job();
  const lossMs = erasAtRequest.find(({ isLoss }) => isLoss)?.timeMs ?? 0n;
  drawing(record.drawn.committee.every(({ key }) => key.lossMs === lossMs), "a member's key was not made after the ledger's last reset");
  const entries = await candidates(poll);
  drawing(entries.length >= n && stakeOf(entries) < 2n ** 64n, "the registry cannot give such a committee");
  const seats = draw(entries, n, digest, beacon);
  drawing(seats.every((operator, i) => equal(operator, poll.operator(i + 1))), "the draw gives other members");
  return `the beacon and the stakes give this committee of ${n}`;
}
