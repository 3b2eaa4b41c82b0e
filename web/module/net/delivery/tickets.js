// A ballot's tickets, which show any gateway that it came in time.

/** The most that a gateway reads. */
const mostTickets = 2;

/** Each is saved after its giver's URL, so that a liar cannot fill the few places for them, however often the ballot is cast. */
export class Tickets {
  /** @type {Map<string, string>} */
  #byGiver = new Map();

  /** @param {string[]} [saved] */
  constructor(saved = []) {
    for (const [giver, ticket] of saved.map((line) => line.split(" "))) this.keep(giver, ticket);
  }

  /**
   * Says whether the ballot has gained one.
   * @param {string} giver
   * @param {string} [ticket]
   */
  keep(giver, ticket) {
    if (!ticket || this.#byGiver.size === mostTickets || this.#byGiver.has(giver)) return false;
    this.#byGiver.set(giver, ticket);
    return true;
  }

  get shown() {
    return [...this.#byGiver.values()];
  }

  get saved() {
    return [...this.#byGiver].map((entry) => entry.join(" "));
  }
}
