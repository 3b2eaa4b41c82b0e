// Member numbers say who is who in the list that a program keeps. None is sent.

import { crowdOf } from "./voters.js";

/** @import { Comparison, Terms } from "../organiser.js" */

/** Is empty only for no number. A spreadsheet may have dropped its zeros. @param {Terms["memberNo"] | null} memberNo */
function keyOf(memberNo) {
  if (typeof memberNo === "number" && !Number.isSafeInteger(memberNo)) throw new RangeError(`give the member number ${memberNo} as a string, since a number may have lost digits`);
  const text = String(memberNo ?? "").trim().toLowerCase();
  return text && `#${text.replace(/^0+/, "")}`;
}

/** Refuses a list that could give one member two links. @type {(voters: Terms[]) => Map<string, number>} */
export function placesOf(voters) {
  const [places, areNumbered] = [new Map(), Boolean(keyOf(voters[0]?.memberNo))];
  for (const [place, { memberNo }] of voters.entries()) {
    const key = keyOf(memberNo);
    if (Boolean(key) !== areNumbered) throw new RangeError("some voters have a memberNo, and some have none");
    if (places.has(key)) throw new RangeError(`member number "${memberNo}" is in the list twice`);
    if (key) places.set(key, place);
  }
  return places;
}

/** @type {(voters: Terms[], memberNo: string | number) => number | undefined} */
export function placeOf(voters, memberNo) {
  const key = keyOf(memberNo);
  const place = voters.findIndex((voter) => keyOf(voter.memberNo) === key);
  return key && place >= 0 ? place : undefined;
}

/** @type {<T extends Terms>(voters: T[], exported: T[]) => Comparison<T>} */
export function compareMembers(voters, exported) {
  const [places, later] = [placesOf(voters), placesOf(exported)];
  if (places.size < voters.length || later.size < exported.length) throw new RangeError("only lists that have member numbers can be compared");
  const newcomers = exported.filter(({ memberNo }) => !places.has(keyOf(memberNo)));
  const changed = new Map();
  for (const [key, at] of later) {
    const place = places.get(key);
    if (place !== undefined && crowdOf(voters[place]) !== crowdOf(exported[at])) changed.set(place, exported[at]);
  }
  const absent = [...places].filter(([key]) => !later.has(key)).map(([, place]) => place);
  return { voters: [...voters, ...newcomers], joined: newcomers.map((_, i) => voters.length + i), absent, changed };
}
