// Creates polls and issues passes. organiser.d.ts documents it. A voter's page needs none of this.

import { requestedQuestion } from "./asking.js";
import { concat, equal, fromBase64, fromHex, toBase64, toHex, utf8 } from "./bytes.js";
import { Receiver } from "./callback.js";
import { deriveRegistrar, newNonce } from "./crypto/registrar.js";
import { getPublicKey } from "./crypto/signature.js";
import { encode } from "./log/encode.js";
import { read } from "./net/read.js";
import { firstRollFrom, laterRollFrom } from "./net/rolls.js";
import { hearTwo } from "./net/second.js";
import { keysOf, settle, urlsOf } from "./net/settle.js";
import { readBest } from "./net/witnesses.js";
import { checkClock, isSignedByQuorum, openWrite, settleWrite, signWrite, writeLifetimeMs } from "./net/write.js";
import { closeNow, defaultLatestClose, extend } from "./organising/closing.js";
import { committeesFrom, defaultDecryptWindowMs, provesNoLarger } from "./organising/committee.js";
import { detailsFor } from "./organising/details.js";
import { findElection, LaunchedElection } from "./organising/election.js";
import { issuerOf } from "./organising/issuer.js";
import { compareMembers, placeOf, placesOf } from "./organising/members.js";
import { endOf, openPollsOf, pollsOf, statusOf, watch } from "./organising/progress.js";
import { RollBook, unfinished } from "./organising/rollbook.js";
import { createInLine, quoteInLine } from "./organising/line.js";
import { blankLock, lockKeyOf } from "./organising/lock.js";
import { lockNetworkOf, ownResult, release } from "./organising/release.js";
import { minBallotsOf, showsWeights, spareOf } from "./organising/room.js";
import { StandingRoll } from "./organising/standing.js";
import { cellOf, checkCrowds, hasWeights } from "./organising/voters.js";
import { Writer } from "./organising/writer.js";
import { checked, Refusal } from "./refusal.js";
import { weighingOf } from "./weighing.js";

export { compareMembers, placeOf };

export { predictWithheld } from "./organising/forecast.js";

/** The charge rises with each poll that is sold, so one that was only quoted may be this many times more. */
const chargeHeadroom = 2;
const minuteMs = 60_000;
const confirmWaitMs = 15_000;
const dayMs = 24 * 60 * minuteMs;

const between = (least, value, most) => Math.min(Math.max(least, value), most);

export async function connectOrganiser({ key, ...options }) {
  const digits = /^\s*QUORUMGLASS-SECRET-KEY-1-([0-9a-f]{64})\s*$/m.exec(key)?.[1];
  if (!digits) throw new TypeError("key must be the text of a key file");
  const stated = /^\s*# public key: ([0-9a-fA-F]{64})\s*$/m.exec(key)?.[1].toLowerCase();
  if (stated && stated !== toHex(getPublicKey(fromHex(digits)))) throw new TypeError("the key file is damaged: its secret key is not that of the public key that it names");
  return new Organiser(await settle(options), fromHex(digits));
}

class Organiser {
  #network;
  #secret;
  #key;
  #writer;
  #books = new Map();
  /** The latest settings that a gateway has proved, and their number. */
  #latest;
  #isInForce = false;

  constructor(network, secret) {
    [this.#network, this.#secret, this.#key] = [network, secret, toHex(getPublicKey(secret))];
    this.#writer = new Writer(network, secret);
  }

  async quote(plan, options) {
    this.#specOf(plan, this.#network.evidence.genesis); // which throws if it is no plan at all
    await checkClock(this.#network, options);
    // Settings that are proved to be in force come first, then the later ones, the safer committee, and the request that is less likely to be refused.
    // One gateway cannot give a poll a draw window.
    const compare = (a, b) => a.isInForce - b.isInForce || a.index - b.index || a.committee - b.committee || a.fee - b.fee || a.maxCharge - b.maxCharge || !a.drawWindowMs - !b.drawWindowMs;
    const lone = ({ fee, isInForce }) => {
      if (fee > 0 && !isInForce) throw new Refusal("Unavailable", "one gateway has quoted a fee, and does not prove that its prices are still in force");
    };
    const sizes = new Set();
    const offerFrom = async (call) => {
      const offer = await this.#offerFrom(call, plan);
      sizes.add(offer.committee);
      return offer;
    };
    const { fee, maxCharge, committee, drawWindowMs } = await readBest(this.#network, offerFrom, compare, options, lone);
    for (const size of [...sizes].filter((size) => size < committee).sort((a, b) => a - b)) {
      if (await provesNoLarger(this.#network, size, options)) return { ...(await this.quote({ ...plan, committee: size }, options)), committee: size };
    }
    return { fee, maxCharge, ...(!plan.committee && { committee }), ...(drawWindowMs && { drawWindowMs }) };
  }

  /** A long poll gets the larger committee only if it fits that, and any fee and charge in its plan cover it. */
  async #offerFrom(call, plan) {
    const { settings, ...proved } = await this.#settingsFrom(call);
    const [committee, fallback] = await committeesFrom(call, plan, settings);
    const priceOf = (size) => quoteInLine(plan, (asked) => this.#priceFrom(call, asked, size, settings));
    const first = await priceOf(committee).catch((error) => (fallback && error.reason === "InvalidJob" ? undefined : Promise.reject(error)));
    const isAfforded = first && first.fee <= (plan.fee || Infinity) && first.maxCharge <= (plan.maxCharge || Infinity);
    return { ...proved, ...(isAfforded || !fallback ? first : await priceOf(fallback)) };
  }

  /** The ledger takes whatever fee it is offered, so that is held to the proved settings. It takes only the true charge. */
  async #priceFrom(call, plan, committee, settings) {
    const spec = this.#specOf({ ...plan, committee }, settings);
    const most = leastFeeOf(settings, spec, Date.now() - writeLifetimeMs);
    spec.questions = spec.questions.map(({ kind, rule, base, ...question }) => ({
      ...question, kind: kind && `KIND_${kind.toUpperCase()}`, rule: rule && `RULE_${rule.toUpperCase()}`, base: base && { ...base, of: `OF_${base.of.toUpperCase()}` },
    }));
    const { leastFee = 0, charge = 0 } = await call("GetQuote", { spec });
    if (!(Number(leastFee) <= most)) throw new Refusal("FalseAnswer", `it asks a fee of ${leastFee}, and the network's settings make it ${most}`);
    if (![leastFee, charge].every((amount) => /^\d{1,20}$/.test(amount))) throw new Refusal("FalseAnswer", "its fee or its charge is no amount");
    return { committee, fee: Number(leastFee), maxCharge: between(1, Number(charge), Number.MAX_SAFE_INTEGER) };
  }

  /** Returns proved settings, their place in the log, and whether Q replicas have signed that they are still in force. */
  async #settingsFrom(call) {
    const { evidence } = this.#network;
    const challenge = crypto.getRandomValues(new Uint8Array(16));
    const response = await call("GetSettings", { challenge: toBase64(challenge) });
    return checked(() => {
      const number = new DataView(new ArrayBuffer(8));
      number.setBigUint64(0, BigInt(evidence.settingsNumber(response)));
      const said = concat(utf8("quorumglass/v2/settings-in-force\n"), fromHex(evidence.eras.present.id), new Uint8Array(number.buffer), challenge);
      const index = response.proof ? Number(response.proof.leaves[0].index ?? 0) : -1;
      const settings = evidence.settings(response);
      this.#learn(settings, Number(evidence.settingsNumber(response)));
      this.#isInForce = isSignedByQuorum(evidence.eras.present, said, response.signatures ?? []);
      return { settings, index, isInForce: this.#isInForce };
    });
  }

  /** Comes before links are made. A gateway that was dropped could show the settings that list it, and so be sent passes. */
  async #confirmSettings() {
    if (!this.#isInForce) await hearTwo(this.#network, (call) => this.#settingsFrom(call), { signal: AbortSignal.timeout(confirmWaitMs) });
  }

  /** Links name the network's present gateways, and those are its witnesses. */
  #learn(settings, number) {
    if (number <= this.#latest?.number) return; // even a reset with loss numbers its settings above all before
    this.#latest = { settings, number };
    Object.assign(this.#network, { gateways: [...new Set([...this.#network.gateways, ...urlsOf(settings)])], keys: keysOf(settings) });
  }

  async notify(id, to, options) {
    const receiver = new Receiver(to);
    const { failure, shutOut } = await endOf(this.#writer, id, options);
    return receiver.tell({ network: this.#network.evidence.id, poll: id, outcome: failure ?? "Complete", shut_out: shutOut }, options);
  }

  async createPoll(plan, options) {
    return createInLine(plan, { quote: (asked) => this.quote(asked, options), sign: (asked) => this.signPoll(asked, options), submit: (request) => this.submitPoll(request, options) });
  }

  signPoll(plan, options) {
    return this.#sign(plan, options);
  }

  /** Only a poll of a standing roll is given a registrar's secret. Any other gets one of its own. */
  async #sign(plan, options, ofRoll, nonce = newNonce(this.#secret)) {
    const { evidence, gateways, keys, link } = this.#network;
    await checkClock(this.#network, options);
    const { settings } = await read(gateways, link, (call) => this.#settingsFrom(call), { ...options, keys });
    if (!plan.committee || !plan.maxCharge) {
      const { committee, maxCharge, drawWindowMs = plan.drawWindowMs } = await this.quote(plan, options);
      plan = { ...plan, drawWindowMs, committee: plan.committee || committee, maxCharge: plan.maxCharge || Math.min(chargeHeadroom * maxCharge, Number.MAX_SAFE_INTEGER) };
    }
    const registrar = toHex(getPublicKey(ofRoll ?? deriveRegistrar(this.#secret, nonce)));
    const spec = this.#specOf(plan, settings);
    const expiresMs = Date.now() + writeLifetimeMs;
    const lock = spec.lockKey && { lockKey: toBase64(lockKeyOf(lockNetworkOf(evidence), this.#secret, { nonce, expiresMs })) };
    const signed = signWrite(this.#secret, evidence.id, { request: { ...spec, registrar, ...lock } }, nonce, ofRoll, expiresMs);
    return JSON.stringify({ ...signed, savedAttachment: detailsFor(plan, spec)?.attachment });
  }

  async submitPoll(request, options) {
    const { evidence } = this.#network;
    const signed = JSON.parse(request);
    const write = openWrite(signed);
    if (signed.signer !== this.#key || write.network !== evidence.id || !write.request) throw new TypeError("this is not a request of this key, on this network");
    const record = await settleWrite(this.#network, signed, async (call, outcome) => {
      const id = Number(outcome?.job);
      const [response] = await Promise.all([call("GetJob", { id, withProof: true, atLeast: "STAGE_DRAWING" }), this.#settingsFrom(call)]);
      const record = checked(() => evidence.record(id, response));
      // An earlier poll may have the same requester and the same spec.
      const { nonce, expiresMs } = evidence.requestWrite(response) ?? {};
      const isSame = record.requested.requester === this.#key && equal(encode("JobSpec", record.requested.spec), encode("JobSpec", write.request));
      if (!isSame || nonce !== write.nonce || expiresMs !== write.expiresMs) throw new Refusal("FalseAnswer", `poll ${id} is not the one that was asked for`);
      return record;
    }, options);
    await this.#confirmSettings(); // the poll is made, so no signal may fail this call
    return this.#issuerOf(record, write.nonce);
  }

  async poll(id, options) {
    const [{ record, nonce, roll }] = await this.#writer.read((call) => Promise.all([this.#request(call, id), this.#settingsFrom(call)]), options);
    await this.#confirmSettings();
    return this.#issuerOf(record, nonce, roll);
  }

  polls(options) {
    return pollsOf(this.#writer, this.#key, options);
  }

  status(id, options) {
    return statusOf(this.#writer, id, options);
  }

  watch(id, options) {
    return watch(this.#writer, id, options);
  }

  async wait(id, options) {
    await endOf(this.#writer, id, options);
    return ownResult(this.#writer, id, this.#secret, options);
  }

  release(id, options) {
    return release(this.#writer, id, this.#secret, options);
  }

  async election(id, options) {
    const found = await findElection(this.#writer, id, options);
    if (!found) throw new Refusal("NotFound", `poll ${id} is not part of an election`);
    return new LaunchedElection(this.#writer, this, found);
  }

  extend(id, closesMs, options) {
    return extend(this.#writer, id, closesMs, options);
  }

  close(id, options) {
    return closeNow(this.#writer, id, options);
  }

  async cancel(id, options) {
    await this.#writer.make({ cancel: { job: id } }, options);
  }

  async settle(request, options) {
    const signed = JSON.parse(request);
    const { request: spec, changeRoll } = openWrite(signed);
    if (spec) return (await this.submitPoll(request, options)).id;
    const name = `${changeRoll?.roll} ${changeRoll?.registrar}`;
    if (!this.#books.has(name)) {
      const { sequel, ...write } = signed;
      const id = await this.#writer.settle(write, options);
      if (!sequel) return id;
      await this.roll(id, options).catch((cause) => Promise.reject(unfinished(signed, cause)));
    }
    const id = await this.#books.get(name).settle(signed, options);
    if (signed.sequel?.endsProxies) {
      await this.roll(id, options).then((roll) => StandingRoll.endProxiesUpTo(roll, Number(changeRoll.follows), options)).catch((cause) => Promise.reject(unfinished(signed, cause)));
    }
    return id;
  }

  async createRoll({ voters, votesMayShow, ...grouping }, options) {
    placesOf(voters);
    if (votesMayShow !== true) checkCrowds(voters);
    const [nonce, { breakdowns }] = [newNonce(this.#secret), asVersion3(grouping)];
    for (const { group } of voters) cellOf(breakdowns.map(({ groups }) => groups), group); // since a roll's groups are fixed for good
    const registrar = deriveRegistrar(this.#secret, nonce);
    const id = await this.#writer.make({ makeRoll: { registrar: toHex(getPublicKey(registrar)), size: voters.length, breakdowns } }, options, undefined, nonce);
    this.#bookOf(id, registrar).isWeightless = !hasWeights(voters);
    return id;
  }

  async roll(id, options) {
    const { evidence } = this.#network;
    const [first] = await this.#writer.read((call) => Promise.all([firstRollFrom(call, evidence, id), this.#settingsFrom(call)]), options);
    const registrar = deriveRegistrar(this.#secret, fromBase64(first.nonce));
    if (!first.isStanding || toHex(getPublicKey(registrar)) !== first.registrar) throw new Refusal("NotAllowed", `${id} is not a standing roll of this key`);
    if (first.listDigest) throw new Refusal("NotAllowed", `the console or the command keeps the list of roll ${id}`);
    const book = this.#bookOf(id, registrar);
    await Promise.all([book.readAfresh(options), this.#confirmSettings()]);
    const openPolls = (options) => openPollsOf(this.#writer, this.#key, id, options);
    const requesting = { quote: this.quote.bind(this), sign: (plan, options, nonce) => this.#sign(plan, options, registrar, nonce), submit: this.submitPoll.bind(this) };
    requesting.balance = (options) => this.#writer.read(async (call) => Number((await call("GetAccount", { account: this.#key })).balance ?? 0), options);
    return new StandingRoll({ book, registrar, writer: this.#writer, networkId: evidence.id, sites: () => urlsOf(this.#latest.settings), openPolls, ...requesting });
  }

  #specOf({ votesMayShow, tieBreak, spare, language, translations, logo, partOf, locked, present, ...written }, settings) {
    if (tieBreak !== undefined && tieBreak !== "lot") throw new TypeError('tieBreak can only be "lot"');
    if (written.paper && !partOf) throw new TypeError("only an election can take paper, but it may have just one contest");
    if (written.lockKey) throw new TypeError("give locked: true, and the module makes the lock's key");
    if (locked) written.lockKey = toBase64(blankLock(lockNetworkOf(this.#network.evidence)));
    const plan = withDefaults(written, settings, spare);
    const { voters, bases, ...spec } = { ...plan, ...weighingOf({ ...plan, present }), tiesByLot: tieBreak === "lot", votesMayShow: votesMayShow === true };
    placesOf(voters ?? []);
    if (votesMayShow !== true) checkWeights(spec, voters);
    // The ledger would take such a poll, and keep the charge.
    const expected = written.maxVoters ?? spec.rollSize;
    if (Number(spec.minBallots) > Number(expected)) throw new RangeError(`the poll could only fail: it needs ${spec.minBallots} ballots (minBallots), and expects at most ${expected} voters`);
    const ofRoll = spec.roll ? { rollSize: 0 } : { registrar: this.#key };
    const questions = plan.questions.map((question, i) => ({ ...requestedQuestion(question), base: bases?.[i] }));
    const request = { ...asVersion3(spec), questions, ...ofRoll, ...(bases && { version: 4 }) };
    return { ...request, ...detailsFor({ ...plan, language, translations, logo, partOf }, request)?.fields };
  }

  async #request(call, id) {
    const response = await call("GetJob", { id, withProof: true, atLeast: "STAGE_DRAWING" });
    const { evidence } = this.#network;
    const { record, nonce } = checked(() => ({ record: evidence.record(id, response), nonce: evidence.requestWrite(response)?.nonce }));
    const { version, roll } = record.requested.spec;
    const hasOpenRoll = version && !roll && !record.sealed && !record.final;
    return { record, nonce, roll: hasOpenRoll ? await laterRollFrom(call, evidence, await firstRollFrom(call, evidence, record.id)) : undefined };
  }

  #issuerOf(record, nonce, roll) {
    const sites = () => this.#sitesOf(record.requested);
    return issuerOf({ secret: this.#secret, sites, writer: this.#writer }, record, nonce, roll?.generations);
  }

  /** A poll's gateways are the network's present ones, and then its own. */
  #sitesOf(requested) {
    const { number, settings } = this.#latest;
    if (number === 0) return urlsOf(requested);
    const listed = settings.gateways ?? [];
    const sites = urlsOf({ gateways: [...listed, ...(requested.spec.gateways ?? []).filter((own) => listed.every(({ key }) => key !== own.key))] });
    return sites.length > 0 ? sites : urlsOf(requested);
  }

  /** All who open a standing roll share its book. It goes by the registrar too, since a reset can give a number to another roll. */
  #bookOf(id, registrar) {
    const name = `${id} ${toHex(getPublicKey(registrar))}`;
    if (!this.#books.has(name)) this.#books.set(name, new RollBook(this.#writer, id, registrar));
    return this.#books.get(name);
  }
}

/** The sum of docs/settings.md. */
function leastFeeOf({ seat_fee: seatFee, voter_fee: voterFee }, { committee, maxVoters, closesMs, latestCloseMs = closesMs, decryptWindowMs }, nowMs) {
  const days = Math.max(Math.ceil((latestCloseMs + decryptWindowMs - nowMs) / dayMs), 1);
  return committee * (seatFee * days + voterFee * Math.ceil(maxVoters / 1000));
}

/**
 * Refuses weights by which votes could be worked out from the totals, as the Go client does.
 * @param {{ rollSize: number, maxVoters: number, maxWeight: number }} spec
 * @param {{ weight?: number, group?: string }[]} [voters]
 */
function checkWeights({ rollSize, maxVoters, maxWeight }, voters) {
  if (!voters && !showsWeights({ rollSize, maxVoters, maxWeight })) return;
  if (voters?.length !== Number(rollSize)) throw new RangeError("weights are public, and unequal ones may show votes: list the whole roll as voters, or set votesMayShow");
  checkCrowds(voters);
}

/** Makes a spec's groups its one breakdown, so that a pass's group is its cell. */
function asVersion3({ groups = [], breakdowns = [], cellMin, ...spec }) {
  if (groups.length > 0 && breakdowns.length > 0) throw new TypeError("a poll has groups or breakdowns, and not both");
  if (groups.length > 0) breakdowns = [{ name: "Group", groups }];
  return { breakdowns, usedBreakdowns: [...breakdowns.keys()], cellMinimum: cellMin ?? Math.min(5, spec.groupMinimum), ...spec, version: spec.electorate || spec.paper ? 4 : 3 };
}

/** The same defaults as the Go client's. */
function withDefaults(plan, { min_window_ms: leastWindowMs }, spare = spareOf(plan.rollSize)) {
  const { rollSize, closesMs, groups = [], breakdowns = [] } = plan;
  if (!(rollSize > 0 && closesMs > 0)) throw new TypeError("a poll needs rollSize and closesMs");
  const maxVoters = plan.maxVoters ?? Number(rollSize) + spare;
  const defaults = {
    maxVoters,
    latestCloseMs: defaultLatestClose(plan),
    threshold: Math.floor(plan.committee / 2) + 1,
    minBallots: minBallotsOf(rollSize),
    groupMinimum: groups.length + breakdowns.length > 0 ? 20 : 0,
    keygenWindowMs: Math.max(minuteMs, leastWindowMs),
    decryptWindowMs: Math.max(defaultDecryptWindowMs(plan), leastWindowMs),
  };
  return { ...defaults, ...Object.fromEntries(Object.entries(plan).filter(([, value]) => value !== undefined)) };
}
