// Looks for contests by their titles. What a gateway says here is only where to look.

/** @typedef {(method: string, request: object) => Promise<any>} Call one to a gateway */

/** A title may be that of a contest which was asked for again, or of another year's. */
const mostOfATitle = 4;
const mostPages = 16;

/**
 * A roll's list may lack the polls that ended before the gateway began, or before 50 others. Their requester's list has them.
 * @param {Call} call
 * @param {string} title
 * @param {{id: number, roll: number, requester: string}} beside a poll of the same election
 * @returns {Promise<number[]>} the nearest first
 */
export async function pollsTitled(call, title, { id, roll, requester }) {
  /** @type {number[]} */
  const found = [];
  for (let [page, before] = [0, 0]; page < mostPages; page++) {
    const { jobs = [], next = 0 } = await call("ListJobs", { requester, title, brief: true, before });
    for (const job of jobs) if (job.requested?.spec?.title === title) found.push(Number(job.id));
    before = Number(next);
    if (before <= roll || found.some((other) => other < id)) break;
  }
  return found.filter((other) => other > roll).sort((a, b) => Math.abs(a - id) - Math.abs(b - id)).slice(0, mostOfATitle);
}

/**
 * Leaves out those that the list gives to another election.
 * @type {(items: {id: number, title: string, electionNonce?: string}[], title: string, nonce?: string) => number[]}
 */
export const listedAs = (items, title, nonce) => items.filter((item) => item.title === title && (item.electionNonce ?? nonce) === nonce).map(({ id }) => id).slice(0, mostOfATitle);
