// How a poll's gateways let go of it at the close.

import { holdsOf, shutOutSentences } from "../../module/seal.js";
import { facts, h, notice, quoted } from "../common/dom.js";
import { marginOf } from "./charts.js";
import { count, duration, number } from "./format.js";
import { card, table } from "./parts.js";

const endings = { released: ["good", "Released"], lapsed: ["warn", "Fell silent"], held: ["bad", "Held"] };

/** Gives the signs, if there are any, beside the margin of a result's questions. */
export function shutOutNotice(signs, questions = []) {
  const [first, ...others] = shutOutSentences(signs);
  const margins = questions.map(marginOf).filter((margin) => margin !== undefined);
  const closest = margins.length > 0 && ` The ${margins.length > 1 ? "closest " : ""}margin is ${count(Math.min(...margins), "vote")}.`;
  return first && h("div", { id: "shut-out" }, notice("warn", [first, closest], others.join(" ")));
}

export function sealCard(job) {
  const { sealed, turnout, requested } = job;
  const ending = (hold) => h(`span.mark.${endings[hold.ending][0]}`, endings[hold.ending][1]);
  return card("The seal", sealed.cutShort && h("span.pill.warn", "Cut short"),
    h("p.muted.small", "Whoever is in line at the close is counted. So the poll is sealed only when each gateway has released it or fallen silent, or time runs out."),
    table("Gateways", [
      ["Gateway", ({ url }) => h("code", quoted(url))],
      ["Its hold", ending],
      ["Left out", leftOut, ".end"],
    ], holdsOf(job), "The poll had no gateway."),
    facts(
      ["Sealed", `${duration(sealed.timeMs - requested.spec.closesMs)} after the close`],
      ["Counted after the close", count(turnout?.afterClose, "ballot")],
    ),
  );
}

function leftOut({ release, leftInLine }) {
  if (release) return release.turnedAway ? `${number(release.turnedAway)} turned away` : "None";
  return leftInLine === undefined ? "Not known" : `${number(leftInLine)} in line`;
}
