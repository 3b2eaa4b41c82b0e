// The forms of a gateway's URL and address that the ledger admits. A browser's own reader of URLs admits others.

const isPlain = (text) => /^[!-~]{1,200}$/.test(text);

const hostLetter = String.raw`[\w.~!$&'()*+,;=<>"\]-]`;
const name = String.raw`(?:${hostLetter}|%(?:25|[89a-f][0-9a-f]))+`;
const zone = String.raw`%25(?:${hostLetter}|:|%(?:2[0-24-9a-e]|3[0-9a-e]|[46][1-9a-f]|5[0-9abdf]|7[0-9ae]))+`;
const baseURL = new RegExp(String.raw`^https?://(?:${name}|\[(?<ip>[0-9a-f:.]+)(?:${zone})?\])(?::\d*)?(?:/(?:[^%?#@]|%[0-9a-f]{2})*)?$`, "i");

export function isBaseURL(text) {
  const parts = isPlain(text) && baseURL.exec(text);
  return Boolean(parts) && (!parts.groups.ip || URL.canParse(`http://[${parts.groups.ip}]`));
}

export function isHostPort(text) {
  const port = Number(/^(?:[^:[\]]+|\[[^[\]]+\]):(\d+)$/.exec(text)?.[1]);
  return isPlain(text) && port >= 1 && port <= 65535;
}
