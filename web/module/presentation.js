// What a poll's details add to its questions: other languages, conditions and pictures. It is only for showing, and changes no ballot's form.

import { withoutUnasked } from "./asked.js";
import { sides } from "./count/sides.js";
import { describe, detailsOf, groupsOfCell, questionsOf } from "./records.js";

/** @import { Question, QuestionResult, Result, Texts } from "./quorumglass.js" */

/** A picture is known by its first bytes, in base64. Neither kind can hold a script. */
const pictureTypes = { iVBORw0KGg: "image/png", "/9j/": "image/jpeg" };

/** @param {string} [picture] */
function urlOf(picture = "") {
  const [, type] = Object.entries(pictureTypes).find(([start]) => picture.startsWith(start)) ?? [];
  return type && `data:${type};base64,${picture}`;
}

/** @type {(own: string[], other?: string[]) => string[]} */
const inPlaceOf = (own, other) => own.map((text, i) => other?.[i] || text);

export class Presentation {
  #spec;
  #details;
  /** @type {Map<string | undefined, Texts>} */
  #texts = new Map();

  /**
   * @param {Record<string, any>} spec
   * @param {Record<string, any>} details which the spec names
   */
  constructor(spec, details) {
    this.#spec = spec;
    this.#details = details;
    /** @type {string[]} */
    this.languages = details.language ? [details.language, ...(details.translations ?? []).map((/** @type {{language: string}} */ { language }) => language)] : [];
    this.logo = urlOf(details.logo);
    this.isPlain = !(details.translations ?? details.conditions ?? details.logo ?? details.options?.find((/** @type {{picture?: string}} */ { picture }) => picture));
  }

  /** @param {readonly string[]} wanted */
  languageFor(wanted) {
    const rootOf = (/** @type {string} */ tag) => tag.split("-")[0].toLowerCase();
    const like = (/** @type {string} */ tag) => this.languages.find((own) => own.toLowerCase() === tag.toLowerCase()) ?? this.languages.find((own) => rootOf(own) === rootOf(tag));
    return wanted.map(like).find(Boolean) ?? this.languages[0];
  }

  /** @type {(language?: string) => Record<string, any>} */
  #translation(language) {
    return this.#details.translations?.find((/** @type {{language: string}} */ translation) => translation.language === language) ?? {};
  }

  /** @type {(language?: string) => Texts} */
  textsIn(language) {
    const texts = this.#texts.get(language) ?? this.#translate(language);
    this.#texts.set(language, texts);
    return texts;
  }

  /** @type {(language?: string) => Texts} */
  #translate(language) {
    const [own, other] = [describe(this.#spec), this.#translation(language)];
    const { election } = this.#details;
    const described = detailsOf(other);
    return {
      title: other.title || own.title,
      description: other.description || own.description,
      organiser: other.organiser || own.organiser,
      questions: own.questions.map((/** @type {Question} */ question, /** @type {number} */ i) => ({ ...translated(question, other.questions?.[i]), ...this.#extrasOf(i) })),
      details: detailsOf(this.#details).map((detail) => {
        const like = described.find(({ question, option }) => question === detail.question && option === detail.option);
        return { ...detail, description: like?.description || detail.description, link: like?.link || detail.link };
      }),
      election: election && { title: other.electionTitle || election.title || "", description: other.electionDescription || election.description || "" },
    };
  }

  /** @param {number} index */
  #extrasOf(index) {
    const isOwn = (/** @type {{question?: number}} */ { question = 0 }) => question === index;
    /** @type {(string | undefined)[]} */
    const pictures = [];
    for (const { option = 0, picture } of (this.#details.options ?? []).filter(isOwn)) if (picture) pictures[option] = urlOf(picture);
    const conditions = (this.#details.conditions ?? []).filter(isOwn).map((/** @type {{earlier?: number, options?: number[]}} */ { earlier = 0, options = [] }) => ({ earlier, options }));
    return { pictures, conditions };
  }

  /** @param {string} [language] */
  #breakdownsIn(language) {
    const { breakdowns } = this.#translation(language);
    return (this.#spec.breakdowns ?? []).map((/** @type {{name: string, groups: string[]}} */ { name, groups }, /** @type {number} */ i) =>
      ({ name: breakdowns?.[i]?.name || name, groups: inPlaceOf(groups, breakdowns?.[i]?.groups) }));
  }

  /** @type {(cell: number, language?: string) => string[]} */
  groupsOf(cell, language) {
    const { groups, usedBreakdowns } = this.#spec;
    return groupsOfCell({ groups, usedBreakdowns, breakdowns: this.#breakdownsIn(language) }, cell);
  }

  /** @type {(result: Result, language?: string) => Result} */
  resultIn(result, language) {
    const other = this.#translation(language);
    const asked = /** @type {Question[]} */ (questionsOf(this.#spec));
    const texts = /** @type {Parameters<typeof withoutUnasked>[1]} */ (this.textsIn(language).questions);
    const inLanguage = (/** @type {QuestionResult[]} */ counted, /** @type {number} */ weight) =>
      withoutUnasked(asked.map((question, i) => renamed(counted[i], question, texts[i])), texts, weight, this.#spec.weightDecimals);
    const [own, shown] = [this.#breakdownsIn(), this.#breakdownsIn(language)];
    const groups = result.groups?.map((group) => {
      const at = own.findIndex((/** @type {{name: string, groups: string[]}} */ { name, groups }) => (group.breakdown ?? name) === name && groups.includes(group.group));
      const names = at >= 0 && { group: shown[at].groups[own[at].groups.indexOf(group.group)], ...(group.breakdown && { breakdown: shown[at].name }) };
      return { ...group, ...names, ...(group.questions && { questions: inLanguage(group.questions, group.weight) }) };
    });
    return { ...result, title: other.title || result.title, questions: inLanguage(result.questions, result.weight), ...(groups && { groups }) };
  }
}

/** A motion's plain sides keep their names, which a page has words of its own for. @type {(question: Question, texts?: Record<string, any>) => Question} */
function translated(question, texts = {}) {
  const { kind, text, description, options, labels, categories } = question;
  return {
    ...question,
    text: texts.text || text,
    description: texts.description || description,
    options: inPlaceOf(options, texts.options).map((name, i) => (kind === "motion" && options[i] === sides[i] ? options[i] : name)),
    labels: inPlaceOf(labels, texts.labels),
    ...(categories && { categories: categories.map((category, i) => ({ ...category, name: texts.categories?.[i] || category.name })) }),
  };
}

/** A result names a motion's side before the organiser's wording of it. @type {(result: QuestionResult, own: Question, other: Question) => QuestionResult} */
function renamed(result, own, other) {
  const names = result.options.map(({ option }, i) => (own.options[i] && option.endsWith(own.options[i]) ? option.slice(0, -own.options[i].length) + other.options[i] : option));
  const rename = (/** @type {string} */ name) => names[result.options.findIndex(({ option }) => option === name)] ?? name;
  const lists = { ...(result.winners && { winners: result.winners.map(rename) }), ...(result.tied && { tied: result.tied.map(rename) }) };
  const steps = result.steps?.map((step, i) => (own.labels[i] ? step.replace(`(${own.labels[i]})`, () => `(${other.labels[i]})`) : step));
  return { ...result, ...(steps && { steps }), text: other.text, options: result.options.map((row, i) => ({ ...row, option: names[i] })), ...lists };
}
