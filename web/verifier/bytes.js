// Byte strings, which are Uint8Arrays throughout.

/** Invalid says that some data does not hold. The audit turns it into a finding. */
export class Invalid extends Error {}

/** Refused says that an archive is not one to audit with this genesis, or not yet. It blames nobody. */
export class Refused extends Invalid {}

export function need(condition, complaint) {
  if (!condition) throw new Invalid(complaint);
}

export const utf8 = (text) => new TextEncoder().encode(text);

export function text(bytes) {
  try {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
  } catch {
    throw new Invalid("text is not UTF-8");
  }
}

/** Joins byte strings, arrays of bytes and strings, which it writes as UTF-8. */
export function join(parts) {
  const pieces = parts.map((part) => (typeof part === "string" ? utf8(part) : part));
  const whole = new Uint8Array(pieces.reduce((length, piece) => length + piece.length, 0));
  let at = 0;
  for (const piece of pieces) {
    whole.set(piece, at);
    at += piece.length;
  }
  return whole;
}

export const equal = (a, b) => a.length === b.length && a.every((value, i) => value === b[i]);

export const hex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

export function fromHex(digits) {
  need(typeof digits === "string" && /^([0-9a-f]{2})*$/.test(digits), "a key or hash is not lower-case hex");
  return Uint8Array.from(digits.match(/../g) ?? [], (pair) => parseInt(pair, 16));
}

export const base64 = (bytes) => btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));

export function fromBase64(digits) {
  try {
    return Uint8Array.from(atob(digits), (character) => character.charCodeAt(0));
  } catch {
    throw new Invalid("bytes are not base64");
  }
}

/** Writes a number in `length` bytes. A negative one is in two's complement. */
export function littleEndian(number, length = 8) {
  const value = BigInt(number);
  return Uint8Array.from({ length }, (_, i) => Number((value >> BigInt(8 * i)) & 255n));
}

export const bigEndian = (number, length = 8) => littleEndian(number, length).reverse();

export const fromLittleEndian = (bytes) => bytes.reduceRight((value, byte) => (value << 8n) | BigInt(byte), 0n);

/** A Reader hands out a byte string from its start, and refuses to go past its end. */
export class Reader {
  constructor(bytes) {
    this.bytes = bytes;
    this.at = 0;
  }

  get left() {
    return this.bytes.length - this.at;
  }

  take(length) {
    need(length >= 0 && length <= this.left, "it is cut short");
    this.at += length;
    return this.bytes.subarray(this.at - length, this.at);
  }

  /** Takes a little-endian number of up to 6 bytes. */
  number(length) {
    return Number(fromLittleEndian(this.take(length)));
  }

  rest() {
    return this.take(this.left);
  }
}

/**
 * Lists make(0), make(1), … make(count - 1).
 * @type {<T>(count: number, make: (i: number) => T) => T[]}
 */
export const list = (count, make) => Array.from({ length: count }, (_, i) => make(i));
