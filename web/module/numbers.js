// Shares and decimals, read and written exactly.

/** Reads the likes of "2/3", "75%" and "66.7%". @param {string} text */
export function parseShare(text) {
  const [, part, whole] = /^(\d{1,10}) ?\/ ?(\d{1,10})$/.exec(text) ?? [];
  const [, percent, decimals = ""] = /^(\d{1,3})(?:\.(\d{1,6}))? ?%$/.exec(text) ?? [];
  const [numerator, denominator] = percent ? [Number(percent + decimals), 100 * 10 ** decimals.length] : [Number(part), Number(whole)];
  if (!(numerator > 0 && numerator <= denominator && denominator < 2 ** 32)) throw new RangeError(`${JSON.stringify(text)} is not a share above 0 and at most 1, such as "2/3" or "75%"`);
  return { numerator, denominator };
}

/**
 * Writes so many units of 10 to the minus decimals, with all those decimals.
 * @param {bigint | number | string} units
 * @param {number} decimals
 */
export function withDecimals(units, decimals) {
  return decimals === 0 ? String(units) : String(units).replace(/\d+/, (digits) => digits.padStart(decimals + 1, "0").replace(new RegExp(`.{${decimals}}$`), ".$&"));
}

/**
 * Turns a weight such as 1.25 into whole units. It rounds nothing.
 * @param {number} weight
 * @param {number} decimals
 */
export function unitsOf(weight, decimals) {
  const written = Number(weight).toFixed(decimals);
  if (Number(written) !== Number(weight)) throw new RangeError(`${weight} is not a number with at most ${decimals} decimals (weightDecimals)`);
  return Number(written.replace(".", ""));
}

/** Returns a whole number as a number if that is exact, and otherwise as its digits. @param {bigint | string} whole */
export const exactly = (whole) => (Number.isSafeInteger(Number(whole)) ? Number(whole) : String(whole));
