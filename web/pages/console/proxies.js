// A standing roll's proxies: who votes for whom, until the meeting ends.

import { fill, h, quoted } from "../common/dom.js";
import { count, date } from "../explorer/format.js";
import { card, table } from "../explorer/parts.js";
import { api, get, openTab } from "./api.js";
import { button, closeDialog, confirm, copy, dialog, editing, form, live, localInput, readLocal, zone } from "./controls.js";
import { may } from "./rights.js";
import { labelOf, whoCell } from "./voters.js";

/** @typedef {{id: number, name?: string, email?: string, member_no?: string}} Member */
/** @typedef {{giver: Member, holder: Member}} Proxy */
/** @typedef {{held: Proxy[], most: number, ends_ms: number}} Proxies */

/** How a request names a member. @param {Member} member */
const whoIs = ({ member_no, email, name }) => member_no || email || name;

/** A field that offers the members who match what is typed. @type {(edit: ReturnType<typeof editing>, key: string, label: string, path: string) => HTMLElement} */
function memberField(edit, key, label, path) {
  const offers = h("datalist", { id: `proxy-${key}-offers` });
  const field = edit.text(key, label, "Type part of a name, an address or a member number, and choose from the list.", { required: true, autocomplete: "off", list: offers.id });
  /** @type {ReturnType<typeof setTimeout>} */
  let pause;
  field.addEventListener("input", (/** @type {Event} */ { target }) => {
    clearTimeout(pause);
    pause = setTimeout(async () => {
      const { voters = [] } = await get(`${path}/voters`, { selection: "all", search: /** @type {HTMLInputElement} */ (target).value }).catch(() => ({}));
      fill(offers, voters.map((/** @type {Member} */ member) => h("option", { value: whoIs(member) }, [member.name, member.email].filter(Boolean).join(" · "))));
    }, 250);
  });
  field.append(offers);
  return field;
}

/** @type {(edit: ReturnType<typeof editing>) => HTMLElement} */
const endField = (edit) => edit.text("ends", "The meeting ends", `In your time zone, ${zone}. Every proxy ends then, and its giver gets a new link.`, { type: "datetime-local", required: true });

/** @type {(all: Proxies, path: string) => void} */
function giveDialog({ ends_ms }, path) {
  const asked = { giver: "", holder: "", ends: "", other_polls_too: false };
  const edit = editing(asked, "proxy");
  const give = async () => {
    await api("POST", `${path}/proxies`, { ...asked, giver: asked.giver.trim(), holder: asked.holder.trim() || " ", ends_ms: ends_ms ? 0 : readLocal(asked.ends).getTime() });
    closeDialog();
    return `The proxy is given. The holder needs their new link, which ${(await get(path)).inviting ? "is mailed to them if they have an address" : "you can copy or print here"}.`;
  };
  dialog("Give a proxy", form("give-proxy", "Give the proxy", give,
    memberField(edit, "giver", "Who gives it", path),
    memberField(edit, "holder", "Who holds it", path),
    !ends_ms && endField(edit),
    h("p.small", "The giver's link stops working, and the holder gets one link that casts both votes. A vote that the giver has cast stands."),
    edit.tick("other_polls_too", "In other open polls too.", "Needed only if the console asks.")));
}

/** @type {(all: Proxies, path: string) => void} */
function rulesDialog({ most, ends_ms }, path) {
  const asked = { most: most || undefined, ends: ends_ms ? localInput(ends_ms) : "" };
  const edit = editing(asked, "proxy");
  const save = () => api("PUT", `${path}/proxies`, { most: asked.most, ends_ms: ends_ms && asked.ends !== localInput(ends_ms) ? readLocal(asked.ends).getTime() : 0 }).then(closeDialog);
  dialog("Rules for proxies", form("save-proxy-rules", "Save", save, edit.number("most", "Most that one member may hold", "If empty: any number.", ""), ends_ms > 0 && endField(edit)));
}

/** @param {{poll: {id: string}, path: string}} context */
export function proxiesTab({ poll, path }) {
  /** @type {() => Promise<Proxies>} */
  const read = () => get(`${path}/proxies`);
  /** @param {Proxy} proxy */
  const actions = ({ giver, holder }) => h("div.actions",
    button(`holder-link-${giver.id}`, ".slight", ["Copy the holder's link", labelOf(holder)], async () => copy(await get(`${path}/link`, { voter: holder.id }), "The holder's link")),
    button(`holder-letter-${giver.id}`, ".slight", ["Print it", labelOf(holder)], () => openTab(`${poll.id}/voters/letters`, { selection: "all", voter: holder.id })),
    button(`withdraw-${giver.id}`, ".slight", ["Withdraw…", labelOf(giver)], () => confirm("Withdraw this proxy?",
      h("p", quoted(labelOf(giver)), " gets a new link of their own. A vote that ", quoted(labelOf(holder)), " has cast for them stands."), "Withdraw it",
      () => api("POST", `${path}/proxies`, { giver: whoIs(giver) }).then(() => "The proxy is withdrawn."))));
  const end = () => confirm("End every proxy?", "Each giver gets a new link of their own. Votes that were cast stand.", "End them", () => api("DELETE", `${path}/proxies`).then(() => "The proxies have ended."));
  const list = live(async () => {
    const { held, most, ends_ms } = await read();
    return [
      h("p.muted.small", held.length > 0 && `${count(held.length, "proxy is", "proxies are")} held until ${date(ends_ms)}. `, most > 0 && `One member may hold ${count(most, "proxy", "proxies")}.`),
      h("div.folds", table("Proxies", [
        ["Holder", (/** @type {Proxy} */ { holder }) => whoCell(holder)],
        ["Votes for", (/** @type {Proxy} */ { giver }) => [h("span.muted.small.on-phones", "Votes for"), whoCell(giver)]],
        may("run") && [h("span.unseen", "Actions"), actions, ".end"],
      ].filter(Boolean), held, "Nobody has given a proxy.")),
      may("run") && held.length > 0 && h("div.actions", button("end-proxies", "", "End every proxy…", end)),
    ];
  });
  return card("Proxies", may("run") && h("div.actions",
    button("proxy-rules", "", "Rules…", async () => rulesDialog(await read(), path)),
    button("new-proxy", ".primary", "Give a proxy…", async () => giveDialog(await read(), path))), list);
}
