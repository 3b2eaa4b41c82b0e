// Undoes decode, in the one encoding that the ledger takes: fields in the schema's order, and no zeros.

import { concat, fromBase64, fromHex, utf8 } from "../bytes.js";
import { enums } from "./schema.js";
import { delimited, fieldsOf, varint } from "./wire.js";

export function encode(message, values) {
  const fields = [...fieldsOf[message]];
  const unknown = Object.keys(values).find((key) => !fields.some(([, { name }]) => name === key));
  if (unknown) throw new TypeError(`a ${message} has no ${unknown}`);
  return concat(...fields.flatMap(([number, { name, repeats, type }]) => {
    if (values[name] === undefined) return [];
    const raw = (repeats ? values[name] : [values[name]]).map((value) => rawOf(type, value));
    if (repeats && typeof raw[0] === "bigint") return [field(number, concat(...raw.map(numberOf)))];
    const isZero = !repeats && !(type in fieldsOf) && (raw[0] === 0n || raw[0].length === 0);
    return isZero ? [] : raw.map((item) => field(number, item));
  }));
}

/** Returns a BigInt or bytes. */
function rawOf(type, value) {
  if (type in fieldsOf) return encode(type, value);
  if (type === "string") return utf8(value);
  if (type === "hex") return fromHex(value);
  if (type === "bytes") return fromBase64(value);
  if (type in enums) return BigInt(enums[type].split(/\s+/).indexOf(value) + 1);
  if (value < 0) throw new RangeError(`${value} is below zero`);
  return BigInt(value);
}

function field(number, raw) {
  if (typeof raw === "bigint") return concat(numberOf(8 * number + varint), numberOf(raw));
  return concat(numberOf(8 * number + delimited), numberOf(raw.length), raw);
}

function numberOf(value) {
  const bytes = [];
  let rest = BigInt(value);
  for (; rest >= 0x80n; rest >>= 7n) bytes.push(Number(rest & 0x7fn) | 0x80);
  return Uint8Array.of(...bytes, Number(rest));
}
