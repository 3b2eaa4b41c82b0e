# `roll update` kept a former member's name

- **Found by** independent tests of the connectors and of plain use.
- **How it showed.** With sign-in by a claim, the name is the account. A former delegate got the link and voted, and the successor was refused.
- **Cause.** `editor.join` compared only weight and group.
- **Fix.** A whole roll's new name is stored, with a new link under the same number. Nothing else was tried. The roll's digest leaves out the name of a member who has an address, so by reading, an older copy of the register still has the old name and passes for current.
- **Cost.** A corrected spelling ends a link too.
- **Test.** `TestAnUpdateTakesANewNameAndEndsTheOldLink`.
