// One poll's page.

import { nameOf, questionsOf } from "/module/records.js";
import { facts, h, notice, patch, quoted } from "../shared/dom.js";
import { count, date, duration, hex, number, percent, timeOfDay } from "../shared/format.js";
import { explainFailure, instruction, titleOf } from "../shared/words.js";
import { committeeCard } from "./committee.js";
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
        h("div", failure && notice("bad", `This poll failed: ${failure}`, explainFailure(failure), " Its fee was refunded.")),
        job.final && !failure ? resultCard(job, view, draw) : questionsCard(job),
        committeeCard(job),
      ),
      h("div.stack", turnoutCard(job), feeCard(job), recordCard(job)),
    ),
  ];
}

function timeline(job) {
  const { spec } = job.requested;
  const published = job.final && !job.final.failure ? job.final : undefined;
  const took = (from, to) => {
    const ms = to.timeMs - from.timeMs;
    return ms < 10_000 ? `${(ms / 1000).toFixed(2)} s` : duration(ms);
  };
  // Each step: its name, its milestone, and what to say once it is reached and until then.
  const steps = [
    ["Requested", job.requested, () => count(spec.maxVoters, "voter")],
    ["Committee drawn", job.drawn, () => `${spec.committee} members, in ${took(job.requested, job.drawn)}`, "Waiting for randomness"],
    ["Key made", job.keyed, () => `in ${took(job.drawn, job.keyed)}`, `${job.dealings?.length ?? 0} of ${spec.threshold} dealings`],
    ["Voting closed", job.closed, () => count(job.turnout?.ballots, "ballot"), date(spec.closesMs)],
    ["Result published", published, () => `in ${took(job.closed, published)}`, `${job.shares?.length ?? 0} of ${spec.threshold} shares`],
  ];
  const current = steps.findIndex(([, milestone]) => !milestone);
  return h("ol.timeline", steps.map(([name, milestone, after, before], i) => {
    const step = (state, ...lines) => h(`li.${state}`, h("strong", name), lines.map((line) => h("span", line)));
    if (milestone) return step("done", timeOfDay(milestone.timeMs), after());
    if (!job.final) return i === current ? step("now", "Under way", before) : step("ahead", "To come");
    return i === current ? step("stopped", timeOfDay(job.final.timeMs), "Failed here") : step("ahead", "Not reached");
  }));
}

function questionsCard(job) {
  return card("Questions", !job.final && h("span.muted.small", "Nobody can see the counts until the close"),
    questionsOf(job).map((question) => h("div.question.stack.tight",
      h("div", h("h3", quoted(question.text || "Question")), h("p.muted.small", instruction(question))),
      h("ul.choices", question.options.map((option) => h("li", quoted(option)))),
    )),
  );
}

function turnoutCard({ turnout: { ballots = 0, weight, batches } = {}, requested: { spec } }) {
  return card("Turnout", h("span.muted.small", percent(ballots, spec.maxVoters)),
    h("div.stack.tight",
      h("p", h("span.figure", number(ballots)), h("span.muted", ` of ${count(spec.maxVoters, "voter")}`)),
      bar(ballots, spec.maxVoters),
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
      drawn && ["Randomness", drawn.beacon.round ? `drand round ${number(drawn.beacon.round)}` : "The ledger's beacon"],
      keyed && ["Key digest", short(keyed.keyDigest)],
      closed && ["Total's digest", short(closed.totalDigest)],
      final && !final.failure && ["Published by", final.publisher ? short(final.publisher) : "The ledger"],
    ),
    final && h("p.muted.small", "To check every ballot too, run ", h("code", `quorumglass audit ${id}`), "."),
  );
}
