// AES-256 in counter mode, for public challenges only: its look-ups depend on the key.

const twice = (byte) => (byte << 1) ^ (byte & 0x80 ? 0x11b : 0);

const sbox = (() => {
  const powers = [1]; // of 3, which generates the field of bytes
  for (let i = 0; i < 255; i++) powers.push(powers[i] ^ twice(powers[i]));
  const box = new Uint8Array(256).fill(0x63);
  for (let i = 0; i < 255; i++) {
    const x = powers[255 - i];
    const spread = x ^ (x << 1) ^ (x << 2) ^ (x << 3) ^ (x << 4);
    box[powers[i]] ^= spread ^ (spread >> 8);
  }
  return box;
})();

const rounds = 14;

function expandKey(key) {
  const keys = new Uint8Array(16 * (rounds + 1));
  keys.set(key);
  for (let at = 32; at < keys.length; at += 4) {
    let word = keys.slice(at - 4, at);
    if (at % 16 === 0) word = word.map((byte) => sbox[byte]);
    if (at % 32 === 0) word = [word[1] ^ (1 << (at / 32 - 1)), word[2], word[3], word[0]];
    for (let i = 0; i < 4; i++) keys[at + i] = keys[at - 32 + i] ^ word[i];
  }
  return keys;
}

const shifted = new Uint8Array(16);

function encrypt(state, keys) {
  for (let i = 0; i < 16; i++) state[i] ^= keys[i];
  for (let round = 1; round <= rounds; round++) {
    for (let i = 0; i < 16; i++) shifted[i] = sbox[state[(5 * i) & 15]];
    for (let column = 0; column < 16; column += 4) {
      const all = shifted[column] ^ shifted[column + 1] ^ shifted[column + 2] ^ shifted[column + 3];
      for (let i = column; i < column + 4; i++) {
        const mixed = round < rounds ? all ^ twice(shifted[i] ^ shifted[column + ((i + 1) & 3)]) : 0;
        state[i] = shifted[i] ^ mixed ^ keys[16 * round + i];
      }
    }
  }
}

/** Returns a function that writes a block of the key's stream, by its number, to 16 bytes. */
export function keyStream(key) {
  const keys = expandKey(key);
  return (block, number) => {
    block.fill(0);
    for (let i = 0; i < 4; i++) block[15 - i] = number >>> (8 * i);
    encrypt(block, keys);
  };
}
