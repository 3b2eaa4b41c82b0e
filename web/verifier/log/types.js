// The types of decoded messages, which the compiler reads from schema.js itself.
// They do not show that a field whose type is a message may be undefined.

/** @import { Messages } from "./schema.js" */
/** @typedef {{bool: boolean, string: string, bytes: Uint8Array, hex: Uint8Array, int64: bigint, uint64: bigint}} Scalars */

/**
 * @template Text
 * @template [Found=never]
 * @typedef {Text extends `${" " | "\n"}${infer Rest}` ? Fields<Rest, Found>
 *   : Text extends `${infer First},${infer Rest}` ? Fields<Rest, Found | First> : Found | Text} Fields
 */

/**
 * @template Type
 * @typedef {Type extends `[]${infer Item}` ? Value<Item>[]
 *   : Type extends keyof Messages ? Message<Type> : Type extends keyof Scalars ? Scalars[Type] : number} Value
 */

/**
 * @template {keyof Messages} Name
 * @typedef {{[Field in Fields<Messages[Name]> & string as Field extends `${number} ${infer Key} ${string}` ? Key : never]:
 *   Field extends `${number} ${string} ${infer Type}` ? Value<Type> : never}} Message
 */

/** @typedef {Message<"Event"> & {index: bigint}} Leaf an event, with its place in the log */

export {};
