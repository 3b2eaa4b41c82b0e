// "Paper" in docs/formats-3.md.
import { equal, Invalid, need } from "../../bytes.js";
import { signed } from "../../crypto/signature.js";
import { encode, parse } from "../../log/protobuf.js";
import { blame, Unavailable } from "../report.js";
import { electorateOf, inElectorate, rises } from "./contest.js";
import { mayBeBlank } from "./details.js";

/** @import { Message } from "../../log/types.js" */

/** @param {bigint[]} list */
const sum = (list) => list.reduce((a, b) => a + b, 0n);

/** @type {(question: Message<"Question">, totals: Message<"PaperTotals">, weight: bigint) => boolean} */
function couldGive(question, { options, blank }, weight) {
  const answered = weight - blank;
  const isInRange = sum(options) >= answered * BigInt(question.min || 1) && sum(options) <= answered * BigInt(question.max);
  return options.length === question.options.length && (!blank || mayBeBlank(question)) && options.every((total) => total <= answered) && isInRange;
}

/**
 * Gives those who are struck off and were members at a contest's close, as they were then.
 * @type {(struckOff: Message<"PaperVoter">[], own: Message<"PaperContest">) => Message<"PaperVoter">[]}
 */
function membersAtClose(struckOff, { atClose }) {
  const voters = new Map([...struckOff, ...atClose].map((voter) => [voter.serial, voter]));
  need(rises(atClose.map(({ serial }) => serial)) && voters.size === struckOff.length, "this poll's part has a voter twice, out of order, or not struck off");
  return [...voters.values()].filter(({ weight }) => weight > 0n);
}

/** @type {(poll: import("../poll.js").Poll, file: Uint8Array) => Promise<string>} */
export async function checkPaper(poll, file) {
  const { spec, record, count } = poll;
  if (!count?.hasLoggedRows && (record.keyed || !poll.failure)) throw new Unavailable("it rests on the rows of a full audit");
  const roll = poll.failure || !spec.paper ? undefined : await poll.roll();
  return blame("wrong paper", "the return of paper ballots", () => {
    const { struckOff, contests, signature } = /** @type {Message<"Paper">} */ (parse("Paper", file, true));
    need(signed(spec.registrar, signature, "quorumglass/v3/paper\n", encode("Paper", { struckOff, contests })), "the poll's registrar did not sign it");
    const own = contests.find(({ job }) => job === record.id);
    need(rises(contests.map(({ job }) => job)) && rises(struckOff.map(({ serial }) => serial)), "it has a poll or a voter twice, or out of order");
    need(spec.paper && !(poll.failure && own), "this poll can have none");
    for (const { serial, weight } of struckOff) {
      need(weight > 0n, `voter number ${serial} has no weight`);
      need(!count?.voters.has(serial), `voter number ${serial} voted online too`);
    }
    if (poll.failure) return `none of the ${struckOff.length} who are struck off voted online here, and no paper is added to this poll, which failed`;
    if (!own || !equal(own.digest, record.requested.digest)) throw new Invalid("it has nothing of this poll");
    const { size, vacant } = record.final.roll;
    const [members, cells] = [membersAtClose(struckOff, own), spec.breakdowns.reduce((cells, { groups }) => cells * groups.length, 1)];
    for (const { serial, cell } of members) {
      need(serial < size && cell < cells, `voter number ${serial} or their groups are not on the roll`);
      // Version 4.0 went by the election's first close, which one archive does not show unless there is no other.
      need(!(contests.length === 1 ? roll?.vacantAtClose : roll?.vacant)?.has(serial), `voter number ${serial} was no member's at the close`);
    }
    const weights = members.filter(({ cell }) => inElectorate(spec, cell)).map(({ weight }) => (spec.unweighted ? 1n : weight < spec.maxWeight ? weight : spec.maxWeight));
    need(weights.length <= Math.max(0, (spec.electorate ? poll.votersLeft || electorateOf(poll).size : size - vacant) - poll.turnout.ballots), "it strikes off more voters than the poll has left");
    need(own.ballots <= weights.length, "it has more papers than voters");
    weights.sort((a, b) => Number(a - b));
    const [least, most] = [sum(weights.slice(0, own.ballots)), sum(weights.slice(weights.length - own.ballots))];
    need(least <= own.weight && own.weight <= most && own.weight <= spec.maxWeight, "its papers cannot have their weight");
    need(own.questions.length === spec.questions.length && own.questions.every((totals, i) => couldGive(spec.questions[i], totals, own.weight)), "its papers cannot give its totals");
    return `none of the ${struckOff.length} who are struck off voted online here; the totals of the ${own.ballots} papers are the registrar's word`;
  });
}
