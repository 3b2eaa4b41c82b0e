// A holder's link has each proxy after their own pass: "&proxy=", its pass, a tilde, and its giver's name.

/** @type {(link: string) => {pass: string, name: string}[]} */
export function proxiesIn(link) {
  const proxies = new URLSearchParams(link.slice(link.indexOf("#") + 1)).getAll("proxy");
  return proxies.map((proxy) => ({ pass: proxy.replace(/^(qg[\w-]+).*/s, "$1"), name: /~(.*)/s.exec(proxy)?.[1] ?? "" }));
}

/** As much of a name as the page shows, and few enough bytes that a few proxies fit one QR code. */
const [longestName, mostBytes] = [60, 100];

/** @type {(link: string, proxy: {pass: string, name?: string}) => string} */
export function withProxy(link, { pass, name = "" }) {
  const { read } = new TextEncoder().encodeInto([...name].slice(0, longestName).join(""), new Uint8Array(mostBytes));
  // A mail program may end a link at any of these.
  const escaped = encodeURIComponent(name.slice(0, read)).replace(/[!'()*]/g, (mark) => `%${mark.charCodeAt(0).toString(16).toUpperCase()}`);
  return `${link}&proxy=${pass}~${escaped}`;
}
