// The order in which a voter tries a poll's gateways: "Which gateway" in internal/net/casting/README.md.

/** A stripe of serials brings its gateway so many ballots a second on average, within these sizes. */
const [stripeRate, leastStripe, mostStripe] = [40, 4096, 65536];

/**
 * Returns how many consecutive serials of a poll begin at the same gateway.
 * @param {import("../log/rows.js").Message} requested
 */
export function stripeOf({ timeMs, spec }) {
  const seconds = Math.floor((Number(spec.closesMs) - Math.max(Number(timeMs), Number(spec.opensMs ?? 0))) / 1000);
  return Math.min(Math.max(stripeRate * seconds, leastStripe), mostStripe);
}

/**
 * The gateways are numbered from 0.
 * @type {(poll: number, serial: number, stripe: number, gateways: number) => number[]}
 */
export function orderOf(poll, serial, stripe, gateways) {
  const first = (poll + Math.floor(serial / stripe)) % gateways;
  const seed = mix(mix(poll) + serial);
  const others = Array.from({ length: gateways }, (_, i) => i).filter((gateway) => gateway !== first);
  return [first, ...others.sort((a, b) => mix(seed + a) - mix(seed + b))];
}

/**
 * Gives second place to a gateway that has a connection, since in a crowd a new one would wait behind all others.
 * It does not come first, because a whole poll's pages may be from that gateway.
 * @type {(order: number[], connected: number) => number[]}
 */
export function preferring(order, connected) {
  const [first, ...others] = order;
  return others.includes(connected) ? [first, connected, ...others.filter((gateway) => gateway !== connected)] : order;
}

/** @param {number} x */
function mix(x) {
  x = Math.imul(x ^ (x >>> 16), 0x85ebca6b);
  x = Math.imul(x ^ (x >>> 13), 0xc2b2ae35);
  return (x ^ (x >>> 16)) >>> 0;
}
