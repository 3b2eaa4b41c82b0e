// The last look at a draft, with its price.

import { facts, h, notice, quoted } from "../common/dom.js";
import { count, date, number } from "../explorer/format.js";
import { card } from "../explorer/parts.js";
import { api, get, Problem } from "./api.js";
import { button, live, reload } from "./controls.js";
import { fundingCard } from "./settings.js";
import { allSaved } from "./saving.js";

export async function launchTab({ home, poll, path }) {
  let review;
  try {
    await allSaved();
    review = await get(`${path}/review`);
  } catch (error) {
    if (!(error instanceof Problem)) throw error;
    return [notice("warn", "It is not ready to launch", error.message), h("div.actions", button("review-again", "", "Check again", reload))];
  }
  const { voters, spare, groups, min_ballots, group_minimum, warnings, distinctive, closes_ms, price, least_price, refundable, odds } = review;
  const upTo = least_price < price ? "at most " : "";
  const balance = await get("balance").catch(() => Infinity); // the launch itself says what is wrong
  return h("div.columns",
    h("div.stack",
      warnings?.map((warning) => notice("warn", "Check this before you launch", warning)),
      card("Ready to launch", null,
        facts(
          ["Questions", number(poll.plan.questions.length)],
          ["Voters", `${number(voters)}, and room to add ${number(spare)}`],
          ["Results by group", groups ? quoted(groups.join(", ")) : "No"],
          ["Closes", date(closes_ms)],
          ["A result needs", count(min_ballots, "vote")],
          groups && ["A group's result needs", count(group_minimum, "vote")],
        ),
        h("p.muted.small", "After the launch, the questions and the closing time cannot be changed. No mail is sent until you say so."),
        h("div.actions", button("launch", ".primary", `Launch, and pay ${upTo}${count(price, "coin")}`, () => api("POST", `${path}/launch?version=${review.version}`, price))),
      ),
      upTo && notice("warn", "The gateways differ on the price", `One says ${count(least_price, "coin")}. Only the true price is taken.`),
      balance < least_price && fundingCard(home.network),
    ),
    h("div.stack",
      card("Price", null, live(async () => h("p", { id: "price" },
        `This poll costs ${upTo}`, h("strong", count(price, "coin")), `, of which ${number(refundable)} comes back if it has no result. Your account holds ${number(await get("balance"))}.`))),
      card("Secrecy and safety", null, h("p", odds),
        distinctive > 0 && notice("warn", "Votes may show", `You have accepted that the totals may show how ${count(distinctive, "voter")} voted. The voting page says so.`)),
    ),
  );
}
