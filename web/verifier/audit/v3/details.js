// "Details" in docs/formats-3.md.
import { equal, need } from "../../bytes.js";
import { decode, encode, same } from "../../log/protobuf.js";
import { enums } from "../../log/schema.js";
import { blame } from "../report.js";
import { areLimits, rises } from "./contest.js";

/** @import { Message } from "../../log/types.js" */
/** @typedef {Message<"JobSpec">} Spec */

/** @param {string} text */
const sizeOf = (text) => new TextEncoder().encode(text).length;
/** @type {(text: string, most: number) => boolean} */
const isLine = (text, most) => sizeOf(text) <= most && !/\p{Cc}/u.test(text);
/** @param {string} text */
const isProse = (text) => isLine(text.replaceAll("\n", " "), 4096);
/** @param {string} tag */
const isLanguage = (tag) => /^[a-z]{2,3}(-[A-Za-z0-9]{2,8}){0,3}$/.test(tag);

const pictureMarks = [[0x89, 0x50, 0x4e, 0x47, 0x0d, 0x0a, 0x1a, 0x0a], [0xff, 0xd8, 0xff]];
/** @param {Uint8Array} bytes */
const isPictureOrNone = (bytes) => bytes.length === 0 || (bytes.length <= 2 ** 17 && pictureMarks.some((mark) => equal(bytes.subarray(0, mark.length), mark)));

/** @param {Message<"Question">} question */
export const isPick = ({ kind }) => kind === 0 || enums.Kind[kind] === "MOTION";
/** @param {Message<"Question">} question */
export const mayBeBlank = (question) => question.optional || (isPick(question) && [question, ...question.categories].every(({ min }) => min === 0));

/** @type {(spec: Spec, options: Message<"OptionDetails">[]) => void} */
function checkOptions({ questions }, options) {
  options.forEach(({ question, option, description, link, picture }, i) => {
    const follows = i === 0 || (question - options[i - 1].question || option - options[i - 1].option) > 0;
    need(follows && option < questions[question]?.options.length, "an entry is out of order, or of no option");
    need(description || link || picture.length > 0, "an entry is empty");
    need(isProse(description) && isLine(link, 1024) && /^(https?:\/\/.|$)/i.test(link) && isPictureOrNone(picture), "an entry is malformed");
  });
}

/** @type {(spec: Spec, details: Message<"Details">) => void} */
function checkElection({ title, roll, breakdowns, electorate }, { election, contest }) {
  if (!election) return need(contest === 0, "they name a contest of no election");
  const { nonce, contests } = election;
  need(roll && nonce.length === 16 && contests.length <= 256 && isLine(election.title, 256) && isProse(election.description), "the election is malformed");
  need(contests.every((each) => each.title && isLine(each.title, 256) && areLimits(each.limits, breakdowns)), "a contest of the election is malformed");
  need(new Set(contests.map((each) => each.title)).size === contests.length, "two contests have one title");
  need(same("Contest", contests[contest], { title, limits: electorate?.limits }), "the poll is not the contest that it claims to be");
}

/** @type {(spec: Spec, details: Message<"Details">, translation: Message<"Translation">) => void} */
function checkTranslation(spec, { options, election }, translation) {
  /** @type {(list: unknown[], own: unknown[]) => boolean} */
  const fits = (list, own) => list.length === 0 || list.length === own.length;
  /** @type {(list: string[], own: unknown[]) => boolean} */
  const areNames = (list, own) => fits(list, own) && list.every((name) => isLine(name, 256));
  const { title, description, organiser, questions, breakdowns, electionTitle, electionDescription } = translation;
  need(fits(questions, spec.questions) && fits(breakdowns, spec.breakdowns) && (election || electionTitle + electionDescription === ""), "a translation is of another poll");
  need([title, organiser, electionTitle].every((line) => isLine(line, 256)) && [description, electionDescription].every(isProse), "a translation is malformed");
  questions.forEach((texts, i) => {
    const lists = /** @type {const} */ (["options", "labels", "categories"]);
    need(isLine(texts.text, 1024) && isProse(texts.description) && lists.every((list) => areNames(texts[list], spec.questions[i][list])), "a question is mistranslated");
  });
  need(breakdowns.every(({ name, groups }, i) => isLine(name, 256) && areNames(groups, spec.breakdowns[i].groups)), "a breakdown is mistranslated");
  checkOptions(spec, translation.options);
  const described = new Set(options.map(({ question, option }) => `${question} ${option}`));
  need(translation.options.every(({ question, option, picture }) => described.has(`${question} ${option}`) && picture.length === 0), "a translation adds to an option");
}

/** @type {(spec: Spec, conditions: Message<"Condition">[]) => void} */
function checkConditions({ questions }, conditions) {
  need(rises(conditions.map(({ question, earlier }) => question * questions.length + earlier)), "the conditions are out of order");
  for (const { question, earlier, options } of conditions) {
    need(earlier < question && question < questions.length && mayBeBlank(questions[question]), "a condition is on a question that cannot be skipped");
    need(isPick(questions[earlier]) && rises(options) && options[options.length - 1] < questions[earlier].options.length, "a condition names no earlier options");
  }
}

/** @param {import("../poll.js").Poll} poll */
export async function checkDetails(poll) {
  const { spec } = poll;
  const bytes = await poll.blob("details", spec.detailsHash, "broken rule");
  return blame("broken rule", "the details", () => {
    const details = /** @type {Message<"Details">} */ (decode("Details", bytes));
    const { options, language, translations } = details;
    need(bytes.length === spec.detailsSize && equal(encode("Details", details), bytes), "they have the wrong size or encoding");
    need(isPictureOrNone(details.logo), "the logo is no picture");
    checkOptions(spec, options);
    checkElection(spec, details);
    checkConditions(spec, details.conditions);
    const others = translations.map((each) => each.language);
    const inOrder = others.every((tag, i) => isLanguage(tag) && tag !== language && tag > (others[i - 1] ?? ""));
    need(inOrder && others.length <= 16 && (isLanguage(language) || language + others.join("") === ""), "the languages are malformed, or out of order");
    for (const translation of translations) checkTranslation(spec, details, translation);
    return `${options.length} options have the descriptions and links that the request names`;
  });
}
