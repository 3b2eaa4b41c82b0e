// All operators, and one operator's page.

import { digits, facts, fill, h, patch, quoted } from "../common/dom.js";
import { number, percent } from "./format.js";
import { ask, keepFresh, listAll, showMissing, status } from "./live.js";
import { bar, card, heading, operatorLink, paged, searchBox, table, tiles } from "./parts.js";
import { pollHistory } from "./polls.js";

const rowsPerPage = 25;

const orders = {
  "Most stake": (operator) => operator.stake,
  "Most open polls": (operator) => operator.openJobs,
  "Most earned": (operator) => operator.earned,
  "Away first": (operator) => operator.away,
};

export function operatorsPage(main) {
  const view = { page: 0, search: "", order: "Most stake" };
  const [summary, list] = [h("div"), h("div")];
  let operators = [];

  function draw() {
    const rank = (operator) => Number(orders[view.order](operator) ?? 0);
    const found = operators.filter(({ identity }) => identity.startsWith(view.search));
    const { shown, controls } = paged(found.sort((a, b) => rank(b) - rank(a)), rowsPerPage, view, draw);
    patch(list, operatorTable(shown, operators), controls);
  }
  const onchange = (event) => {
    Object.assign(view, { page: 0, order: event.target.value });
    draw();
  };

  fill(main,
    heading("Operators", "Committees are drawn from among them at random, in proportion to stake."),
    summary,
    card("Registered",
      h("div.actions",
        h("select", { "aria-label": "Order", onchange }, Object.keys(orders).map((order) => h("option", order))),
        searchBox("Key", view, draw),
      ),
      list,
    ),
  );
  keepFresh(main, 15_000, async () => {
    const all = await listAll("ListOperators", { limit: 2000 }, "operators", "page");
    operators = all.filter(({ left }) => !left);
    patch(summary, summaryOf(operators));
    draw();
  });
}

function stakeOf(operators) {
  return operators.reduce((sum, { stake = 0 }) => sum + Number(stake), 0);
}

function largestStake(operators) {
  return operators.reduce((most, { stake = 0 }) => Math.max(most, Number(stake)), 0);
}

function summaryOf(operators) {
  const present = operators.filter(({ away }) => !away);
  const stake = stakeOf(operators);
  return tiles(
    ["Present", number(present.length), `of ${number(operators.length)} registered`],
    ["On a committee", number(operators.filter(({ openJobs }) => openJobs).length), "of a live poll"],
    ["Stake present", percent(stakeOf(present), stake), `of ${number(stake)}`],
    ["Largest stake", percent(largestStake(operators), stake), "is one operator's"],
  );
}

function presence({ away, asideUntilMs, leaving, left }) {
  if (left) return h("span.pill.plain", "Left");
  if (away) return h("span.pill.bad", "Away");
  if (asideUntilMs) return h("span.pill.bad", "Set aside");
  return leaving ? h("span.pill.warn", "Leaving") : h("span.pill.good", "Present");
}

function operatorTable(shown, all) {
  const largest = largestStake(all);
  return table("Operators", [
    ["Operator", ({ identity, name }) => [operatorLink(identity), name && h("span.muted.small", " calls itself ", quoted(name))]],
    ["State", presence],
    ["Stake", ({ stake = 0 }) => h("div.turnout", bar(Number(stake), largest), number(stake)), ".wide.turnout-column"],
    ["Open polls", ({ openJobs }) => number(openJobs), ".end"],
    ["Committees", ({ committees }) => number(committees), ".end.wide"],
    ["Earned", ({ earned }) => number(earned), ".end.wide"],
  ], shown, "There is no such operator.");
}

export function operatorPage(main, identity) {
  if (!/^[0-9a-f]{64}$/.test(identity)) return showMissing(main, new Error("An operator's key has 64 hex digits."));
  const summary = h("div.stack");
  const history = pollHistory({ operator: identity });
  fill(main, heading(`Operator ${identity.slice(0, 8)}`, "Its record on this network."), summary, card("Its polls, newest first", null, history.element));
  keepFresh(main, 3000, async () => {
    await status();
    const [{ operator }] = await Promise.all([ask("GetOperator", { identity }), history.refresh()]);
    patch(summary,
      tiles(
        ["Stake", number(operator.stake), "sets its odds of being drawn"],
        ["Open polls", number(operator.openJobs), "on whose committee it sits"],
        ["Committees", number(operator.committees), "in all"],
        ["Earned", number(operator.earned), "in fees"],
      ),
      card("Identity", presence(operator),
        digits(identity),
        facts(["Key epoch", number(operator.key?.epoch)]),
        operator.name && h("p", "It calls itself ", quoted(operator.name), ". Nobody has vouched for that."),
      ),
    );
  });
}
