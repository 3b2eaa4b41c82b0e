// Audits the unpacked archives 0, 1, … of a folder with the verifier that was copied into it, and prints
// each one's verdict and faults. One process for them all takes a fraction of the time of one for each.
import { existsSync, readdirSync, readFileSync, statSync } from "node:fs";
import { join } from "node:path";
import { pathToFileURL } from "node:url";

const folder = process.argv[2];
const { auditArchive } = await import(pathToFileURL(join(folder, "verifier/verifier.js")));
const { Invalid, Refused } = await import(pathToFileURL(join(folder, "verifier/bytes.js")));
const genesis = readFileSync(join(folder, "genesis.json"), "utf8");
const bytesOf = (...path) => new Uint8Array(readFileSync(join(...path)));

async function verdictOf(archive) {
  const names = readdirSync(archive, { recursive: true }).filter((name) => statSync(join(archive, name)).isFile());
  const files = new Map(names.map((name) => [name, Object.assign(async () => bytesOf(archive, name), { size: statSync(join(archive, name)).size })]));
  const [receipt, paper] = [`${archive}.receipt`, `${archive}.paper`].map((file) => (existsSync(file) ? bytesOf(file) : undefined));
  try {
    const { verdict, established, findings, checks, shutOut } = await auditArchive({ genesis, files, receipt, paper });
    const detail = JSON.stringify([findings, checks.filter((check) => check.verdict === "unavailable")]);
    return { verdict, established, warns: shutOut[0] ?? "", faults: [...new Set(findings.map(({ fault }) => fault))].sort(), detail };
  } catch (error) {
    if (!(error instanceof Invalid)) throw error;
    return { verdict: error instanceof Refused ? "refused" : "unreadable", detail: error.message };
  }
}

const verdicts = [];
while (existsSync(join(folder, String(verdicts.length)))) verdicts.push(await verdictOf(join(folder, String(verdicts.length))));
console.log(JSON.stringify(verdicts));
