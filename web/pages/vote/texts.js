// A poll's own texts in the voter's language, with its pictures and conditions, once its details have come.
// Screens ask here each time that they are drawn. A ballot is made from the poll itself, and never from this.

import { pause } from "../../module/net/gateways.js";
import { offerLanguages, redraw, tell, wantedLanguages } from "./frame.js";

/** @import { Network, Poll, Presentation, Result, Texts, Voter } from "../../module/quorumglass.js" */

/** @type {Map<number, Presentation>} */
const presentations = new Map();
/** @type {Map<number, Promise<void>>} */
const fetching = new Map();
const [firstPauseMs, longestPauseMs] = [500, 8000];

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
    if (presentation.isPlain) tell({});
    else redraw();
  };
  const texts = fetching.get(id) ?? fetch();
  fetching.set(id, texts);
  texts.catch(() => fetching.delete(id));
  return texts;
}

/**
 * Asks until they come, are gone for good, or are no longer wanted.
 * @type {(network: Network, id: number, isWanted: () => boolean) => Promise<void>}
 */
export async function awaitTexts(network, id, isWanted) {
  for (let pauseMs = firstPauseMs; ; pauseMs = Math.min(2 * pauseMs, longestPauseMs)) {
    const isSettled = await fetchTexts(network, id).then(() => true, (error) => error?.reason === "Gone");
    if (isSettled) return;
    await pause(pauseMs * (0.5 + Math.random() / 2));
    if (!isWanted()) return;
  }
}

/** Whether details that have not come could say that a question is to be skipped. Only a later one that may go unanswered can be. @param {Poll} poll */
export function mayLackConditions({ id, hasDetails, questions }) {
  const firstChoice = questions.findIndex(({ kind }) => kind === "pick" || kind === "motion");
  return hasDetails && !presentations.has(id) && firstChoice >= 0 && questions.slice(firstChoice + 1).some(({ kind, optional, min }) => optional || (kind === "pick" && min === 0));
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
