# An update of a roll gave a second vote

- **Found by** an independent test of rolls.
- **How it showed.** Three people for and three against carried a motion by 4 to 3. One had voted, and `roll update` gave her another link, unasked. Its file had her name twice, or her present and former addresses, or a successor at her address and her at a new one.
- **Cause.** Newcomers were compared only with members whom the file lacks, and for a whole roll with nobody.
- **Fix.** A whole roll's newcomers are compared with the members whom it lists. One whose address passes to a successor loses their link, and so is compared only while a poll is open.
- **Cost.** A true namesake who joins by `roll update` takes `--different-people`, as the manual says.
- **Test.** `TestAnUpdateAsksAboutOneWhoHasHadALink`. `TestAnAddressPassesToASuccessorUnaskedBetweenPolls` guards what must still pass.

## In two commands

If one command gave the address to the successor and a later one added the voter, nothing had her name any more. Removing her, and adding the successor at her address, did the same.

| Option | Verdict |
|---|---|
| Look in the roll's history | failed: its rows name nobody |
| Ask whenever a number that has voted has had a new link | no: that is every lost link at a meeting |
| Store former names, and compare newcomers with them | no: she may come back with no name |
| Store who had each place until when, and treat her as a leaver | chosen. Her name is only for the question |

A copy that catches up assumes a predecessor wherever the ledger shows more changes than it has seen. An update that remakes the roll compared no newcomers. It now compares them with the members and with each other, since any may be a member whom the copy has missed.

- **Cost.** One more table, which keeps former names until the roll is deleted. Correcting the name of one who has voted brings the question too, until that poll closes.
- **Test.** `TestOneWhoseAddressHasPassedOnIsAskedAbout`, `TestAPredecessorWhoHasVotedCountsAsALeaver`, `TestACopyThatHasCaughtUpAsksAboutAPredecessorWhomItNeverKnew` and `TestARemakeAsksAboutOneWhoIsListedTwice`.
