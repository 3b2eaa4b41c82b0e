// What every search box goes by. Go has the same in records.Searchable.

/** Lets "cafe" find "Café", and a phone's ’ find '. It raises the case, since a small sigma has two forms. @param {string} text */
export const searchable = (text) => text.normalize("NFD").replace(/\p{M}/gu, "").replace(/[‘’ʼ]/g, "'").toUpperCase();
