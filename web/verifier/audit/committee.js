// The checks of the committee's work: its key, its shares and the result.
import { equal, list, need } from "../bytes.js";
import { decideAll } from "../count/decide.js";
import { chain } from "../crypto/chain.js";
import { verifyAnchor, verifyAnchoredShare, verifyPlainShare } from "../crypto/committee.js";
import { pack, sub, unpack } from "../crypto/field.js";
import { precinctOpeners } from "../crypto/v3/total.js";
import { memberFile } from "./poll.js";
import { blame, requiring } from "./report.js";
import { lockKeyOf } from "./v3/lock.js";

export async function checkKey(poll) {
  const { keyed } = poll.record;
  const job = await poll.job();
  const keys = await Promise.all(list(job.n, (i) => poll.operatorKey(i + 1)));
  if (poll.spec.lockKey.length > 0) keys.push(lockKeyOf(poll, job));
  const { dealings, key } = await poll.dealings();
  keyed.dealings.forEach(({ member, slicesHash }, i) => {
    blame("wrong dealing", memberFile(member, "dealing"), () => {
      need(equal(dealings[i].slicesHash, slicesHash), "the record misstates the hash of its slices");
      poll.version.verifyDealing(job, keys, member, dealings[i]);
    });
  });
  requiring("wrong key")(equal(chain("job-key", key).digest, keyed.keyDigest), "the poll's key is not the sum of its dealings");
  return `the key is the sum of ${dealings.length} proved dealings`;
}

/** Compares the committed total with the rest of the record, and gives it as checkShare takes it. */
export function checkTotal({ record }, { N, k }, bytes) {
  need(equal(pack(unpack(bytes, N + k).subarray(N)), record.closed.totalC0), "the record's half of it differs");
  return bytes;
}

export async function checkShare(poll, { member, value, proofHash, anchorHash }, slice, total) {
  const { keyed, closed } = poll.record;
  const file = (kind, hash) => poll.blob(memberFile(member, kind), hash, "wrong share");
  const [job, key, proof, anchorBytes] = await Promise.all([
    poll.job(),
    poll.operatorKey(member),
    file("share-proof", proofHash),
    anchorHash.length > 0 ? file("anchor", anchorHash) : undefined,
  ]);
  const seat = { keyDigest: keyed.keyDigest, member, key, slice };
  const decryption = { total, withheld: closed.withheld, value };
  const anchor = anchorBytes && blame("wrong share", `member ${member}'s anchor`, () => verifyAnchor(job, seat, anchorBytes));
  blame("wrong share", `member ${member}'s share`, () => {
    if (anchor) verifyAnchoredShare(job, anchor, decryption, proof);
    else verifyPlainShare(job, seat, decryption, proof);
  });
}

/** Checks the shares. `slicesOf` gives the summed slices of some members. */
export async function checkShares(poll, report, slicesOf) {
  const { shares } = poll.record.final;
  requiring("wrong share")(shares.length <= poll.spec.committee && shares.every(({ member }) => poll.operator(member)), "a share is of no member");
  // The files are compared with the record first, since that needs no dealing.
  const total = await poll.total();
  await Promise.all(shares.map(({ member, proofHash }) => report.attempt(() => poll.blob(memberFile(member, "share-proof"), proofHash, "wrong share"))));
  const slices = await slicesOf(shares.map((share) => share.member));
  await Promise.all(shares.map((share, i) => report.attempt(() => poll.version.checkShare(poll, share, slices[i], total))));
  return `${shares.length} shares are proved to be of the committed total`;
}

/** Gives the total's C0 and the shares' values, packed. A wide poll has them in files. */
async function decryptionOf(poll, { wide }) {
  const { closed, final } = poll.record;
  if (!wide) return { packed: closed.totalC0, given: final.shares };
  return { packed: pack((await poll.total()).c0), given: await Promise.all(final.shares.map((share) => poll.share(share))) };
}

export async function checkResult(poll) {
  const { closed, final } = poll.record;
  const job = await poll.job();
  const { packed, given } = await decryptionOf(poll, job);
  const { counts, precincts } = blame("wrong result", "the shares", () => {
    need(poll.byThreshold(final.shares), "they are not those of a threshold of members");
    need(closed.withheld.every((group) => group < poll.groups.length), "they withhold a group that the poll does not have");
    const { ballots } = poll.turnout;
    const slots = poll.version.decryptedSlots(job, closed.withheld) + (job.ranked ? 3 * ballots : 0);
    const c0 = unpack(packed, slots).map((element, i) => sub(element, poll.pad?.[i] ?? 0));
    const shares = final.shares.map(({ member }, i) => ({ member, value: unpack(given[i].value, slots) }));
    return { counts: poll.version.tally(job, c0, shares, closed.withheld), precincts: job.ranked ? precinctOpeners(job, c0, shares, ballots) : [] };
  });
  requiring("wrong result")(equal(job.wide || poll.pad ? [] : counts, final.counts), `the shares give [${counts.join(" ")}], not [${final.counts.join(" ")}]`);
  const rankings = [];
  for (const [i, open] of precincts.entries()) {
    rankings.push(...blame("wrong result", `precinct ${i}`, open));
    await new Promise((resolve) => setTimeout(resolve)); // lets a page answer its reader
  }
  poll.result = { counts, questions: decideAll(poll, job, { counts, rankings }) };
  return job.wide || job.ranked || poll.pad ? `the shares give ${counts.length} counts and ${rankings.length} rankings` : "the shares give the published counts";
}
