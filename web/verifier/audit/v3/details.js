// "Details" in docs/formats-3.md.
import { equal, need } from "../../bytes.js";
import { decode, encode } from "../../log/protobuf.js";
import { blame } from "../report.js";

/** @param {string} text */
const sizeOf = (text) => new TextEncoder().encode(text).length;

/** @param {import("../poll.js").Poll} poll */
export async function checkDetails(poll) {
  const { questions, detailsHash, detailsSize } = poll.spec;
  const bytes = await poll.blob("details", detailsHash, "broken rule");
  return blame("broken rule", "the details", () => {
    /** @type {{options: {question: number, option: number, description: string, link: string}[]}} */
    const { options } = /** @type {any} */ (decode("Details", bytes));
    need(bytes.length === detailsSize && equal(encode("Details", { options }), bytes), "they have the wrong size or encoding");
    options.forEach(({ question, option, description, link }, i) => {
      const follows = i === 0 || (question - options[i - 1].question || option - options[i - 1].option) > 0;
      need(follows && option < questions[question]?.options.length, "an entry is out of order, or of no option");
      need((description || link) && sizeOf(description) <= 4096 && sizeOf(link) <= 1024 && /^(https?:\/\/.|$)/i.test(link), "an entry is empty or malformed");
    });
    return `${options.length} options have the descriptions and links that the request names`;
  });
}
