/** Creates Quorumglass polls and issues their passes. Whoever runs this holds the organiser's key, so keep it off voters' pages. */

import type { ConnectOptions, Poll, Question, Refusal, Result, Retrying } from "./quorumglass.js";

/** key is the text of a key file. Its account pays for polls, and it signs their passes. */
export function connectOrganiser(options: ConnectOptions & { key: string }): Promise<Organiser>;

/** Says which groups would get no result of their own if 100, 50, 25 or 10 percent voted. It needs the plan's voters, and no network. */
export function predictWithheld(plan: Pick<Plan, "voters" | "groups" | "breakdowns" | "groupMinimum" | "cellMin">): Forecast[];

/** At 100 percent it is exact. Below, it has the groups that most of a few random draws lose. */
/** Finds a member's place in your list. */
export function placeOf(voters: Terms[], memberNo: string | number): number | undefined;

/** Matches an export of all present members, in any order, to a standing roll's list by their numbers. It changes nothing. */
export function compareMembers<T extends Terms>(voters: T[], exported: T[]): Comparison<T>;

export interface Comparison<T> {
  /** The list with the newcomers at its end, and the others as they were. Keep it, and give it to `enlarge`. */
  voters: T[];
  /** These places need a link. */
  joined: number[];
  /** These are for `revoke`, and include those who had left already. */
  absent: number[];
  /** By place, those who now have another weight or group: see `replace` and `move`. */
  changed: Map<number, T>;
}

export interface Forecast {
  percent: number;
  withheld: { breakdown?: string; group: string; voters: number }[];
}

export interface Organiser {
  /**
   * Returns once the signed log shows the request. The poll has its key a moment later. If the error
   * is `Unsettled`, the poll may exist all the same. After any other, it does not and never will.
   */
  createPoll(plan: Plan, options?: Retrying): Promise<Issuer>;
  /**
   * Waits for a poll to end, and then posts a signed callback until that is answered with 2xx. The secret is one of
   * Standard Webhooks, whose libraries check the call. After a crash, call it again: the repeat has the same webhook-id.
   */
  notify(id: number, to: { url: string; secret: string }, options?: { signal?: AbortSignal; onRetry?(why: Error): void }): Promise<void>;
  /** The first half of createPoll, which sends nothing. A program that must survive a crash saves the text, and then submits it. */
  signPoll(plan: Plan, options?: Retrying): Promise<string>;
  /** The second half. It may be called again at any time: one request makes at most one poll. */
  submitPoll(request: string, options?: Retrying): Promise<Issuer>;
  /**
   * The least fee, which is held to settings that the keepers have signed, and the present charge. Look at them, and then
   * add them to the plan. If no second gateway bears them out within some seconds, onLoneWord is told whose word they are.
   * One gateway's fee is taken only if it proves that its prices are still in force, and otherwise this fails as Unavailable.
   */
  quote(plan: Omit<Plan, "fee">, options?: Retrying & { onLoneWord?: (gateway: string) => void }): Promise<{ fee: number; maxCharge: number; committee?: number; drawWindowMs?: number }>;
  /** Returns a poll that was created earlier with this key. */
  poll(id: number, options?: Retrying): Promise<Issuer>;

  /** This key's polls, newest first, on one gateway's word. */
  polls(options?: Retrying): AsyncGenerator<Listed>;
  status(id: number, options?: Retrying): Promise<Status>;
  /** Gives a poll's status now and as it changes, until it has ended. It may skip a stage, and sees the turnout every 10 s. */
  watch(id: number, options?: Retrying): AsyncGenerator<Status>;
  /** Waits for a poll to end, and returns what Network.result would. If it fails, the reason is PollFailed. It opens this key's locked result too, and then says `locked`. */
  wait(id: number, options?: Retrying): Promise<Result & { locked?: boolean }>;
  /** Makes a locked result public, for good. It is free, and safe to repeat. */
  release(id: number, options?: Retrying): Promise<void>;
  /** Returns the election that a poll is part of, until the network's retention has ended. */
  election(id: number, options?: Retrying): Promise<Election>;
  /** Puts the close off, up to latestCloseMs. This and `close` return the new close, and are safe to repeat. */
  extend(id: number, closesMs: number, options?: Retrying): Promise<number>;
  /** Closes a poll some 3 s from now. It must have its minimum of ballots; and before earliestCloseMs, or with none its present close, everybody's. */
  close(id: number, options?: Retrying): Promise<number>;
  /** Ends a poll in which nobody has voted, and has its fee refunded, but not its charge. */
  cancel(id: number, options?: Retrying): Promise<void>;

  /** Makes a standing roll, and returns its number. Its groups are fixed for good. */
  createRoll(members: Members & Pick<Plan, "groups" | "breakdowns">, options?: Retrying): Promise<number>;
  /** Returns a standing roll that this module or the Go client made with this key, as it is now. */
  roll(id: number, options?: Retrying): Promise<StandingRoll>;

  /** Finishes the request of any Unsettled error, at any time, with the contests' sizes that a change of a roll leaves to be set. It returns the number of the poll or roll. */
  settle(request: string, options?: Retrying): Promise<number>;
}

export interface Listed extends Pick<Poll, "id" | "title" | "stage" | "failure" | "closesMs"> {
  voters: number;
  voted: number;
}

/** It is proved, except for voters and voted before the poll has ended. */
export interface Status extends Listed, Pick<Poll, "roll" | "moves"> {
  /** Set from the seal on, if voters who came in time may not have been counted. */
  shutOut?: boolean;
}

/** Your whole list, which is checked as a Plan's is, and not sent. */
export type Members = Pick<Plan, "votesMayShow"> & { voters: Terms[] };

/** Its voters are your whole list. The poll counts weights, and gives results by group, only if they have them. A maxWeight above maxVoters has it count the weights of those who join. */
export type RollPlan = Omit<Plan, "rollSize" | "groups" | "breakdowns" | "weightDecimals"> & Members;

/** One link for each member serves all its polls. You keep the list, in which a member has one place for good, even once revoked. */
export interface StandingRoll {
  readonly id: number;
  readonly size: number;
  /** Makes a member's link, offline. It is the same each time, until it is replaced. Weights are whole numbers. It throws while a change to that link is unsettled, and for more weight than this program has listed for them in a poll that may be open. */
  issue(place: number, terms?: Terms, givers?: Giver[]): { pass: string; link: string; secondLink?: string };
  /** The voter number that receipts and the log show for a place. */
  numberOf(place: number): number;
  /** Admits those who have been added to the end of the list, to its open polls too. It throws a RangeError if one of those could not count them all, at their weights. So it does if, since a weighted one opened, some have gained weight and others have lost weight that they have voted with, or still could. */
  enlarge(members: Members, options?: Retrying): Promise<void>;
  /** Withdraws a lost link. `issue` then gives a new one. A ballot that was counted stays counted. For a new weight, call this, then give `enlarge` the new list, and then issue the link. */
  replace(place: number, options?: Retrying): Promise<void>;
  /** Withdraws a member's link for good. If they have voted in an open poll in which others have gained weight, the reason is AlreadyVoted, and nothing changes. */
  revoke(place: number, options?: Retrying): Promise<void>;

  /**
   * Withdraws a member's link. `issue` then adds their vote to a holder's link, among its givers, for every poll of the roll, open ones too.
   * The network ends all the roll's proxies at the time that was given last. Once that has come, the reason is TooLate until endProxies.
   * You keep who holds what. Call it again for a new holder, or if the holder's link is lost or revoked: that withdraws the earlier proxy.
   */
  giveProxy(place: number, untilMs: number, options?: Retrying): Promise<void>;
  /** For a meeting that runs late, or is cut short. */
  moveProxiesEnd(untilMs: number, options?: Retrying): Promise<void>;
  /** Lets `issue` give the giver a new link. A vote that was cast stands. It does nothing if they have given no proxy. */
  withdrawProxy(place: number, options?: Retrying): Promise<void>;
  /** Withdraws them all. Call it after the meeting, since until then the givers cannot vote. */
  endProxies(options?: Retrying): Promise<void>;
  /** Who has given a proxy, and when those end or ended. */
  givers(): { places: number[]; untilMs?: number };

  quote(plan: Omit<RollPlan, "fee">, options?: Retrying): ReturnType<Organiser["quote"]>;
  createPoll(plan: RollPlan, options?: Retrying): Promise<{ id: number }>;
  /** For Organiser.submitPoll, which refuses it as Stale if the roll has changed since. */
  signPoll(plan: RollPlan, options?: Retrying): Promise<string>;

  /** Like createElection, it refuses a contest that is too small for its minimum. */
  quoteElection(plan: ElectionPlan, options?: Retrying): Promise<ElectionQuote>;
  /**
   * Pays for each contest, waits for their keys, and returns their polls' numbers in order. Members vote with the links that they have.
   * After any error or crash, call it again with the same plan, its times included, and what was saved last. It launches the
   * contests that are missing or got no key, and pays for none twice.
   */
  createElection(plan: ElectionPlan, options: Launching & Retrying): Promise<{ polls: number[] }>;
  /**
   * Withdraws a member's link, and `issue` then gives one in another group. Members is the list as it was before. If they have voted in an
   * open election and would get other contests in it, the reason is AlreadyVoted, and nothing changes.
   * Give no link in a new group in any other way. The old link would still work, and the member could choose their constituency.
   */
  move(place: number, group: Terms["group"], members: Members, options?: Retrying): Promise<void>;

  /**
   * Takes the places of those who sent a paper, once every contest has ended and before any paper is opened.
   * Whoever voted online in any contest, or was no member at the close, is to be set aside. It changes nothing.
   * If one of them joined or left between two contests' closes, the reason is NotAllowed: use `sortPaperByContest`.
   */
  sortPaper(election: number, senders: number[], options?: Retrying): Promise<{ struckOff: number[]; setAside: number[] }>;
  /**
   * Is `sortPaper` for an election whose roll changed between its closes. It gives, by place, the polls in which each paper counts.
   * Those places are to be struck off, and the other senders set aside.
   */
  sortPaperByContest(election: number, senders: number[], lists: Pick<Paper, "voters" | "votersAt">, options?: Retrying): Promise<Map<number, number[]>>;
  /**
   * Returns the text of paper.json, for Election.withPaper and for audits. The network is not told, so publish it with the result.
   * It refuses a member who is to be set aside, and totals that those who are struck off could not have given.
   */
  signPaper(election: number, paper: Paper, options?: Retrying): Promise<string>;
}

export interface Paper {
  /** The whole list, with the weights and groups of the close. */
  voters: Terms[];
  /** By poll, the list as it was at that contest's close, if a weight or a group was changed between the closes. */
  votersAt?: Record<number, Terms[]>;
  struckOff: number[];
  /** By the number of each poll that has a result. One that has failed can have no paper. */
  counts: Record<number, PaperCount>;
}

/** One contest's hand count, less any spoilt papers. Their weight may be left out if each weighs 1. Totals are weights too. */
export interface PaperCount {
  papers: number;
  weight?: number;
  questions: { options: number[]; blank?: number }[];
}

/** Several polls that a member sees as one ballot. Each contest takes from it whatever it lacks, but for its description. */
export interface ElectionPlan extends Omit<RollPlan, "questions" | "fee"> {
  title: string;
  contests: ContestPlan[];
  /** Lets members vote on paper too, if all its questions are picks or motions. It is off because nobody then wins until totals are added that nothing proves (journal/paper.md). */
  paper?: boolean;
}

/** Its price, quorum, minimum and turnout go by those who may vote in it. With no fee, it pays the least. */
export interface ContestPlan extends Partial<Omit<RollPlan, "voters">> {
  title: string;
  questions: Asked[];
  /** The groups that may vote, by the name of their breakdown, which is "Group" for a roll's `groups`. A member must be in one group of each. Without it, all may. */
  for?: Record<string, string | string[]>;
  /** Gives results by the roll's groups too. It is off because few ballots have room for 60 of those (journal/election-of-contests.md). */
  byGroup?: boolean;
  /** Counts each member once, as a transferable vote must. */
  unweighted?: boolean;
}

export interface ElectionQuote {
  fee: number;
  /** The present charge, which rises as the network fills. */
  maxCharge: number;
  contests: { title: string; voters: number; fee: number; maxCharge: number }[];
}

export interface Launching {
  /** Is called before each payment, and must not finish until the text would outlast a crash. */
  save(text: string): unknown;
  /** What save was last given for this election, if anything. */
  saved?: string;
}

/** Each call does to every contest what the Organiser's does to a poll, or to none if the record of any shows that it would refuse. After an error, call it again. */
export interface Election {
  readonly title: string;
  /** In the ballot's order, with 0 for a contest that has not been launched. */
  readonly polls: number[];
  statuses(options?: Retrying): Promise<(Status | undefined)[]>;
  extend(closesMs: number, options?: Retrying): Promise<void>;
  close(options?: Retrying): Promise<void>;
  cancel(options?: Retrying): Promise<void>;
  /** Each contest has a result, or else says why it failed. */
  wait(options?: Retrying): Promise<{ title: string; result?: Result & { locked?: boolean }; failure?: string }[]>;
  /** Is `wait` for the online and the paper ballots together. It checks the return's signature and bounds, and that nobody who is struck off voted online. */
  withPaper(text: string, options?: Retrying): ReturnType<Election["wait"]>;
  /** It is refused until every contest has ended. */
  release(options?: Retrying): Promise<void>;
}

/** It is not known yet whether a call took effect, or all of it. To call again could pay twice: give its request to settle, or a poll's to submitPoll. */
export interface Unsettled extends Refusal {
  readonly reason: "Unavailable";
  readonly request: string;
  /** When it can no longer make one. */
  readonly expiresMs: number;
}

/** The fields of the API's JobSpec. docs/requesters.md says how to choose them. */
export interface Plan {
  title?: string;
  description?: string;
  organiser?: string;
  contact?: string;
  /** That of the poll's texts, such as "en". Translations need it. */
  language?: string;
  /** Up to 16, by a tag such as "fr" or "pt-BR", and then by the poll's own text: `{ fr: { President: "Présidence" } }`. What one lacks is shown as it is. */
  translations?: Record<string, Record<string, string>>;
  /** Like an option's picture. */
  logo?: Uint8Array;
  /** At most one may be of the kind stv, and the poll then has no weights or groups. */
  questions: Asked[];
  /** With less weight, the counts are published and nobody wins. It is a number, or a share of the roll such as "50%" or "2/3". A share of a weighted roll needs voters. */
  quorum?: number | string;
  /** The weight of those who are present or represented, for a motion whose majorityOf is "present". */
  present?: number;
  /** Breaks a tie that decides a place, from the beacon of the poll's draw. Otherwise it is reported as tied. */
  tieBreak?: "lot";
  shuffle?: boolean;
  /** Leaves the poll out of the explorer's lists. That does not make it secret. */
  unlisted?: boolean;
  /** Keeps the result for this key, until it is released. Voters are told. */
  locked?: boolean;

  rollSize: number;
  /** By default the roll and a tenth more; on a standing roll, at least 20 more. */
  maxVoters?: number;
  /** The cap on the sum of all ballots' weights. By default it has room for `voters`, and their mean for each spare number; or else is maxVoters, so raise it if there are weights. */
  maxWeight?: number;
  /** How many decimals a weight may have, up to 6. Write every weight as the number that it is, such as 1.25. One with more decimals is refused. */
  weightDecimals?: number;
  /**
   * The roll's weights and groups, which are only checked, and not sent. If maxWeight is above maxVoters, the plan is
   * refused without them. It is refused too if their weights are unequal.
   */
  voters?: Terms[];
  /** Does without that check. Weights are public, so the totals may then show how somebody voted. */
  votesMayShow?: boolean;
  /** With fewer ballots, nothing is decrypted. By default ten, or half of a roll under 20 but at least 3, or a twentieth of one over 200 up to 100. */
  minBallots?: number;
  minWeight?: number;
  groups?: string[];
  /** A group with fewer ballots is withheld. By default 20. */
  groupMinimum?: number;
  /** In place of groups, for results that overlap: by region and by age, say. */
  breakdowns?: { name: string; groups: string[] }[];
  /** The fewest ballots that may go into just the same sums. By default 5, or groupMinimum if that is less. */
  cellMin?: number;

  opensMs?: number;
  closesMs: number;
  /** The close can be moved within these. By default not forward, and back by as long again, up to a week. The latest is paid for. */
  earliestCloseMs?: number;
  latestCloseMs?: number;
  /** How often each voter may change their vote. It is off because a dishonest page could then change one later (journal/changing-a-vote.md). */
  changes?: number;
  keygenWindowMs?: number;
  decryptWindowMs?: number;
  /** By default 21 if 30 operators are present, and otherwise 11. A poll of over a week gets 31 if 45 are, it fits, and its fee covers that. `quote` then says which. */
  committee?: number;
  /** By default a majority. */
  threshold?: number;
  /** For the committee, and refunded if the poll fails. `quote` gives the least. */
  fee: number;
  /** The most that the network may charge besides, which is never refunded. By default twice what it quotes when the request is signed. */
  maxCharge?: number;
  /** How long it may wait for its committee. While many polls wait, `quote` and `createPoll` make that until the close. Audits of version 3.1 refuse such a poll. */
  drawWindowMs?: number;
}

/**
 * One that has no kind is a pick. A pick with no max takes one option, or as many as its maxCost and categories allow, and at least one.
 * A motion needs no options. In an stv, or a borda with points, a voter ranks at least one unless min is 0.
 */
export interface Asked extends Partial<Omit<Question, "options" | "categories">> {
  options?: (string | Option)[];
  /** A motion's own wording for a side, in place of options. It may list those only as "Yes", "No" and "Abstain". */
  for?: string | Option;
  against?: string | Option;
  abstain?: string | Option;
  /** Whom a motion's majority is a part of. But for the default, "voting", whoever does not vote for it counts as against. */
  majorityOf?: "voting" | "present" | "roll";
  /** The voting page asks it only of those who picked one of these options in each of these earlier picks or motions, which count from 1. That makes it optional. */
  onlyIf?: { question: number; options: string[] }[];
  /** Limits a pick within each category that is named. */
  categories?: Record<string, { min?: number; max?: number; maxCost?: number }> | Question["categories"];
}

export interface Option {
  text: string;
  /** Up to 4,096 bytes. */
  description?: string;
  link?: string;
  /** A PNG or a JPEG of at most 128 KiB. It is published as it is, with any metadata. */
  picture?: Uint8Array;
  cost?: number | string;
  category?: string;
}

export interface Terms {
  weight?: number;
  /** With breakdowns, a list: the voter's group in each, in their order. */
  group?: string | string[];
  /** Your own number for them, which is not sent. All have one, or none. No two may differ only in case, or in zeros at the start. */
  memberNo?: string | number;
}

/** A member whose proxy somebody holds. The name is shown to the holder, and is sent to no server. */
export interface Giver extends Terms {
  place: number;
  name?: string;
}

export interface Issuer {
  readonly id: number;
  /** How many there are, spare ones included. They run from 0. */
  readonly voterNumbers: number;
  /**
   * The number to `issue` to the voter at this place in your roll, from 0. That is the place itself,
   * unless the poll was made by the command, or by version 3.0 of this module.
   */
  numberOf(place: number): number;
  /**
   * What the pass, receipts, the log and the command show for a number that you `issue`. Which numbers have voted is public,
   * so in the roll's own order they would tell anyone who has the list. Spare numbers stay in order.
   */
  publicNumber(number: number): number;
  /**
   * Makes a pass, offline. Whoever has it can vote. Only the first ballot of a voter number counts,
   * however many passes it has. The second link, if the poll has another gateway, is for when the first is down.
   */
  issue(serial: number, terms?: Terms): { pass: string; link: string; secondLink?: string };
  /** In a weighted poll, `issue` gives out a spare number only through this, unless votes may show. List everybody, old and new: it refuses a weight for which the poll has no room, and unequal weights without votesMayShow. */
  withVoters(voters: Terms[], options?: Pick<Plan, "votesMayShow">): Issuer;
  /** Withdraws a voter number, in public and for good. If it has voted, the reason is AlreadyVoted. Its voter can then have a spare one. */
  revoke(serial: number, options?: Retrying): Promise<void>;
  /** Says how many voters there now are, for the public turnout. */
  enlarge(voters: number, options?: Retrying): Promise<void>;
}
