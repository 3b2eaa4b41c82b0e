// Protocol Buffers for the messages of schema.js. A 64-bit number is a BigInt, and an
// enum a Number. Every field has its default value, but a message that is unset is undefined.
import { base64, equal, fromBase64, fromHex, hex, Invalid, join, need, Reader, text, utf8 } from "../bytes.js";
import { enums, schema } from "./schema.js";

const isNumber = (type) => !(type in schema) && !["bytes", "hex", "string"].includes(type);

function defaultOf({ type, repeated }) {
  if (repeated) return [];
  if (isNumber(type)) return fromVarint(type, 0n);
  return { bytes: new Uint8Array(0), hex: new Uint8Array(0), string: "" }[type];
}

export const empty = (type) => Object.fromEntries(schema[type].map((field) => [field.name, defaultOf(field)]));

function fromVarint(type, value) {
  if (type === "bool") return value !== 0n;
  if (type === "int64") return BigInt.asIntN(64, value);
  return type === "uint64" ? value : Number(BigInt.asUintN(32, value));
}

function readVarint(reader) {
  let value = 0n;
  for (let shift = 0n; ; shift += 7n) {
    const [byte] = reader.take(1);
    need(shift < 63n || byte < 2, "a number is too long");
    value |= BigInt(byte & 127) << shift;
    if (byte < 128) return value;
  }
}

function readPayload(reader, wireType) {
  if (wireType === 0) return readVarint(reader);
  if (wireType === 2) return reader.take(Number(readVarint(reader)));
  need(wireType === 1 || wireType === 5, "a field is of no known wire type");
  return reader.take(wireType === 1 ? 8 : 4);
}

/** Decodes a message. It passes over fields that it does not know, and refuses a second value for one that takes one. */
export function decode(type, bytes) {
  const message = empty(type);
  const seen = new Set();
  for (const reader = new Reader(bytes); reader.left > 0; ) {
    const tag = Number(readVarint(reader));
    const payload = readPayload(reader, tag % 8);
    const field = schema[type].find(({ number }) => number === Math.floor(tag / 8));
    if (!field) continue;
    const packed = field.repeated && isNumber(field.type);
    need(tag % 8 === (isNumber(field.type) && !packed ? 0 : 2), `${type}.${field.name} has the wrong wire type`);
    need(field.repeated || !seen.has(field), `${type}.${field.name} is there twice`);
    seen.add(field);
    if (packed) for (const items = new Reader(payload); items.left > 0; ) message[field.name].push(fromVarint(field.type, readVarint(items)));
    else if (field.repeated) message[field.name].push(decodeValue(field.type, payload));
    else message[field.name] = decodeValue(field.type, payload);
  }
  return message;
}

function decodeValue(type, payload) {
  if (type in schema) return decode(type, payload);
  if (isNumber(type)) return fromVarint(type, payload);
  return type === "string" ? text(payload) : payload;
}

function varint(number) {
  const bytes = [];
  let left = BigInt.asUintN(64, BigInt(number));
  for (; left >= 128n; left >>= 7n) bytes.push(Number(left & 127n) | 128);
  return [...bytes, Number(left)];
}

/** Encodes a message in the one way that "Writes" in docs/formats.md allows. Fields may be left out. */
export function encode(type, message) {
  return join(schema[type].flatMap((field) => (message[field.name] === undefined ? [] : encodeField(field, message[field.name]))));
}

function encodeField({ number, type, repeated }, value) {
  const delimited = (bytes) => [varint(8 * number + 2), varint(bytes.length), bytes];
  const bytesOf = (item) => (type in schema ? encode(type, item) : type === "string" ? utf8(item) : item);
  if (isNumber(type) && !repeated) return BigInt(value) === 0n ? [] : [varint(8 * number), varint(value)];
  if (value.length === 0) return [];
  if (isNumber(type)) return delimited(join(value.map(varint)));
  return (repeated ? value : [value]).flatMap((item) => delimited(bytesOf(item)));
}

/** Says whether two messages, either of which may be unset, are the same. */
export const same = (type, a, b) => (a && b ? equal(encode(type, a), encode(type, b)) : a === b);

/** Reads a message from parsed JSON, as the API writes it. Unless it is strict, it passes over names that it does not know. */
export function fromJSON(type, object, strict = false) {
  need(object instanceof Object && !Array.isArray(object), `a ${type} is not an object`);
  const message = empty(type);
  const unknown = Object.keys(object).find((name) => !Object.hasOwn(message, name));
  need(!strict || unknown === undefined, `a ${type} has no field ${JSON.stringify(unknown)}`);
  for (const { name, type: inner, repeated } of schema[type]) {
    const value = object[name];
    if (value === undefined || value === null) continue;
    need(Array.isArray(value) === repeated, `${type}.${name} has the wrong type`);
    message[name] = repeated ? value.map((item) => valueFromJSON(inner, item, strict)) : valueFromJSON(inner, value, strict);
  }
  return message;
}

function valueFromJSON(type, value, strict) {
  if (type in schema) return fromJSON(type, value, strict);
  if (type in enums && typeof value === "string") {
    const number = enums[type].findIndex((name) => `${type.toUpperCase()}_${name}` === value);
    need(number >= 0, `${JSON.stringify(value)} is no ${type}`);
    return number;
  }
  if (type === "bool" || !isNumber(type)) {
    need(typeof value === (type === "bool" ? "boolean" : "string"), `a ${type} has the wrong type`);
    if (type === "hex") {
      need(/^([0-9a-f]{64})?$/.test(value), `${JSON.stringify(value)} is not 64 hexadecimal digits`);
      return fromHex(value);
    }
    need(type !== "string" || !/\p{Cs}/u.test(value), "a text is not Unicode");
    return type === "bytes" ? fromBase64(value) : value;
  }
  need(typeof value === "string" ? /^-?\d{1,20}$/.test(value) : Number.isSafeInteger(value), `a ${type} is not a whole number`);
  const number = fromVarint(type, BigInt.asUintN(64, BigInt(value)));
  need(BigInt(number) === BigInt(value), `a ${type} is out of range`);
  return number;
}

/** Writes a message as the API does, for JSON.stringify. */
function toJSON(type, message) {
  const isSet = (value) => (value?.length === undefined ? Boolean(value) : value.length > 0);
  const entryOf = ({ name, type: inner, repeated }) => [name, repeated ? message[name].map((item) => valueToJSON(inner, item)) : valueToJSON(inner, message[name])];
  return Object.fromEntries(schema[type].filter(({ name }) => isSet(message[name])).map(entryOf));
}

function valueToJSON(type, value) {
  if (type in schema) return toJSON(type, value);
  if (type in enums && enums[type][value]) return `${type.toUpperCase()}_${enums[type][value]}`;
  if (value instanceof Uint8Array) return type === "hex" ? hex(value) : base64(value);
  return typeof value === "bigint" ? String(value) : value;
}

/** Lists the names and values of JSON text, as they are written but for escapes, in an order that is not the text's. */
function wordsOf(json) {
  const words = json.match(/"[^"\\]*(?:\\.[^"\\]*)*"|[^\s"{}[\],:]+/g) ?? [];
  return words.map((word) => (word.startsWith('"') ? JSON.stringify(JSON.parse(word)) : word)).sort();
}

/**
 * Reads a message from the bytes of a JSON file. If it is strict, the file may hold nothing that goes unchecked:
 * people read it, and their programs differ on a name that is there twice, and on other ways to spell a value.
 */
export function parse(type, bytes, strict = false) {
  let object;
  try {
    object = JSON.parse(text(bytes));
  } catch {
    throw new Invalid("it is not JSON");
  }
  const message = fromJSON(type, object, strict);
  need(!strict || equal(wordsOf(text(bytes)), wordsOf(JSON.stringify(toJSON(type, message)))), "it is not spelt as the API writes it");
  return message;
}
