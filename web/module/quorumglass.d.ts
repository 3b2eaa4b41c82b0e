/** Votes in Quorumglass polls and reads their results, from a browser or Node. */

/** Settles which network to believe. */
export function connect(options: ConnectOptions): Promise<Network>;

/** Says whom a pass claims to be for, unchecked. A pass is what follows "#" in a voting link, up to any "&". */
export function readPass(pass: string): Voter;

/** Gives the proxies that a voting link holds, each with its giver's name. Cast each pass as any other. */
export function proxiesIn(link: string): { pass: string; name: string }[];

/** Draws the secret with which a voter may change their vote. Only they must have it: the organiser knows their pass. */
export function newChangeCode(): string;

export type ConnectOptions = Retrying & {
  /** Base URLs, such as "https://vote.example.org", to ask before the network's own. One that fails or lies is passed over. */
  gateways?: string[];
  /** The round trip to a gateway, if you know it. On a slow link it keeps the first call from being sent twice. */
  roundTripMs?: number;
  /** Where you reach a gateway, if not at the URL that its polls list: through a tunnel, say. Each is named by its key. */
  reachAt?: Record<string, string>;
} & (
    | { /** The text of the network's genesis file. */ genesis: string }
    | { /** The network's id in hex. The genesis file is fetched, and checked against it. */ networkId: string }
    | { /** Takes a gateway's word for the genesis file. Only for code that this gateway serves. */ trustGateway: true }
  );

/** A call that needs a gateway retries until it has an answer or its signal aborts. */
export interface Retrying {
  /** A look-up of a ballot that fails at a close makes the result warn of a voter who may have wanted to change it, unless this returns true. */
  needsNoWarning?(): boolean;
  signal?: AbortSignal;
  /** Called for each failure once every gateway has been tried. */
  onRetry?(why: Refusal): void;
}

export interface Casting extends Retrying {
  /**
   * "retrying": the first attempt has had its time, and the ballot is going to another gateway too.
   * The receipt is the only promise, so the voter should stay until it comes.
   */
  onProgress?(state: "retrying"): void;
  /**
   * Called with all the ballot's tickets when it gains one. They show any gateway that it came in
   * time. If you save a ballot to send it again, save them with it, and pass them as tickets.
   */
  onTickets?(tickets: string[]): void;
  tickets?: string[];
}

/** What a change keeps between tries, until it is made. It shows nothing of the vote without the pass and the code. */
export interface Notice {
  salt: string;
  digest: string;
  tickets: string[];
  beganMs?: number;
}

export interface Changing extends Retrying {
  code: string;
  /** Called before a notice is sent, and when it gains a ticket. To try the same change again with those tickets, pass it as notice. */
  onNotice?(notice: Notice): void;
  notice?: Notice;
  /** When the voter asked for the change, by Date.now(). The default is the notice's first try, or else now. */
  beganMs?: number;
}

export interface Following extends Retrying {
  /** Asks this often, and holds no connection in between. */
  everyMs?: number;
}

/** One gateway's word on a poll. Network.poll proves it. */
export type AgendaItem = Pick<Poll, "id" | "stage" | "title" | "opensMs" | "closesMs"> & {
  /** The gateway has lost touch with the ledger, so the list may lack an open poll. Let the voter see the question, and never take the only poll unasked. */
  mayBeOld?: true;
  /** The same for all the contests of one election. Gateways of version 4.0 give none. */
  electionNonce?: string;
};

/** One member's part of an election, as its contests' signed details list it. */
export interface Election {
  readonly id: string;
  readonly title: string;
  readonly description: string;
  /** Just those that admit the member, in the ballot's order. */
  readonly contests: Contest[];
  /**
   * Poll.makeBallot for each contest. Give null for one to leave out, such as one that has closed. One that was cancelled is left out anyway. One code serves them all.
   * It makes none unless it can make all, and the reason is TooEarly if one has no poll.
   */
  makeBallots(answers: (Answer[] | null)[], change?: { code?: string; replaces?: (string | undefined)[] }): Promise<(Ballot | null)[]>;
}

export interface Contest {
  /** Among all the election's, from 0. */
  place: number;
  title: string;
  /** It lacks this if it has not been launched, or the gateways hide it. Tell the voter. */
  poll?: Poll;
}

/** What became of one contest's ballot. With AlreadyVoted, the refusal has the receipt of the one that counts. */
export type Fate = { receipt: Receipt; refusal?: undefined } | { refusal: Refusal; receipt?: undefined };

/** Sorts a roll's lists for one member, for a page that follows Network.agenda. */
export interface Programme {
  /** Fetches what it takes to sort some of a list's polls, or gives up on them until the next call. It spares a poll that you give. */
  learn(wanted: Pick<AgendaItem, "id">[], items: AgendaItem[], given?: Poll): Promise<void>;
  /** Gives an entry for each election and each poll that stands alone, and none for others' contests. It sends nothing. */
  sort(items: AgendaItem[]): { entries: Entry[]; unsorted: AgendaItem[] };
  /** The election in which a poll has been learnt to be one of the member's contests. */
  electionOf(id: number): Election | undefined;
  /** The member's own contests, if any, in another member's election, once one of its polls has been learnt. */
  partOf(election: Election): Election | undefined;
  /** A poll's record, if learn fetched it in the last few seconds. */
  justFetched(id: number): Poll | undefined;
}

/** An election has the number of the member's first contest, and is whole once each of theirs is past making its key. */
export type Entry = AgendaItem & { polls: AgendaItem[]; isWhole: boolean; isElection?: true; hasDetails?: boolean };

export interface Network {
  /** In hex. */
  readonly id: string;
  readonly name: string;
  /** A "toy" network is for tests: its ballots are not secret. */
  readonly profile: "standard" | "toy";

  /** Who keeps the network, by the names in its signed log, which may be old. Unnamed counts the replicas that have none. */
  keepers(options?: Retrying): Promise<{ names: string[]; unnamed: number; foundedAlone: boolean }>;

  /** Fetches a poll, and checks its questions and key against the signed log. A true record may be old: turn picks another gateway to ask first.
   * In a handover's pause only the last era can prove it. Then cast sends no more than a ballot's stub until the new era proves the same key. */
  poll(id: number, options?: Retrying & { turn?: number }): Promise<Poll>;
  /** Like poll, but waits until the poll has its key or has failed. */
  open(id: number, options?: Retrying): Promise<Poll>;
  /**
   * Gives a roll's polls, newest first: at once, whenever they change, and every 10 s besides. It ends when its signal aborts.
   * Of those that have ended it has the contests of an election that is still open, and a standing roll's last 50 since the gateway began.
   */
  agenda(roll: number, options?: Following): AsyncGenerator<AgendaItem[]>;
  /** Fetches the same details, for all that they add to the poll's questions. */
  presentation(id: number, options?: Retrying): Promise<Presentation>;
  /**
   * Finds the one open election of a pass's roll, or that which a poll is part of. The reason is NotFound if there is
   * none, or several. A contest that one gateway lacks is sought at another. If no poll is named, this Network uploads
   * no ballot for it until two gateways have been asked, and refuses each as NotFound if they show another election.
   */
  election(pass: string, options?: Retrying & { poll?: number }): Promise<Election>;
  programme(pass: string): Programme;
  /** Casts sealed ballots side by side, and gives each one's fate, whatever becomes of the others. It tells onFate of each as it comes. */
  castAll(
    ballots: (string | null | undefined)[],
    options?: Omit<Casting, "tickets" | "onTickets"> & { tickets?: string[][]; onTickets?(index: number, tickets: string[]): void; onFate?(index: number, fate: Fate): void },
  ): Promise<(Fate | null)[]>;
  /** Fetches all its options' descriptions and links, up to 1 MiB, and checks them against the signed log. After the retention they are Gone. */
  details(id: number, options?: Retrying): Promise<Detail[]>;
  /**
   * Sends a sealed ballot to its poll's gateways and returns its checked receipt, which
   * may come after the close. Sending the same one again, at any time, is harmless.
   */
  cast(ballot: string, options?: Casting): Promise<Receipt>;
  /**
   * Looks up and checks the receipt of a voter's last ballot. That there is none takes the poll's seal or a
   * second gateway, unless firstWord is set; with neither it throws Unavailable. With firstWord, a pass that
   * is proved to be revoked is refused as Revoked. Give its generation too, or one that was replaced is not noticed.
   */
  findReceipt(poll: number, serial: number, options?: Retrying & { firstWord?: boolean; generation?: number }): Promise<Receipt | null>;
  /** Whether the log proves that a pass of edition 3 has been replaced, or its holder removed from the roll, or that it is a proxy which has ended. A gateway could hide that. */
  isWithdrawn(pass: string, options?: Retrying): Promise<boolean>;
  /** Those of one roll's passes of which that is true, such as a holder's proxies. The roll is read once. */
  withdrawnAmong(passes: string[], options?: Retrying): Promise<string[]>;
  /** The same, and the roll's proxies that are not among the passes. The log does not say who holds those. */
  standingOf(passes: string[], options?: Retrying): Promise<{ withdrawn: string[]; otherProxies: { serial: number; generation: number }[] }>;
  /** Fetches a receipt's sealed ballot from the poll's boxes, so that any device with the pass and the code can replace it. */
  ballotOf(receipt: Receipt, options?: Retrying): Promise<string>;
  /**
   * Makes and seals a change of a voter's last ballot, wherever that was cast. Cast it at once, with these tickets.
   * Unlike findReceipt and ballotOf, it gets the change its tickets while the ledger or the boxes are out.
   * The reason is NotAllowed for a wrong code or if no change is left, and NotFound if the voter has not voted.
   * It is AlreadyVoted, with that ballot's receipt, if one was counted after the change began. That may be the later choice, so it stands.
   */
  makeChangeOfLast(poll: Poll, pass: string, answers: number[][], options: Changing): Promise<{ ballot: string; tickets: string[] }>;
  /** Checks a receipt's file, offline. Only currentReceipt tells whether a reset has lost it since. */
  checkReceipt(file: string): Receipt;
  /**
   * Returns a receipt that you have kept, unless either of two gateways proves that the network has been reset, which
   * can lose ballots. Then it looks the receipt up: null means that the ballot is lost, and its poll has failed.
   * That takes two gateways, if there are two; with one's word it throws Unavailable.
   */
  currentReceipt(kept: Receipt, options?: Retrying): Promise<Receipt | null>;
  /** Returns a result that the signed log has, or whose shares it names, and says who wins. It checks nothing more: see Result.trusted. */
  result(id: number, options?: Retrying): Promise<Result>;
  /** Says why a poll that has ended failed, if it did, without counting it. */
  failure(id: number, options?: Retrying): Promise<string | undefined>;
  /** Optional: in a browser, begins to fetch the prover. From then on, over HTTP/1.1, calls that wait for the ledger give way to a ballot that lacks a ticket. */
  prepare(): void;
  /** Ends the prover's worker. */
  close(): void;
}

export interface Voter {
  /** A "qg3" pass names only its roll, and readPass gives that number here. It is the poll's, unless the roll is a standing one. */
  poll: number;
  /** Only a "qg3" pass has these. The generation rises each time that a voter's link is replaced. */
  roll?: number;
  generation?: number;
  serial: number;
  weight: number;
  /** An index into the poll's groups, or 0 if it has none. If the roll has several breakdowns it stands for a group of each: see Poll.groupsOf. */
  group: number;
}

/** A poll as the signed log showed it when it was fetched. Texts that it lacks are empty. */
export interface Poll {
  readonly id: number;
  readonly title: string;
  /** It may have several lines. */
  readonly description: string;
  readonly organiser: string;
  readonly contact: string;
  readonly questions: Question[];
  /** Show each voter the options in an order of their own. Answers still go by the order here. */
  readonly shuffle: boolean;
  readonly groups: string[];
  /** With groups: the fewest ballots of which any sum can be had, and the fewest that go into just the same sums. Show voters both. */
  readonly groupMinimum: number;
  readonly cellMin: number;
  /** It has details, which may describe its options: see Network.details. */
  readonly hasDetails: boolean;
  /** No ballot is taken before this time. It is 0 if there is none. */
  readonly opensMs: number;
  /** As the organiser had last moved it. */
  readonly closesMs: number;
  /** The organiser may move the close within these, so tell voters to vote by the earliest. */
  readonly earliestCloseMs: number;
  readonly latestCloseMs: number;
  readonly moves: { atMs: number; fromMs: number; toMs: number }[];
  /** The number of its standing roll, or else its own. */
  readonly roll: number;
  /** How often a voter may replace their ballot. */
  readonly changes: number;
  readonly committee: number;
  readonly threshold: number;
  /** Its cap on weight is above one for each voter number. Weights are public, so tell voters that a rare one may show their vote. */
  readonly isWeighted: boolean;
  /** Its result is refused as Locked until its organiser releases it. */
  readonly hasLock: boolean;
  /** Its election takes paper too. Whoever votes online has any paper of theirs set aside. */
  readonly takesPaper?: boolean;
  /** Its chair may cancel it even after some have voted, while they are too few for a result. */
  readonly maySetAside?: boolean;
  /** The URLs that take its ballots. */
  readonly gateways: string[];
  /** How many consecutive voter numbers try the same gateway first. */
  readonly stripe: number;
  readonly stage: "Drawing" | "KeyGen" | "Voting" | "Decrypting" | "Complete" | "Failed";
  /** Why the poll failed, such as "TooFewBallots". */
  readonly failure?: string;
  /** Set if the poll is sealed, and voters who came in time may not have been counted. */
  readonly shutOut?: true;
  /** With that, for shutOutSentences. */
  readonly shutOutSigns?: ShutOut;

  /** It has had a key, so it may have ballots. */
  readonly hasOpened: boolean;

  /** False if it is a contest for other groups of the roll. */
  admits(voter: Voter): boolean;
  /** Names the groups in whose results a voter is counted. */
  groupsOf(voter: Voter): string[];
  /** What a voter's ballot counts in this poll, such as 1.25. A pass has it in whole units. */
  weightOf(voter: Voter): number;
  /** Checks that the poll was open and that its organiser issued the pass. It sends nothing. */
  checkPass(pass: string): Voter;
  /** Checks too that this pass and code can replace a sealed ballot. If not, the reason is NotAllowed or Malformed. */
  checkChange(pass: string, change: { code: string; replaces?: string }): void;
  /**
   * Whether a sealed ballot or a receipt that you have kept is of this poll. After a reset of the
   * network with loss, it may be of an earlier one that had the same number. It sends nothing.
   */
  owns(kept: string | Receipt): boolean;
  /** Optional: call it while the voter reads, and makeBallot is quicker and more even in its time. It sends nothing. */
  warmUp(): Promise<void>;
  /**
   * Encrypts and proves one answer for each question. It sends nothing. A ballot is final unless the poll allows changes and it
   * is made with a code. To change it, give the same pass and code, and the sealed ballot that was counted last as replaces.
   */
  makeBallot(pass: string, answers: Answer[], change?: { code?: string; replaces?: string }): Promise<Ballot>;
}

/**
 * | Kind | Its answer |
 * |---|---|
 * | pick | min to max of the options, numbered from 0, within maxCost and each category's limits; or none, if optional |
 * | motion | a pick of one: for, against or abstain |
 * | scale, number | a value from min to max for each option, or just one if there are none; or noAnswer, if optional |
 * | budget | points for each option, which add up to between min and max |
 * | quadratic | votes for each option, below zero if against, whose squares add up to at most max |
 * | ranking, borda | each option's place, from 1. With ties, places may repeat, and noAnswer is below them all |
 * | borda with points, stv | each option's place, or noAnswer. At least min places are given, from 1 with no gap or repeat; and at most one for each of the points, or max |
 */
export type Kind = "pick" | "scale" | "number" | "budget" | "quadratic" | "ranking" | "borda" | "stv" | "motion";

export interface Question {
  kind: Kind;
  text: string;
  description: string;
  options: string[];
  min: number;
  max: number;
  /** The names of a scale's steps from min to max, if it has any. Some may be empty. */
  labels: string[];
  optional: boolean;
  /** A number's result has its variance too. */
  variance: boolean;
  ties: boolean;
  /** The rest are from edition 3, and are there only if the question uses them. A category's max or maxCost of 0 is no limit. Costs and funds above 2⁵³ are in digits. */
  costs?: (number | string)[];
  maxCost?: number;
  categories?: { name: string; options: number[]; min: number; max: number; maxCost: number }[];
  points?: number[];
  /** These say who wins, as in docs/counting.md. A majority is such as "2/3" or "75%". */
  seats?: number;
  funds?: number | string;
  majority?: string;
  /** What that is a part of, in units of weight, if not of the votes for and against. */
  base?: { of: "present" | "roll"; weight: number };
  rule?: "scottish" | "meek";
}

/** The question and the option are numbered from 0. A text that is lacking is empty. */
export interface Detail {
  question: number;
  option: number;
  description: string;
  link: string;
}

/** What a poll's signed details add, for showing. A picture is a data: URL of a PNG or a JPEG. */
export interface Presentation {
  /** The poll's own, such as "en", and then its translations'. It may name none. */
  readonly languages: string[];
  readonly logo?: string;
  /** It has no translation, condition, logo or picture. */
  readonly isPlain: boolean;
  /** The first of a reader's languages that the poll has, or else its own. */
  languageFor(wanted: readonly string[]): string | undefined;
  /** A text that is not translated stays as it is, here and below. */
  textsIn(language?: string): Texts;
  groupsOf(group: number, language?: string): string[];
  /** Translates the whole poll's title, questions and options, and no group's. */
  resultIn(result: Result, language?: string): Result;
}

export interface Texts {
  title: string;
  description: string;
  organiser: string;
  /** Ask one only if, for each of its conditions, the voter picked one of those options in the earlier question. Otherwise leave it unanswered. */
  questions: (Question & { pictures: (string | undefined)[]; conditions: { earlier: number; options: number[] }[] })[];
  details: Detail[];
  election?: { title: string; description: string };
}

export type Answer = number[];
export const noAnswer: -1;

/** Show the fingerprint first, and then let the voter choose: seal or challenge. */
export interface Ballot {
  /** The ballot's digest in hex, which its receipt or its check will repeat. */
  readonly fingerprint: string;
  /**
   * Forgets the opening and returns the ballot in base64, for Network.cast. It
   * reveals nothing of the vote. Store it until there is a receipt. In a handover's pause, a note for cast follows the ballot's bytes.
   */
  seal(): string;
  /** Returns a file for "quorumglass ballot check". It lacks the signature, so nobody can cast it. */
  challenge(): string;
}

/** A receipt that has been checked against the signed log. */
export interface Receipt {
  poll: number;
  serial: number;
  fingerprint: string;
  /** From edition 3 there are no batches. This is then 0, and turn says how many of the voter's ballots came before. */
  batch: number;
  turn?: number;
  /** From findReceipt, if the poll allows changes: whether it is proved that no later ballot can count. */
  isFinal?: boolean;
  countedMs: number;
  /** The text of a file for "quorumglass receipt check". */
  file: string;
}

/** As "quorumglass results --json" gives it. All figures but voters and ballots are weighted. */
export interface Result {
  poll: number;
  title: string;
  /** The size of the roll, which ballots is a part of. */
  voters: number;
  ballots: number;
  weight: number;
  /** Only if weights have decimals. Every weighted figure is the number that it stands for, such as 12.75. */
  weight_decimals?: number;
  /** Only if the poll has a quorum. If it is not met, nobody wins and no motion is carried. */
  quorum?: number;
  quorum_met?: boolean;
  /** Its election takes paper too, so these figures name no winner, and say nothing of the quorum. */
  online_only?: boolean;
  /** Once an organiser has added paper, the figures here combine these two, and are not proved. Groups have no paper. */
  online?: Pick<Result, "ballots" | "weight" | "questions"> & { proved: boolean };
  paper?: Result["online"] & { struck_off?: number };
  questions: QuestionResult[];
  /** A group that is withheld was never decrypted, and has no questions. No group's results decide anything. Its breakdown is named if the roll has several. */
  groups?: { breakdown?: string; group: string; ballots: number; weight: number; withheld: boolean; questions?: QuestionResult[] }[];
  /** Only if the close was moved: when, from what time and to what time, in RFC 3339. */
  close_moves?: { at: string; from: string; to: string }[];
  /** What was not checked, in words. Show it with the result. */
  trusted: readonly string[];
  /** The members on whose word the ballots were taken. The operator's key is in hex. From edition 3 there are none: it is the keepers' boxes that sign. */
  signers: { member: number; operator: string; batches: number }[];
  /** Only if voters may have been shut out. */
  shut_out?: ShutOut;
  /** Only if the poll ended with no room for some on its roll. */
  full?: true;
}

/** Each has only the fields that its kind gives. */
export interface QuestionResult {
  text: string;
  kind: Kind;
  /** Names the entries of a scale's counts. */
  steps?: string[];
  options: {
    option: string;
    /** Its picks; the sum of its values or points; its votes for, less those against; its Borda score; or its first preferences. */
    /** In decimal digits if it is beyond 2^53, where a number would be rounded. */
    total: number | string;
    cost?: number | string;
    answered?: number;
    mean?: number;
    median?: number;
    variance?: number;
    counts?: number[];
    /** From 1: by Schulze's method in a ranking, and by total in a borda. */
    place?: number;
    /** How many placed this option above each one. */
    beats?: number[];
  }[];
  /** Only for a question of at most one pick that may be left blank, or an optional pick. */
  blank?: number;
  /**
   * Only from a Presentation's resultIn, for a question with conditions. Its blank is then of this weight, and so should percentages be.
   * With only_answers, the totals cannot show who was asked, and the weight is of those who answered.
   */
  asked?: { only_if: { question: number; options: string[] }[]; weight: number; only_answers?: true };
  /** Those who win however any tie is broken, if the question has seats or funds, or is a ranking of any kind. */
  winners?: string[];
  /** Those whose fate hangs on a tie. With too_many_ties, all who were undecided when the search gave up. */
  tied?: string[];
  by_lot?: true;
  too_many_ties?: true;
  /** Only for a motion. */
  carried?: boolean;
  majority?: string;
  /** What that was measured against: the organiser's figure, or the ballots' weight if that is more, and then theirs is `given`. */
  base?: { of: "present" | "roll"; weight: number; given?: number };
  seats?: number;
  funds?: number | string;
  /** What the winners cost, if anything. */
  spent?: number | string;
  /** The rest are for an stv. Each stage has every option's total after it, and a few words on what it did. */
  rule?: "scottish" | "meek";
  quota?: number;
  stages?: string[][];
  moves?: string[];
}

/** The signs that voters who came in time were not counted. docs/ballot-path.md and formats.md explain them. The lists are of gateways' URLs. */
export interface ShutOut {
  cut_short: boolean;
  held?: string[];
  lapsed?: string[];
  left_in_line: number;
  unknown?: string[];
  turned_away: number;
  restarted?: string[];
  unserved: boolean;
  /** From edition 3 these are the signs, with cut_short. One voter may be in several gateways' counts. */
  absent?: string[];
  unreachable?: string[];
  given_up?: number;
  given_up_by?: string[];
  /** From edition 5: the ballots that the poll's cap kept out. Their voters may be in given_up too. */
  over_weight?: number;
  awaited?: number;
  awaited_by?: string[];
  /** From edition 5: the only sign is of one gateway, which counts no voter, and another of the network's served throughout. */
  one_out?: true;
}

/** Puts the signs, if there are any, in words. Show them beside the margin. */
export function shutOutSentences(signs?: ShutOut): string[];

export class Refusal extends Error {
  private constructor();
  readonly reason: Reason;
  readonly retryable: boolean;
  /** Set if only one of several gateways has said so, and nothing proves it. Show it, but drop nothing on its word. */
  readonly isLoneWord?: true;
  /** With NotFound: if there was such a poll, a reset of the ledger has lost it. */
  readonly wasReset?: boolean;
  /** With NotFound from poll: the number is proved to be a standing roll's. Network.agenda lists its polls. */
  readonly standingRoll?: { id: number; hasIssued(pass: string): boolean };
  /** With a lone word on a ballot: what each gateway that refused it said. */
  readonly reasons?: Reason[];
  /** With PollFailed from result: why, as in Poll.failure. */
  readonly failure?: string;
  /** With PollFailed from result: as in Poll. */
  readonly shutOut?: true;
  readonly shutOutSigns?: ShutOut;
  /** With AlreadyVoted: the receipt of the ballot that counts. */
  readonly receipt?: Receipt;
}

/** The API's reasons that a caller can meet (docs/api.md), and then the module's own. */
export type Reason =
  | "Unavailable"
  | "Overloaded"
  | "Malformed"
  | "TooLarge"
  | "NotFound"
  | "Gone"
  | "BadSignature"
  | "BadProof"
  | "WrongNetwork"
  | "TooEarly"
  | "TooLate"
  | "NotCounted"
  | "Revoked"
  | "Ineligible"
  | "AlreadyVoted"
  | "OverWeight"
  /** These six are for an organiser. The first means that this device's clock is minutes off, and that nothing was sent. */
  | "WrongClock"
  | "InvalidJob"
  | "InsufficientFunds"
  | "NotAllowed"
  | "Expired"
  | "Locked"
  | "Stale"
  /** What a gateway or a file says does not agree with the signed log. */
  | "FalseAnswer"
  /** The answers do not fit the questions. */
  | "InvalidAnswer"
  | "PollFailed"
  | "Challenged"
  | "Sealed"
  /** The prover did not load, or has stopped. */
  | "NoEngine";
