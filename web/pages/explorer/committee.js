// A poll's committee: who has answered, and what each was paid.

import { isBoxed } from "../../module/records.js";
import { h } from "../common/dom.js";
import { number } from "./format.js";
import { card, operatorLink, table } from "./parts.js";
import { presentIn } from "./presence.js";

export function committeeCard(job) {
  const { committee, threshold } = job.requested.spec;
  const members = (job.drawn?.committee ?? []).map(({ operator }, i) => ({ operator, member: i + 1 }));
  const paid = ({ operator }) => job.payment.payouts?.find(({ account }) => account === operator)?.amount;
  const columns = [
    ["No.", ({ member }) => member, ".id.wide"],
    ["Operator", ({ operator }) => operatorLink(operator)],
    ["Dealing", ({ member }) => answer(job, member, job.dealings, job.drawn, job.keyed)],
    !isBoxed(job) && ["Batches signed", ({ member }) => number(job.batchesSigned?.[member - 1]), ".end.wide"],
    ["Share", ({ member }) => answer(job, member, job.shares, job.closed, job.shares?.length >= threshold), ".after-number"],
    job.payment && ["Paid", (member) => number(paid(member)), ".end"],
  ];
  const able = job.away ? `, and ${presentIn(job)} ${presentIn(job) === 1 ? "is" : "are"} present` : "";
  return card("Committee", h("span.muted.small", `Any ${threshold} of these ${committee} are enough for each step${able}`),
    table("Committee members", columns.filter(Boolean), members, job.final ? "None was drawn." : "It is being drawn."),
  );
}

/** One member's part in a step, which may have begun, and may have had all the answers it needs. */
function answer(job, member, answers = [], hasBegun, hasEnough) {
  if (answers.some((given) => given.member === member)) return h("span.mark.good", "Given");
  if (!hasEnough && job.lost?.includes(member)) return h("span.mark.bad", "Key lost");
  if (!hasEnough && job.away?.includes(member)) return h("span.mark.bad", "Away");
  if (!hasBegun) return h("span.muted", "–");
  if (hasEnough) return h("span.muted", "Not needed");
  if (!job.final) return h("span.mark.warn", "Awaited");
  return job.final.absent?.includes(member) ? h("span.mark.bad", "Missing") : h("span.muted", "–");
}
