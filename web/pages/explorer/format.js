import { withDecimals } from "../../module/numbers.js";

const numbers = new Intl.NumberFormat("en", { maximumFractionDigits: 6 });
const dates = new Intl.DateTimeFormat(undefined, {
  day: "numeric",
  month: "short",
  year: "numeric",
  hour: "numeric",
  minute: "2-digit",
  timeZoneName: "short",
});
const clock = new Intl.DateTimeFormat(undefined, { timeStyle: "medium" });

/** Takes the API's 64-bit strings too, and its missing zeros. A weight may have decimals. */
export function number(value = 0) {
  return numbers.format(/[.e]/.test(value) ? value : BigInt(value));
}

/** For a weight that is given in whole units. */
export function weighed(units, decimals = 0) {
  return number(withDecimals(units ?? 0, decimals));
}

export function decimal(value) {
  return value.toLocaleString("en", { maximumFractionDigits: 2 });
}

export function count(value = 0, noun, plural = `${noun}s`) {
  return `${number(value)} ${Number(value) === 1 ? noun : plural}`;
}

export function percent(part, whole) {
  return `${((100 * part) / (whole || 1)).toFixed(1)}%`;
}

export function date(ms) {
  return dates.format(Number(ms));
}

export function timeOfDay(ms) {
  return clock.format(Number(ms));
}

export function duration(ms) {
  if (ms < 1000) return `${ms} ms`;
  const seconds = Math.round(ms / 1000);
  const [minutes, hours, days] = [60, 3600, 86400].map((unit) => Math.floor(seconds / unit));
  const and = (rest, unit) => (rest > 0 ? ` ${rest} ${unit}` : "");
  if (days > 0) return count(days, "day") + and(hours % 24, "h");
  if (hours > 0) return `${hours} h${and(minutes % 60, "min")}`;
  if (minutes > 0) return `${minutes} min${minutes < 10 ? and(seconds % 60, "s") : ""}`;
  return `${seconds} s`;
}

export function hex(base64) {
  return Array.from(atob(base64), (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0")).join("");
}
