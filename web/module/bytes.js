// Byte strings, and the ways of writing them as text.

export { bytesToHex as toHex, concatBytes as concat, hexToBytes as fromHex } from "./vendor/noble-hashes/utils.js";

const encoder = new TextEncoder();

export function utf8(text) {
  return encoder.encode(text);
}

/** The API leaves out an empty field, which is no bytes. */
export function fromBase64(text = "") {
  const binary = atob(text);
  const bytes = new Uint8Array(binary.length);
  for (let i = 0; i < bytes.length; i++) bytes[i] = binary.charCodeAt(i);
  return bytes;
}

export function toBase64(bytes) {
  let binary = "";
  for (let at = 0; at < bytes.length; at += 4096) binary += String.fromCharCode(...bytes.subarray(at, at + 4096));
  return btoa(binary);
}

/** For public values: it stops at the first difference. */
export function equal(a, b) {
  return a.length === b.length && a.every((byte, i) => byte === b[i]);
}

export function viewOf(bytes) {
  return new DataView(bytes.buffer, bytes.byteOffset, bytes.byteLength);
}

/** Takes a number, a BigInt, a flag, or the API's string for a 64-bit number. */
export function littleEndian(value, size) {
  const bytes = new Uint8Array(8);
  viewOf(bytes).setBigUint64(0, BigInt(value), true);
  return bytes.subarray(0, size);
}
