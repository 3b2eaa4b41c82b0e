// Which words a voter is given for each reason, and whether trying again can help.

import { canSay } from "../common/say.js";

const sameAs = {
  TooLarge: "Malformed",
  BadSignature: "Malformed",
  BadProof: "Malformed",
  InvalidAnswer: "other",
  Overloaded: "Unavailable",
  WrongNetwork: "NotFound",
};

/** Returns the end of a key in pages/words. */
export function wordsFor(reason) {
  return sameAs[reason] ?? (canSay(`refused.${reason}`) ? reason : "other");
}

const worthRetrying = new Set(["TooEarly", "FalseAnswer", "NoEngine", "Unavailable", "other"]);

/** Whether the same ballot would only be refused again. One gateway's word does not settle that. */
export function isFinal({ reason, isLoneWord = false }) {
  return !isLoneWord && !worthRetrying.has(wordsFor(reason));
}
