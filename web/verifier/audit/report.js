// Checks, findings and verdicts, with the names that docs/archives.md gives them.
import { Invalid } from "../bytes.js";
import { Forked } from "../log/log.js";

/** A Finding is something wrong. Its fault is one of the documented names, such as "ballot dropped". */
export class Finding extends Error {
  constructor(fault, detail) {
    super(detail);
    this.fault = fault;
  }
}

/** Unavailable says that something which a check needs could not be had. */
export class Unavailable extends Error {}

/** Gives a function that throws a finding of this fault unless a condition holds. */
export const requiring = (fault) => (condition, detail) => {
  if (!condition) throw new Finding(fault, detail);
};

/**
 * Does some work, and reports data that it finds invalid as a fault of the subject.
 * @type {<T>(fault: string, subject: string, work: () => T) => T}
 */
export function blame(fault, subject, work) {
  try {
    return work();
  } catch (error) {
    if (!(error instanceof Invalid)) throw error;
    throw new Finding(error instanceof Forked ? "forked log" : fault, `${subject}: ${error.message}`);
  }
}

const verdicts = ["ok", "unavailable", "faulty"];
const worse = (a, b) => verdicts[Math.max(verdicts.indexOf(a), verdicts.indexOf(b))];

export class Report {
  checks = [];
  findings = [];
  #reported = new WeakSet();

  get verdict() {
    return this.checks.map((check) => check.verdict).reduce(worse, "ok");
  }

  /** Runs a check, which gives a sentence on what it has shown. Checks run one at a time. */
  async check(name, run) {
    const check = { name, verdict: "ok", detail: "" };
    this.checks.push(check);
    const shown = await this.attempt(run);
    if (check.verdict === "ok") check.detail = shown;
  }

  /** Attempts each of some parts of the present check, and says whether they all held. */
  async allHold(parts) {
    let held = 0;
    for (const part of parts) await this.attempt(() => Promise.resolve(part()).then(() => held++));
    return held === parts.length;
  }

  /** Runs a part of the present check, which goes on if the part fails. It then gives undefined. */
  async attempt(run) {
    try {
      return await run();
    } catch (error) {
      if (!(error instanceof Finding || error instanceof Unavailable)) throw error;
      // A check that rests on something which an earlier one found wrong has nothing to add.
      const fresh = error instanceof Finding && !this.#reported.has(error);
      if (fresh) this.findings.push({ fault: error.fault, detail: error.message });
      this.#reported.add(error);
      const check = this.checks.at(-1);
      const verdict = worse(check.verdict, fresh ? "faulty" : "unavailable");
      if (verdict !== check.verdict) Object.assign(check, { verdict, detail: error.message });
      return undefined;
    }
  }
}
