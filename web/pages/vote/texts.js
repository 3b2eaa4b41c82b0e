// A poll's own texts in the voter's language, with its pictures and conditions, once its details have come.
// Screens ask here each time that they are drawn. A ballot is made from the poll itself, and never from this.

import { offerLanguages, redraw, wantedLanguages } from "./frame.js";

/** @import { Network, Poll, Presentation, Result, Texts, Voter } from "../../module/quorumglass.js" */

/** @type {Map<number, Presentation>} */
const presentations = new Map();
/** @type {Map<number, Promise<void>>} */
const fetching = new Map();

/** @type {(id: number, presentation: Presentation) => void} */
export function present(id, presentation) {
  presentations.set(id, presentation);
  offerLanguages(presentation.languages);
}

/**
 * Rejects once every gateway has failed, and can then be tried again.
 * @type {(network: Network, id: number) => Promise<void>}
 */
export function fetchTexts(network, id) {
  const fetch = async () => {
    const trying = new AbortController();
    const presentation = await network.presentation(id, { signal: trying.signal, onRetry: (why) => trying.abort(why) });
    present(id, presentation);
    if (!presentation.isPlain) redraw();
  };
  const texts = fetching.get(id) ?? fetch();
  fetching.set(id, texts);
  texts.catch(() => fetching.delete(id));
  return texts;
}

/**
 * Returns what a screen needs of a poll, or of a line in a list.
 * @type {<T extends Pick<Poll, "id" | "title">>(poll: T) => T & Partial<Texts> & {logo?: string}}
 */
export function shown(poll) {
  const presentation = presentations.get(poll.id);
  if (!presentation) return poll;
  const language = presentation.languageFor(wantedLanguages());
  const whole = /** @type {Partial<Poll>} */ (poll);
  const ways = { groupsOf: (/** @type {Voter} */ { group }) => presentation.groupsOf(group, language), weightOf: whole.weightOf?.bind(poll) };
  return { ...poll, ...presentation.textsIn(language), ...ways, logo: presentation.logo };
}

/** @param {Result} result */
export function shownResult(result) {
  const presentation = presentations.get(result.poll);
  return presentation?.resultIn(result, presentation.languageFor(wantedLanguages())) ?? result;
}
