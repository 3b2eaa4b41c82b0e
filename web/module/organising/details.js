// What a plan has that does not travel with the poll's record: descriptions, links, pictures and translations.
// No rule of the ledger reads these, so all that a voter's program would refuse is refused here, before it is paid for.

import { optionsOf } from "../asking.js";
import { toBase64, utf8 } from "../bytes.js";
import { sha256 } from "../crypto/chain.js";
import { encode } from "../log/encode.js";
import { conditionsOf } from "./skips.js";

/** @import { Plan } from "../organiser.js" */
/** @typedef {{question: number, option: number, description: string, link: string, picture?: string}} Detail */
/** @typedef {{text?: string, description?: string, options: string[], labels?: string[], categories: {name: string}[]}} Question */
/** @typedef {{title?: string, description?: string, organiser?: string, contact?: string, questions: Question[], breakdowns?: {name: string, groups: string[]}[]}} Spec */

/** @typedef {{election: {title: string, description: string}, contest: number}} PartOf */

/** In bytes, as internal/protocol/records has them. */
const most = { details: 1 << 20, picture: 128 << 10, description: 4096, link: 1024, title: 256, question: 1024, name: 256, texts: 32 << 10 };
const mostTranslations = 16;
const languageTag = /^[a-z]{2,3}(-[A-Za-z0-9]{2,8}){0,3}$/;
/** How a PNG and a JPEG begin, in base64. */
const pictureStart = /^(iVBORw0KGg[o-r]|\/9j\/)/;

/** @param {string} text */
const asSeen = (text) => text.trim().split(/\s+/).join(" ").normalize();

/** @type {(picture: Uint8Array | undefined, whose: string) => string | undefined} */
function checkedPicture(picture, whose) {
  if (!picture) return undefined;
  if (picture.length > most.picture) throw new RangeError(`${whose} has ${picture.length} bytes, and the limit is ${most.picture}`);
  const encoded = picture instanceof Uint8Array ? toBase64(picture) : "";
  if (!pictureStart.test(encoded)) throw new TypeError(`${whose} must be the bytes of a PNG or a JPEG`);
  return encoded;
}

/** @type {(link: string, whose: string) => string} */
function checkedLink(link, whose) {
  if (link && !(/^https?:\/\/[^\s/?#]\S*$/.test(link) && utf8(link).length <= most.link)) throw new RangeError(`the link of "${whose}" must be a web address of at most ${most.link} bytes`);
  return link;
}

/** @type {(plan: Pick<Plan, "questions">) => Detail[]} */
function optionDetails({ questions }) {
  return questions.flatMap((asked, question) => optionsOf(asked).flatMap(({ text, description = "", link = "", picture, category = "" }, option) => {
    // Only a pick's record has categories.
    description = ((asked.kind ?? "pick") === "pick" ? description : `${category}\n${description}`).trim();
    if (utf8(description).length > most.description) throw new RangeError(`the description of "${text}" has over ${most.description} bytes`);
    return description || link || picture ? { question, option, description, link: checkedLink(link, text), picture: checkedPicture(picture, `the picture of "${text}"`) } : [];
  }));
}

/** @type {(spec: Spec, options: Detail[], language: string, written: Record<string, string>, election?: PartOf["election"]) => object} */
function translation(spec, options, language, written, election) {
  const phrases = new Map(Object.entries(written).map(([own, other]) => [asSeen(own), other.trim()]));
  let bytes = utf8(spec.contact ?? "").length;
  /** @type {(own: string | undefined, limit: number) => string} */
  const say = (own = "", limit) => {
    const other = (own && phrases.get(asSeen(own))) || "";
    if (utf8(other).length > limit || /\p{Cc}/u.test(limit === most.description ? other.replaceAll("\n", "") : other)) {
      throw new RangeError(`in ${language}, "${own}" has over ${limit} bytes, or a line end or other control character`);
    }
    bytes += utf8(other || own).length;
    return other;
  };
  /** @param {string[]} own */
  const sayAll = (own) => {
    const others = own.map((text) => say(text, most.name));
    if (new Set(own.map((text, i) => asSeen(others[i] || text))).size < new Set(own.map(asSeen)).size) throw new RangeError(`in ${language}, two of these would read the same: ${own.join(", ")}`);
    return others.some(Boolean) ? others : [];
  };
  const texts = {
    language,
    title: say(spec.title, most.title),
    description: say(spec.description, most.description),
    organiser: say(spec.organiser, most.name),
    questions: spec.questions.map((q) => ({
      text: say(q.text, most.question),
      description: say(q.description, most.description),
      options: sayAll(q.options),
      labels: sayAll(q.labels ?? []),
      categories: sayAll(q.categories.map(({ name }) => name)),
    })),
    breakdowns: (spec.breakdowns ?? []).map(({ name, groups }) => ({ name: say(name, most.name), groups: sayAll(groups) })),
  };
  if (bytes > most.texts) throw new RangeError(`in ${language}, the poll's texts have ${bytes} bytes, and the limit is ${most.texts}`);
  const described = options.map(({ question, option, description, link }) => ({ question, option, description: say(description, most.description), link: checkedLink(say(link, most.link), link) }));
  const ofElection = { electionTitle: say(election?.title, most.title), electionDescription: say(election?.description, most.description) };
  return { ...texts, ...ofElection, options: described.filter(({ description, link }) => description || link) };
}

/**
 * Returns a plan's details in base64, with the fields that name them in its request; or nothing.
 * @param {Pick<Plan, "questions" | "language" | "translations" | "logo"> & {partOf?: PartOf}} plan
 * @param {Spec} spec the rest of that request
 */
export function detailsFor(plan, spec) {
  const [options, { language = "", translations = {} }] = [optionDetails(plan), plan];
  const others = Object.keys(translations).sort();
  if (others.length > mostTranslations) throw new RangeError(`a poll can have ${mostTranslations} translations, not ${others.length}`);
  if ((language || others.length > 0) && (![language, ...others].every((tag) => languageTag.test(tag)) || others.includes(language))) {
    throw new TypeError("the poll's language and each of its translations need a tag of their own, such as en or fr-CA");
  }
  const bytes = encode("Details", {
    ...plan.partOf, options, language, conditions: conditionsOf(plan.questions), logo: checkedPicture(plan.logo, "the logo"),
    translations: others.map((tag) => translation(spec, options, tag, translations[tag], plan.partOf?.election)),
  });
  if (bytes.length === 0) return undefined;
  if (bytes.length > most.details) throw new RangeError(`the options' descriptions and links take ${bytes.length} bytes with any pictures and translations, and the limit is ${most.details}`);
  return { attachment: toBase64(bytes), fields: { detailsHash: toBase64(sha256(bytes)), detailsSize: bytes.length } };
}
