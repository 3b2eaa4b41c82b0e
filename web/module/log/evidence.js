// Checks what a gateway says of a poll or a receipt, against the genesis alone.
// Nothing that it says beside a proof is read.

import { equal, fromBase64, fromHex, toBase64, toHex, utf8 } from "../bytes.js";
import { Chain, Chain3, sha256 } from "../crypto/chain.js";
import { jobDigest, keyDigest } from "../crypto/job.js";
import { kinds, shapeOf } from "../crypto/question.js";
import { isBoxed, questionsOf } from "../records.js";
import { encode } from "./encode.js";
import { Eras } from "./eras.js";
import { provedRow, sealLacks } from "./rows.js";
import { decode } from "./wire.js";

/** The milestones that a poll passes unless it fails, and the stage that each begins. */
const course = { requested: "Drawing", drawn: "KeyGen", keyed: "Voting", sealed: "Decrypting", closed: "Decrypting" };

/** The milestone after which a poll can end in each way. It can be cancelled, or lose its ledger, after any. */
const endsAfter = { RandomnessTimeout: "requested", NotEnoughOperators: "requested", KeyGenTimeout: "drawn", TooFewBallots: "sealed", CommitteeUnreachable: "sealed", DecryptionTimeout: "closed" };

/** The highest that a pass can have. A voter number is revoked for good by raising it further. */
const lastGeneration = 2 ** 32 - 2;

export class Evidence {
  /** Takes the text of a genesis file, with or without its opening accounts. */
  constructor(text) {
    const { accounts, eras = [], ...genesis } = JSON.parse(text);
    this.genesis = genesis;
    this.id = toHex(sha256(utf8(canonical(genesis))));
    this.eras = new Eras(this.id, genesis);
    this.eras.take(eras.map((record) => decode("LogProof", fromBase64(record))));
  }

  /** Rebuilds a poll's record from the proof of its milestones, and its gateways' notes. */
  record(id, { proof, notes }, events = this.eras.events(proof ?? {})) {
    const record = assemble(id, events);
    if (!equal(requestDigest(fromHex(this.id), id, record.requested), fromBase64(record.requested.digest))) {
      throw new Error(`the request of poll ${id} is not of this network`);
    }
    record.notes = (notes?.leaves ? this.eras.events(notes) : []).map(({ job, leftInLine }) => {
      if (Number(job) !== id || !leftInLine) throw new Error(`an event is not a gateway's note on poll ${id}`);
      return leftInLine;
    });
    return record;
  }

  /** Returns an open poll's record if an earlier era proves it, and only handovers have come since. Retired keys could forge that. */
  provisionalRecord(id, { proof }) {
    const era = this.eras.of(proof?.checkpoint);
    if (!era || era === this.eras.present || this.eras.mayHaveLost(era)) return undefined;
    const record = this.record(id, {}, era.log.events(proof));
    return record.stage === "Voting" ? record : undefined;
  }

  /** Returns the hash of a poll's release, as an answer to GetRelease proves it. */
  releaseHash(id, { proof }) {
    const [{ job, unlocked }] = this.eras.events(proof);
    if (Number(job) !== id || !unlocked) throw new Error(`this is not the release of poll ${id}`);
    return unlocked.releaseHash;
  }

  /** Returns the nonce and the expiry of the write that requested a poll, from an answer that gave its record. */
  requestWrite({ proof }) {
    return this.eras.events(proof)[0].signed?.[0];
  }

  /** Returns the network's settings as an answer to GetSettings proves them. */
  settings({ proof }) {
    const amended = this.#amendment(proof);
    return amended ? JSON.parse(amended.settings) : this.eras.present.settings;
  }

  /** Returns the number of those settings. */
  settingsNumber({ proof }) {
    return this.#amendment(proof)?.number ?? this.eras.present.settingsNumber;
  }

  /** Returns none if the settings are those with which the present era began. */
  #amendment(proof) {
    if (!proof) return undefined;
    const [{ index, amended, era }] = this.eras.events(proof);
    if (!amended && !era) throw new Error("the proof is not of an amendment");
    return index < this.eras.present.firstLeaf ? undefined : amended;
  }

  /** Returns what a prover needs of a poll that has a key, having checked its digests. */
  setting(record, encodedKey) {
    const [job, key] = [this.job(record), fromBase64(encodedKey)];
    if (!equal(keyDigest(key), fromBase64(record.keyed.keyDigest))) throw new Error(`this is not the key of poll ${record.id}`);
    return { job, key };
  }

  /** Returns the job of a poll that has a committee, having checked its digest. */
  job(record) {
    const { requested: { spec, digest }, drawn } = record;
    const job = {
      version: spec.version === 4 ? 3 : (spec.version ?? 2), // 4 differs only in what it may ask
      profile: this.genesis.profile,
      network: fromHex(this.id),
      id: fromBase64(digest),
      members: drawn.committee.map(({ operator, key }) => ({ identity: fromHex(operator), keyDigest: fromBase64(key.digest) })),
      threshold: spec.threshold,
      maxBallots: spec.maxVoters,
      maxWeight: Number(spec.maxWeight),
      groups: spec.groups?.length ?? 0,
      questions: questionsOf(spec).map(shapeOf),
      ...(spec.version && termsOfJob(record.id, spec)),
    };
    if (!equal(jobDigest(job), fromBase64(drawn.jobDigest))) throw new Error(`poll ${record.id} does not match its digest`);
    return job;
  }

  /** Whether an answer to GetFates proves that a pass was revoked before its poll's seal. With no generation, that must hold for all of its serial's. */
  revokes({ poll, roll = poll, serial, generation = lastGeneration }, { proof }) {
    const events = proof?.leaves ? this.eras.events(proof) : [];
    const sealedAt = events.find(({ job, sealed }) => Number(job) === poll && sealed)?.index ?? Infinity;
    const raises = (raised) => (raised.serial ?? 0) === serial && raised.generation > generation;
    return events.some(({ index, job, revoked, rollChanged }) =>
      (Number(job) === poll && revoked?.serials?.includes(serial)) || (Number(rollChanged?.roll) === roll && index < sealedAt && rollChanged.generations?.some(raises)));
  }

  /** Whether an answer to GetFates proves that a poll takes no more ballots, and never took this turn of a serial. */
  endsWithout({ poll, serial, turn = 0 }, { proof, serials, turns = [] }) {
    const events = proof?.leaves ? this.eras.events(proof).filter(({ job }) => Number(job) === poll) : [];
    const { sealed } = events.find((event) => event.sealed) ?? {};
    if (!sealed) return events.some(({ final }) => final && !final.turnout?.ballots);
    // The proof is of the first turn that was not taken, which may be an earlier one.
    if (sealed.turnsRoot) return [...Array(turn + 1).keys()].some((earlier) => sealLacks(sealed, turns[0] ?? {}, serial, earlier));
    const counted = fromBase64(serials);
    return equal(sha256(counted), fromBase64(sealed.serialsHash)) && ((counted[serial >>> 3] >> (serial & 7)) & 1) === 0;
  }

  /**
   * Reads an answer to GetFates for one ballot of edition 3. It proves "revoked" or "ended", or decides
   * nothing. "taken" is only the gateway's word that the turn has a receipt, which is then to be asked for.
   */
  fate(voter, fates) {
    const { poll, roll = poll, turn } = voter;
    const hasEnded = this.endsWithout(voter, fates);
    const isInBatch = () => turn === 0 && fates.proof?.leaves && this.eras.events(fates.proof).some(({ batch }) => batch);
    if (!hasEnded && (fates.rows?.some(({ row }) => (row.turn ?? 0) >= turn) || isInBatch())) return "taken";
    // A standing roll can revoke a pass that has voted, and only the seal shows that no row is left out.
    if (turn === 0 && (hasEnded || roll === poll) && this.revokes(voter, fates)) return "revoked";
    return hasEnded ? "ended" : undefined;
  }

  /** Reads the proof that came with a refusal. It shows "revoked" or "full" of this very pass, or nothing. */
  refusalOf({ poll, serial, generation = 0, group, weight, turn }, proof) {
    const isOwn = (row) => String([row.job, row.serial ?? 0, row.generation ?? 0, row.cell ?? 0, row.weight, row.turn ?? 0]) === String([poll, serial, generation, group, weight, turn]);
    const leaves = this.eras.events(proof).map(({ refused }) => refused ?? {});
    if (leaves.some(({ revoked }) => revoked?.some(isOwn))) return "revoked";
    return leaves.some(({ overWeight }) => overWeight?.some(isOwn)) ? "full" : undefined;
  }

  /** Checks a receipt in its own era, whose records it may carry. A reset may have lost it since. */
  keptReceipt(receipt) {
    this.eras.take(receipt?.eras);
    const era = this.eras.of(receipt?.proof?.checkpoint);
    if (era && this.eras.isMadeUp(era)) throw new Error('the receipt is of an era that the log never had');
    return this.receipt(receipt, era?.log);
  }

  /** Checks that the log counts a receipt's ballot. */
  receipt(receipt, log = this.eras) {
    const { job, serial = 0, ballotDigest, proof = {}, row: rowProof } = receipt ?? {};
    const [event, ...others] = log.events(proof);
    const { row, ...found } = (rowProof ? inRow : inBatch)((others.length === 0 && event) || {}, { job, serial, ballotDigest }, rowProof);
    const { records } = this.eras;
    const checkedPart = { job: String(job), serial: serial || undefined, ballotDigest, proof: { checkpoint: proof.checkpoint, leaves: proof.leaves.map(plainLeaf) }, row };
    if (records.length > 0) checkedPart.eras = records.map(({ checkpoint, leaves }) => ({ checkpoint, leaves: leaves.map(plainLeaf) }));
    return { poll: Number(job), serial, fingerprint: ballotDigest, ...found, file: `${JSON.stringify(checkedPart, null, 2)}\n` };
  }

  /** Checks too that it is of a voter's turn. */
  receiptOf({ poll, serial, turn = 0 }, given) {
    const receipt = this.receipt(given);
    if (receipt.poll !== poll || receipt.serial !== serial || (receipt.turn ?? 0) !== turn) throw new Error("the receipt is another voter's");
    return receipt;
  }
}

function inBatch(event, { job, serial, ballotDigest }) {
  if (!event.batch || event.job !== String(job)) throw new Error(`the receipt does not show a batch of poll ${job}`);
  const { certificate, skipped = [], number = 0, timeMs } = event.batch;
  const isIt = (entry) => (entry.serial ?? 0) === serial && entry.ballotDigest === ballotDigest;
  if (!certificate.entries.some(isIt) || skipped.includes(serial)) throw new Error(`batch ${number} did not count this ballot`);
  return { batch: number, countedMs: Number(timeMs) };
}

function inRow(event, { job, serial, ballotDigest }, given) {
  const proof = provedRow(event, given);
  const { row } = proof;
  if (row.job !== String(job) || (row.serial ?? 0) !== serial || row.digest !== ballotDigest) throw new Error("the receipt's row is that of another ballot");
  return { row: proof, batch: 0, turn: row.turn ?? 0, countedMs: Number(event.bundled.timeMs) };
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
function assemble(id, all) {
  const events = all.filter(({ moved, carried }) => !moved && !carried);
  const ends = events.at(-1)?.payment ? ["final", "payment"] : [];
  const passed = Object.keys(course).slice(0, Math.max(1, events.length - ends.length));
  const expected = [...passed, ...ends];
  const isInOrder = all.every((event, i) => Number(event.job) === id && (i === 0 || event.index > all[i - 1].index));
  if (!isInOrder || events.length !== expected.length || !events.every((event, i) => event[expected[i]])) throw new Error(`these are not the milestones of poll ${id}`);

  const record = { id, leaf: Number(events[0].index), stage: course[passed.at(-1)], ...Object.fromEntries(expected.map((name, i) => [name, events[i][name]])) };
  record.nonce = events[0].signed?.[0].nonce;
  if (events[0].jobEdition) record.edition = events[0].jobEdition;
  const seal = events.find(({ sealed }) => sealed);
  for (const name of ["gatewaysServed", "votersLeft"]) if (seal?.[name]) record[name] = seal[name];
  addMoves(record, all);
  if (!record.final) return record;
  const { failure } = record.final;
  if (passed.at(-1) !== (failure ? (endsAfter[failure] ?? passed.at(-1)) : "closed")) throw new Error(`a milestone of poll ${id} is missing`);
  if (lacksMilestone(record)) throw new Error(`a milestone of poll ${id} is left out`);
  return { ...record, stage: failure ? "Failed" : "Complete" };
}

/** Adds the milestones of edition 3 that have no fixed place. The seal shows whether one was left out. */
function addMoves(record, events) {
  let last;
  record.moves = [];
  for (const event of events) {
    const { moved, carried } = event;
    if (moved && last?.keyed && moved.number === record.moves.length + 1) record.moves.push(moved);
    else if (carried && (last?.requested ?? last?.drawn ?? last?.keyed) && !isBoxed(record)) record.carried = carried;
    else if (moved || carried) throw new Error(`event ${event.index} is not the next milestone of poll ${record.id}`);
    else last = event;
  }
  const { sealed, moves } = record;
  if (sealed && ((sealed.moves ?? 0) !== moves.length || isBoxed(record) !== Boolean(sealed.turnsRoot))) throw new Error(`a milestone of poll ${record.id} is left out`);
}

/** Whether a poll's end shows that it came further than its record does. */
function lacksMilestone(record) {
  const { requested: { spec }, drawn, sealed, closed, final } = record;
  const before = [record.requested, drawn, record.keyed, record.carried, ...record.moves, sealed, closed].filter(Boolean);
  if (final.milestones && final.milestones !== before.length) return true;
  if (final.batchesSigned && !drawn) return true;
  if (final.failure !== "LedgerUnavailable") return false;
  // Before edition 3, a seal is followed by a total unless it came after the last deadline.
  return sealed ? !isBoxed(record) && !closed && Number(sealed.timeMs) < Number(spec.closesMs) + Number(spec.decryptWindowMs) : final.turnout?.ballots > 0;
}

/** What version 3 adds to a job. */
function termsOfJob(poll, { roll = poll, breakdowns = [], usedBreakdowns: uses, groupMinimum, cellMinimum, minBallots, minWeight, unweighted, changes, lockKey }) {
  const sizes = breakdowns.map(({ groups }) => groups.length);
  const lock = lockKey && { lockKey: new Chain("operator-key", fromBase64(lockKey)).digest };
  return { poll, roll: Number(roll), breakdowns: sizes, uses, groupMin: groupMinimum, cellMin: cellMinimum, minBallots, minWeight, ignoresWeights: unweighted, changes, ...lock };
}

function requestDigest(network, id, { timeMs, requester, registryHash, gateways, shard, spec }) {
  const chain = new (spec.version ? Chain3 : Chain)("request", network).absorbNumbers(id, timeMs).absorb(fromHex(requester), fromBase64(registryHash));
  absorbGateways(chain, gateways);
  return (spec.version ? chain.absorbNumbers(shard).absorb(encode("JobSpec", spec)) : absorbSpec2(chain, spec)).digest;
}

function absorbGateways(chain, list = []) {
  chain.absorbNumbers(list.length);
  list.forEach(({ key, url = "", address = "" }) => chain.absorb(fromHex(key), url, address));
}

/** Version 2 takes a spec field by field. */
function absorbSpec2(chain, spec) {
  const absorbTexts = (texts = []) => chain.absorbNumbers(texts.length).absorb(...texts);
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
  absorbGateways(chain, spec.gateways);
  return chain.absorb(spec.description ?? "", spec.organiser ?? "", spec.contact ?? "").absorbNumbers(spec.shuffle, spec.unlisted, spec.maxCharge);
}
