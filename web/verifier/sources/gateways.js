// Gateways' JSON API as the source of a quick audit. No gateway is believed: an answer
// that does not hold counts as no answer, and the next gateway is asked.
import { base64, equal, hex, Invalid, need } from "../bytes.js";
import { eventsOfKind, provedRecord } from "../audit/record.js";
import { blame, Finding, requiring, Unavailable } from "../audit/report.js";
import { readGenesis } from "../log/network.js";
import { parse } from "../log/protobuf.js";
import { sha256 } from "../vendor/noble.js";
import { readAtMost } from "./zip.js";

const longestAnswer = 12 << 20;
/** After this the next gateway is asked too. A call ends after such a period in which its gateway has sent less than the least rate. */
const patienceMs = 60_000;
const leastBytesAMs = 1;
/** Bounds a call that keeps just above it. */
const mostPeriods = 40;
/** How long one gateway's word waits for the others, on a good link. One of them may never stop sending. */
const witnessWaitMs = 120_000;
/** The smallest answer that says anything of a link's speed. */
const leastTimed = 8 << 10;
/** After an answer that took longer, the others go first. Or one gateway could spend all the patience on each call. */
const slowMs = 2000;

const trimmed = (url) => url.replace(/\/+$/, "");
const isOfFiles = (method) => method.endsWith("/GetBlobs");
const recordRequest = (id) => ({ id: String(id), withProof: true, atLeast: "STAGE_COMPLETE" });

export class Gateways {
  #urls;
  #signal;
  #log;
  #job;
  /** The gateways whose slices were taken. */
  #slicers = [];
  /** The bytes so far from each gateway, whose calls share the link. */
  #received = new Map();
  /** The best at which checked bytes have come. Nothing else is timed: a liar can pad an answer with what gzip sends for nothing. */
  #msPerByte = Infinity;
  /** The gateways that have been asked for the record again, to time the link. */
  #timedWith = new Set();
  /** The answers that contradicted the log, each as {gateway, fault, detail}. They are the gateway's fault, and not the poll's. */
  falseAnswers = [];

  constructor(urls, signal) {
    this.#urls = [...new Set(urls.map(trimmed))];
    this.#signal = signal;
  }

  async #call(url, method, request, signal) {
    const call = new AbortController();
    const abort = () => call.abort();
    const received = () => this.#received.get(url) ?? 0;
    let [periods, before] = [0, received()];
    const timer = setInterval(() => {
      if (received() - before < leastBytesAMs * patienceMs || ++periods === mostPeriods) abort();
      before = received();
    }, patienceMs);
    signal.addEventListener("abort", abort);
    try {
      const options = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(request), signal: call.signal };
      const response = await fetch(`${url}/quorumglass.v1.${method}`, options);
      const body = await readAtMost(response.body, longestAnswer, (length) => this.#received.set(url, received() + length));
      need(response.ok, `it answered with status ${response.status}`);
      const answer = parse(`${method.split("/")[1]}Response`, body);
      const isOfUnknownEra = /\nera /.test(answer.proof?.checkpoint) && !this.#log.eras.of(answer.proof.checkpoint);
      if (isOfUnknownEra && !this.#job) this.#log.eras.learn((await this.#call(url, "LedgerService/GetEras", {}, signal)).records);
      return answer;
    } finally {
      clearInterval(timer);
    }
  }

  #askLast(url) {
    this.#urls = [...this.#urls.filter((other) => other !== url), url];
  }

  // Yields each gateway's {url, answer} or {url, error} as it comes. The next is asked after each, or when patience has run out.
  async *#replies(method, request) {
    const [unasked, underWay, hangUp] = [[...this.#urls], new Map(), new AbortController()];
    const abort = () => hangUp.abort();
    let [timer, refuser, firstTookMs, lastAsked] = [undefined, undefined, Infinity, 0];
    this.#signal?.addEventListener("abort", abort);
    try {
      while (unasked.length + underWay.size > 0) {
        this.#signal?.throwIfAborted();
        const url = unasked.shift();
        if (url) {
          underWay.set(url, this.#reply(url, method, request, hangUp.signal));
          lastAsked = performance.now();
        } else if (performance.now() - lastAsked >= this.#timeForSecond(method, firstTookMs)) return;
        const reply = await Promise.race([...underWay.values(), new Promise((resolve) => (timer = setTimeout(resolve, patienceMs)))]);
        clearTimeout(timer);
        this.#signal?.throwIfAborted();
        if (!reply) {
          if (refuser && isOfFiles(method)) this.#timeLink(refuser, hangUp.signal);
          continue;
        }
        underWay.delete(reply.url);
        if (reply.answer || reply.error instanceof Invalid) [refuser, firstTookMs] = [reply.url, reply.tookMs];
        yield reply;
      }
    } finally {
      this.#signal?.removeEventListener("abort", abort);
      abort();
    }
  }

  // How long an honest gateway could need, once another has had its say. It goes by what the
  // link has shown: the same again, or for files, which are fetched side by side, the longest answer.
  #timeForSecond(method, firstTookMs) {
    const forFiles = isOfFiles(method) ? this.#msPerByte * longestAnswer : 0;
    return witnessWaitMs + 2 * Math.max(firstTookMs, forFiles);
  }

  // A trickler may be the only gateway that has sent a file, or there may have been none. So the one that has refused
  // is asked for what it does have. If it is the liar, it can make the link look slower than it is, but no faster.
  async #timeLink(url, signal) {
    if (!this.#job || this.#timedWith.has(url)) return;
    this.#timedWith.add(url);
    const { answer, tookMs } = await this.#reply(url, "LedgerService/GetJob", recordRequest(this.#job.id), signal);
    if (signal.aborted) this.#timedWith.delete(url);
    const known = this.#job.proof.leaves.filter(({ data }, i) => equal(data, answer?.proof?.leaves[i]?.data ?? []));
    const bytes = known.reduce((sum, { data }) => sum + data.length, 0);
    if (bytes > 0) this.#msPerByte = Math.min(this.#msPerByte, tookMs / bytes);
  }

  async #reply(url, method, request, signal) {
    const began = performance.now();
    const reply = await this.#call(url, method, request, signal).then((answer) => ({ url, answer }), (error) => ({ url, error }));
    const tookMs = performance.now() - began;
    if (tookMs > slowMs) this.#askLast(url);
    return { ...reply, tookMs };
  }

  // Asks the gateways in turn, until `take` gives something for an answer. If it finds the answer false, it throws a Finding.
  async #ask(what, method, request, take) {
    const complaints = [];
    for await (const { url, answer, error: failure, tookMs } of this.#replies(method, request)) {
      try {
        if (failure) throw failure;
        const taken = take(answer, url, tookMs);
        if (taken !== undefined) return taken;
      } catch (error) {
        if (error.fault === "forked log") throw error;
        if (error instanceof Finding) this.falseAnswers.push({ gateway: url, fault: error.fault, detail: error.message });
        complaints.push(`${url}: ${error.message}`);
        this.#askLast(url);
      }
    }
    throw new Unavailable(`${what} could not be had (${complaints.join("; ") || "the gateways disagree"})`);
  }

  /** Fetches the genesis of the network whose id is given in hex. */
  network(id) {
    return this.#ask("the genesis", "GatewayService/GetGenesis", { brief: true }, ({ genesis }) => {
      const network = readGenesis(genesis);
      need(hex(network.id) === id, "it is of another network");
      return network;
    });
  }

  /** Fetches a finished poll's record. This comes before the calls below. */
  async record(log, id) {
    this.#log = log;
    const answers = [];
    const take = ({ job, proof, notes }, url) => {
      need(job?.final && proof, "the poll has not ended");
      const answer = blame("not in the log", "the record's proof", () => {
        const { record } = provedRecord(log, id, proof);
        if (notes?.leaves.length > 0) eventsOfKind({ log, record }, "leftInLine", notes);
        return { id: String(id), proof, notes, record, noted: notes?.leaves.length ?? 0, url, era: log.era };
      });
      answers.push(answer);
      // No proof shows that a gateway has left no note, so a second is asked.
      const silent = answer.record.sealed?.holds.filter((hold) => !hold.release).length ?? 0;
      return answer.noted >= silent || this.#suffice(answers) || undefined;
    };
    await this.#ask("the poll's record", "LedgerService/GetJob", recordRequest(id), take).catch((error) => {
      if (answers.length === 0 || !(error instanceof Unavailable)) throw error;
    });
    const present = answers.filter(({ era }) => era === log.era);
    if (present.length === 0) throw new Unavailable("the poll's record could be had only from an earlier era");
    this.#job = present.reduce((a, b) => (b.noted > a.noted ? b : a));
    return this.#job.record;
  }

  // Says whether answers are from two gateways that the poll's record knows by different keys, or from all that there are to ask.
  #suffice(answers, { requested } = answers[0].record) {
    const network = requested.gateways.filter(({ key }) => !requested.spec.gateways.some((own) => equal(own.key, key)));
    const known = network.filter((gateway) => answers.some(({ url }) => url === trimmed(gateway.url)));
    return (known.length >= 2 && new Set(answers.map(({ url }) => url)).size >= 2) || answers.length === this.#urls.length;
  }

  proof = () => this.#job.proof;
  notes = () => this.#job.notes;

  /** Gives the proof of the poll's release. That there is none is taken on the word of two gateways, or of the only one. */
  async unlocked() {
    const { id, record } = this.#job;
    const denials = [];
    const answer = await this.#ask("the release", "LedgerService/GetRelease", { job: id }, ({ proof }, url) => {
      if (proof) blame("not in the log", "the release's proof", () => eventsOfKind({ log: this.#log, record }, "unlocked", proof));
      else denials.push({ url });
      return proof || this.#suffice(denials, record) ? { proof } : undefined;
    });
    return answer.proof;
  }

  laterCheckpoint(earlier) {
    const request = { sinceSize: String(this.#log.head(earlier).size) };
    return this.#ask("a later checkpoint", "LedgerService/GetCheckpoint", request, (later) => {
      need(this.#log.head(later.checkpoint).size >= this.#log.head(earlier).size, "it is behind");
      blame("not in the log", "the later checkpoint", () => this.#log.extend(earlier, later));
      return later;
    });
  }

  blob(name, hash, fault, poll) {
    const ofItsBoxes = /\.(dealing|share-proof)$/.test(name) && { job: String(poll) };
    return this.#ask(name, "LedgerService/GetBlobs", { hashes: [base64(hash)], ...ofItsBoxes }, ({ blobs }, _, tookMs) => {
      requiring(fault)(blobs.length === 1 && equal(sha256(blobs[0]), hash), `${name} is not the one that the record names`);
      if (blobs[0].length >= leastTimed) this.#msPerByte = Math.min(this.#msPerByte, tookMs / blobs[0].length);
      return blobs[0];
    });
  }

  total(committed) {
    return this.#ask("the total", "LedgerService/GetJob", { id: this.#job.id, withTotal: true }, ({ total }) => {
      requiring("wrong total")(committed(total), "the total is not the one that was committed at the close");
      return total;
    });
  }

  /** Nothing in the log names summed slices, so they are taken on the word of two gateways, or of the only one. */
  slices(members) {
    const answers = [];
    return this.#ask("the members' slices", "LedgerService/GetSlices", { job: this.#job.id, members }, ({ slices }, url) => {
      need(slices.length === members.length, "some are missing");
      answers.push({ slices, url });
      const agreeing = answers.filter((other) => other.slices.every((slice, i) => equal(slice, slices[i])));
      this.#slicers = agreeing.map((answer) => answer.url);
      return this.#suffice(agreeing, this.#job.record) ? slices : undefined;
    });
  }

  blameForSlices() {
    for (const gateway of this.#slicers) this.falseAnswers.push({ gateway, fault: "wrong share", detail: "its slices are not the sums of the dealings" });
  }
}
