# An update of a roll gave a second vote (open in two steps)

- **Found by** an independent test of rolls.
- **How it showed.** Three people for and three against carried a motion by 4 to 3. One had voted, and `roll update` gave her another link, unasked. Its file had her name twice, or her present and former addresses, or a successor at her address and her at a new one.
- **Cause.** Newcomers were compared only with members whom the file lacks, and for a whole roll with nobody.
- **Fix.** A whole roll's newcomers are compared with the members whom it lists. One whose address passes to a successor loses their link, and so is compared only while a poll is open.
- **Cost.** A true namesake who joins by `roll update` takes `--different-people`, as the manual says.
- **Test.** `TestAnUpdateAsksAboutOneWhoHasHadALink`. `TestAnAddressPassesToASuccessorUnaskedBetweenPolls` guards what must still pass.
- **Still open.** If one command gives the address to the successor and a later one adds the voter, nothing has her name any more. The first try looked for it in the roll's history, whose rows name nobody. A mend must store former names while a poll is open, and there was no time to test a change of what registers hold. `TestBugOneWhoseAddressHasPassedOnIsAddedUnasked` shows it. By reading, an update that remakes the roll from a stale register compares no newcomers either, though it waits until no poll is open.
