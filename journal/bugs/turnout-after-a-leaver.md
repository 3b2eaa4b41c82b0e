# Turnout was wrong once anybody had left a standing roll

- **Found by** independent tests of plain use and of the pages.
- **How it showed.** Two of six were removed and put back, and turnout was of 8. A finished motion lost a voter who left later, and listed a later newcomer as absent.
- **Cause.** The store had only the present members, and showed the room that a poll had given out as its voters.
- **Fix.** The store keeps what each member was before each change. A poll's voters are those who had a link while it was open. [The design](../changing-a-roll.md) has the options.
- **Cost.** One small row for each change of a member. Changes from before version 3.1 have none, so those polls keep their figures.
- **Test.** `TestOnePersonIsOneVoterInAnyOrder`.
