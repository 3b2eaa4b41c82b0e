// One poll's page.

import { nameOf, questionsOf, rollSizeOf } from "/module/records.js";
import { facts, h, notice, patch, quoted } from "../common/dom.js";
import { count, date, duration, hex, number, percent, timeOfDay } from "../common/format.js";
import { explainFailure, instruction, titleOf } from "../common/words.js";
import { committeeCard, lossNotice } from "./committee.js";
import { ask, keepFresh, status } from "./live.js";
import { bar, card, deadlineOf, stagePill } from "./parts.js";
import { resultCard } from "./result.js";

export function pollPage(main, id) {
  let ledger;
  keepFresh(main, 1000, async () => {
    ledger ??= await status();
    const { job } = await ask("GetJob", { id });
    const view = { verdict: null };
    const draw = () => patch(main, pollView(job, view, draw));
    document.title = `${titleOf(job.id, job.requested.spec.title)} · Quorumglass`;
    draw();
    return !job.final;
  });
}

function pollView(job, view, draw) {
  const failure = job.final?.failure && nameOf(job.final.failure);
  return [
    h("div.heading",
      h("p.eyebrow", `Poll ${job.id}`),
      h("h1", quoted(titleOf(job.id, job.requested.spec.title))),
      h("p.state", stagePill(job), h("span.muted", job.final ? date(job.final.timeMs) : deadlineOf(job))),
    ),
    h("section.card", h("h2.unseen", "Timeline"), timeline(job)),
    h("div.columns",
      h("div.stack",
        failure && notice("bad", `This poll failed: ${failure}`, explainFailure(failure), " Its fee was refunded."),
        lossNotice(job),
        job.final && !failure ? resultCard(job, view, draw) : questionsCard(job),
        committeeCard(job),
      ),
      h("div.stack", turnoutCard(job), feeCard(job), recordCard(job)),
    ),
  ];
}

function timeline(job) {
  const { spec } = job.requested;
  const published = job.final?.failure ? undefined : job.final;
  const took = (from, to) => `in ${duration(to.timeMs - from.timeMs)}`;
  const answers = (given, noun) => `${given?.length ?? 0} of ${count(spec.threshold, noun)}`;
  // Each step has a milestone, a name and a note once that is reached, and a name and a note until then.
  const steps = [
    [job.requested, "Requested", () => `for ${count(spec.rollSize ?? spec.maxVoters, "voter")}`],
    [job.drawn, "Committee drawn", () => took(job.requested, job.drawn), "Draw", "Waiting for randomness"],
    [job.keyed, "Key made", () => took(job.drawn, job.keyed), "Key", answers(job.dealings, "dealing")],
    [job.closed, "Voting closed", () => `with ${count(job.turnout?.ballots, "ballot")}`, "Voting", `until ${date(spec.closesMs)}`],
    [published, "Result published", () => took(job.closed, published), "Decryption", answers(job.shares, "share")],
  ];
  const current = steps.findIndex(([milestone]) => !milestone);
  const step = (state, name, ...lines) => h(`li.${state}`, h("strong", name), lines.map((line) => h("span", line)));
  return h("ol.timeline", steps.map(([milestone, reached, note, pending, progress], i) => {
    if (milestone) return step("done", reached, timeOfDay(milestone.timeMs), note());
    if (i !== current) return step("ahead", pending, job.final ? "Not reached" : "To come");
    return job.final ? step("stopped", pending, timeOfDay(job.final.timeMs), "Failed here") : step("now", pending, "Under way", progress);
  }));
}

function questionsCard(job) {
  return card("Questions", !job.final && h("span.muted.small", "The counts stay encrypted until the close"),
    questionsOf(job).map((question) => h("div.question.stack.tight",
      h("div", h("h3", quoted(question.text || "Question")), h("p.muted.small", instruction(question))),
      h("ul.choices", question.options.map((option) => h("li", quoted(option)))),
    )),
  );
}

function turnoutCard(job) {
  const { turnout: { ballots = 0, weight, batches } = {}, requested: { spec } } = job;
  const voters = rollSizeOf(job);
  return card("Turnout", h("span.muted.small", percent(ballots, voters)),
    h("div.stack.tight",
      h("p", h("span.figure", number(ballots)), h("span.muted", ` of ${count(voters, "voter")}`)),
      bar(ballots, voters),
    ),
    facts(["Total weight", number(weight)], ["Batches", number(batches)], ["Ballots needed to decrypt", number(spec.minBallots)]),
  );
}

function feeCard({ payment, requested }) {
  const paid = payment?.payouts ?? [];
  const where = !payment ? "held until the poll ends" : paid.length > 0 ? `paid to ${count(paid.length, "member")}` : "refunded to the requester";
  return card("Fee", null,
    h("p", h("span.figure", number(requested.spec.fee)), h("span.muted", ` ${where}`)),
    paid.length > 0 && h("div.split", paid.map(({ amount }) => h("div", { "--part": amount }))),
  );
}

function recordCard({ id, requested, drawn, keyed, closed, final }) {
  const short = (base64) => h("code", { title: hex(base64) }, `${hex(base64).slice(0, 16)}…`);
  return card("On the record", null,
    facts(
      ["Requester", short(requested.requester)],
      keyed && ["Key digest", short(keyed.keyDigest)],
      closed && ["Total's digest", short(closed.totalDigest)],
      final && !final.failure && ["Published by", final.publisher ? short(final.publisher) : "The ledger"],
    ),
    final && h("div.stack.tight", h("p.muted.small", "To check every ballot, the draw and the fee:"), h("pre", `quorumglass audit ${id}`)),
  );
}
