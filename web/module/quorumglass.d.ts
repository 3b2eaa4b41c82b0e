/**
 * Votes in Quorumglass polls and verifies their results, from a browser or Node.
 * The cryptography runs in a worker, as the same Go code that the nodes run.
 */

/** Starts the worker, and settles which network to believe. */
export function connect(options: ConnectOptions): Promise<Network>;

export type ConnectOptions = Retrying & {
  /** Base URLs, such as "https://vote.example.org". One that fails or lies is passed over. */
  gateways: string[];
} & (
    | { /** The text of the network's genesis file. */ genesis: string }
    | { /** The network's id in hex. The genesis file is fetched, and checked against it. */ networkId: string }
    | { /** Takes a gateway's word for the genesis file. Only for code that this gateway serves. */ trustGateway: true }
  );

/** A call that needs a gateway retries until it has an answer or its signal aborts. */
export interface Retrying {
  signal?: AbortSignal;
  /** Called before each pause between attempts. */
  onRetry?(why: Refusal): void;
}

export interface Network {
  /** The SHA-256 of the genesis file, in hex. */
  readonly id: string;
  readonly name: string;
  /** A "toy" network is for tests: its ballots are not secret. */
  readonly profile: "standard" | "toy";

  /** Says whom a pass claims to be for, unchecked. A pass is what follows "#" in a voting link. */
  readPass(pass: string): Promise<Voter>;
  /** Fetches a poll, and checks its questions and key against the signed log. */
  poll(id: number, options?: Retrying): Promise<Poll>;
  /** Like poll, but waits until the poll has its key or has failed. */
  open(id: number, options?: Retrying): Promise<Poll>;
  /**
   * Sends a sealed ballot and returns its checked receipt. Sending the same one
   * again, even after the close, returns the same receipt.
   */
  cast(ballot: string, options?: Retrying): Promise<Receipt>;
  /** Looks up and checks a voter's receipt. That there is none cannot be proved. */
  findReceipt(poll: number, serial: number, options?: Retrying): Promise<Receipt | null>;
  /** Checks a receipt's file, offline. */
  checkReceipt(file: string): Promise<Receipt>;
  /**
   * Returns a result that is in the signed log and is proved to be the decryption
   * of the total committed there. To check that total ballot by ballot, use
   * "quorumglass audit".
   */
  verifyResult(id: number, options?: Retrying): Promise<Result>;
  /** Ends the worker. */
  close(): void;
}

export interface Voter {
  poll: number;
  serial: number;
  weight: number;
}

/** A poll as the signed log showed it when it was fetched. */
export interface Poll {
  readonly id: number;
  readonly title: string;
  readonly questions: Question[];
  readonly closesMs: number;
  readonly committee: number;
  readonly threshold: number;
  readonly stage: "Drawing" | "KeyGen" | "Voting" | "Decrypting" | "Complete" | "Failed";
  /** Why the poll failed, such as "TooFewBallots". */
  readonly failure?: string;

  /** Checks that the poll was open and that its registrar issued the pass. It sends nothing. */
  checkPass(pass: string): Promise<Voter>;
  /** Optional: call it while the voter reads, and makeBallot is quicker. It sends nothing. */
  warmUp(pass: string): Promise<void>;
  /** Encrypts and proves one answer for each question. It sends nothing. */
  makeBallot(pass: string, answers: Answer[]): Promise<Ballot>;
}

/** With a maxScore, score every option from 0 to it. Otherwise pick min to max options. */
export interface Question {
  text: string;
  options: string[];
  min: number;
  max: number;
  maxScore: number;
}

/** The picked options, numbered from 0, or one score for each option. */
export type Answer = number[];

/** Show the fingerprint first, and then let the voter choose: seal or challenge. */
export interface Ballot {
  /** The ballot's digest in hex, which its receipt or its check will repeat. */
  readonly fingerprint: string;
  /**
   * Forgets the opening and returns the ballot in base64, for Network.cast. It
   * reveals nothing of the vote. Store it until there is a receipt.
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
  batch: number;
  countedMs: number;
  /** The text of a file for "quorumglass receipt check". */
  file: string;
}

/** All totals are weighted. */
export interface Result {
  poll: number;
  title: string;
  /** The size of the roll, which ballots is a part of. */
  voters: number;
  ballots: number;
  weight: number;
  questions: {
    text: string;
    /** The top score, if the question asked for scores. Its options then have mean, median and counts. */
    score?: number;
    options: { option: string; total: number; mean?: number; median?: number; counts?: number[] }[];
    /** Only for a question of at most one pick that may be left blank. */
    blank?: number;
  }[];
  /** What verifyResult did not check, in words. Show it with the result. */
  trusted: readonly string[];
  /** The members on whose word the ballots were taken. The operator's key is in hex. */
  signers: { member: number; operator: string; batches: number }[];
}

export class Refusal extends Error {
  private constructor();
  readonly reason: Reason;
  readonly retryable: boolean;
  /** With AlreadyVoted: the receipt of the ballot that counts. */
  readonly receipt?: Receipt;
}

/** The API's reasons that a voter can meet (docs/api.md), and then the module's own. */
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
  | "Ineligible"
  | "AlreadyVoted"
  | "OverWeight"
  /** What a gateway or a file says does not agree with the signed log or its proofs. */
  | "FalseAnswer"
  /** The answers do not fit the questions. */
  | "InvalidAnswer"
  | "PollFailed"
  | "Challenged"
  | "Sealed"
  /** The WebAssembly did not load, or has stopped. */
  | "NoEngine";
