// How many have voted, in all and by group.

import { h, notice, quoted } from "../common/dom.js";
import { count, number, percent } from "../explorer/format.js";
import { bar, card, tiles } from "../explorer/parts.js";
import { groupLabel } from "../explorer/words.js";
import { live } from "./controls.js";
import { quorumLine } from "./times.js";

export const turnoutTab = ({ latest }) => live(async () => turnout(await latest()));

function turnout({ id, roll, stage, voters, voted, to_vote, gone = 0, groups, messages, progress, revoked, spare, min_ballots, group_minimum, quorum, takes_paper }) {
  const line = ({ breakdown, group, voters, voted }) =>
    h("li", h("span", quoted(groupLabel(breakdown, group))), h("span.muted", `${number(voted)} of ${number(voters)}`), h("strong", percent(voted, voters)), bar(voted, voters, ".tall"));
  const open = stage === "open";
  return [
    tiles(
      [takes_paper ? "Online turnout" : "Turnout", percent(voted, voters), `${number(voted)} of ${count(voters, "voter")}${gone ? `, of whom ${number(gone)} left or moved without voting` : ""}`],
      [takes_paper ? "No online vote" : open ? "Yet to vote" : "Did not vote", number(open ? to_vote : Math.max(0, voters - voted - gone)), h("a", { href: `#/poll/${id}/voters/not-voted` }, "See who")],
      ["Reached by email", number(progress.reached), `${number(messages?.waiting)} waiting, ${number(messages?.failed)} refused`],
      [roll ? "Links revoked on this roll" : "Links replaced", number(revoked), open && `${count(spare, "voter")} can still be added`],
    ),
    quorumLine({ quorum }),
    open && voted < min_ballots && notice("warn", `A result needs ${count(min_ballots, "vote")}.`, "With fewer, the votes are never opened, so that each stays secret."),
    card(groups ? "Turnout by group" : "Turnout", open && h("span.muted.small", "The votes stay encrypted until the close"),
      h("ul.chart", { id: "turnout" }, line({ group: "Everyone", voters, voted }), groups?.map(line)),
      groups && h("p.muted.small", `A group needs ${count(group_minimum, "vote")} for a result of its own. If one falls short, the next smallest may be withheld with it.`),
    ),
  ];
}
