# One person got two links that both counted

- **Found by** independent tests of the connectors, of the pages and of suspected bugs.
- **How it showed.** Four people cast five ballots: after `roll add` of a member's new address; after a removal and an addition during a poll; and after `poll issue` of one who had been listed by name alone. Sign-in gave one account both links. The console also said that it had added a member at another's address, and added nobody.
- **Cause.** A poll's own roll compared only addresses. A standing roll compared names in some cases, and forgot leavers. Sign-in overwrote an account's earlier number.
- **Fix.** Both kinds of roll ask about any newcomer with the name or a former address of a member whom the list lacks. Names are compared without case, accents, punctuation or order. While a poll is open in which a leaver has voted, any newcomer is asked about, and that account gets no other number. A member is also known by a name that an address spells, by a name with initials added, and by an address with a tag. One word before the `@` is not compared, since strangers share `info` and `john`. Under an unlike name and address her row is just what a stranger's would be, so no program can tell.
- **Cost.** True namesakes take `--different-people`. An addition reads who has voted, if the roll has changed during an open poll.
- **Test.** `TestOnePersonIsOneVoterInAnyOrder`, `TestANamesakeIsAskedAbout`, `TestAMemberIsKnownUnderANewAddress` and `TestAnAccountGetsNoSecondNumberWhileItsVoteCounts`.
- **An unlike name and address** is no bug, since the roll defines who is a person. SECURITY.md says so.
