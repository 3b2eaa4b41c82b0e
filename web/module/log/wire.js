// Decodes Protocol Buffers into the shape of the API's JSON: zeros are left out, keys are
// in hexadecimal, other bytes in base 64, and 64-bit numbers are strings.
// An enum's value is its short name.

import { toBase64, toHex } from "../bytes.js";
import { enums, messages } from "./schema.js";

export const [varint, fixed64, delimited, fixed32] = [0, 1, 2, 5];

const numbers = { uint32: Number, uint64: String, int64: (x) => String(BigInt.asIntN(64, x)), bool: Boolean };
// A text may begin with a byte order mark, which its digest covers.
const texts = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** For each message, a map from a field's number to its {name, repeats, type}. */
export const fieldsOf = Object.fromEntries(Object.entries(messages).map(([message, list]) => {
  const fields = [...list.matchAll(/(\d+) (\w+) (\*?)(\w+)/g)];
  return [message, new Map(fields.map(([, number, name, repeats, type]) => [Number(number), { name, repeats, type }]))];
}));

class Reader {
  constructor(bytes) {
    this.rest = bytes;
  }

  take(length) {
    if (length > this.rest.length) throw new Error("a message is cut short");
    const part = this.rest.subarray(0, length);
    this.rest = this.rest.subarray(length);
    return part;
  }

  number() {
    let value = 0n;
    for (let shift = 0n; shift < 70n; shift += 7n) {
      const [byte] = this.take(1);
      value |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    throw new Error("a message has an endless number");
  }

  /** Returns a BigInt or bytes. */
  value(wireType) {
    if (wireType === varint) return this.number();
    if (wireType === delimited) return this.take(Number(this.number()));
    if (wireType === fixed64 || wireType === fixed32) return this.take(wireType === fixed64 ? 8 : 4);
    throw new Error("a message has a field of no known type");
  }
}

/** @returns {any} */
export function decode(message, bytes) {
  const [reader, decoded] = [new Reader(bytes), {}];
  while (reader.rest.length > 0) {
    const tag = Number(reader.number());
    const [raw, field] = [reader.value(tag & 7), fieldsOf[message].get(tag >>> 3)];
    if (!field) continue;
    if (!field.repeats) {
      decoded[field.name] = convert(field.type, raw);
      continue;
    }
    decoded[field.name] ??= [];
    const isPacked = field.type in numbers && typeof raw !== "bigint";
    for (const item of isPacked ? unpack(raw) : [raw]) decoded[field.name].push(convert(field.type, item));
  }
  return decoded;
}

function* unpack(bytes) {
  for (const reader = new Reader(bytes); reader.rest.length > 0; ) yield reader.number();
}

function convert(type, raw) {
  if ((type in numbers || type in enums) !== (typeof raw === "bigint")) throw new Error(`a message has a malformed ${type}`);
  if (type in numbers) return numbers[type](raw);
  if (type in enums) return raw === 0n ? undefined : (enums[type].split(/\s+/)[Number(raw) - 1] ?? `${type}${raw}`);
  if (type === "hex") return toHex(raw);
  if (type === "bytes") return toBase64(raw);
  return type === "string" ? texts.decode(raw) : decode(type, raw);
}
