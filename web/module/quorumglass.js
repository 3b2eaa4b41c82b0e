// Votes in Quorumglass polls and verifies their results, from a browser or Node.
// quorumglass.d.ts documents everything that is exported here.

import { Engine } from "./engine.js";
import { askAny, pause } from "./gateways.js";
import { nameOf, questionsOf, resultOf } from "./records.js";
import { Refusal } from "./refusal.js";

export { Refusal };

// As in the Go client, so that both send a voter to the same home gateway.
const serialsPerGateway = 4096;
const keyPollMs = 500;

export async function connect({ gateways, networkId, genesis, trustGateway, ...options }) {
  if (!gateways?.length || !(networkId || genesis || trustGateway)) {
    throw new TypeError("connect needs gateways, and one of genesis, networkId and trustGateway");
  }
  gateways = gateways.map((url) => url.replace(/\/+$/, ""));
  const engine = await Engine.start();
  const trust = async (file) => {
    const network = await engine.call("trust", file);
    if (networkId && network.id !== networkId.toLowerCase()) {
      throw new Refusal("WrongNetwork", `this is network ${network.id}, not ${networkId}`);
    }
    return network;
  };
  try {
    const fetchGenesis = async (call) => trust((await call("GetGenesis", { brief: true })).genesis ?? "");
    return new Network(await (genesis ? trust(genesis) : askAny(gateways, fetchGenesis, options)), gateways, engine);
  } catch (error) {
    engine.stop("could not connect");
    throw error;
  }
}

class Network {
  #gateways;
  #engine;

  constructor({ id, name, profile }, gateways, engine) {
    Object.assign(this, { id, name, profile });
    this.#gateways = gateways;
    this.#engine = engine;
  }

  readPass(pass) {
    return this.#engine.call("readPass", pass);
  }

  poll(id, options) {
    return askAny(this.#gateways, async (call) => {
      const fetched = { id, response: await call("GetJob", { id, withProof: true, withKey: true }) };
      return new Poll(await this.#engine.call("checkPoll", fetched), fetched, this.#engine);
    }, options);
  }

  async open(id, options) {
    for (;;) {
      const poll = await this.poll(id, options);
      if (poll.stage !== "Drawing" && poll.stage !== "KeyGen") return poll;
      await pause(keyPollMs, options?.signal);
    }
  }

  async cast(ballot, options) {
    const { poll, serial, fingerprint } = await this.#engine.call("readBallot", ballot);
    const send = async (call) => {
      try {
        return await this.#checkReceiptOf(poll, serial, await this.#engine.call("readCastAnswer", await call("cast", ballot)));
      } catch (error) {
        if (error.reason !== "AlreadyVoted") throw error;
        return this.#earlierReceipt(call, poll, serial);
      }
    };
    const home = poll + Math.floor(serial / serialsPerGateway);
    const receipt = await askAny(this.#gateways, send, { ...options, home });
    if (receipt.fingerprint !== fingerprint) {
      throw Object.assign(new Refusal("AlreadyVoted", `another ballot with serial ${serial} was counted`), { receipt });
    }
    return receipt;
  }

  /** Makes a gateway prove its claim that a pass has been used. */
  async #earlierReceipt(call, poll, serial) {
    try {
      return await this.#receiptFrom(call, poll, serial);
    } catch (error) {
      throw error.reason === "NotFound" ? new Refusal("FalseAnswer", `it cannot show that serial ${serial} has voted`) : error;
    }
  }

  async findReceipt(poll, serial, options) {
    try {
      return await askAny(this.#gateways, (call) => this.#receiptFrom(call, poll, serial), options);
    } catch (error) {
      if (error.reason === "NotFound") return null;
      throw error;
    }
  }

  async #receiptFrom(call, poll, serial) {
    return this.#checkReceiptOf(poll, serial, await call("GetReceipt", { job: poll, serial }));
  }

  async #checkReceiptOf(poll, serial, response) {
    const receipt = await this.#engine.call("checkReceipt", response.receipt ?? {});
    if (receipt.poll !== poll || receipt.serial !== serial) throw new Refusal("FalseAnswer", "the receipt is another voter's");
    return receipt;
  }

  async checkReceipt(file) {
    let receipt;
    try {
      receipt = JSON.parse(file);
    } catch {
      throw new Refusal("Malformed", "this is not a receipt");
    }
    return this.#engine.call("checkReceipt", receipt);
  }

  verifyResult(id, options) {
    return askAny(this.#gateways, async (call) => {
      const response = await call("GetJob", { id, withProof: true, withKey: true, withTotal: true });
      const job = await this.#engine.call("checkPoll", { id, response });
      if (!job.final) throw new Refusal("TooEarly", `poll ${id} has no result yet`);
      if (job.final.failure) throw new Refusal("PollFailed", `poll ${id} failed: ${nameOf(job.final.failure)}`);
      if (!response.total) throw new Refusal("Gone", `the proofs of poll ${id} are no longer kept`);
      const { shares } = job.final;
      const [keys, proofs, anchors, { slices }] = await Promise.all([
        call("GetBlobs", { hashes: shares.map(({ member }) => job.drawn.committee[member - 1].key.hash) }),
        call("GetBlobs", { hashes: shares.map(({ proofHash }) => proofHash) }),
        call("GetBlobs", { hashes: shares.map(({ anchorHash }) => anchorHash).filter(Boolean) }),
        call("GetSlices", { job: id, members: shares.map(({ member }) => member) }),
      ]);
      await this.#engine.call("checkResult", { id, response, keys: keys.blobs, slices, proofs: proofs.blobs, anchors: anchors.blobs });
      return resultOf(job);
    }, options);
  }

  close() {
    this.#engine.stop("the network was closed");
  }
}

class Poll {
  #fetched;
  #engine;

  constructor(job, fetched, engine) {
    this.id = Number(job.id);
    this.title = job.requested.spec.title ?? "";
    this.questions = questionsOf(job);
    this.closesMs = Number(job.requested.spec.closesMs);
    this.committee = job.requested.spec.committee;
    this.threshold = job.requested.spec.threshold;
    this.stage = nameOf(job.stage);
    this.failure = job.final?.failure && nameOf(job.final.failure);
    this.#fetched = fetched;
    this.#engine = engine;
  }

  checkPass(pass) {
    return this.#engine.call("checkPass", { ...this.#fetched, pass });
  }

  async warmUp(pass) {
    await this.#engine.call("warmUp", { ...this.#fetched, pass });
  }

  async makeBallot(pass, answers) {
    return new Ballot(await this.#engine.call("makeBallot", { ...this.#fetched, pass, answers }));
  }
}

/** A ballot gives up either its signed bytes or its opening, and forgets the other. */
class Ballot {
  #signed;
  #challenge;

  constructor({ ballot, challenge, fingerprint }) {
    this.fingerprint = fingerprint;
    this.#signed = ballot;
    this.#challenge = challenge;
  }

  seal() {
    if (!this.#signed) throw new Refusal("Challenged", "a challenged ballot is no secret; make another");
    this.#challenge = undefined;
    return this.#signed;
  }

  challenge() {
    if (!this.#challenge) throw new Refusal("Sealed", "a sealed ballot cannot be challenged");
    this.#signed = undefined;
    return JSON.stringify(this.#challenge);
  }
}
