// A complete poll's result, and the ways to publish it.

import { h, notice } from "../common/dom.js";
import { answersCard, breakdown } from "../explorer/answers.js";
import { date } from "../explorer/format.js";
import { card } from "../explorer/parts.js";
import { get, openTab, save } from "./api.js";
import { button, copy, live } from "./controls.js";

export function resultTab({ poll: { id }, path, latest }) {
  const view = {};
  let result;
  const page = live(async () => {
    const poll = await latest();
    if (!poll.has_result) return notice(poll.archive.trouble ? "warn" : "busy", "Checking the result's proofs", poll.archive.trouble ?? "This takes a few seconds.");
    result ??= await get(`${path}/result`);
    return h("div.columns",
      h("div.stack", answersCard(result), breakdown(result, view, () => page.refresh())),
      h("div.stack",
        card("Publish", null,
          h("p.small", "This public page has the answer, the charts, the groups and a button to verify them. It names no voter."),
          h("p.small", h("a", { id: "public-page", href: poll.page, target: "_blank" }, h("code", poll.page))),
          h("div.actions",
            button("copy-page", ".primary", "Copy its address", () => copy(poll.page, "The address")),
            button("report", "", "Printable report", () => openTab(`${id}/result/html`)),
            button("csv", "", "CSV", () => save(`${id}/result/csv`)))),
        archiveCard(poll),
        card("What was checked", null,
          h("p.small", "The network's signed record has these figures, and proofs show them to be the true decryption of the total. ",
            "That the total is the sum of valid votes was taken on trust. An audit of the archive checks that too.")),
      ),
    );
  });
  return page;
}

function archiveCard({ id, archive: { path, missing, until_ms, trouble } }) {
  return card("Archive", h(`span.pill.${path && !missing ? "good" : "warn"}`, { id: "archive-state" }, path ? (missing ? "Incomplete" : "Saved") : "Not saved yet"),
    h("p.small", "With it anyone can audit this poll, vote by encrypted vote.", until_ms && ` The network keeps those until ${date(until_ms)}.`),
    missing && h("p.small", "Some parts could not be had. The console asks for them again until then."),
    trouble && notice("warn", trouble),
    path && [h("details.small", h("summary", "Where it is"), h("code", path)), h("div.actions", button("archive", "", "Save a copy", () => save(`${id}/archive`)))],
  );
}
