// The checks of the committee's work: its key, its shares and the result.
import { equal, list, need } from "../bytes.js";
import { chain } from "../crypto/chain.js";
import { verifyAnchor, verifyAnchoredShare, verifyPlainShare } from "../crypto/committee.js";
import { pack, unpack } from "../crypto/field.js";
import { memberFile } from "./poll.js";
import { blame, requiring } from "./report.js";

export async function checkKey(poll) {
  const { keyed } = poll.record;
  const job = await poll.job();
  const keys = await Promise.all(list(job.n, (i) => poll.operatorKey(i + 1)));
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
  const [total, slices] = await Promise.all([poll.total(), slicesOf(shares.map((share) => share.member))]);
  await Promise.all(shares.map((share, i) => report.attempt(() => poll.version.checkShare(poll, share, slices[i], total))));
  return `${shares.length} shares are proved to be of the committed total`;
}

export async function checkResult(poll) {
  const { closed, final } = poll.record;
  const job = await poll.job();
  const counts = blame("wrong result", "the shares", () => {
    need(poll.byThreshold(final.shares), "they are not those of a threshold of members");
    need(closed.withheld.every((group) => group < poll.groups.length), "they withhold a group that the poll does not have");
    const slots = poll.version.decryptedSlots(job, closed.withheld);
    const shares = final.shares.map(({ member, value }) => ({ member, value: unpack(value, slots) }));
    return poll.version.tally(job, unpack(closed.totalC0, slots), shares, closed.withheld);
  });
  requiring("wrong result")(equal(counts, final.counts), `the shares give [${counts.join(" ")}], not [${final.counts.join(" ")}]`);
  return "the shares give the published counts";
}
