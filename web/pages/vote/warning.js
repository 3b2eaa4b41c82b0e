// What a voter is told of a poll that may have shut some out.

import { uncountedIn } from "../../module/seal.js";
import { say } from "../common/say.js";

/**
 * @param {import("../../module/quorumglass.js").ShutOut | undefined} signs
 * @param {boolean} [wasFull] says that the poll turned voters away for want of room, whatever its gateways did
 */
export function warningOf(signs, wasFull) {
  const count = signs ? uncountedIn(signs) : 0;
  if (count > 0) return say("result.uncounted", { count });
  return say(signs?.one_out && !wasFull ? "result.oneOut" : "result.shutOut");
}
