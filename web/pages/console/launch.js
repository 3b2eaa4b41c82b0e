// The last look at a draft, with its price.

import { facts, h, notice, quoted } from "../common/dom.js";
import { count, date, number } from "../explorer/format.js";
import { card } from "../explorer/parts.js";
import { get, Problem } from "./api.js";
import { button, live, reload } from "./controls.js";
import { electionReview } from "./election.js";
import { fundingCard } from "./settings.js";
import { allSaved } from "./saving.js";
import { launch, rollReview } from "./standing.js";

export async function launchTab({ home, poll, path }) {
  let review;
  try {
    await allSaved();
    review = await get(`${path}/review`);
  } catch (error) {
    if (!(error instanceof Problem)) throw error;
    return [notice("warn", "It is not ready to launch", error.message), h("div.actions", button("review-again", "", "Check again", reload))];
  }
  if (poll.is_election) return electionReview(review, { home, poll, path });
  if (poll.is_roll) return rollReview(review, path);
  const { opens_ms, earliest_close_ms, latest_close_ms, for_extension } = review;
  const { voters, spare, groups, min_ballots, group_minimum, warnings, distinctive, closes_ms, price, least_price, refundable, odds } = review;
  const upTo = least_price < price ? "at most " : "";
  const balance = await get("balance").catch(() => Infinity); // the launch itself says what is wrong
  return h("div.columns",
    h("div.stack",
      warnings?.map((warning) => notice("warn", "Check this before you launch", warning)),
      review.withheld && card("Groups that may get no result of their own", null,
        h("div", { id: "withheld" }, facts(...review.withheld.map(({ name, text }) => [name, quoted(text)]))),
        h("p.muted.small", "A group is withheld if comparing results would single out a few voters. To lose fewer, merge small groups, or use fewer columns. Later columns lose more.")),
      card("Ready to launch", null,
        facts(
          ...review.terms.map(({ name, text }) => [name, quoted(text)]),
          ["Voters", `${number(voters)}, and room to add ${number(spare)}`],
          ["Results by group", groups ? quoted(groups.join(", ")) : "No"],
          opens_ms > 0 && ["Opens", date(opens_ms)],
          ["Closes", date(closes_ms)],
          ["You may close it early", earliest_close_ms < Date.now() ? "At any time" : earliest_close_ms < closes_ms ? `From ${date(earliest_close_ms)}` : poll.plan.changes ? "No" : "Once everybody has voted"],
          ["You may extend it", latest_close_ms > closes_ms ? `Until ${date(latest_close_ms)}, for ${count(for_extension, "coin")} of the price` : "No"],
          poll.plan.changes && ["Each voter may make", count(poll.plan.changes, "change")],
          ["A result needs", count(min_ballots, "vote")],
          groups && ["A group's result needs", count(group_minimum, "vote")],
        ),
        h("p.muted.small", "After the launch, the questions and these limits cannot be changed. No mail is sent until you say so."),
        h("div.actions", button("launch", ".primary", `Launch, and pay ${upTo}${count(price, "coin")}`, () => launch(path, review))),
      ),
      upTo && notice("warn", "The gateways differ on the price", `One says ${count(least_price, "coin")}. Only the true price is taken.`),
      balance < least_price && fundingCard(home.network),
    ),
    h("div.stack",
      card("Price", null, live(async () => h("p", { id: "price" },
        `This poll costs ${upTo}`, h("strong", count(price, "coin")), `, of which ${number(refundable)} comes back if it has no result. Your account holds ${number(await get("balance"))}.`))),
      card("Secrecy and safety", null, h("p", odds),
        distinctive > 0 && notice("warn", "Votes may show", "The weights are unequal, and you have accepted that the totals may show how somebody voted. The voting page says so.")),
    ),
  );
}
