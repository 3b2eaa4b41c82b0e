// A complete poll's result: the chart, the files, and the check in the browser.

import { resultOf } from "/module/records.js";
import { download, h, notice, quoted } from "../common/dom.js";
import { count, number, percent } from "../common/format.js";
import { bar, card } from "./parts.js";

const verifyTimeoutMs = 120_000;

export function resultCard(job, view, draw) {
  const result = resultOf(job);
  const name = `poll-${result.poll}-result`;
  const onclick = async () => {
    if (view.verdict?.[0] === "busy") return;
    view.verdict = ["busy", "Checking", "Fetching the log's proof and the committee's decryption proofs."];
    draw();
    view.verdict = await verify(result, Number(location.pathname.split("/").pop()), job.requested.spec.threshold);
    draw();
  };
  const actions = h("div.actions",
    h("button", { id: "csv", onclick: () => download(`${name}.csv`, "text/csv", csvOf(result)) }, "CSV"),
    h("button", { id: "json", onclick: () => download(`${name}.json`, "application/json", JSON.stringify(result, null, 2)) }, "JSON"),
    h("button.primary", { id: "verify", onclick }, "Verify in this browser"),
  );
  return card("Result", actions,
    h("div", { id: "verdict", role: "status" }, view.verdict && notice(...view.verdict)),
    result.questions.map((question) => chart(question, result.weight)),
  );
}

/** Checks the very result that the page shows, and returns the notice to give. */
async function verify(shown, id, proofs) {
  const refuse = (why) => ["bad", "This result is refused", `Do not rely on these figures. ${why}`];
  let network;
  try {
    const { connect } = await import("/module/quorumglass.js");
    const signal = AbortSignal.timeout(verifyTimeoutMs);
    network = await connect({ gateways: [location.origin], trustGateway: true, signal });
    const proven = await network.verifyResult(id, { signal });
    if (JSON.stringify(proven) !== JSON.stringify(shown)) return refuse("They are not the ones in the signed log.");
    const signers = proven.signers.map(({ member, operator }) => `${member} (${operator.slice(0, 8)}…)`).join(", ");
    return ["good", "Decryption checked in this browser",
      `These figures are in the signed log of network ${network.id.slice(0, 16)}…, and ${count(proofs, "proof")} show them to be the decryption of the total committed at the close. ` +
      `Taken on trust: ${proven.trusted.join("; and ")}. Members ${signers} signed for the ballots. The command “quorumglass audit ${id}” checks those too.`];
  } catch (error) {
    if (["FalseAnswer", "TooEarly", "PollFailed"].includes(error.reason)) return refuse(error.message);
    if (error.reason === "Gone") return ["warn", "Too old to verify", "The network no longer keeps this poll's proofs."];
    return ["warn", "The check could not be finished", `This says nothing of the result. Please try again. (${error.message})`];
  } finally {
    network?.close();
  }
}

/** The options, and then the blank votes as if they were one. */
function rowsOf({ options, blank }) {
  return blank === undefined ? options : [...options, { option: "(blank)", total: blank, isBlank: true }];
}

function chart(question, weight) {
  const best = Math.max(...question.options.map(({ total }) => total));
  const row = ({ option, total, mean, median, isBlank }) => {
    const classes = total === best && !isBlank ? ".tall" : ".tall.quiet";
    const [figure, note] = question.steps ? [mean.toFixed(2), `median ${median}`] : [percent(total, weight), number(total)];
    return h("li",
      h("span", quoted(option)),
      h("span.muted", note),
      h("strong", figure),
      question.steps ? bar(mean, question.steps.length - 1, classes) : bar(total, weight, classes),
    );
  };
  return h("div.question.stack",
    h("h3", quoted(question.text || "Question"), question.steps && h("span.muted.small", ` Mean score, of ${question.steps.length - 1}`)),
    h("ul.chart", rowsOf(question).map(row)),
  );
}

/** The same rows as "quorumglass results --csv". */
function csvOf(result) {
  const cell = (value = "") => {
    const text = String(value).replace(/^[=+\-@]/, "'$&"); // a spreadsheet would run it as a formula
    return /[",]|^\s/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
  };
  const rows = result.questions.flatMap((question) =>
    rowsOf(question).map(({ option, total, mean, median, variance, answered, counts }) => [question.text, option, total, mean, median, variance, answered, "", counts?.join(" "), ""]),
  );
  return [["question", "option", "total", "mean", "median", "variance", "answered", "place", "counts", "group"], ...rows].map((row) => `${row.map(cell).join(",")}\n`).join("");
}
