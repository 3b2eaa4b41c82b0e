// While many polls await their committees, the network takes only those that will wait for theirs until the close.
// Not every request says so, since the audits of version 3.1 refuse one that does.

/** @typedef {{drawWindowMs?: number}} Patience */

/** The longest that a poll can be open. */
const untilTheClose = Object.freeze({ drawWindowMs: 90 * 24 * 60 * 60_000 });

/** @type {(plan: Patience, error: any) => boolean} */
const mayBeTheLine = (plan, error) => error?.reason === "NetworkFull" && !plan.drawWindowMs;

/**
 * Returns a quote, with the draw window that it needed, if any.
 * @template {Patience} Plan
 * @template Quote
 * @param {Plan} plan
 * @param {(plan: Plan) => Promise<Quote>} quote
 * @returns {Promise<Quote & Patience>}
 */
export async function quoteInLine(plan, quote) {
  try {
    return /** @type {Quote & Patience} */ (await quote(plan));
  } catch (refusal) {
    if (!mayBeTheLine(plan, refusal)) throw refusal;
    return { ...(await quote({ ...plan, ...untilTheClose }).catch(() => Promise.reject(refusal))), ...untilTheClose };
  }
}

/**
 * Asks once more if the line has grown long since the quote. Submit gives NetworkFull only if the replicas have signed it, so this cannot pay twice.
 * @template {Patience} Plan
 * @template Poll
 * @param {Plan} plan
 * @param {{quote: (plan: Plan) => Promise<unknown>, sign: (plan: Plan) => Promise<string>, submit: (request: string) => Promise<Poll>}} steps
 * @returns {Promise<Poll>}
 */
export async function createInLine(plan, { quote, sign, submit }) {
  const request = await sign(plan);
  try {
    return await submit(request);
  } catch (refusal) {
    if (!mayBeTheLine(plan, refusal)) throw refusal;
    const patient = { ...plan, ...untilTheClose };
    await quote(patient).catch(() => Promise.reject(refusal)); // it was full in some other way
    return submit(await sign(patient));
  }
}
