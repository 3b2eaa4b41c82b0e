#!/usr/bin/env node
// The command. It is the only part of the verifier that needs Node.
import { open, readdir, readFile, stat } from "node:fs/promises";
import { join, sep } from "node:path";
import { parseArgs } from "node:util";
import { Refused } from "./bytes.js";
import { auditArchive, openZip, quickCheck } from "./verifier.js";

const usage = `Usage: node audit.mjs ARCHIVE --genesis FILE [--receipt FILE] [--paper FILE] [--json]
       node audit.mjs POLL --quick --gateway URL,URL --genesis FILE [--json]

Audits an archive from "quorumglass export", zipped or unpacked, or makes a quick audit of a poll through gateways.
It exits with 0 if all holds, 4 if something could not be had, and 6 if it finds a fault.`;

const exitCodes = { ok: 0, unavailable: 4, faulty: 6 };

function readArguments() {
  try {
    const { values, positionals } = parseArgs({
      allowPositionals: true,
      options: {
        genesis: { type: "string", default: process.env.QUORUMGLASS_GENESIS ?? "genesis.json" },
        gateway: { type: "string", default: process.env.QUORUMGLASS_GATEWAY ?? "" },
        receipt: { type: "string" },
        paper: { type: "string" },
        // Fetches no ballots; the gain was measured only in Go (journal/audit-archive.md). Off, because it cannot
        // catch a false sum (journal/what-a-check-establishes.md). Turn it on for a first look, or on a slow link.
        quick: { type: "boolean" },
        // Gives output that a program can read. Off, because people read text. Turn it on in scripts. Not
        // measured, and no journal entry.
        json: { type: "boolean" },
      },
    });
    const live = /^\d+$/.test(positionals[0]) && values.gateway && !values.receipt && !values.paper;
    return positionals.length === 1 && (live || !values.quick) ? { ...values, subject: positionals[0] } : undefined;
  } catch {
    return undefined;
  }
}

const bytesOf = async (path) => new Uint8Array(await readFile(path));

async function auditPath(path, request) {
  if ((await stat(path)).isDirectory()) {
    const files = new Map();
    for (const name of await readdir(path, { recursive: true })) {
      const entry = await stat(join(path, name));
      if (entry.isFile()) files.set(name.replaceAll(sep, "/"), Object.assign(() => bytesOf(join(path, name)), { size: entry.size }));
    }
    return auditArchive({ ...request, files });
  }
  const file = await open(path);
  try {
    const read = async (from, length) => (await file.read(new Uint8Array(length), 0, length, from)).buffer;
    return await auditArchive({ ...request, files: await openZip((await file.stat()).size, read) });
  } finally {
    await file.close();
  }
}

function conclusion(report) {
  if (report.verdict === "faulty") return "The audit found a fault.";
  if (report.verdict === "unavailable") return "The result is not established, since something could not be had.";
  if (report.poll.failure) return "The poll failed, by the rules. It has no result.";
  if (report.locked) return "The poll passes so far. Its result is locked, and can be checked once its organiser releases it.";
  if (report.quick) return "The poll passes a quick audit. Only a full one establishes its result.";
  if (report.poll.takesPaper) return "The poll passes. Its online figures are the sum of the acknowledged ballots. It takes paper too, so they decide nothing alone.";
  return "The poll passes. Its result is established: it is the sum of the acknowledged ballots.";
}

function decided({ text, winners, tied, carried }, i) {
  const question = text || `Question ${i + 1}`;
  if (carried !== undefined) return `${question}: ${carried ? "carried" : "not carried"}`;
  return winners ? `${question}: won by ${winners.join("; ") || "nobody"}${tied.length > 0 ? `. Tied: ${tied.join("; ")}` : ""}` : [];
}

function describe(report) {
  const lines = report.poll ? [`Audit of poll ${report.poll.poll}: ${report.poll.title}`, ""] : [];
  lines.push(...report.checks.map(({ name, verdict, detail }) => `  ${name.padEnd(8)} ${verdict}  ${detail}`), "");
  lines.push(...report.findings.map(({ fault, detail }) => `${fault}: ${detail}`));
  if (report.unavailableSerials?.length > 0) lines.push(`These serials' ballots are missing: ${report.unavailableSerials.join(", ")}`);
  if (report.signers?.length > 0) lines.push(`These members signed for the poll's ballots: ${report.signers.map(({ member }) => member).join(", ")}`);
  if (report.keepers?.length > 0) lines.push(`These keepers signed for ballots that were not confirmed: ${report.keepers.join(", ")}`);
  if (report.verdict !== "faulty") lines.push(...(report.questions ?? []).flatMap(decided));
  lines.push(...(report.shutOut ?? []));
  // An archive's text is anybody's, and must not drive the terminal.
  return [...lines, conclusion(report)].map((line) => line.replace(/\p{Cc}/gu, "\ufffd")).join("\n");
}

// 64-bit numbers are strings, as in the API.
const asJSON = ({ record, ...report }) => JSON.stringify(report, (_, value) => (typeof value === "bigint" ? String(value) : value));

async function main() {
  const options = readArguments();
  if (!options) {
    console.error(usage);
    return 2;
  }
  const genesis = await readFile(options.genesis, "utf8");
  const report = options.quick
    ? await quickCheck({ genesis, gateways: options.gateway.split(","), poll: options.subject })
    : await auditPath(options.subject, { genesis, receipt: options.receipt && (await bytesOf(options.receipt)), paper: options.paper && (await bytesOf(options.paper)) });
  console.log(options.json ? asJSON(report) : describe(report));
  return exitCodes[report.verdict];
}

process.exitCode = await main().catch((error) => {
  console.error(`audit.mjs: ${error.message}`);
  return error instanceof Refused ? 3 : 1;
});
