// A poll's committee: who has answered, and what each was paid.

import { h, notice } from "../common/dom.js";
import { count, number } from "./format.js";
import { card, operatorLink, table } from "./parts.js";

export function committeeCard(job) {
  const { committee, threshold } = job.requested.spec;
  const members = (job.drawn?.committee ?? []).map(({ operator }, i) => ({ operator, member: i + 1 }));
  const paid = ({ operator }) => job.payment.payouts?.find(({ account }) => account === operator)?.amount;
  const columns = [
    ["No.", ({ member }) => member, ".id.wide"],
    ["Operator", ({ operator }) => operatorLink(operator)],
    ["Dealing", ({ member }) => answer(job, member, job.dealings, job.drawn, job.keyed)],
    ["Batches signed", ({ member }) => number(job.batchesSigned?.[member - 1]), ".end.wide"],
    ["Share", ({ member }) => answer(job, member, job.shares, job.closed, job.shares?.length >= threshold), ".after-number"],
    job.payment && ["Paid", (member) => number(paid(member)), ".end"],
  ];
  const able = job.drawn && !job.final ? `, and ${committee - (job.lost?.length ?? 0)} can still decrypt` : "";
  return card("Committee", h("span.muted.small", `Any ${threshold} of these ${committee} are enough for each step${able}`),
    table("Committee members", columns.filter(Boolean), members, job.final ? "None was drawn." : "It is being drawn."),
  );
}

/** Warns once lost keys have used up half of the spare members. records.DangerOf has the same rule. */
export function lossNotice(job) {
  const { committee, threshold } = job.requested.spec;
  const lost = job.lost?.length ?? 0;
  const spare = committee - threshold;
  if (lost === 0 || 2 * lost < spare || job.final || job.shares?.length >= threshold) return null;
  const title = `${count(lost, "member")} can no longer decrypt`;
  if (lost > spare) return notice("bad", title, "That leaves too few. This poll takes no more ballots, and will fail.");
  return notice("warn", title, `This poll will fail if it loses ${count(spare - lost + 1, "more member")}.`);
}

/** One member's part in a step, which may have begun, and may have had all the answers it needs. */
function answer(job, member, answers = [], hasBegun, hasEnough) {
  if (answers.some((given) => given.member === member)) return h("span.mark.good", "Given");
  if (!hasEnough && job.lost?.includes(member)) return h("span.mark.bad", "Key lost");
  if (!hasBegun) return h("span.muted", "–");
  if (hasEnough) return h("span.muted", "Not needed");
  if (!job.final) return h("span.mark.warn", "Awaited");
  return job.final.absent?.includes(member) ? h("span.mark.bad", "Missing") : h("span.muted", "–");
}
