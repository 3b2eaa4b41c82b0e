// What the result's button checks: that the figures shown are the log's, and then the second verifier's quick audit.

import { connect } from "../../module/quorumglass.js";
import { isBoxed } from "../../module/records.js";
import { h, notice } from "../common/dom.js";
import { genesis, technically } from "./live.js";

/** A call that fails after this is not made again. One that is only slow runs on. */
const retryForMs = 45_000;

const refuse = (why) => ({ finding: "refused", why, verdict: () => notice("bad", "This result is refused", "Do not rely on these figures: they have failed your browser's check. Please tell the poll's organiser.", technically(why)) });
const unfinished = (why) => ({ finding: "unfinished", why, verdict: () => notice("warn", "The check could not be finished", "This says nothing of the result. Please try again.", technically(why)) });

const outlived = {
  finding: "unfinished",
  why: "The network no longer keeps the proofs. Ask the organiser for the archive.",
  verdict: () => notice("warn", "The proofs can no longer be checked here",
    "These figures are the ones in the network's signed public record. It no longer keeps their proofs. Ask the organiser for the poll's archive, with which anyone can audit it."),
};

const proofsAway = (why) => ({
  finding: "unfinished",
  why,
  verdict: () => notice("warn", "The proofs cannot be had just now",
    "These figures are the ones in the network's signed public record. The ballot boxes that keep their proofs are down, or have lost them. Try again later, or ask the organiser for the poll's archive.", technically(why)),
});

/** Says why a check was not finished. From edition 5 only boxes have the shares' proofs, and a gateway that cannot get them answers with 503. */
async function whyUnfinished(job, { name, detail }) {
  if (Date.now() >= Number(job.final.timeMs) + (await genesis()).retention_ms) return outlived;
  return job.edition >= 5 && name === "shares" && detail.includes("status 503") ? proofsAway(detail) : unfinished(detail);
}

/** Whether the verifier's own count of a question agrees. It may settle ties that the first count gave up on. */
function agrees(counted, recounted) {
  const verdictOf = ({ winners = [], tied = [], carried }) => JSON.stringify([[...winners].sort(), [...tied].sort(), carried]);
  return counted.too_many_ties || verdictOf(counted) === verdictOf(recounted);
}

function plainly(details) {
  return notice("good", "Your browser's check has passed",
    h("ul",
      h("li", "These figures are the ones in the network's signed public record."),
      h("li", "The computers that guarded the votes were drawn fairly, by lot."),
      h("li", "They have proved that the encrypted total held exactly these figures."),
    ),
    h("p", "It does not go through the votes one by one. That each is valid and was added in is the word of the network's computers, which anyone can test with a full audit."),
    h("details.small", h("summary", "Technical details"), details),
  );
}

/** A poll that was open at the upgrade has both kinds. */
function signersOf(members, byBoxes) {
  const ofMembers = members.length > 0 && `members ${members.map(({ member }) => member).join(", ")} of its committee`;
  return [byBoxes && "the keepers' ballot boxes", ofMembers].filter(Boolean).join(", and by ");
}

/** Checks the very result that the page shows. Returns a {finding}, and a {verdict} which draws it in English; and if all is well, a {plainVerdict} for the public and the {proven} result. */
export async function check(id, shown, job, presentation) {
  const figuresOf = ({ shut_out: _, ...figures }) => JSON.stringify(figures);
  try {
    const [began, trying] = [performance.now(), new AbortController()];
    const options = { signal: trying.signal, onRetry: (error) => performance.now() - began > retryForMs && trying.abort(error) };
    const network = await connect({ gateways: [location.origin], trustGateway: true, ...options });
    const proven = await network.result(id, options);
    if (figuresOf(proven) !== figuresOf(shown)) return refuse("They are not the ones in the signed log.");

    // Texts in another language are shown by the details' hash, which the figures leave out.
    const textsOf = (from) => JSON.stringify(presentation.languages.map((language) => from.resultIn(shown, language)));
    if (presentation?.languages.length > 1 && textsOf(await network.presentation(id, options)) !== textsOf(presentation)) return refuse("Its texts are not the ones in the signed log.");

    // The verifier takes a while to set up its curves, so that waits for the button.
    const { quickCheck } = await import("../../verifier/verifier.js");
    const report = await quickCheck({ gateways: [location.origin], networkId: network.id, poll: id });
    const [wrong] = [...report.findings, ...report.falseAnswers];
    if (wrong) return refuse(`The check found: ${wrong.fault} (${wrong.detail}).`);
    if (report.verdict !== "ok") return await whyUnfinished(job, report.checks.find(({ verdict }) => verdict !== "ok"));
    if (!proven.questions.every((question, i) => agrees(question, report.questions[i]))) return refuse("A second count gives other winners.");

    // The module's first claim is that the figures are the decryption of the total, which is now checked.
    const trusted = proven.trusted.slice(1);
    const text = () => [
      `Enough replicas of network ${network.id.slice(0, 16)}… have signed a log that holds these figures. The committee was fairly drawn, `,
      "and its proofs show that the figures are the decryption of the total. That does not establish the result. Taken on trust:",
      h("ul", trusted.map((claim) => h("li", claim))),
      `The ballots were signed for by ${signersOf(proven.signers, isBoxed(job))}. `,
      `The command “quorumglass audit ${id}” checks all of those.`,
    ];
    const technical = () => notice("good", "The decryption is verified in this browser", text());
    return { finding: "passed", verdict: technical, plainVerdict: () => plainly(text()), proven: { ...proven, trusted } };
  } catch (error) {
    return ["FalseAnswer", "TooEarly", "PollFailed"].includes(error.reason) && !error.isLoneWord ? refuse(error.message) : unfinished(error.message);
  }
}
