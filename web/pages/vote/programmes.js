// A roll's polls, sorted for all the members whose votes one link casts: its own, and the givers of its proxies.

/** @import { AgendaItem, Entry, Network, Poll, Programme, Voter } from "../../module/quorumglass.js" */

/** @typedef {{voter: Voter, pass: string}} Member */

/** @type {<T extends {id: number}>(items: T[]) => T[]} */
const distinct = (items) => [...new Map(items.map((item) => [item.id, item])).values()];

export class Programmes {
  #network;
  #members;
  /** Members of one group have the same polls, which are then fetched once. @type {Map<number, Programme>} */
  #byGroup = new Map();
  /** The polls that each had when they were last sorted. @type {Map<Programme, Set<number>>} */
  #polls = new Map();

  /**
   * @param {Network} network
   * @param {() => Member[]} members the link's own first
   */
  constructor(network, members) {
    this.#network = network;
    this.#members = members;
  }

  /** @param {Member} member */
  of({ voter, pass }) {
    const programme = this.#byGroup.get(voter.group) ?? this.#network.programme(pass);
    this.#byGroup.set(voter.group, programme);
    return programme;
  }

  get #all() {
    return [...new Set(this.#members().map((member) => this.of(member)))];
  }

  /** @type {(wanted: Pick<AgendaItem, "id">[], items: AgendaItem[], given?: Poll) => Promise<unknown>} */
  learn(wanted, items, given) {
    return Promise.all(this.#all.map((programme) => programme.learn(wanted, items, given)));
  }

  /** @param {number} id */
  electionOf(id) {
    return this.#all.map((programme) => programme.electionOf(id)).find(Boolean);
  }

  /** @param {number} id */
  justFetched(id) {
    return this.#all.map((programme) => programme.justFetched(id)).find(Boolean);
  }

  /** An election has one entry, with all the members' contests. @param {AgendaItem[]} items */
  sort(items) {
    /** @type {Map<string | number, Entry>} */
    const entries = new Map();
    const unsorted = this.#all.flatMap((programme) => {
      const sorted = programme.sort(items);
      this.#polls.set(programme, new Set(sorted.entries.flatMap(({ polls }) => polls.map(({ id }) => id))));
      for (const entry of sorted.entries) {
        const key = programme.electionOf(entry.id)?.id ?? entry.id;
        const earlier = entries.get(key) ?? entry;
        const first = entry.stage === "Voting" && earlier.stage !== "Voting" ? entry : earlier;
        entries.set(key, { ...first, polls: distinct([...earlier.polls, ...entry.polls]), isWhole: earlier.isWhole && entry.isWhole });
      }
      return sorted.unsorted;
    });
    return { entries: [...entries.values()].sort((a, b) => b.id - a.id), unsorted: distinct(unsorted) };
  }

  /** Those who have a vote in a poll. One that the list no longer has is taken for the link's own member's. @param {number} poll */
  membersIn(poll) {
    const admitted = this.#members().filter((member) => this.#polls.get(this.of(member))?.has(poll));
    return admitted.length > 0 ? admitted : this.#members().slice(0, 1);
  }
}
