// Creates polls and issues passes. organiser.d.ts documents it. A voter's page needs none of this.

import { concat, equal, fromHex, toBase64, toHex, utf8 } from "./bytes.js";
import { issuePass } from "./crypto/ballot.js";
import { kinds } from "./crypto/question.js";
import { getPublicKey, sign } from "./crypto/signature.js";
import { encode } from "./log/encode.js";
import { read } from "./net/read.js";
import { settle, urlsOf } from "./net/settle.js";
import { checked, Refusal } from "./refusal.js";

const minuteMs = 60_000;
/** The ledger takes a write that expires within ten minutes, so this device's clock may be wrong by five. */
const writeLifetimeMs = 5 * minuteMs;
const mostVoters = 2 ** 20;

const between = (least, value, most) => Math.min(Math.max(least, value), most);

export async function connectOrganiser({ key, ...options }) {
  const digits = /^\s*QUORUMGLASS-SECRET-KEY-1-([0-9a-f]{64})\s*$/m.exec(key)?.[1];
  if (!digits) throw new TypeError("key must be the text of a key file");
  return new Organiser(await settle(options), fromHex(digits));
}

class Organiser {
  #network;
  #secret;
  #key;

  constructor(network, secret) {
    [this.#network, this.#secret, this.#key] = [network, secret, toHex(getPublicKey(secret))];
  }

  async quote(plan, options) {
    const spec = await this.#specOf(plan, options);
    spec.questions = spec.questions.map(({ kind, ...question }) => ({ ...question, kind: kind && `KIND_${kind.toUpperCase()}` }));
    const { leastFee = 0, charge = 0 } = await read(this.#network.gateways, this.#network.link, (call) => call("GetQuote", { spec }), options);
    return { fee: Number(leastFee), maxCharge: Math.max(Number(charge), 1) };
  }

  async createPoll(plan, options) {
    const { gateways, link } = this.#network;
    const spec = await this.#specOf(plan, options);
    // It is signed once, so that sending it again makes no second poll.
    const write = this.#signed({ request: spec });
    return read(gateways, link, async (call) => {
      const id = Number((await call("Submit", { write }))?.outcome?.job);
      const record = await this.#record(call, id).catch((error) => {
        throw error.retryable ? error : new Refusal("FalseAnswer", error.message);
      });
      if (record.requested.requester !== this.#key || !equal(encode("JobSpec", record.requested.spec), encode("JobSpec", spec))) {
        throw new Refusal("FalseAnswer", `poll ${id} is not the one that was asked for`);
      }
      return this.#issuerOf(record);
    }, options);
  }

  async poll(id, options) {
    const record = await read(this.#network.gateways, this.#network.link, (call) => this.#record(call, id), options);
    if (record.requested.spec.registrar !== this.#key) throw new Refusal("NotAllowed", `this key does not issue the passes of poll ${id}`);
    return this.#issuerOf(record);
  }

  async #specOf(plan, options) {
    const { evidence, gateways, link } = this.#network;
    const settings = await read(gateways, link, async (call) => {
      const response = await call("GetSettings");
      return checked(() => evidence.settings(response));
    }, options);
    return { ...withDefaults(plan, settings), questions: plan.questions.map(withApiKind), registrar: this.#key };
  }

  #signed(action) {
    const nonce = toBase64(crypto.getRandomValues(new Uint8Array(16)));
    const write = encode("Write", { network: this.#network.evidence.id, nonce, expiresMs: Date.now() + writeLifetimeMs, ...action });
    return { signer: this.#key, write: toBase64(write), signature: toBase64(sign(concat(utf8("quorumglass write v1\n"), write), this.#secret)) };
  }

  async #record(call, id) {
    const response = await call("GetJob", { id, withProof: true });
    return checked(() => this.#network.evidence.record(id, response));
  }

  #issuerOf({ id, requested }) {
    const { maxVoters, maxWeight, groups = [] } = requested.spec;
    const issue = (serial, { weight = 1, group } = {}) => {
      const isWithin = (least, value, most) => Number.isInteger(value) && least <= value && value <= most;
      if (!isWithin(0, serial, maxVoters - 1)) throw new RangeError(`the poll's voter numbers run from 0 to ${maxVoters - 1}`);
      if (!isWithin(1, weight, Number(maxWeight))) throw new RangeError(`a weight in this poll is 1 to ${maxWeight}`);
      if (groups.length > 0 ? !groups.includes(group) : group !== undefined) throw new RangeError(`the poll's groups are ${JSON.stringify(groups)}`);
      const terms = { poll: id, serial, weight, group: Math.max(groups.indexOf(group), 0) };
      const pass = issuePass(this.#secret, fromHex(this.#network.evidence.id), terms);
      return { pass, ...linksOf(urlsOf(requested), terms, pass) };
    };
    return { id, voterNumbers: maxVoters, issue };
  }
}

/** The links name every gateway between them, and so do the second links of any one gateway's voters. */
function linksOf(sites, { poll, serial }, pass) {
  const [n, first] = [sites.length, poll + serial];
  const linkAt = (i) => `${sites[i % n]}/vote#${pass}`;
  return { link: linkAt(first), secondLink: n > 1 ? linkAt(first + 1 + (Math.floor(serial / n) % (n - 1))) : undefined };
}

function withApiKind({ kind = "pick", ...question }) {
  if (!kinds.includes(kind)) throw new TypeError(`"${kind}" is not a kind of question`);
  return kind === "pick" ? question : { ...question, kind: kind[0].toUpperCase() + kind.slice(1) };
}

/** The same defaults as the Go client's. */
function withDefaults(plan, { min_window_ms: leastWindowMs }) {
  const { rollSize, closesMs, groups = [] } = plan;
  if (!(rollSize > 0 && closesMs > 0)) throw new TypeError("a poll needs rollSize and closesMs");
  const maxVoters = plan.maxVoters ?? Math.min(rollSize + Math.ceil(rollSize / 10), mostVoters);
  const decryptMinutes = between(10, Math.round((closesMs - Date.now()) / 2 / minuteMs), 12 * 60);
  const defaults = {
    maxVoters,
    maxWeight: maxVoters,
    minBallots: between(3, Math.ceil(rollSize / 20), 100),
    groupMinimum: groups.length > 0 ? 20 : 0,
    keygenWindowMs: Math.max(minuteMs, leastWindowMs),
    decryptWindowMs: Math.max(decryptMinutes * minuteMs, leastWindowMs),
  };
  return { ...defaults, ...Object.fromEntries(Object.entries(plan).filter(([, value]) => value !== undefined)) };
}
