// The voter's language. English is part of the script, and the others are fetched.

import english from "../words/en.json";

/** Each has a file in pages/words. */
export const languages = { en: "English", es: "Español", fr: "Français", de: "Deutsch", pt: "Português", ar: "العربية" };
const rightToLeft = new Set(["ar"]);

const fetchTimeoutMs = 15_000;

// Fields show these digits in any language, so sentences do too.
const digits = { numberingSystem: "latn" };

let words = english;
let locale = "en";

/** Returns the first of the browser's languages that there are words for. */
export function preferredLanguage() {
  return navigator.languages.map((tag) => tag.split("-")[0]).find((code) => Object.hasOwn(languages, code)) ?? "en";
}

/** Changes the page's language, and leaves it as it was if the words do not arrive. */
export async function speak(code) {
  try {
    const fetchWords = async () => (await fetch(new URL(`${code}.json`, import.meta.url), { signal: AbortSignal.timeout(fetchTimeoutMs) })).json();
    words = code === "en" ? english : await fetchWords();
  } catch {
    return;
  }
  locale = navigator.languages.find((tag) => tag.startsWith(`${code}-`)) ?? code;
  Object.assign(document.documentElement, { lang: code, dir: rightToLeft.has(code) ? "rtl" : "ltr" });
}

/** In that language itself. A tag can have the right form, and still be one that a browser refuses. */
export function nameOfLanguage(tag) {
  try {
    return new Intl.DisplayNames([tag, "en"], { type: "language" }).of(tag);
  } catch {
    return tag;
  }
}

export function canSay(key) {
  return Object.hasOwn(english, key);
}

/** Fills each {name} in a sentence. */
export function say(key, values = {}) {
  return (words[key] ?? english[key]).replace(/\{(\w+)\}/g, (_, name) => (typeof values[name] === "number" ? sayNumber(values[name]) : values[name]));
}

export function sayNumber(value) {
  return value.toLocaleString(locale, { ...digits, maximumFractionDigits: 6 });
}

export function sayDate(ms) {
  return new Date(ms).toLocaleString(locale, { ...digits, day: "numeric", month: "short", year: "numeric", hour: "numeric", minute: "2-digit", timeZoneName: "short" });
}
