// Runs ESLint on the repository's JavaScript, and TypeScript's checkJs on all of it but tests. Run it from the top.

import { execFileSync } from "node:child_process";
import { existsSync, readFileSync } from "node:fs";
import { ESLint } from "eslint";
import ts from "typescript";

const notOurs = /^web\/built\/|\/vendor\//;
const tests = /\.test\.[mc]?js$|(^|\/)testdata\/|^web\/\w+test\//;

const tscFlags = [
  "--checkJs", "--allowJs", "--noEmit", "--strict", "--skipLibCheck", "--target", "es2023", "--module", "preserve",
  "--typeRoots", `${process.cwd()}/tools/js/node_modules/@types`, "--types", "node",
];

/** Lists the files to check, with those that are not yet committed. */
function filesToCheck() {
  const exempt = new Set(readFileSync("tools/js/exempt.txt", "utf8").split(/\r?\n/));
  const all = execFileSync("git", ["ls-files", "-z", "--cached", "--others", "--exclude-standard", "*.js", "*.mjs", "*.cjs"], { encoding: "utf8" });
  return all.split("\0").filter((file) => existsSync(file) && !exempt.has(file) && !notOurs.test(file));
}

/**
 * @param {string[]} files
 * @returns {Promise<string>} the findings, or "" if there are none
 */
async function lint(files) {
  const eslint = new ESLint({ overrideConfigFile: "tools/js/eslint.config.js" });
  return (await eslint.loadFormatter()).format(await eslint.lintFiles(files));
}

/**
 * Calls the compiler as a library, since the tsc command also reports on every exempt file that these import.
 * @param {string[]} files
 * @returns {string} the findings, or "" if there are none
 */
function checkTypes(files) {
  const { options, errors } = ts.parseCommandLine(tscFlags);
  const host = ts.createCompilerHost(options);
  const program = ts.createProgram(files, options, host);
  const found = files.flatMap((file) => ts.getPreEmitDiagnostics(program, program.getSourceFile(file)));
  return ts.formatDiagnostics(ts.sortAndDeduplicateDiagnostics([...errors, ...found]), host);
}

const files = filesToCheck();
const findings = (await lint(files)) + checkTypes(files.filter((file) => !tests.test(file)));
process.stderr.write(findings);
process.exitCode = findings ? 1 : 0;
