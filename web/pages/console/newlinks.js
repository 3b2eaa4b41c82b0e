// Members whose link has changed, and to whom the new one is not on its way.

import { h, notice } from "../common/dom.js";
import { count } from "../explorer/format.js";
import { openTab, save } from "./api.js";
import { button } from "./controls.js";
import { may } from "./rights.js";

/** It stays until each has been mailed their link, or it has been printed, saved or copied. @param {{roll?: string, awaiting_links?: number}} poll */
export function newLinksNotice({ roll, awaiting_links }) {
  if (!awaiting_links) return null;
  const which = { selection: "new-link" };
  return notice("warn", `${count(awaiting_links, "member has", "members have")} not had their new link`,
    h("p", { id: "new-links" }, "They are not being mailed, or the mail was refused. A link that was replaced, or given as a proxy, no longer works, and a holder's old link lacks the proxies. ",
      h("a", { id: "see-new-links", href: `#/poll/${roll}/voters/new-link` }, "See who")),
    may("run") && h("div.actions",
      button("new-letters", "", "Print their letters", () => openTab(`${roll}/voters/letters`, which)),
      button("new-merge", "", "Save their links as CSV", () => save(`${roll}/voters/links`, which))));
}
