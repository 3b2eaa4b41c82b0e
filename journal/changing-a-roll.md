# Changing a standing roll whole, remaking it, and remembering it

Three bugs had one root: the store knew only the present, and the ledger only numbers. Options that were not chosen were reasoned about, and not built.

## [A change of many writes](bugs/refused-update-was-half-made.md)

| Option | Verdict |
|---|---|
| One write of any size | no: it needs a new rule, and an entry without a bound |
| Undo the writes that were made | impossible: a generation never falls |
| Check the price, and after the first write only go forward | chosen |

The amendment was stored again at each write, which made the time quadratic. A table of its members would have changed the store's format. Storing only the last signed write was enough: all before it were made.

## [A lost register](bugs/lost-register-was-never-remade.md)

| Option | Verdict |
|---|---|
| Have the organiser name leavers and former addresses | no: that is just what was lost |
| Keep each change, encrypted, on the ledger | no: it puts the list in a public log for good, and helps no roll that exists |
| Leave leavers out of the digest, and search for the places | no: the search grows with the subsets of the changed numbers |
| End the link of every number in doubt | chosen |

Every change to a member raises their generation, so the ledger shows which numbers a copy is still right about. The others all get a new generation, and the rest of the list is dealt onto them. Nobody then has two live links. But somebody may have a new number, so no poll may be open.

The list is the organiser's word, as in any update. An exact match of the digest is still tried first, since it ends no link.

## [Who a poll's voters were](bugs/turnout-after-a-leaver.md)

| Option | Verdict |
|---|---|
| Copy the members at each launch | no: millions of rows for each motion |
| Note each change in every earlier poll | no: changes times polls |
| Note what a member was, between which revisions | chosen. A poll's record has its first and last revision |

The public count needs the ledger to know of leavers.

| Option | Verdict |
|---|---|
| A count in the request | no: version 3.0's module encodes the request again to hash it, and could not vote |
| A count in the change | no: version 3.0's verifiers do the same with that, and would call it unsigned |
| Readers work it out from the roll's changes | no: every page that shows turnout would fetch the whole history |
| A mark in the generation, which the ledger counts | chosen. No signed form changes, and the libraries' last generation has the mark already |

## One person, two addresses

Refusing every newcomer after any removal would have stopped most meetings. A revoked link casts no first ballot, so once the log has the removal it is settled whether that member voted. Only if they did is the organiser asked.
