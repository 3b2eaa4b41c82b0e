// How a poll's gateways let go of it at the close.

import { closesMsOf, isBoxed } from "../../module/records.js";
import { holdsOf, shutOutSentences } from "../../module/seal.js";
import { facts, h, notice, quoted } from "../common/dom.js";
import { count, date, duration, number } from "./format.js";
import { marginsOf } from "./margin.js";
import { card, table } from "./parts.js";

const endings = { released: ["good", "Released"], lapsed: ["warn", "Fell silent"], held: ["bad", "Held"] };

/** Gives the signs, if there are any, beside a result's margins. */
export function shutOutNotice(signs, result) {
  const [first, ...others] = shutOutSentences(signs);
  if (!first) return null;
  const margins = result ? marginsOf(result).map(({ what, name, figure }) => h("li", `${what} `, h("em", quoted(name)), `: ${figure}`)) : [];
  return h("div", { id: "shut-out" }, notice("warn", first, others.join(" "), margins.length > 0 && h("ul", margins)));
}

export function fullNotice({ full }) {
  return full && notice("warn", "The poll was full", "It had counted all the voters or weight that it had room for, so any others were turned away.");
}

export function sealCard(job) {
  const { sealed, turnout, moves = [], requested: { spec } } = job;
  return card("The seal", sealed.cutShort && h("span.pill.warn", "Cut short"),
    isBoxed(job) ? troubles(sealed) : holds(job),
    facts(
      moves.length > 0 && ["The close was moved", `from ${date(spec.closesMs)} to ${date(closesMsOf(job))}`],
      ["Sealed", sealed.timeMs < closesMsOf(job) ? "before the close" : `${duration(sealed.timeMs - closesMsOf(job))} after the close`],
      ["Counted after the close", count(turnout?.afterClose, "ballot")],
    ),
  );
}

function troubles(sealed) {
  const inWords = ({ absent, unreachable, givenUp, awaited }) =>
    [absent && "Stopped near the close", unreachable && "Could not be reached", givenUp && `Gave up ${count(givenUp, "voter")}`, awaited && `Still awaited ${count(awaited, "voter")}`];
  return [
    h("p.muted.small", "A ballot that reached a gateway before the close can still be counted after it. So the poll is sealed only when no running gateway awaits a voter, or time runs out."),
    table("Gateways that had trouble", [
      ["Gateway", ({ url }) => h("code", quoted(url))],
      ["Its trouble", (trouble) => inWords(trouble).map((words) => words && h("div", h("span.mark.warn", words)))],
    ], sealed.troubles ?? [], "No gateway had trouble at the close."),
  ];
}

function holds(job) {
  const ending = (hold) => h(`span.mark.${endings[hold.ending][0]}`, endings[hold.ending][1]);
  return [
    h("p.muted.small", "Version 2 sealed this poll. It waited until each gateway had served its line and released the poll, or had fallen silent, or time ran out. In an overload a gateway may release it with voters in line, to keep time for the tally."),
    table("Gateways", [
      ["Gateway", ({ url }) => h("code", quoted(url))],
      ["Its hold", ending],
      ["Left out", leftOut, ".end"],
    ], holdsOf(job), "The poll had no gateway."),
  ];
}

function leftOut({ release, leftInLine }) {
  if (release) return [leftInLine && `${number(leftInLine)} in line`, release.turnedAway && `${number(release.turnedAway)} turned away`].filter(Boolean).join(", ") || "None";
  return leftInLine === undefined ? "Not known" : `${number(leftInLine)} in line`;
}
