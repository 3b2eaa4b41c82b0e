# `roll update` kept a former member's name

- **Found by** independent tests of the connectors and of plain use.
- **How it showed.** With sign-in by a claim, the name is the account. A former delegate got the link and voted, and the successor was refused.
- **Cause.** `editor.join` compared only weight and group.
- **Fix.** A whole roll's new name is stored, with a new link under the same number. At first the roll's digest left names out, and an independent test of the clients had an older copy give the new link to the former member. A change's digest now covers them. A member who had no name gets one with no new link.
- **Cost.** A corrected spelling ends a link too. Version 3.0 calls a roll that 3.1 has changed out of date.
- **Test.** `TestAnUpdateTakesANewNameAndEndsTheOldLink`, `TestACopyThatMissedANewNameIsOutOfDate` and `TestMembersWhoGainNamesKeepTheirLinks`.
