// The log of who did what, for the whole console or for the links of one poll.

import { digits, h, notice, quoted } from "../common/dom.js";
import { count, date, number } from "../explorer/format.js";
import { card, heading, pager, table, tiles } from "../explorer/parts.js";
import { get, save } from "./api.js";
import { button, live } from "./controls.js";
import { roleName } from "./team.js";

/**
 * @typedef {Partial<Record<"shown" | "exported" | "replaced" | "sent_elsewhere" | "added" | "backups", number>>} Counts
 * @typedef {{time_ms: number, who: string, role?: string, what: string, title?: string, detail?: string, counts?: Counts}} Entry
 */

const paceMs = 5000;

/** @param {Counts} counts */
const pills = (counts) => Object.entries(counts).filter(([kind]) => kind !== "backups")
  .map(([kind, links]) => [" ", h("span.pill.warn", `${count(Math.abs(links), "link")} ${links < 0 ? "not " : ""}${kind.replace("_", " ")}`)]);

/** @param {Entry} entry */
const deed = ({ what, title, detail, counts = {} }) => h("div.who",
  h("div", h("strong", quoted(what.replace(/^./, (first) => first.toUpperCase()))), pills(counts)), title && h("span", "“", quoted(title), "”"), detail && h("span.detail", quoted(detail)));

/** @param {Counts & {digest: string, entries: number, fault?: string}} summary */
const totals = ({ fault, shown, exported, replaced, sent_elsewhere, added, backups }) => [
  fault && notice("bad", "Do not rely on this log", fault),
  tiles(
    ["Links shown", number(shown), "On a screen"],
    ["Links exported", number(exported), "In files or letters"],
    ["Links replaced", number(replaced), `${number(sent_elsewhere)} sent elsewhere`],
    ["Links added", number(added), `And ${count(backups, "backup")} saved`]),
];

/** @param {string} path */
function logAt(path) {
  const view = { page: 0, only: "" };
  /** @param {Partial<typeof view>} to */
  const change = (to) => () => {
    Object.assign(view, to);
    page.refresh();
  };
  const page = live(async () => {
    const { summary, entries, first, more } = await get(path, view);
    const filters = h("div.filters", { role: "group", "aria-label": "Which actions" }, [["", "Everything"], ["links", "Only links"]].map(([only, name]) =>
      h("button", { id: `log-${only || "all"}`, onclick: change({ only, page: 0 }), "aria-pressed": String(only === view.only) }, name)));
    return [
      totals(summary),
      card("Actions", filters,
        h("div.log", { id: "log" }, table("Actions, the newest first", [
          ["When", (/** @type {Entry} */ { time_ms }) => date(time_ms), ".when"],
          ["Who", (/** @type {Entry} */ { who, role }) => h("div.who", quoted(who), role && h("span", roleName(role)))],
          ["What", deed],
        ], entries, "Nothing yet.")),
        pager(`${number(first + 1)}–${number(first + entries.length)}`, view.page > 0 && change({ page: view.page - 1 }), more && change({ page: view.page + 1 }))),
      summary.entries > 0 && card("Checking the log", null,
        h("p.small", `This digest stands for all ${count(summary.entries, "entry", "entries")} of the console's log. Save the log now and then: a later copy must still have every line of yours.`),
        h("p", { id: "log-digest" }, digits(summary.digest)),
        h("p.small", "Whoever has the console's file and its key, or a backup and its passphrase, can make links without the console, and this log would not show it. Whoever runs the mail server can read the links that it sends."),
        h("div.actions", button("save-log", "", "Save the whole log", () => save("log")))),
    ];
  }, paceMs);
  return page;
}

export const logPage = () => [heading("Log", "Who did what, and when."), logAt("log")];

/** @param {{path: string}} context */
export const logTab = ({ path }) => logAt(`${path}/log`);
