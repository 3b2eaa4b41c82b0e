// One batch: its certificate and its ballots. ballots.js puts the batches together.
import { equal, need } from "../bytes.js";
import { batchId, ciphertextDigest, readBallot, verifyBallot } from "../crypto/ballot.js";
import { addTo, pack, unpack } from "../crypto/field.js";
import { signed } from "../crypto/signature.js";
import { blame, requiring, Unavailable } from "./report.js";

const certified = requiring("wrong certificate");

export function checkCertificate(poll, job, { number, certificate }) {
  const { entries, signatures } = certificate;
  const distinct = (values) => new Set(values).size === values.length;
  const wellFormed = (entry) => entry.ballotDigest.length === 32 && entry.ciphertextDigest.length === 32;
  const serials = entries.map((entry) => entry.serial);
  certified(entries.length >= 1 && entries.length <= 64 && distinct(serials) && entries.every(wellFormed), `batch ${number}'s entries are malformed`);
  certified(signatures.length >= job.t && distinct(signatures.map(({ member }) => member)), `too few members signed batch ${number}`);
  const id = batchId(job, poll.record.keyed.keyDigest, certificate);
  for (const { member, signature } of signatures) {
    const holds = signed(poll.operator(member) ?? [], signature, "quorumglass/v2/batch-signature\n", id);
    certified(holds, `member ${member} did not sign batch ${number}`);
  }
}

/** Reads a ballot that the log has acknowledged in some batch or bundle. */
export function ballotBytes(folder, name, subject, place) {
  if (folder.names.has(`${name}.unavailable`) && !folder.names.has(name)) throw new Unavailable(`the ballot of ${subject} could not be had`);
  requiring("ballot dropped")(folder.names.has(name), `${subject} was acknowledged in ${place}, and is not in the archive`);
  return folder.read(name);
}

// Verifies the ballot of one entry, and gives its ciphertext.
async function checkBallot(poll, job, folder, number, entry) {
  const subject = `voter number ${entry.serial}`;
  const bytes = await ballotBytes(folder, `${entry.serial}.ballot`, subject, `batch ${number}`);
  const ballot = blame("ballot altered", subject, () => {
    const read = readBallot(bytes);
    need(equal(read.digest, entry.ballotDigest), "it is not the ballot that was acknowledged");
    return read;
  });
  const described = ["serial", "group", "weight"].every((field) => ballot[field] === entry[field]);
  requiring("invalid ballot")(described && equal(ballot.ciphertextDigest, entry.ciphertextDigest), `batch ${number} misdescribes the ballot of ${subject}`);
  const key = await poll.key();
  blame("invalid ballot", subject, () => verifyBallot({ number: poll.record.id, registrar: poll.spec.registrar, job, key }, ballot));
  return unpack(ballot.ciphertext, job.N + job.k);
}

/** Checks a batch's ballots. Gives the sum of those that it did not skip, and the serials that could not be had. */
export async function checkBallotsOf(poll, report, job, folder, { number, certificate, skipped }) {
  const expected = new Set(["revoked.json", ...certificate.entries.map((entry) => `${entry.serial}.ballot`)]);
  for (const name of folder.names) {
    const named = name === "proof.json" || expected.has(name.replace(/\.unavailable$/, ""));
    await report.attempt(() => requiring("ballot added")(named, `${JSON.stringify(name)} is in batch ${number}, whose certificate does not name it`));
  }

  const [whole, counted] = [new Float64Array(job.N + job.k), new Float64Array(job.N + job.k)];
  const unavailable = [];
  let verified = 0;
  for (const entry of certificate.entries) {
    await report.attempt(async () => {
      const ciphertext = await checkBallot(poll, job, folder, number, entry).catch((error) => {
        if (error instanceof Unavailable) unavailable.push(entry.serial);
        throw error;
      });
      addTo(whole, ciphertext);
      if (!skipped.includes(entry.serial)) addTo(counted, ciphertext);
      verified++;
    });
  }
  if (verified < certificate.entries.length) return { unavailable };
  await report.attempt(() => certified(equal(ciphertextDigest(pack(whole)), certificate.sumDigest), `batch ${number}'s sum is not that of its ballots`));
  return { sum: counted, unavailable };
}
