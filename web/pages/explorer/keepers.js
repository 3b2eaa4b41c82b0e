// Who keeps the network.

import { connect } from "../../module/quorumglass.js";
import { h, notice, quoted } from "../common/dom.js";
import { card } from "./parts.js";

/** The card is filled in when the names have come. */
export function keepersCard() {
  const contents = h("div.stack.tight", { id: "keepers" });
  connect({ gateways: [location.origin], trustGateway: true }).then((network) => network.keepers()).then(({ names, unnamed, foundedAlone }) => {
    if (foundedAlone) contents.append(notice("warn", "This network was founded alone", "One party made all its keys, and could read every ballot."));
    else if (unnamed > 0) contents.append(notice("warn", `${names.length > 0 ? "Some of its" : "Its"} keepers have not given their names`, "They may all be one party."));
    if (names.length > 0) contents.append(h("ul", names.map((name) => h("li", quoted(name)))), h("p.muted.small", "These are the names that the keepers give each other in the signed log."));
  }, () => contents.append(h("p.muted", "The names could not be had.")));
  return card("Keepers", null, contents);
}
