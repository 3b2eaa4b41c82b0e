// Answers FuzzDecoders: a line of {kind, data} gets a line with what the module and the verifier make of it.

import { createInterface } from "node:readline";
import { concat, fromBase64, toBase64, viewOf } from "../module/bytes.js";
import { digestOf, stubOf } from "../module/crypto/ballot.js";
import { encode } from "../module/log/encode.js";
import { decode } from "../module/log/wire.js";
import { numbersWithSums } from "../module/tally/roots.js";
import { ballotDigest } from "../verifier/crypto/v3/ballot.js";
import * as second from "../verifier/log/protobuf.js";

/** @type {(kind: string, data: Uint8Array) => (() => Uint8Array)[]} */
function readersOf(kind, data) {
  if (kind === "ballot") return [() => concat(digestOf(data), stubOf(data)), () => concat(ballotDigest(data), stubOf(data))];
  if (kind === "sums") return [() => Uint8Array.from(numbersWithSums(Array.from({ length: data.length >> 2 }, (_, i) => viewOf(data).getInt32(4 * i))) ?? [])];
  return [() => encode(kind, decode(kind, data)), () => second.encode(kind, second.decode(kind, data))];
}

/** @param {() => Uint8Array} read */
function attempt(read) {
  try {
    return { value: toBase64(read()) };
  } catch (error) {
    return { error: String(error) };
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const { kind, data } = JSON.parse(line);
  console.log(JSON.stringify(readersOf(kind, fromBase64(data ?? "")).map(attempt)));
}
