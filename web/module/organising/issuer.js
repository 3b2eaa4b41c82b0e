// Issues the passes of a poll that has a roll of its own. organiser.d.ts documents it.

import { fromBase64, fromHex, toHex } from "../bytes.js";
import { formats } from "../crypto/ballot.js";
import { issuePass } from "../crypto/pass.js";
import { deriveRegistrar, goesByNumber, goesByPlace, shuffledNumbers } from "../crypto/registrar.js";
import { getPublicKey } from "../crypto/signature.js";
import { unitsOf } from "../numbers.js";
import { rollSizeOf } from "../records.js";
import { Refusal } from "../refusal.js";
import { RollBook, withdrawn } from "./rollbook.js";
import { fits, showsWeights } from "./room.js";
import { cellOf, checkNewcomer, crowdsOf, linksOf, sizeOf } from "./voters.js";

/** @import { Issuer, Terms } from "../organiser.js" */
/** @typedef {{secret: Uint8Array, sites: () => string[], writer: import("./writer.js").Writer}} Desk */
/** @typedef {{crowds: ReturnType<typeof crowdsOf>, weight: number, votesMayShow?: boolean}} Listed is what withVoters was told. */

/** @type {(least: number, value: number, most: number) => boolean} */
const isWithin = (least, value, most) => Number.isInteger(value) && least <= value && value <= most;

/**
 * Generations has those of the passes that the command has replaced.
 * @type {(desk: Desk, record: {id: number, requested: any}, nonce?: string, generations?: Map<number, number>) => Issuer}
 */
export function issuerOf({ secret, sites, writer }, { id, requested }, nonce = "", generations = new Map()) {
  const { maxVoters, rollSize = 0, version = 2, roll = id, groups, breakdowns = [], weightDecimals = 0, listDigest } = requested.spec;
  const refuse = () => {
    throw new RangeError(`the voters of poll ${id} are those of standing roll ${roll}`);
  };
  if (Number(roll) !== id) return { id, voterNumbers: maxVoters, numberOf: refuse, publicNumber: refuse, issue: refuse, revoke: refuse, enlarge: refuse, withVoters: refuse };
  const groupLists = groups ? [groups] : breakdowns.map((/** @type {{groups: string[]}} */ breakdown) => breakdown.groups);
  const own = deriveRegistrar(secret, fromBase64(nonce));
  const registrar = [secret, own].find((key) => toHex(getPublicKey(key)) === requested.spec.registrar);
  if (!registrar) throw new Refusal("NotAllowed", `this key does not issue the passes of poll ${id}`);
  /** @type {number[] | undefined} */
  let order;
  const shuffled = (/** @type {number} */ place) => (order ??= shuffledNumbers(own, rollSize))[place] ?? place;
  const same = (/** @type {number} */ number) => number;
  // A place must mean the same voter here as it does in Go and to the command.
  const publicNumber = goesByPlace(secret, fromBase64(nonce)) ? shuffled : same;
  const numberOf = listDigest || goesByNumber(secret, fromBase64(nonce)) ? shuffled : same;
  const checkNumber = (/** @type {number} */ number) => {
    if (!isWithin(0, number, maxVoters - 1)) throw new RangeError(`the poll's voter numbers run from 0 to ${maxVoters - 1}`);
  };
  const book = new RollBook(writer, id, registrar);
  /** @type {(listed?: Listed) => Issuer} */
  const among = (listed) => ({
    id, voterNumbers: maxVoters, numberOf, publicNumber,
    issue(number, voter = {}) {
      checkNumber(number);
      const serial = publicNumber(number);
      const raised = generations.get(serial);
      const terms = { poll: id, serial, group: cellOf(groupLists, voter.group), weight: admittedWeight(requested, number, voter, listed), ...(raised && raised !== withdrawn && { generation: raised }) };
      const pass = issuePass(formats[/** @type {2 | 3} */ (version)], registrar, fromHex(writer.network.evidence.id), terms);
      return { pass, ...linksOf(sites(), terms, pass) };
    },
    async revoke(number, options) {
      checkNumber(number);
      await book.withdraw(publicNumber(number), options);
    },
    async enlarge(voters, options) {
      checkNumber(voters - 1);
      await book.grow(voters, options);
    },
    withVoters: (voters, { votesMayShow } = {}) => among({ crowds: crowdsOf(voters), weight: sizeOf(voters, weightDecimals).weight, votesMayShow }),
  });
  return among();
}

/**
 * Returns a voter's weight in units, unless it could show their vote or shut another voter out.
 * @type {(requested: any, number: number, voter: Terms, listed?: Listed) => number}
 */
function admittedWeight(requested, number, voter, listed) {
  const { maxVoters, maxWeight, version = 2, weightDecimals = 0, unweighted, votesMayShow } = requested.spec;
  const [units, most, one] = [unitsOf(voter.weight ?? 1, weightDecimals), unweighted ? 1 : Number(maxWeight), 10 ** weightDecimals];
  if (!isWithin(1, units, most)) throw new RangeError(`a weight in this poll is ${1 / one} to ${most / one}`);
  const isNew = number >= rollSizeOf({ requested });
  // In a poll that was launched without weights, nobody has checked the first voters' either.
  const isUnchecked = isNew ? units !== one || Number(maxWeight) !== one * maxVoters : units > 1 && !showsWeights(requested.spec);
  if (isUnchecked && version > 2 && !votesMayShow) checkNewcomer(voter, listed);
  if ((isNew || isUnchecked) && listed && !fits({ voters: 0, weight: listed.weight }, requested.spec)) {
    throw new RangeError(`the poll has room for a weight of ${most / one}, and these voters have ${listed.weight / one}: whoever voted last would be turned away`);
  }
  return units;
}
