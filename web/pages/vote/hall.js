// One link's way through the polls of a standing roll. Each has a booth, and an election one for all its contests, which the hall opens when that disturbs nobody.

import { pause } from "../../module/net/gateways.js";
import { Booth } from "./booth.js";
import { checkClock, now } from "./clock.js";
import { Contests } from "./election/contests.js";
import { isBusySending, setHall } from "./frame.js";
import { agenda, titleOfEntry } from "./meeting.js";
import { followWhileShown } from "./news.js";
import { opening, refused, unreachable } from "./screens.js";
import { addressOf, offeredPolls, pastPolls, rememberOffered, stateAt, withPastPolls } from "./storage.js";
import { fetchTexts } from "./texts.js";
import { lookupWaitMs } from "./visit.js";

/** @import { AgendaItem, Entry, Network, Poll, Voter } from "../../module/quorumglass.js" */

/** @import { Sitting } from "./proxies.js" */

/** A list comes at least this often. */
const longestTimerMs = 60_000;

/** @param {AgendaItem} item */
const isOver = ({ stage }) => stage === "Complete" || stage === "Failed";
/** @param {Entry[]} entries */
const pollsOf = (entries) => entries.flatMap(({ polls }) => polls.map(({ id }) => id));

export class Hall {
  #network;
  #holder;
  #pass;
  #person;
  #proxies;
  #programme;
  /** The gateway's last list. @type {AgendaItem[]} */
  #listed = [];
  /** What that has for this link. @type {Entry[] | undefined} */
  #items;
  /** And what is not yet known to be for it. @type {AgendaItem[]} */
  #unsorted = [];
  #isSortingPast = false;
  /** The polls that this tab has shown, or listed as open. None takes over the page twice. @type {Set<number>} */
  #offered = new Set(offeredPolls());
  /** @type {Booth | Contests | undefined} Without one, the list is shown. */
  #booth;
  #boothPoll = 0;
  #isInElection = false;
  /** Settles once the booth is known to be one poll's or an election's. @type {Promise<void> | undefined} */
  #opening;
  #isCutOff = false;
  /** @type {boolean | undefined} Set once it has been asked. */
  #isWithdrawn;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #nextOpening;

  /**
   * @param {Network} network
   * @param {Voter} holder as the pass has it, with the roll's number for the poll's
   * @param {string} pass
   * @param {import("./holder.js").Holder} person
   * @param {import("./proxies.js").Proxies} proxies
   */
  constructor(network, holder, pass, person, proxies) {
    this.#network = network;
    this.#holder = holder;
    this.#pass = pass;
    this.#person = person;
    this.#proxies = proxies;
    this.#programme = proxies.programme;
    person.onConfirmed = this.#lookForProxies;
  }

  /** A proxy may be given while the page is open. A voter's own tap is the time to ask, since a whole room is shown a poll at one moment. */
  #lookForProxies = () => void this.#proxies.check({ needsNoWarning: () => true });

  /** @param {Poll} [poll] the one that the address names, if any */
  async enter(poll) {
    if (poll) this.#open(poll.id, { poll }, poll.hasDetails);
    this.#draw();
    const onRetry = () => {
      this.#isCutOff = true;
      this.#draw();
    };
    await followWhileShown(this.#network, this.#holder.poll, { onRetry }, (items) => this.#hear(items));
  }

  /** @param {AgendaItem[]} items */
  async #hear(items) {
    [this.#listed, this.#isCutOff] = [items, false];
    this.#booth?.hear(items);
    // A poll that has its key is fetched at once anyway, and its booth is given this record.
    await this.#programme.learn(items.filter(({ stage }) => stage === "Voting"), items);
    await this.#opening;
    if (items !== this.#listed) return;
    const isLive = Boolean(this.#items);
    this.#sort();
    if (this.#booth instanceof Contests) this.#booth.takeNewContests(items);
    this.#offer(isLive);
    if (items.some(({ stage, opensMs }) => stage === "Voting" && opensMs > 0)) checkClock().then(() => this.#offer(isLive));
  }

  #sort() {
    const { entries, unsorted } = this.#programme.sort(this.#listed);
    for (const { id, hasDetails } of entries) if (hasDetails) fetchTexts(this.#network, id);
    this.#items = withPastPolls(this.#network, this.#holder.poll, entries);
    this.#unsorted = unsorted.filter(({ stage }) => stage === "Drawing" || stage === "KeyGen" || stage === "Voting");
  }

  /** Only the list needs the polls that have closed, and a device fetches each once. */
  async #sortPast() {
    const seen = new Set(pollsOf(pastPolls(this.#network, this.#holder.poll)));
    const closed = this.#programme.sort(this.#listed).unsorted.filter((item) => item.stage === "Decrypting" || (isOver(item) && !seen.has(item.id)));
    if (this.#isSortingPast || closed.length === 0) return;
    this.#isSortingPast = true;
    await this.#programme.learn(closed, this.#listed);
    this.#isSortingPast = false;
    this.#sort();
    this.#draw();
  }

  /**
   * Follows the address to the list or one of its polls, and reports whether it is such a one. A ballot that only this page has stays in view.
   * @param {{poll: number, serial: number} | null} voter
   */
  goTo(voter) {
    const isList = voter?.poll === this.#holder.poll;
    const entry = this.#items?.find(({ polls }) => polls.some(({ id }) => id === voter?.poll));
    if (voter?.serial !== this.#holder.serial || !(isList || entry)) return false;
    if (isBusySending() && this.#booth?.hasUnsavedBallot) {
      history.replaceState(stateAt(0), "", this.#addressOf(this.#boothPoll));
      return true;
    }
    if (this.#booth) this.#person.askBeforeNextBallot();
    this.#leaveBooth();
    history.replaceState(stateAt(history.state?.step), "");
    if (!isList) {
      this.#person.askIfShared();
      this.#open(voter.poll, {}, entry?.isElection && !this.#programme.electionOf(voter.poll));
    }
    this.#offer();
    return true;
  }

  #leaveBooth() {
    this.#booth?.leave();
    [this.#booth, this.#opening] = [undefined, undefined];
  }

  /**
   * Takes a voter who is not busy to a poll that has opened, or to the list if several have.
   * @param {boolean} [isLive] whether such a poll has opened only now
   */
  #offer(isLive) {
    const voting = (this.#items ?? []).filter(({ stage }) => stage === "Voting");
    // An election that is still being launched does not take over an open page.
    const fresh = this.#due().filter((entry) => (entry.isWhole || !isLive) && !this.#isInBooth(entry) && pollsOf([entry]).some((id) => !this.#offered.has(id)));
    if (!this.#opening && fresh.some((item) => !this.#booth?.isBusy || (isLive && this.#booth.yieldsTo(item)))) {
      this.#leaveBooth();
      if (isLive) this.#person.mayHaveChanged();
      this.#note(pollsOf(fresh));
      history.replaceState(stateAt(0), "", this.#addressOf(fresh.length === 1 ? fresh[0].id : this.#holder.poll));
      if (fresh.length === 1) this.#open(fresh[0].id, { isNew: isLive });
    }
    this.#note(pollsOf((this.#items ?? []).filter((entry) => entry.isElection && this.#isInBooth(entry))));
    this.#draw();
    if (!this.#booth && !this.#opening) this.#sortPast();
    clearTimeout(this.#nextOpening);
    const waitMs = Math.min(...voting.map(({ opensMs }) => opensMs - now()).filter((ms) => ms > 0));
    if (waitMs < longestTimerMs) this.#nextOpening = setTimeout(() => this.#offer(true), waitMs);
  }

  /** @type {(id: number, known: {poll?: Poll, isNew?: boolean}, mayBeOfAnElection?: boolean) => void} */
  #open(id, known, mayBeOfAnElection) {
    this.#note([id]);
    this.#boothPoll = id;
    opening(); // the last poll's screen must not stay, with its buttons dead
    if (!mayBeOfAnElection && !this.#proxies.areHeld) return this.#enterBooth(id, known);
    const learning = this.#programme.learn([{ id }], this.#listed, known.poll).then(() => this.#sittingOf(id, known.poll)).then((sitting) => {
      if (this.#opening !== learning) return;
      this.#opening = undefined;
      this.#enterBooth(id, known, sitting);
      this.#draw();
    }, refused);
    this.#opening = learning;
  }

  /** A ballot does not wait for the ledger's word on earlier votes if the list shows that the ledger is out. */
  get #lookUpWaitMs() {
    return this.#listed.some(({ mayBeOld }) => mayBeOld) ? 0 : lookupWaitMs;
  }

  /** There is none unless the link holds proxies. @type {(id: number, given?: Poll) => Promise<Sitting | undefined>} */
  async #sittingOf(id, given) {
    if (!this.#proxies.areHeld) return undefined;
    const poll = given ?? this.#programme.justFetched(id) ?? (await this.#network.poll(id, { onRetry: unreachable }));
    if (poll.stage === "Voting") await Promise.race([this.#proxies.check(), pause(this.#lookUpWaitMs)]);
    return this.#proxies.areHeld ? this.#proxies.sittingOf(poll, this.#programme.electionOf(id)) : undefined;
  }

  /** @type {(id: number, known: {poll?: Poll, isNew?: boolean}, sitting?: Sitting) => void} */
  #enterBooth(id, { poll, isNew }, sitting) {
    const onWithdrawn = () => {
      this.#isWithdrawn = true;
      this.#draw();
    };
    const onSend = () => {
      this.#person.askBeforeNextBallot();
      if (!this.#isInElection) this.#lookForProxies(); // an election's crowd would double the ledger's reads
    };
    /** @type {import("./election/contests.js").MakeBooth} */
    const boothOf = (of, more, giver) => {
      // A record from before the list's last news would show a poll as about to open, or as open still.
      const fetched = this.#programme.justFetched(of);
      const isCurrent = !this.#listed.some((item) => item.id === of && item.stage !== fetched?.stage);
      const given = of === poll?.id ? poll : isCurrent ? fetched : undefined;
      const { voter, pass } = giver ?? { voter: this.#holder, pass: this.#pass };
      const ofGiver = giver && { onWithdrawn: () => (giver.isWithdrawn = true) };
      return new Booth(this.#network, { ...voter, poll: of }, pass, { poll: given, isNew, isInHall: true, lookUpWaitMs: this.#lookUpWaitMs, onWithdrawn, onSend, ...ofGiver, ...more });
    };
    const election = sitting ?? this.#programme.electionOf(id);
    this.#isInElection = Boolean(this.#programme.electionOf(id));
    this.#booth = election ? new Contests(election, boothOf) : boothOf(id, {});
    this.#booth.enter();
  }

  /** A contest that was opened alone, for want of its details, is not its election. @param {Entry} entry */
  #isInBooth({ polls, isElection }) {
    const isRightKind = this.#opening || (this.#booth && this.#isInElection === Boolean(isElection));
    return Boolean(isRightKind) && polls.some(({ id }) => id === this.#boothPoll);
  }

  /** The polls that await this link's vote. */
  #due() {
    /** @param {AgendaItem} item */
    const awaits = ({ id, stage, opensMs }) => stage === "Voting" && opensMs <= now() && this.#proxies.receiptsIn(id).includes(false);
    return (this.#items ?? []).filter(({ polls }) => !this.#isWithdrawn && polls.some(awaits));
  }

  /** A booth learns this from its poll. The list has only the roll to go by. */
  async #checkLink() {
    if (this.#isWithdrawn !== undefined) return;
    this.#isWithdrawn = false;
    this.#isWithdrawn = await this.#proxies.check();
    this.#draw();
  }

  /** @param {number[]} ids */
  #note(ids) {
    for (const id of ids) this.#offered.add(id);
    rememberOffered([...this.#offered]);
  }

  /** @param {number} poll */
  #addressOf(poll) {
    return addressOf({ ...this.#holder, poll });
  }

  #draw() {
    const isAway = Boolean(this.#booth ?? this.#opening);
    const allDue = this.#due();
    const due = allDue.filter((entry) => isAway && !this.#isInBooth(entry)).map((item) => ({ id: item.id, titleNow: () => titleOfEntry(item), address: this.#addressOf(item.id) }));
    setHall({ address: isAway && this.#addressOf(this.#holder.poll), due, isCutOff: this.#isCutOff, isWithdrawn: this.#isWithdrawn });
    if (isAway) return;
    this.#checkLink();
    const hasVoted = (/** @type {Entry} */ { isWhole, polls }) => isWhole && polls.every(({ id }) => this.#proxies.receiptsIn(id)[0]);
    const lineOf = (/** @type {Entry} */ entry) => ({ ...entry, address: this.#addressOf(entry.id), hasVoted: hasVoted(entry), isDue: allDue.includes(entry) });
    agenda(this.#items?.map(lineOf), this.#unsorted.length > 0, () => this.#person.leave());
  }
}
