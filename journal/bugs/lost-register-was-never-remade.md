# A lost register could not be remade

- **Found by** an independent test of the connectors.
- **How it showed.** If somebody had joined and left, or an address had been corrected, the documented steps ended in "out of date". The roll could make no poll, and end no link.
- **Cause.** One edit had to reach the ledger's digest, which covers leavers and places. A list of the present members has neither.
- **Fix.** If the list does not reach the digest, `roll update --many` ends the link of each number that has changed since the copy, and gives those of the list new ones. [The design](../changing-a-roll.md) has the options.
- **Cost.** Those members need their new links, and no poll may be open. `--many` now lets an old copy take a roll over from the latest.
- **Test.** `TestALostRegisterIsRemadeAfterAnyHistory`.
