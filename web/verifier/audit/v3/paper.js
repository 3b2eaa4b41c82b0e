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

/** @type {(poll: import("../poll.js").Poll, file: Uint8Array) => string} */
export function checkPaper(poll, file) {
  const { spec, record, count } = poll;
  if (!count?.hasLoggedRows) throw new Unavailable("it rests on the rows of a full audit");
  return blame("wrong paper", "the return of paper ballots", () => {
    const { struckOff, contests, signature } = /** @type {Message<"Paper">} */ (parse("Paper", file, true));
    need(signed(spec.registrar, signature, "quorumglass/v3/paper\n", encode("Paper", { struckOff, contests })), "the poll's registrar did not sign it");
    const own = contests.find(({ job, digest }) => job === record.id && equal(digest, record.requested.digest));
    if (!own) throw new Invalid("it has nothing of this poll");
    need(rises(contests.map(({ job }) => job)) && rises(struckOff.map(({ serial }) => serial)), "it has a poll or a voter twice, or out of order");
    need(!poll.failure && spec.paper, "this poll can have none");
    const { size, vacant } = record.final.roll;
    for (const { serial, weight } of struckOff) {
      need(serial < size && weight > 0n, `voter number ${serial} is not on the roll`);
      need(!count.voters.has(serial), `voter number ${serial} voted online too`);
    }
    const weights = struckOff.filter(({ cell }) => inElectorate(spec, cell)).map(({ weight }) => (spec.unweighted ? 1n : weight < spec.maxWeight ? weight : spec.maxWeight));
    need(weights.length <= Math.max(0, (spec.electorate ? electorateOf(poll).size : size - vacant) - poll.turnout.ballots), "it strikes off more voters than the poll has left");
    need(own.ballots <= weights.length, "it has more papers than voters");
    weights.sort((a, b) => Number(a - b));
    const [least, most] = [sum(weights.slice(0, own.ballots)), sum(weights.slice(weights.length - own.ballots))];
    need(least <= own.weight && own.weight <= most && own.weight <= spec.maxWeight, "its papers cannot have their weight");
    need(own.questions.length === spec.questions.length && own.questions.every((totals, i) => couldGive(spec.questions[i], totals, own.weight)), "its papers cannot give its totals");
    return `none of the ${struckOff.length} who are struck off voted online here; the totals of the ${own.ballots} papers are the registrar's word`;
  });
}
