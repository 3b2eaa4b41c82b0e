// The tabs of an election, from its review to its certificate. For mail and voters it has a poll's.

import { facts, h, notice, quoted } from "../common/dom.js";
import { count, date, number, percent } from "../explorer/format.js";
import { bar, card, table, tiles } from "../explorer/parts.js";
import { groupLabel } from "../explorer/words.js";
import { api, get, openTab, save } from "./api.js";
import { button, confirm, live } from "./controls.js";
import { importTab } from "./import.js";
import { stagePill } from "./polls.js";
import { auditPill } from "./result.js";
import { may, me } from "./rights.js";
import { fundingCard } from "./settings.js";
import { launch } from "./standing.js";

/** @typedef {import("./times.js").Status & {for?: string, missing?: boolean, has_archive?: boolean, resaving?: boolean}} Contest */
/** @typedef {{home: any, poll: any, path: string, latest: () => Promise<any>}} Context */

/** The members are imported into the draft of the election's roll. @param {Context} context */
export async function membersTab({ home, poll }) {
  const path = `polls/${poll.roll}`;
  return [
    h("p.muted", "To limit a contest to a region or a branch, choose that column as the group. Add a column for each other way in which contests are limited. Groups cannot be added after the launch."),
    await importTab({ home, poll: await get(path, undefined), path, next: { href: `#/poll/${poll.id}/write`, label: "Next: contests" } }),
  ];
}

/** @type {(review: any, context: Context) => Promise<unknown>} */
export async function electionReview(review, { home, poll, path }) {
  const { contests, warnings, opens_ms, closes_ms, earliest_close_ms, latest_close_ms, price, least_price, refundable, odds, distinctive } = review;
  const balance = await get("balance", undefined).catch(() => undefined); // the launch itself says what is wrong
  /** @type {(contest: any, i: number) => unknown} */
  const terms = ({ title, for: electorate, voters, min_ballots, terms, price }, i) => h("details.contest-terms",
    h("summary", { id: `terms-${i}` }, quoted(title), h("span.muted.small", " · ", quoted(electorate), ` · ${count(voters, "voter")}`), voters < min_ballots && [" ", h("span.pill.bad", "Too small")]),
    facts(...terms.slice(1).map((/** @type {{name: string, text: string}} */ { name, text }) => [name, quoted(text)]), ["A result needs", count(min_ballots, "vote")], ["Price", count(price, "coin")]));
  return h("div.columns",
    h("div.stack",
      warnings && notice("warn", "Check this before you launch", h("ul", { id: "warnings" }, warnings.map((/** @type {string} */ warning) => h("li", quoted(warning))))),
      card("Ready to launch", h("span.muted.small", count(contests.length, "contest")),
        h("div.stack.tight", contests.map(terms)),
        facts(
          opens_ms > 0 && ["Opens", date(opens_ms)],
          ["Closes", date(closes_ms)],
          ["You may close it early", earliest_close_ms < Date.now() ? "At any time" : earliest_close_ms < closes_ms ? `From ${date(earliest_close_ms)}` : poll.plan.changes ? "No" : "Once everybody has voted"],
          ["You may extend it", latest_close_ms > closes_ms ? `Until ${date(latest_close_ms)}` : "No"],
          poll.plan.changes && ["Each voter may make", `${count(poll.plan.changes, "change")} in each contest`]),
        h("p.muted.small", "After the launch, the contests and these limits cannot be changed. No mail is sent until you say so."),
        h("div.actions", button("launch", ".primary", `Launch, and pay about ${count(price, "coin")}`, () => launch(path, review)))),
      balance < least_price && fundingCard(home.network)),
    h("div.stack",
      card("Price", null,
        h("p", { id: "price" }, "This election costs ", h("strong", count(price, "coin")), `, of which ${number(refundable)} are fees. A contest's fee comes back if it has no result.`, balance !== undefined && ` Your account holds ${number(balance)}.`),
        h("p.muted.small", "Each contest is priced again as it is launched, so on a network that is filling up the election can cost more.")),
      card("Secrecy and safety", null, h("p", "Each contest has a key of its own. ", odds),
        distinctive > 0 && notice("warn", "Votes may show", "The weights are unequal, and you have accepted that the totals may show how somebody voted. The voting page says so."))));
}

/** @param {Contest} contest */
const contestName = ({ id, title, for: electorate }) => h("div.who", id ? h("a", { href: `#/poll/${id}` }, quoted(title)) : h("strong", quoted(title)), electorate && h("span", quoted(electorate)));

/** @param {Contest} contest */
const turnoutOf = ({ id, voted, voters }) => id && h("div.turnout", bar(voted, voters), h("span", number(voted), h("span.muted", ` of ${number(voters)} (${percent(voted, voters)})`)));

/** @param {Contest} contest */
const shareOf = ({ id, voted, voters }) => id && h("div.who", `${number(voted)} of ${number(voters)}`, h("span", percent(voted, voters)));

/** What every tab of a launched election warns of. @param {{id: string, stage: string}} poll */
export async function contestWarnings({ id, stage }) {
  if (stage === "draft" || stage === "launching") return null;
  /** @type {Contest[]} */
  const contests = await get(`polls/${id}/contests`, undefined);
  const [missing, atRisk, troubled] = [contests.filter((contest) => contest.missing), contests.filter(({ danger }) => danger), contests.find(({ trouble }) => trouble)];
  /** @param {Contest[]} some */
  const titles = (some) => quoted(some.slice(0, 5).map(({ title }) => `“${title}”`).join(", ") + (some.length > 5 ? ` and ${some.length - 5} more` : ""));
  const finish = () => confirm("Launch the missing contests?", "Each is paid for again at today's price. The others are left as they are.", "Launch them", () => api("POST", `polls/${id}/missing`));
  const mayFinish = may("run") && contests.some(({ id, closes_ms }) => id && closes_ms > Date.now()) && !contests.some(({ cancelled }) => cancelled);
  return [
    missing.length > 0 && notice("bad", `${count(missing.length, "contest is", "contests are")} missing`, "Nobody can vote in ", titles(missing), ". ", mayFinish && button("launch-missing", "", "Launch them…", finish)),
    atRisk.length > 0 && notice("bad", "Some contests are at risk", titles(atRisk), ". ", atRisk[0].danger),
    troubled && notice("warn", troubled.trouble, "The console keeps trying."),
  ];
}

/** @param {Context} context */
export function electionTurnoutTab({ path, latest }) {
  return live(async () => {
    const [{ id, stage, plan, voters, voted, to_vote, groups, messages, progress }, contests] = await Promise.all([latest(), get(`${path}/contests`, undefined)]);
    const open = stage === "open";
    /** @param {Contest} contest */
    const standing = (contest) => {
      if (!contest.id) return h("span.pill.bad", "Not launched");
      if (contest.stage === "open" && contest.voted < contest.min_ballots) return h("span.pill.warn", `Needs ${count(contest.min_ballots, "vote")}`);
      return contest.stage === "open" && contest.quorum?.met === false ? h("span.pill.warn", "No quorum yet") : stagePill(contest);
    };
    /** @param {{breakdown: string, group: string, voters: number, voted: number}} some */
    const line = ({ breakdown, group, voters, voted }) =>
      h("li", h("span", quoted(groupLabel(breakdown, group))), h("span.muted", `${number(voted)} of ${number(voters)}`), h("strong", percent(voted, voters)), bar(voted, voters, ".tall"));
    return [
      tiles(
        [plan.paper ? "Online turnout" : "Turnout", percent(voted, voters), `${number(voted)} of ${count(voters, "member")}, in any contest`],
        [open ? `Yet to vote or to finish${plan.paper ? " online" : ""}` : plan.paper ? "No online vote" : "Did not vote", number(open ? to_vote : voters - voted), h("a", { href: `#/poll/${id}/voters/not-voted` }, "See who")],
        ["Reached by email", number(progress.reached), `${number(messages?.waiting)} waiting, ${number(messages?.failed)} refused`]),
      card("Turnout by contest", h("span.muted.small", `Each is ${plan.paper ? "online, and " : ""}of those who may vote in it`),
        h("div.contest-rows", { id: "turnout" }, table("Contests", [["Contest", contestName], ["Turnout", turnoutOf, ".turnout-column"], ["State", standing, ".end"]], contests, ""))),
      groups && h("details.card", h("summary", { id: "by-group" }, "Turnout by group"), h("ul.chart", groups.map(line))),
    ];
  });
}

/** @param {Context} context */
export function electionResultTab({ poll: { id }, path, latest }) {
  const release = () => confirm("Release all the results?", "Anybody can then read every contest's. This cannot be undone.", "Release them", () => api("POST", `${path}/release`));
  return live(async () => {
    const [poll, contests, lines] = await Promise.all([latest(), get(`${path}/contests`, undefined), get(`${path}/outcomes`, undefined)]);
    /** @type {(Contest & {line: {outcome?: string[], warning?: string, split?: string, ballots: number}})[]} */
    const rows = contests.map((/** @type {Contest} */ contest, /** @type {number} */ i) => ({ ...contest, line: lines[i] }));
    const complete = rows.filter(({ has_archive }) => has_archive);
    const audited = complete.filter(({ archive, resaving }) => archive.audit && !resaving).length;
    const verdict = audited === complete.length ? poll.archive.audit : undefined;
    const awaitsPaper = poll.plan.paper && !poll.has_paper;
    /** @param {(typeof rows)[number]} row */
    const turnout = (row) => [shareOf(row.line.split ? { ...row, voted: row.line.ballots } : row), row.line.split && h("p.muted.small", row.line.split)];
    /** @param {(typeof rows)[number]} row */
    const outcome = ({ line }) => [line.outcome?.map((text) => h("p", quoted(text))) ?? h("p.muted", "Checking its proofs"), line.warning && h("p.small", h("strong", line.warning))];
    return h("div.columns",
      h("div.stack",
        poll.archive.audit === "faulty" && notice("bad", "Do not publish these results", `The audit found a fault. Keep the archives, and tell whoever runs the network. ${poll.archive.finding}`),
        poll.archive.trouble && notice("warn", poll.archive.trouble),
        awaitsPaper && notice("warn", poll.paper_outdated ? "The paper count is out of date, and nothing is decided until it is signed again" : "Nothing is decided until the paper ballots are added", h("a", { id: "to-paper", href: `#/poll/${id}/paper` }, "Go to the paper ballots")),
        card("Results", h("span.muted.small", "Open a contest for its full count"),
          h("div.contest-rows", { id: "outcomes" }, table("Results", [["Contest", contestName, ".name-column"], ["Turnout", turnout], ["Result", outcome, ".outcome-column"]], rows, "")))),
      h("div.stack",
        card("Audit", auditPill(verdict), h("p.small", {
          ok: "This computer has checked every encrypted vote of every contest, and that nobody was counted in two contests that share no member."
            + (poll.has_paper ? " Nobody who is struck off voted online. The paper totals are your word, so the combined ones are not proved." : ""),
          faulty: "The archives do not bear these results out.",
          unavailable: `Not all the votes could be had and checked, so the results are not confirmed. ${poll.archive.finding}`,
        }[/** @type {"ok"} */ (verdict)] ?? `${number(audited)} of ${count(complete.length, "archive has", "archives have")} been saved and checked.`)),
        poll.locked && card("Release", h("span.pill.warn", { id: "lock-state" }, "Locked"),
          h("p.small", `Only ${me.shared ? "this console's owners, deputies and scrutineers" : "you"} can read these results. Once they are released, anybody can read and check them. `,
            "That changes the archives, so release them before the certificate is signed."),
          may("run") && h("div.actions", button("release", ".primary", "Release", release))),
        card("Report and certificate", null,
          h("p.small", "The certificate is one page, for signing. The report has every count.", !poll.locked && (poll.plan.paper ? " Members' links show only the online votes, so publish the report." : " Members find the results under their own link.")),
          h("div.actions",
            verdict && !awaitsPaper && button("certificate", poll.locked ? "" : ".primary", "Certificate", () => openTab(`${id}/certificate`, undefined)),
            poll.has_result && !poll.paper_outdated && [button("report", "", "Printable report", () => openTab(`${id}/result/html`, undefined)), button("csv", "", "CSV", () => save(`${id}/result/csv`, undefined))])),
        verdict && card("Archives", null,
          h("p.small", "With them anyone can audit this election. Unpack the file, and give its folder to “quorumglass election audit”."),
          h("div.actions", button("archives", "", "Save them all", () => save(`${id}/archives`, undefined))))));
  });
}
