// The Go code's ballots with fixed randomness, in the prover's terms.

import { readFileSync } from "node:fs";
import { fromHex } from "../module/bytes.js";
import { kinds } from "../module/crypto/question.js";

const folder = new URL("../../internal/crypto/ballot/testdata/", import.meta.url);
const read = (name) => new Uint8Array(readFileSync(new URL(name, folder)));

export const vectors = JSON.parse(readFileSync(new URL("ballots.json", folder))).map((vector) => {
  const { profile, network, id, members, threshold, max_ballots, max_weight, groups, questions } = vector.job;
  const job = {
    profile,
    network: fromHex(network),
    id: fromHex(id),
    members: members.map((member) => ({ identity: fromHex(member.identity), keyDigest: fromHex(member.key_digest) })),
    threshold,
    maxBallots: max_ballots,
    maxWeight: Number(max_weight),
    groups,
    questions: questions.map((question) => ({ ...question, kind: kinds[question.kind] })),
  };
  const order = { job, key: read(vector.key_file), pass: vector.pass, answers: vector.answers, seed: fromHex(vector.seed) };
  return { ...vector, order, ballot: read(vector.ballot_file) };
});
