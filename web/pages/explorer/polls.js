// The front page: the polls that are live, and those that have ended.

import { closesMsOf, nameOf } from "../../module/records.js";
import { fill, h, patch } from "../common/dom.js";
import { searchable } from "../common/search.js";
import { number } from "./format.js";
import { ask, keepFresh, listAll, status } from "./live.js";
import { heading, paged, pager, pollTable, searchBox, stages, tiles } from "./parts.js";

const rowsPerPage = 12;
const callsPerSearch = 20;
const typingMs = 250;

export function pollsPage(main) {
  const view = { page: 0, search: "", stage: null };
  const [summary, filters, list] = [h("div"), h("div.filters", { role: "group", "aria-label": "Stage" }), h("div")];
  const history = pollHistory({});
  let live = [];

  function draw() {
    patch(filters, stageFilters(live, view, draw));
    const { shown, controls } = paged(live.filter((job) => matches(job, view)), rowsPerPage, view, draw);
    patch(list, pollTable("Live polls", shown, live.length > 0 ? "No live poll matches." : "No poll is live just now."), controls);
  }

  fill(main,
    heading("Secret ballots that anyone can check", "This is the public record of a Quorumglass network: its polls, their turnout and their results."),
    introduction(),
    summary,
    h("section.card.stack", h("div.card-head", h("h2", "Live"), filters, searchBox("Find a live poll", view, draw)), list),
    h("section.card.stack", h("div.card-head", h("h2", "All polls, newest first"), history.search), history.element),
  );
  keepFresh(main, 2000, async () => {
    const open = listAll("ListJobs", { openOnly: true, listedOnly: true, brief: true, limit: 500 }, "jobs", "before");
    const [ledger, jobs] = await Promise.all([status(), open, history.refresh()]);
    live = jobs.sort((a, b) => closesMsOf(a) - closesMsOf(b) || a.id - b.id);
    patch(summary, summaryOf(ledger, live));
    draw();
  });
}

function introduction() {
  const point = (title, ...text) => h("div", h("h2", title), h("p.muted", text));
  return h("section.card.introduction",
    point("Invited to vote?", "Open the link or QR code from your invitation. If you have voted, you can ", h("a", { href: "/vote" }, "look up your receipt"), "."),
    point("No one holds the key", "Each ballot is encrypted on its voter's device. A committee of operators, drawn at random for each poll, decrypts only totals."),
    point("Every step is signed", "Open a poll to see its result and check it. An organiser may leave a poll off these lists; that does not make it secret."),
  );
}

function matches(job, { search, stage }) {
  const isFound = job.id === search || searchable(job.requested.spec.title ?? "").includes(searchable(search));
  return isFound && (!stage || nameOf(job.stage) === stage);
}

function stageFilters(live, view, draw) {
  const filter = (stage, label, jobs) => {
    const onclick = () => {
      Object.assign(view, { page: 0, stage });
      draw();
    };
    return h("button", { onclick, "aria-pressed": String(view.stage === stage) }, label, h("span.muted", number(jobs.length)));
  };
  const liveStages = Object.entries(stages).filter(([, { deadline }]) => deadline);
  return [
    filter(null, "All", live),
    liveStages.map(([stage, { label }]) => filter(stage, label, live.filter((job) => nameOf(job.stage) === stage))),
  ];
}

function summaryOf({ jobs, operators = 0, operatorsAway = 0, head }, live) {
  const ballots = live.reduce((sum, job) => sum + (job.turnout?.ballots ?? 0), 0);
  return tiles(
    ["Live polls", number(live.length), `of ${number(jobs)} ever requested`],
    ["Ballots counted", number(ballots), "in live polls"],
    ["Operators present", number(operators - operatorsAway), `of ${number(operators)} registered`],
    ["Signed log", number(head?.size), "events"],
  );
}

/** Returns the poll whose number has been typed, if there is one. */
async function listedPoll(id) {
  const { job } = /^[1-9]\d{0,14}$/.test(id) ? await ask("GetJob", { id }).catch(() => ({})) : {};
  return job && !job.requested.spec.unlisted && job;
}

/** The polls that match a filter, newest first, fetched a page at a time. */
export function pollHistory(filter) {
  const [element, view] = [h("div"), { search: "" }];
  let cursors = [undefined];
  // A search may read every poll there is, so it is not repeated with the rest of the page.
  let searched;

  async function refresh() {
    const [asked, title] = [cursors, view.search];
    if (asked === searched) return;
    if (title) searched = asked;
    const jobs = [];
    let next = asked.at(-1);
    // A replica reads only so many for one page, which may have no match.
    for (let calls = 0; calls === 0 || (title && next && jobs.length < rowsPerPage && calls < callsPerSearch); calls++) {
      const page = await ask("ListJobs", { ...filter, title: title || undefined, listedOnly: true, brief: true, limit: rowsPerPage - jobs.length, before: next }).catch((error) => {
        searched = undefined;
        throw error;
      });
      if (asked !== cursors) return;
      jobs.push(...(page.jobs ?? []));
      ({ next } = page);
    }
    const numbered = asked.length === 1 && Object.keys(filter).length === 0 && (await listedPoll(title));
    if (asked !== cursors) return;
    if (numbered && !jobs.some(({ id }) => id === numbered.id)) jobs.unshift(numbered);
    const controls = pager(`Page ${asked.length}`, asked.length > 1 && (() => turnTo(asked.slice(0, -1))), next && (() => turnTo([...asked, next])));
    const none = !title ? "There are none yet." : next ? "None so far has this name. Next looks among older polls." : "No listed poll has this name.";
    patch(element, pollTable("Polls, newest first", jobs, none), controls);
  }

  function turnTo(trail) {
    cursors = trail;
    refresh().catch(() => {}); // the page's own loop asks again, and says so if it cannot
  }

  let typing;
  const search = searchBox("Find any poll by name", view, () => {
    clearTimeout(typing);
    typing = setTimeout(turnTo, typingMs, [undefined]);
  });
  return { element, search, refresh };
}
