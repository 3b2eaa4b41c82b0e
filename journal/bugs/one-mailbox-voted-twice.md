# One person in a first roll, under two spellings of a mailbox, got two votes

**Showed.** A roll had one name twice: with and without Gmail's dots, at googlemail.com, with a `+tag`, or with its domain in Unicode and in Punycode. `poll create` gave no warning, both links voted, and both ballots were counted. `roll add` refused the same row.

**Cause.** Rows of one file were compared only by `Key`, which folds capitals. The wider comparison ran only for newcomers.

**Options.**

- Fold more into `Key`. Stored registers hold keys, and a roll's digest is made of them, so old rolls would no longer match their files.
- Run the newcomers' comparison on the first roll. It asks about any two of one name, and every large roll has those.
- Ask only when the mailbox is shared. This was chosen.

**Fix.** Two rows raise a doubt if they are one inbox with one tag, whatever their names, as exact repeats do. With different tags they raise it if their names are alike, or if one has no tag and either has no name. So a household that shares an inbox by tags is not asked. `--different-people` settles it. A roll that is read in parts still takes eight bytes a voter, and is read again only if two share an inbox.

`roll.Mailbox` is the stricter relation, for sign-in. It drops a tag only at Gmail, since elsewhere `ann+work` may be another account.

**Tests.** `TestOnePersonUnderTwoSpellingsOfAMailboxIsADoubt` in internal/organiser/roll, and `doubts.txtar`.

**Later.** `ann@me.com` beside `ann@icloud.com` still got two votes, as did the other domains of Proton and Yandex. Those seven domains now raise the doubt, and sign-in is no wider. The list is mostly from memory, and a wrong entry costs one question. An employer's own two domains cannot be known. To ask about any like name and account at two domains would ask of every large roll.
