// The Go code's ballots with fixed randomness, in the prover's terms.

import { readFileSync } from "node:fs";
import { fromHex } from "../module/bytes.js";
import { kinds } from "../module/crypto/question.js";

const folder = new URL("../../internal/crypto/ballot/testdata/", import.meta.url);
const read = (name) => new Uint8Array(readFileSync(new URL(name, folder)));

const withCap = (limited) => ({ ...limited, maxCost: limited.max_cost });

const termsOf = ({ poll, roll, breakdowns, uses, group_min, cell_min, min_ballots, min_weight, ignore_weights, changes, lock_key }) =>
  ({ poll, roll, breakdowns, uses, groupMin: group_min, cellMin: cell_min, minBallots: min_ballots, minWeight: min_weight, ignoresWeights: ignore_weights, changes, lockKey: fromHex(lock_key) });

const vectorsOf = (version, file) => JSON.parse(readFileSync(new URL(file, folder))).map((vector, i, all) => {
  const { profile, network, id, members, threshold, max_ballots, max_weight, groups, questions } = vector.job;
  const job = {
    version,
    profile,
    network: fromHex(network),
    id: fromHex(id),
    members: members.map((member) => ({ identity: fromHex(member.identity), keyDigest: fromHex(member.key_digest) })),
    threshold,
    maxBallots: max_ballots,
    maxWeight: Number(max_weight),
    groups,
    questions: questions.map((question) => ({ ...withCap(question), kind: kinds[question.kind], categories: question.categories?.map(withCap) })),
    ...(version === 3 && termsOf(vector)),
  };
  const order = { job, key: read(vector.key_file), pass: vector.pass, answers: vector.answers, seed: fromHex(vector.seed) };
  const change = { code: vector.code, replaces: vector.turn > 0 ? read(all[i - 1].ballot_file) : undefined };
  return { ...vector, order: { ...order, ...change }, ballot: read(vector.ballot_file) };
});

export const vectors = vectorsOf(2, "ballots.json");
export const vectors3 = vectorsOf(3, "ballots-3.json");
