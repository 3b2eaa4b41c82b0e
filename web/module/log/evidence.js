// Checks what a gateway says of a poll or a receipt, against the genesis alone.
// Nothing that it says beside a proof is read.

import { equal, fromBase64, fromHex, toBase64, toHex, utf8 } from "../bytes.js";
import { Chain, sha256 } from "../crypto/chain.js";
import { jobDigest, keyDigest } from "../crypto/job.js";
import { kinds, shapeOf } from "../crypto/question.js";
import { questionsOf } from "../records.js";
import { Log } from "./log.js";

/** The milestones that a poll passes unless it fails, and the stage that each begins. */
const course = { requested: "Drawing", drawn: "KeyGen", keyed: "Voting", sealed: "Decrypting", closed: "Decrypting" };

/** The milestone after which a poll can end in each way. It can be cancelled, or lose its ledger, after any. */
const endsAfter = { RandomnessTimeout: "requested", NotEnoughOperators: "requested", KeyGenTimeout: "drawn", TooFewBallots: "sealed", CommitteeUnreachable: "sealed", DecryptionTimeout: "closed" };

export class Evidence {
  #log;

  /** Takes the text of a genesis file, with or without its opening accounts. */
  constructor(text) {
    const { accounts, ...genesis } = JSON.parse(text);
    this.genesis = genesis;
    this.id = toHex(sha256(utf8(canonical(genesis))));
    this.#log = new Log(this.id, genesis);
  }

  /** Rebuilds a poll's record from the proof of its milestones, and its gateways' notes. */
  record(id, { proof, notes }) {
    const record = assemble(id, this.#log.events(proof ?? {}));
    if (!equal(requestDigest(fromHex(this.id), id, record.requested), fromBase64(record.requested.digest))) {
      throw new Error(`the request of poll ${id} is not of this network`);
    }
    record.notes = (notes?.leaves ? this.#log.events(notes) : []).map(({ job, leftInLine }) => {
      if (Number(job) !== id || !leftInLine) throw new Error(`an event is not a gateway's note on poll ${id}`);
      return leftInLine;
    });
    return record;
  }

  /** Returns the nonce and the expiry of the write that requested a poll, from an answer that gave its record. */
  requestWrite({ proof }) {
    return this.#log.events(proof)[0].signed?.[0];
  }

  /** Returns the network's settings as an answer to GetSettings proves them. */
  settings({ proof }) {
    return proof ? JSON.parse(this.#log.events(proof)[0].amended.settings) : this.genesis;
  }

  /** Returns the number of those settings. */
  settingsNumber({ proof }) {
    return proof ? this.#log.events(proof)[0].amended.number : 0;
  }

  /** Returns what a prover needs of a poll that has a key, having checked its digests. */
  setting(record, encodedKey) {
    const { requested: { spec, digest }, drawn, keyed } = record;
    const job = {
      profile: this.genesis.profile,
      network: fromHex(this.id),
      id: fromBase64(digest),
      members: drawn.committee.map(({ operator, key }) => ({ identity: fromHex(operator), keyDigest: fromBase64(key.digest) })),
      threshold: spec.threshold,
      maxBallots: spec.maxVoters,
      maxWeight: Number(spec.maxWeight),
      groups: spec.groups?.length ?? 0,
      questions: questionsOf(spec).map(shapeOf),
    };
    const key = fromBase64(encodedKey);
    if (!equal(jobDigest(job), fromBase64(drawn.jobDigest))) throw new Error(`poll ${record.id} does not match its digest`);
    if (!equal(keyDigest(key), fromBase64(keyed.keyDigest))) throw new Error(`this is not the key of poll ${record.id}`);
    return { job, key };
  }

  /** Whether an answer to GetFates proves that a serial was revoked. */
  revokes(id, serial, { proof }) {
    return this.#log.events(proof ?? {}).some(({ job, revoked }) => Number(job) === id && revoked?.serials?.includes(serial));
  }

  /** Whether an answer to GetFates proves that a poll takes no more ballots, and has counted none of a serial. */
  endsWithout(id, serial, { proof, serials }) {
    const events = proof?.leaves ? this.#log.events(proof).filter(({ job }) => Number(job) === id) : [];
    const { sealed } = events.find((event) => event.sealed) ?? {};
    if (!sealed) return events.some(({ final }) => final && !final.turnout?.ballots);
    const counted = fromBase64(serials);
    return equal(sha256(counted), fromBase64(sealed.serialsHash)) && ((counted[serial >>> 3] >> (serial & 7)) & 1) === 0;
  }

  /** Checks that the log counts a receipt's ballot. */
  receipt(receipt) {
    const { job, serial = 0, ballotDigest, proof = {} } = receipt ?? {};
    const [event, ...others] = this.#log.events(proof);
    if (others.length > 0 || !event?.batch || event.job !== String(job)) throw new Error(`the receipt does not show a batch of poll ${job}`);
    const { certificate, skipped = [], number = 0, timeMs } = event.batch;
    const isIt = (entry) => (entry.serial ?? 0) === serial && entry.ballotDigest === ballotDigest;
    if (!certificate.entries.some(isIt) || skipped.includes(serial)) throw new Error(`batch ${number} did not count this ballot`);
    const checkedPart = { job: event.job, serial: serial || undefined, ballotDigest, proof: { checkpoint: proof.checkpoint, leaves: proof.leaves.map(plainLeaf) } };
    const file = `${JSON.stringify(checkedPart, null, 2)}\n`;
    return { poll: Number(job), serial, fingerprint: ballotDigest, batch: number, countedMs: Number(timeMs), file };
  }
}

/** Writes a leaf as the API would. A gateway may have spelt it in ways that only JavaScript reads. */
function plainLeaf({ index = 0, data, path = [] }) {
  const plain = (text) => toBase64(fromBase64(text));
  return { index: BigInt(index) > 0n ? String(BigInt(index)) : undefined, data: plain(data), path: path.length > 0 ? path.map(plain) : undefined };
}

/** RFC 8785, for the values that a genesis may have. */
function canonical(value) {
  if (Array.isArray(value)) return `[${value.map(canonical)}]`;
  if (value === null || typeof value !== "object") return JSON.stringify(value);
  return `{${Object.keys(value).sort().map((key) => `${JSON.stringify(key)}:${canonical(value[key])}`)}}`;
}

/** Puts milestones together, if they come in an order that a poll can take with none left out. */
function assemble(id, events) {
  const ends = events.at(-1)?.payment ? ["final", "payment"] : [];
  const passed = Object.keys(course).slice(0, Math.max(1, events.length - ends.length));
  const expected = [...passed, ...ends];
  const fits = (event, i) => Number(event.job) === id && event[expected[i]] && (i === 0 || event.index > events[i - 1].index);
  if (events.length !== expected.length || !events.every(fits)) throw new Error(`these are not the milestones of poll ${id}`);

  const record = { id, stage: course[passed.at(-1)], ...Object.fromEntries(expected.map((name, i) => [name, events[i][name]])) };
  if (!record.final) return record;
  const { failure } = record.final;
  if (passed.at(-1) !== (failure ? (endsAfter[failure] ?? passed.at(-1)) : "closed")) throw new Error(`a milestone of poll ${id} is missing`);
  if (lacksMilestone(record)) throw new Error(`a milestone of poll ${id} is left out`);
  return { ...record, stage: failure ? "Failed" : "Complete" };
}

/** Whether a poll's end shows that it came further than its record does. */
function lacksMilestone({ requested: { spec }, drawn, sealed, closed, final }) {
  if (final.batchesSigned && !drawn) return true;
  if (final.failure !== "LedgerUnavailable") return false;
  return sealed ? !closed && Number(sealed.timeMs) < Number(spec.closesMs) + Number(spec.decryptWindowMs) : final.turnout?.ballots > 0;
}

function requestDigest(network, id, { timeMs, requester, registryHash, gateways, spec }) {
  const chain = new Chain("request", network).absorbNumbers(id, timeMs).absorb(fromHex(requester), fromBase64(registryHash));
  const absorbTexts = (texts = []) => chain.absorbNumbers(texts.length).absorb(...texts);
  const absorbGateways = (list = []) => {
    chain.absorbNumbers(list.length);
    list.forEach(({ key, url = "", address = "" }) => chain.absorb(fromHex(key), url, address));
  };
  absorbGateways(gateways);
  chain.absorb(spec.title ?? "").absorbNumbers(spec.questions.length);
  for (const { text, description, options, min, max, kind, optional, variance, ties, labels } of questionsOf(spec)) {
    chain.absorb(text, description);
    absorbTexts(options).absorbNumbers(min, max, kinds.indexOf(kind), optional, variance, ties);
    absorbTexts(labels);
  }
  chain.absorbNumbers(spec.committee, spec.threshold).absorb(fromHex(spec.registrar));
  chain.absorbNumbers(spec.maxVoters, spec.maxWeight, spec.minBallots, spec.closesMs, spec.keygenWindowMs, spec.decryptWindowMs, spec.fee);
  chain.absorbNumbers(spec.rollSize, spec.minWeight, spec.opensMs);
  absorbTexts(spec.groups).absorbNumbers(spec.groupMinimum);
  absorbGateways(spec.gateways);
  return chain.absorb(spec.description ?? "", spec.organiser ?? "", spec.contact ?? "").absorbNumbers(spec.shuffle, spec.unlisted, spec.maxCharge).digest;
}
