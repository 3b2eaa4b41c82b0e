// What an audit takes from the genesis file: "The network's id" and "The roster" in docs/formats.md.
import { bigEndian, fromBase64, fromHex, hex, join, need, utf8 } from "../bytes.js";
import { sha256 } from "../vendor/noble.js";
import { decode } from "./protobuf.js";

function canonical(value) {
  if (Array.isArray(value)) return `[${value.map(canonical).join(",")}]`;
  if (!(value instanceof Object)) return JSON.stringify(value);
  const members = Object.keys(value).sort().map((name) => `${JSON.stringify(name)}:${canonical(value[name])}`);
  return `{${members.join(",")}}`;
}

/** Reads the text of a genesis file, whole or brief. */
export function readGenesis(file) {
  // A balance can be beyond 2^53, which JSON.parse would round.
  const { accounts, eras = [], ...brief } = JSON.parse(file.replace(/("balance"\s*:\s*)(\d+)/g, '$1"$2"'));
  need(brief.version === 2, "the genesis is not of version 2");
  if (accounts) {
    const hash = sha256(join(accounts.flatMap((account) => [fromHex(account.key), bigEndian(account.balance)])));
    need(hex(hash) === brief.accounts_hash, "the genesis's accounts do not match their hash");
  }
  const { replicas, signers } = brief;
  need(replicas.length <= 7 && 2 * signers > replicas.length && signers <= replicas.length, "the genesis's roster is out of range");
  const roster = [
    "quorumglass roster v2",
    `signers ${signers}`,
    `beacon ${brief.beacon_key}`,
    ...replicas.map((replica) => `replica ${replica.key} ${replica.keeper} ${replica.beacon_key}`),
  ];
  return {
    id: sha256(utf8(canonical(brief))),
    profile: brief.profile,
    signers,
    replicas: replicas.map((replica) => fromHex(replica.key)),
    keepers: replicas.map((replica) => replica.keeper),
    rosterLine: `roster ${hex(sha256(utf8(`${roster.join("\n")}\n`)))}`,
    records: eras.map((record) => decode("LogProof", fromBase64(record))),
    beaconKey: fromHex(brief.beacon_key),
    drawWindowMs: BigInt(brief.draw_window_ms),
  };
}
