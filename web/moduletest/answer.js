// Answers a Go test: node answer.js METHOD, with a JSON list of cases on its input.
// It prints a list of {value} or {error}.

import { readFileSync } from "node:fs";
import { requestedQuestion } from "../module/asking.js";
import { fromBase64, toBase64 } from "../module/bytes.js";
import { decide } from "../module/count/decide.js";
import { noticeOf } from "../module/crypto/notice.js";
import { isLegal, kinds } from "../module/crypto/question.js";
import { isSignedBy } from "../module/crypto/signature.js";
import { Evidence } from "../module/log/evidence.js";
import { decode } from "../module/log/wire.js";
import { cutsProxiesOff, endsProxiesWithin } from "../module/organising/closing.js";
import { defaultCommittees, defaultDecryptWindowMs } from "../module/organising/committee.js";
import { areProved } from "../module/organising/dealing.js";
import { detailsFor } from "../module/organising/details.js";
import { layoutOf } from "../module/organising/lock.js";
import { minBallotsOf, spareOf, standingSpareOf, withSpare } from "../module/organising/room.js";
import { owedCount } from "../module/organising/sizes.js";
import { linksOf } from "../module/organising/voters.js";
import { weigh } from "../module/organising/weights.js";
import { outcomeOf } from "../module/outcome.js";
import { makeBallot } from "../module/prover/vote.js";
import { connect } from "../module/quorumglass.js";
import { questionsOf } from "../module/records.js";
import { shutOutOf, shutOutSentences } from "../module/seal.js";
import { Log } from "../verifier/log/log.js";
import { readGenesis } from "../verifier/log/network.js";
import { decide as recount } from "../verifier/count/decide.js";
import { lotOf } from "../verifier/count/ties.js";
import { fromJSON } from "../verifier/log/protobuf.js";
import { voteInAPause } from "./pause.js";

const shapeOf = ({ Kind, Options, Min, Max, Optional, Variance, Ties }) =>
  ({ kind: kinds[Kind], options: Options, min: Min, max: Max, optional: Optional, variance: Variance, ties: Ties });

const memberOf = ({ Identity, KeyDigest }) => ({ identity: fromBase64(Identity), keyDigest: Uint8Array.from(KeyDigest) });

const methods = {
  room: ({ Size, Places }) => ({ Own: withSpare(Size, spareOf(Size.voters)), Standing: withSpare(Size, standingSpareOf(Size.voters, Places)), MinBallots: minBallotsOf(Size.voters) }),
  committees({ CloseInMs, LatestInMs, Threshold, Present, Least }) {
    const plan = { closesMs: Date.now() + CloseInMs, latestCloseMs: Date.now() + LatestInMs, threshold: Threshold };
    return { Sizes: defaultCommittees(plan, Present, Least), WindowMs: defaultDecryptWindowMs(plan) };
  },
  details({ translations, picture, spec }) {
    const options = spec.questions[0].options.map((text) => ({ text, description: `About ${text}`, picture: fromBase64(picture) }));
    const questions = spec.questions.map((question) => ({ ...question, categories: [] }));
    return detailsFor({ language: "en", translations, logo: fromBase64(picture), questions: [{ options }] }, { ...spec, questions }).attachment;
  },
  dealings({ Spec, ID, Members, Keys, Dealings }) {
    const [id, questions, breakdowns, uses] = [fromBase64(ID), Spec.Questions.map(shapeOf), Spec.Breakdowns ?? [], Spec.Uses ?? []];
    const job = {
      version: 3, profile: "toy", network: id, id, members: Members.map(memberOf), threshold: Spec.Threshold, maxBallots: Spec.MaxBallots, maxWeight: Spec.MaxWeight,
      groups: 0, questions, roll: 0, breakdowns, uses, groupMin: Spec.GroupMin, cellMin: Spec.CellMin, ignoresWeights: Spec.IgnoreWeights, lockKey: Uint8Array.from(Spec.LockKey),
    };
    const unnamed = (count) => Array(count).fill("");
    const layout = layoutOf(job, {
      ...job, maxVoters: job.maxBallots, groups: [], usedBreakdowns: uses, breakdowns: breakdowns.map((size) => ({ groups: unnamed(size) })),
      questions: questions.map((question) => ({ ...question, options: unnamed(question.options) })),
    });
    return areProved(job, layout, Keys.map(fromBase64), Dealings.map((bytes, i) => ({ member: i + 1, bytes: fromBase64(bytes) })));
  },
  pause: voteInAPause,
  weigh,
  cuts: (times) => cutsProxiesOff(...times),
  endsWithin: (times) => endsProxiesWithin(...times),
  owed: ({ Wanted, Last, Present, Least }) => owedCount(Wanted, Last, Present, Least) ?? null,
  motion: (sides) => requestedQuestion({ kind: "motion", ...sides }).options,
  links: ({ sites, pass, ...voter }) => Object.values(linksOf(sites, voter, pass)),
  notice: ({ ballot, pass }) => Object.values(noticeOf(fromBase64(ballot), pass)).map((stub) => toBase64(stub)),
  decode: (bytes) => decode("Event", fromBase64(bytes)),
  signature: ({ Key, Message, Signature }) => isSignedBy(fromBase64(Key), fromBase64(Message), fromBase64(Signature)),
  receipt: ({ genesis, receipt }) => new Evidence(genesis).receipt(receipt).fingerprint,
  receiptFile: ({ genesis, receipt }) => new Evidence(genesis).receipt(receipt).file,
  async currentReceipt({ genesis, gateways, receipt }) {
    const network = await connect({ genesis, gateways });
    return (await network.currentReceipt(network.checkReceipt(JSON.stringify(receipt)))) ? "counted" : "lost";
  },
  eras({ genesis, eras, proof }) {
    const evidence = new Evidence(genesis);
    evidence.eras.take(eras.records);
    return evidence.eras.events(proof).length;
  },
  verifiersEras({ genesis, eras, proof }) {
    const log = new Log(readGenesis(genesis));
    log.eras.learn(fromJSON("GetErasResponse", eras).records);
    return log.events(fromJSON("LogProof", proof)).length;
  },
  stage: ({ genesis, proof }) => new Evidence(genesis).record(1, { proof }).stage,
  isLegal: ({ question, answer }) => Boolean(isLegal(shapeOf(question), answer)),
  outcome: ({ question, counts, weight }) => outcomeOf(shapeOf(question), counts, weight),
  shutOut: ({ job, notes }) => shutOutSentences(shutOutOf({ ...job, notes })),
  async decide({ question, totals, rankings, lot }) {
    const seed = lot ? fromBase64(lot) : undefined;
    const { winners, tied, ...rest } = recount(fromJSON("Question", question), { counts: totals.map(BigInt), rankings }, seed && lotOf(seed));
    return {
      module: await decide(questionsOf({ questions: [question] })[0], { totals, rankings }, { lot: seed, stands: true }),
      verifier: { ...rest, winners: winners?.map(String), tied: tied?.map(String) },
    };
  },
  async schulze({ question, counts, weight, lot, edition }) {
    const seed = lot ? fromBase64(lot) : undefined;
    const [asked] = questionsOf({ questions: [question] });
    const { winners, tied } = recount(fromJSON("Question", question), { counts: counts.map(BigInt), weight: BigInt(weight) }, seed && lotOf(seed), edition);
    return {
      module: await decide(asked, outcomeOf({ ...asked, options: asked.options.length }, counts, weight), { lot: seed, stands: true, edition }),
      verifier: { winners: winners.map(String), tied: tied.map(String) },
    };
  },
  ballot({ spec, id, members, key, pass, answers, seed }) {
    const job = {
      version: 2,
      profile: "toy",
      network: fromBase64(id),
      id: fromBase64(id),
      members: members.map(memberOf),
      threshold: spec.Threshold,
      maxBallots: spec.MaxBallots,
      maxWeight: spec.MaxWeight,
      groups: spec.Groups,
      questions: spec.Questions.map(shapeOf),
    };
    return toBase64(makeBallot({ job, key: fromBase64(key), pass, answers, seed: Uint8Array.from(seed) }));
  },
};

async function attempt(given) {
  try {
    return { value: await methods[process.argv[2]](given) };
  } catch (error) {
    return { error: String(error) };
  }
}

console.log(JSON.stringify(await Promise.all(JSON.parse(readFileSync(0)).map(attempt))));
