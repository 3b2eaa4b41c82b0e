# Sign-in gave a second number to an account that had voted

**Found by.** An independent test of the clients and connectors, on real processes.

**Showed.** Ann signed in and voted. Her link was ended, and her account took another listed address. She signed in again, and voted again: one for and one against carried by 2 to 1.

**Cause.** The site went by the votes that the store had read, and no command had read hers. By reading, it also forgot her account once another had signed in for her old number.

**Fix.** Before an account moves to another number, the site asks the network whether its last has a receipt in any open poll of the roll. An account's row outlasts its successor's. To read the turnout at each change of the roll was rejected: ending a stolen link would wait for that, and a kill between the two would leave the gap.

**Cost.** Such an account needs a gateway, and is told to try again while none answers. No other sign-in does.

**Test.** `TestAnAccountWhoseVoteNobodyHasReadGetsNoOtherNumber`
