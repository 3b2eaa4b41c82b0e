// What the person at this page may do. The server decides that; the pages only leave out what it would refuse.

/** @typedef {"look" | "read" | "help" | "run" | "own"} Right */

/** Set before each page is drawn. */
export const me = { name: "", role: "", rights: /** @type {Right[]} */ ([]), shared: false };

/** @param {Right} right */
export const may = (right) => me.rights.includes(right);
