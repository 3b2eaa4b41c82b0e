// One poll's page.

import { fromBase64 } from "../../module/bytes.js";
import { decode } from "../../module/log/wire.js";
import { closesMsOf, groupNamesOf, isBoxed, movesOf, nameOf, questionsOf, rollSizeOf } from "../../module/records.js";
import { holdsOf, shutOutOf } from "../../module/seal.js";
import { facts, h, notice, patch, quoted } from "../common/dom.js";
import { instruction } from "../form/form.js";
import { committeeCard } from "./committee.js";
import { count, date, duration, hex, number, percent, timeOfDay, weighed } from "./format.js";
import { ask, keepFresh, readerOf, status } from "./live.js";
import { bar, card, deadlineOf, stagePill } from "./parts.js";
import { awayReader, presenceNotice } from "./presence.js";
import { presentationOf } from "./reader.js";
import { fetchResult, lockedNotice, resultCard } from "./result.js";
import { movesNotice, openingNotice } from "./schedule.js";
import { sealCard, shutOutNotice } from "./seal.js";
import { explainFailure, isCancelled, titleOf } from "./words.js";

/** How long after a poll's end its page looks for its gateways' notes. */
const notesWaitMs = 60_000;

export function pollPage(main, id) {
  const view = {};
  const read = readerOf(id);
  const awayIn = awayReader();
  let ledger;
  keepFresh(main, 1000, async () => {
    ledger ??= await status();
    const job = await read();
    job.away = awayIn(job);
    if (job.sealed?.holds?.some(({ release }) => !release)) job.notes = await notesOn(id);
    job.result = await fetchResult(job);
    // Only a later question can have conditions.
    if (job.result?.questions.length > 1) view.presentation ??= await presentationOf(job.requested.spec);
    const draw = () => patch(main, pollView(job, view, draw));
    document.title = `${titleOf(job.id, job.requested.spec.title)} · Quorumglass`;
    draw();
    const awaitsNotes = holdsOf(job).some(({ release, leftInLine }) => !release && leftInLine === undefined);
    return !job.final || job.isLocked || (awaitsNotes && Date.now() - job.final.timeMs < notesWaitMs);
  });
}

/** What the gateways that did not release a poll have logged of their lines. */
export async function notesOn(id) {
  const { notes } = await ask("GetJob", { id, withProof: true });
  return notes?.leaves?.map(({ data }) => decode("Event", fromBase64(data)).leftInLine);
}

function pollView(job, view, draw) {
  const { description, organiser, contact } = job.requested.spec;
  const failure = job.final?.failure && nameOf(job.final.failure);
  return [
    h("div.heading",
      h("p.eyebrow", `Poll ${job.id}`),
      h("h1", quoted(titleOf(job.id, job.requested.spec.title))),
      (organiser || contact) && h("p.muted", organiser && ["Organised by ", quoted(organiser)], organiser && contact && " · ", contact && quoted(contact)),
      description && h("p.description", { dir: "auto" }, description),
      h("p.state", stagePill(job), h("span.muted", job.final ? date(job.final.timeMs) : deadlineOf(job)), h("a", { href: `/results/${Number(job.id)}` }, "A plain page to share")),
    ),
    h("section.card", h("h2.unseen", "Timeline"), timeline(job)),
    h("div.columns",
      h("div.stack",
        failure && failureNotice(job, failure),
        failure && job.sealed && shutOutNotice(shutOutOf(job)),
        presenceNotice(job),
        !job.sealed && !job.final && openingNotice(job.requested.spec, closesMsOf(job)),
        !job.result && movesNotice(movesOf(job)),
        job.isLocked && lockedNotice(),
        job.final && !failure && !job.isLocked ? resultCard(job, view, draw) : questionsCard(job),
        job.sealed && sealCard(job),
        committeeCard(job),
      ),
      h("div.stack", turnoutCard(job), feeCard(job), recordCard(job)),
    ),
  ];
}

function failureNotice(job, failure) {
  const [tone, title] = isCancelled(job) ? ["warn", "This poll was cancelled"] : ["bad", "This poll ended without a result"];
  return notice(tone, title, explainFailure(failure, job), ` Its fee of ${count(job.requested.spec.fee, "coin")} was refunded. The network's charge was not. `, h("code.muted", failure));
}

function timeline(job) {
  const { spec } = job.requested;
  const published = job.final?.failure ? undefined : job.final;
  const took = (from, to) => `in ${duration(to.timeMs - from.timeMs)}`;
  const answers = (given, noun) => `${given?.length ?? 0} of ${count(spec.threshold, noun)}`;
  // Each step has a milestone, a name and a note once that is reached, and a name and a note until then.
  const steps = [
    [job.requested, "Requested", () => `for ${spec.roll ? `standing roll ${spec.roll}` : count(spec.rollSize ?? spec.maxVoters, "voter")}`],
    [job.drawn, "Committee drawn", () => took(job.requested, job.drawn), "Draw", "Waiting for randomness"],
    [job.keyed, "Key made", () => took(job.drawn, job.keyed), "Key", answers(job.dealings, "dealing")],
    [job.closed, "Sealed", () => `with ${count(job.turnout?.ballots, "ballot")}`, "Voting", `until ${date(closesMsOf(job))}`],
    [published, job.isLocked ? "Counted, and locked" : "Result published", () => took(job.closed, published), "Decryption", answers(job.shares, "share")],
  ];
  const current = steps.findIndex(([milestone]) => !milestone);
  const step = (state, name, ...lines) => h(`li.${state}`, h("strong", name), lines.map((line) => h("span", line)));
  return h("ol.timeline", steps.map(([milestone, reached, note, pending, progress], i) => {
    if (milestone) return step("done", reached, timeOfDay(milestone.timeMs), note());
    if (i !== current) return step("ahead", pending, job.final ? "Not reached" : "To come");
    return job.final ? step("stopped", pending, timeOfDay(job.final.timeMs), isCancelled(job) ? "Cancelled here" : "Failed here") : step("now", pending, "Under way", progress);
  }));
}

function questionsCard(job) {
  return card("Questions", !job.final && h("span.muted.small", "The counts stay encrypted until the close"),
    questionsOf(job.requested.spec).map((question) => h("div.question.stack.tight",
      h("div", h("h3", quoted(question.text || "Question")), h("p.muted.small", instruction(question))),
      question.options.length > 0 && h("ul.choices", question.options.map((option) => h("li", quoted(option)))),
    )),
  );
}

function turnoutCard(job) {
  const { turnout: { ballots = 0, weight, batches, groups = [] } = {}, requested: { spec } } = job;
  const [voters, names] = [Math.max(rollSizeOf(job), ballots), groupNamesOf(spec)];
  return card("Turnout", h("span.muted.small", percent(ballots, voters)),
    h("div.stack.tight",
      h("p", h("span.figure", number(ballots)), h("span.muted", ` of ${count(voters, "voter")}`)),
      bar(ballots, voters),
    ),
    facts(["Total weight", weighed(weight, spec.weightDecimals)], !isBoxed(job) && ["Batches", number(batches)], ["Ballots needed to decrypt", number(spec.minBallots)]),
    names.length > 0 && h("div", h("h3", "By group"), facts(...names.map((group, i) => [quoted(group), number(groups[i])]))),
  );
}

function feeCard({ payment, requested }) {
  const paid = payment?.payouts ?? [];
  const where = !payment ? "held until the poll ends" : paid.length > 0 ? `paid to ${count(paid.length, "member")}` : "refunded to the organiser";
  return card("Fee", null,
    h("p", h("span.figure", number(requested.spec.fee)), h("span.muted", ` ${where}`)),
    paid.length > 0 && h("div.split", paid.map(({ amount }) => h("div", { "--part": amount }))),
  );
}

function recordCard({ id, requested, drawn, keyed, closed, final }) {
  const short = (digits) => h("code", { title: digits }, `${digits.slice(0, 16)}…`);
  return card("On the record", null,
    facts(
      ["Paid by", short(requested.requester)],
      keyed && ["Key digest", short(hex(keyed.keyDigest))],
      closed && ["Total's digest", short(hex(closed.totalDigest))],
      final && !final.failure && ["Published by", final.publisher ? short(final.publisher) : "The ledger"],
    ),
    final && h("div.stack.tight", h("p.muted.small", "To check every ballot, the draw and the fee:"), h("pre", `quorumglass audit ${id}`)),
  );
}
