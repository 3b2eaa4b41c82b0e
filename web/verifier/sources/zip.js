// Reads a zip file piece by piece, since an archive can be larger than memory. It checks no CRC:
// the audit compares every file that it relies on with the log.
import { fromLittleEndian, join, need, Reader, text } from "../bytes.js";

const largestFile = 96 << 20;
const largestDirectory = 256 << 20;
const longestName = 256;
const endLength = 22;
const locatorLength = 20;
const inZip64 = 0xffffffff;

const numberAt = (bytes, at, length) => Number(fromLittleEndian(bytes.subarray(at, at + length)));

// Programs unpack other names in different ways, so one could hide a file behind the one that is audited.
const isPlain = (name) => !name.includes("\\") && name.split("/").every((step) => !["", ".", ".."].includes(step));

/**
 * Lists a zip file of `size` bytes, of which read(from, length) resolves to a part.
 * Gives a map from each file's name to a function that resolves to its bytes, and has their number as its `size`.
 */
export async function openZip(size, read) {
  const part = (from, length) => {
    need(from + length <= size, "the zip file is cut short");
    return read(from, length);
  };
  const { from, length } = await findDirectory(size, part);
  need(length <= largestDirectory, "the zip file has too many files");
  const [files, seen] = [new Map(), new Set()];
  for (const reader = new Reader(await part(from, length)); reader.left > 0; ) {
    const entry = readEntry(reader);
    const name = entry.name.replace(/^\.\//, "").replace(/\/$/, "");
    need(name === "" || (isPlain(name) && !seen.has(name)), `the zip file has ${JSON.stringify(entry.name)} twice, or that is no plain name`);
    seen.add(name);
    if (!entry.name.endsWith("/")) files.set(name, Object.assign(() => readFile(entry, part), { size: entry.size }));
  }
  return files;
}

async function findDirectory(size, part) {
  const length = Math.min(size, locatorLength + endLength + 0xffff);
  const tail = await part(size - length, length);
  let at = tail.length - endLength;
  while (at >= 0 && numberAt(tail, at, 4) !== 0x06054b50) at--;
  need(at >= 0, "this is not a zip file");
  if (at < locatorLength || numberAt(tail, at - locatorLength, 4) !== 0x07064b50) {
    return { length: numberAt(tail, at + 12, 4), from: numberAt(tail, at + 16, 4) };
  }
  const end64 = await part(numberAt(tail, at - locatorLength + 8, 8), 56);
  return { length: numberAt(end64, 40, 8), from: numberAt(end64, 48, 8) };
}

function readEntry(reader) {
  const header = reader.take(46);
  need(numberAt(header, 0, 4) === 0x02014b50, "the zip file's directory is damaged");
  const [name, extra] = [28, 30, 32].map((at) => reader.take(numberAt(header, at, 2)));
  need(name.length <= longestName, `the zip file has a name of over ${longestName} bytes`);
  const entry = { name: text(name), method: numberAt(header, 10, 2) };
  const wide = new Reader(zip64Field(new Reader(extra)));
  for (const [field, at] of [["size", 24], ["storedSize", 20], ["from", 42]]) {
    const narrow = numberAt(header, at, 4);
    entry[field] = narrow === inZip64 ? wide.number(8) : narrow;
  }
  return entry;
}

function zip64Field(extra) {
  while (extra.left >= 4) {
    const [tag, field] = [extra.number(2), extra.take(extra.number(2))];
    if (tag === 1) return field;
  }
  return new Uint8Array(0);
}

async function readFile({ name, method, size, storedSize, from }, part) {
  need(Math.max(size, storedSize) <= largestFile, `${name} is too large`);
  need(method === 0 || method === 8, `${name} is compressed in an unknown way`);
  const header = await part(from, 30);
  const stored = await part(from + 30 + numberAt(header, 26, 2) + numberAt(header, 28, 2), storedSize);
  if (method === 0) return stored;
  const inflated = new Blob([stored]).stream().pipeThrough(new DecompressionStream("deflate-raw"));
  return readAtMost(inflated, size).catch((error) => need(false, `${name} is damaged: ${error.message}`));
}

/** Reads a stream of bytes to its end, and refuses one that is longer than the limit. onChunk is told each one's length. */
export async function readAtMost(stream, limit, onChunk) {
  const reader = stream.getReader();
  const chunks = [];
  for (let length = 0; ; ) {
    const { done, value } = await reader.read();
    if (done) return join(chunks);
    length += value.length;
    if (length > limit) await reader.cancel();
    need(length <= limit, "it is too long");
    chunks.push(value);
    onChunk?.(value.length);
  }
}
