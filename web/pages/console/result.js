// A complete poll's result, and the ways to publish it.

import { h, notice } from "../common/dom.js";
import { answersCard, breakdown } from "../explorer/answers.js";
import { count, date } from "../explorer/format.js";
import { card } from "../explorer/parts.js";
import { api, get, openTab, save } from "./api.js";
import { button, confirm, copy, live } from "./controls.js";
import { partsCard } from "./paper.js";
import { may, me } from "./rights.js";

export function resultTab({ poll: { id }, path, latest }) {
  const view = {};
  let result, spec;
  const release = () => confirm("Release this result?", "Anybody can then read it. This cannot be undone.", "Release it", async () => {
    await api("POST", `${path}/release`);
    await page.refresh();
  });
  const page = live(async () => {
    const poll = await latest();
    if (!poll.has_result) return notice(poll.archive.trouble ? "warn" : "busy", "Checking the result's proofs", poll.archive.trouble ?? "This takes a few seconds.");
    if (!result || poll.takes_paper) result = await get(`${path}/result`); // which a colleague's list or count can change
    spec ??= await get(`${path}/preview`);
    return h("div.columns",
      h("div.stack",
        poll.archive.audit === "faulty" && notice("bad", "Do not publish this result", `The audit found a fault. Keep the archive, and tell whoever runs the network. ${poll.archive.finding}`),
        result.unproved && notice("warn", "These figures come without proofs", "The console was not running while the network kept those. The figures, here and in the CSV, are the signed public record's word."),
        answersCard(result, spec.questions), partsCard(result), breakdown(result, view, () => page.refresh())),
      h("div.stack",
        auditCard(poll.archive, result),
        poll.locked ? lockCard(poll, release) : card("Publish", null,
          h("p.small", "This public page has the answer, the charts, the groups and a button to verify them. It names no voter.", result.paper && " It has only the online votes, so publish the report too."),
          h("p.small", h("a", { id: "public-page", href: poll.page, target: "_blank" }, h("code", poll.page))),
          h("div.actions",
            button("copy-page", ".primary", "Copy its address", () => copy(poll.page, "The address")),
            files(id),
            result.questions.some(({ stages }) => stages) && button("blt", "", "Ballots, as BLT", () => save(`${id}/result/blt`)))),
        archiveCard(poll),
      ),
    );
  });
  return page;
}

const files = (id) => [button("report", "", "Printable report", () => openTab(`${id}/result/html`)), button("csv", "", "CSV", () => save(`${id}/result/csv`))];

function lockCard({ id, part_of }, release) {
  return card("Release", h("span.pill.warn", { id: "lock-state" }, "Locked"),
    h("p.small", `Only ${me.shared ? "this console's owners, deputies and scrutineers" : "you"} can read this result. Once it is released, anybody can read and check it.`),
    h("div.actions", may("run") && (part_of ? h("a.button", { href: `#/poll/${part_of}` }, "Release it with its election") : button("release", ".primary", "Release", release)), files(id)));
}

const auditPills = { ok: ["good", "Passed"], faulty: ["bad", "Failed"], unavailable: ["warn", "Incomplete"], waiting: ["busy", "To come"] };

export function auditPill(audit = "waiting") {
  const [tone, word] = auditPills[audit];
  return h(`span.pill.${tone}`, { id: "audit-state" }, word);
}

function auditCard({ audit = "waiting", finding }, { ballots, online, unproved }) {
  const words = {
    ok: `This computer has checked ${count(online?.ballots ?? ballots, "encrypted vote")}, one by one. Each is valid, and the ${online ? "online " : ""}figures are their true total.`,
    faulty: "The archive does not bear these figures out.",
    unavailable: `Not all the votes could be had and checked, so the figures are not confirmed. ${finding ?? ""}`,
    waiting: unproved
      ? "The figures are in the signed public record. The network no longer keeps their proofs."
      : "Proofs show that the total was opened correctly. Once the archive is saved, this computer checks every vote in it too.",
  };
  return card("Audit", auditPill(audit), h("p.small", words[audit]));
}

function archiveCard({ id, resaving, archive, part_of }) {
  const { missing, until_ms, trouble } = archive;
  const path = !resaving && archive.path;
  return card("Archive", h(`span.pill.${path && !missing ? "good" : "warn"}`, { id: "archive-state" }, path ? (missing ? "Incomplete" : "Saved") : "Not saved yet"),
    h("p.small", "With it anyone can audit this poll, vote by encrypted vote.", until_ms && ` The network keeps those until ${date(until_ms)}.`),
    missing && h("p.small", "Some parts could not be had. The console asks for them again until then."),
    trouble && notice("warn", trouble),
    path && [h("details.small", h("summary", "Where it is"), h("code", path)), h("div.actions", button("archive", "", "Save a copy", () => save(`${id}/archive`)),
      archive.audit && !part_of && button("certificate", "", "Certificate to sign", () => openTab(`${id}/certificate`)))],
  );
}
