// A standing roll's proxies: who votes for whom, until the meeting ends.

import { fill, h, quoted } from "../common/dom.js";
import { count, date } from "../explorer/format.js";
import { card, table } from "../explorer/parts.js";
import { api, get, openTab } from "./api.js";
import { button, closeDialog, confirm, copy, dialog, editing, form, live, localInput, readLocal, zone } from "./controls.js";
import { may } from "./rights.js";
import { labelOf, whoCell } from "./voters.js";

/** @typedef {{id: number, number: number, name?: string, email?: string, member_no?: string, left?: boolean}} Member */
/** @typedef {{giver: Member, holder: Member}} Proxy */
/** @typedef {{held: Proxy[], most: number, ends_ms: number}} Proxies */

/** How a request names a member, and nobody else. @param {Member} member */
const whoIs = ({ member_no, email, number }) => member_no || email || `#${number}`;

/** Tells namesakes apart. @param {Member} member */
const fullLabelOf = (member) => (member.name && !member.member_no ? `${member.name} (${member.email ?? "no address"})` : labelOf(member));

/**
 * A field that offers the members who match what is typed. Chosen refuses a text that fits nobody, or several.
 * @type {(key: string, label: string, path: string) => {field: HTMLElement, chosen: () => Promise<Member>}}
 */
function memberField(key, label, path) {
  const offers = h("datalist", { id: `proxy-${key}-offers` });
  const typed = { [key]: "" };
  /** @type {Map<string, Member>} */
  const offered = new Map();
  /** @param {Member} member */
  const offer = (member) => {
    const value = member.member_no || member.email || fullLabelOf(member);
    offered.set(value, member);
    return h("option", { value }, [member.name, member.email].filter(Boolean).join(" · "));
  };
  /** @type {ReturnType<typeof setTimeout>} */
  let pause;
  const search = () => {
    clearTimeout(pause);
    pause = setTimeout(async () => {
      const { voters = [] } = await get(`${path}/voters`, { selection: "all", search: typed[key] }).catch(() => ({}));
      fill(offers, voters.filter((/** @type {Member} */ { left }) => !left).map(offer));
    }, 250);
  };
  const field = editing(typed, "proxy", search).text(key, label, "Type part of a name, an address or a member number, and choose from the list.", { required: true, autocomplete: "off", list: offers.id });
  field.append(offers);
  return { field, chosen: async () => offered.get(typed[key]) ?? get(`${path}/member`, { who: typed[key] }) };
}

/** @type {(edit: ReturnType<typeof editing>) => HTMLElement} */
const endField = (edit) => edit.text("ends", "The meeting ends", `In your time zone, ${zone}. Every proxy ends then, and its giver gets a new link.`, { type: "datetime-local", required: true });

/** @type {(all: Proxies, path: string) => void} */
function giveDialog({ ends_ms }, path) {
  const asked = { ends: "", other_polls_too: false };
  const edit = editing(asked, "proxy");
  const fields = [memberField("giver", "Who gives it", path), memberField("holder", "Who holds it", path)];
  const give = async () => {
    const [giver, holder] = await Promise.all(fields.map(({ chosen }) => chosen()));
    await api("POST", `${path}/proxies`, { ...asked, giver: whoIs(giver), holder: whoIs(holder), ends_ms: ends_ms ? 0 : readLocal(asked.ends).getTime() });
    closeDialog();
    return `The proxy is given: ${fullLabelOf(holder)} votes for ${fullLabelOf(giver)}. The holder needs their new link, which ${holder.email && (await get(path)).inviting ? "is mailed to them" : "you can copy or print here"}.`;
  };
  dialog("Give a proxy", form("give-proxy", "Give the proxy", give,
    fields.map(({ field }) => field),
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
