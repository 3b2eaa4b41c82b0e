# A register or console that had missed a replacement gave that member a second pass

**Showed.** A pass was replaced for a corrected address, and voted. The register was lost and made again, or the console restored on another computer.
It then added the corrected address as a new voter, and both ballots were counted. It also showed the member as not having voted, mailed the revoked link to the wrong address, and refused `--recall`.

**Found by** the tester u-clients (find 6).

**Cause.** Both judged whether they were up to date by the size of the roll. A replacement leaves that as it is.

**Fix.** Both must also account for each number that the log has revoked. Two gateways give the count, and the log proves the numbers. Until then they add nobody and change no address.
The organiser says where each new pass went, with `--recall --replace` or in **Add a voter**; "nowhere new" is an answer, so another program's revocation shuts nothing for good.
No link is mailed or exported for a revoked number, and its holder's vote is shown as not known.

**Cost.** One question for each missed revocation. A console of version 2.0 kept no list, so it was asked too about each further replacement of one voter's link (the tester v-clients). Now a console that has every live link asks nothing, [until it has added a voter](second-pass-that-no-register-sees.md#needless-questions).
A desk reads the fates of the numbers that have not voted once after each revocation. The register and the console's record have new optional fields.
The outside check's organiser now answers the question.

**Left.** The answers are the organiser's word. Three ways to a second pass [are open](second-pass-that-no-register-sees.md).

At first a desk never forgot a revocation that a reset had lost (the tester v-clients). It now reads them anew if two gateways count fewer. Neither it nor a register noticed if as many others had been made before it looked. So both now ask whether the revocations that they know of still stand, before each addition or replacement. That costs one more read in a poll that has any.

**Test.**

    go test ./internal/cli -run 'TestARegisterThatMissed|TestARegisterAsksAbout|TestARegisterSees'
    go test ./internal/organiser -run 'TestADeskThatMissed|TestADeskAsksNothing|TestADeskForgets|TestADeskSees|TestOneGatewayCannotHideAReplacement'
