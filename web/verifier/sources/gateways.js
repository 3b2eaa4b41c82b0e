// Gateways' JSON API as the source of a quick audit. No gateway is believed: an answer
// that does not hold counts as no answer, and the next gateway is asked.
import { base64, equal, hex, need } from "../bytes.js";
import { provedRecord } from "../audit/record.js";
import { Finding, Unavailable } from "../audit/report.js";
import { Forked } from "../log/log.js";
import { readGenesis } from "../log/network.js";
import { parse } from "../log/protobuf.js";
import { readAtMost } from "./zip.js";

const longestAnswer = 12 << 20;
const patienceMs = 60_000;

export class Gateways {
  #urls;
  #signal;
  #log;
  #job;

  constructor(urls, signal) {
    this.#urls = [...new Set(urls)];
    this.#signal = signal;
  }

  async #call(url, method, request) {
    const response = await fetch(`${url.replace(/\/$/, "")}/quorumglass.v1.${method}`, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify(request),
      signal: AbortSignal.any([AbortSignal.timeout(patienceMs), ...(this.#signal ? [this.#signal] : [])]),
    });
    const body = await readAtMost(response.body, longestAnswer);
    need(response.ok, `it answered with status ${response.status}`);
    return parse(`${method.split("/")[1]}Response`, body);
  }

  // Asks the gateways in turn, until `take` gives something for an answer. It throws if it finds the answer false.
  async #ask(what, method, request, take) {
    const complaints = [];
    for (const url of [...this.#urls]) {
      try {
        const taken = take(await this.#call(url, method, request));
        if (taken !== undefined) return taken;
      } catch (error) {
        this.#signal?.throwIfAborted();
        if (error instanceof Forked) throw new Finding("forked log", error.message);
        complaints.push(`${url}: ${error.message}`);
        this.#urls = [...this.#urls.filter((other) => other !== url), url];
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
    this.#job = await this.#ask("the poll's record", "LedgerService/GetJob", { id: String(id), withProof: true }, ({ job, proof, notes }) => {
      need(job?.final && proof, "the poll has not ended");
      if (notes?.leaves.length > 0) log.events(notes);
      return { id: String(id), proof, notes, record: provedRecord(log, id, proof).record };
    });
    return this.#job.record;
  }

  proof = () => this.#job.proof;
  notes = () => this.#job.notes;

  laterCheckpoint(earlier) {
    const request = { sinceSize: String(this.#log.head(earlier).size) };
    return this.#ask("a later checkpoint", "LedgerService/GetCheckpoint", request, (later) => {
      this.#log.extend(earlier, later);
      return later;
    });
  }

  blob(name, hash, named) {
    return this.#ask(name, "LedgerService/GetBlobs", { hashes: [base64(hash)] }, ({ blobs }) => {
      need(blobs.length === 1 && named(blobs[0]), "it is not the one that the record names");
      return blobs[0];
    });
  }

  total(committed) {
    return this.#ask("the total", "LedgerService/GetJob", { id: this.#job.id, withTotal: true }, ({ total }) => {
      need(committed(total), "it is not the one that was committed at the close");
      return total;
    });
  }

  /** Nothing in the log names summed slices, so they are taken on the word of two gateways, or of the only one. */
  slices(members) {
    const answers = [];
    return this.#ask("the members' slices", "LedgerService/GetSlices", { job: this.#job.id, members }, ({ slices }) => {
      need(slices.length === members.length, "some are missing");
      const agreeing = answers.filter((other) => other.every((slice, i) => equal(slice, slices[i])));
      answers.push(slices);
      return agreeing.length > 0 || this.#urls.length === 1 ? slices : undefined;
    });
  }
}
