# A liar beside a slow gateway steered a standing link's vote

**Found by.** A reading of [the mend of slow witnesses](slow-witness-given-up.md).

**Showed.** On real nodes in simulated time. Two polls of a roll were open, one gateway listed only the first, and the other took 3 s over each call. A vote that named no poll was counted in the first, where it should have been refused with a choice.
The liar could also say that no poll was open, or call its list old and date it before the poll that it hid.

**Cause.** A voter who lacks a ticket gives a slow gateway only a second, and the lone list was then taken as sure. The check of an old list went by that list's own date.

**Fix.** A choice from a lone list is now a guess, as one from an old list was. The voter gets a ticket as soon as before, and the ballot is withheld while the other gateway has 5 s to give its list, and 15 s in all to prove any other poll.
That is cut to half of the poll's grace, so that the wait loses no vote at a close. A guess is dated no earlier than the voter's own clock.

To wait before the ticket would have lost those who vote in the last 5 s beside a gateway that hangs. To give list and proofs 5 s together was too little for the gateway above.

JavaScript needs no change. The module's callers name the poll, and the page shows a poll's proved questions before it takes answers.

**Cost.** With one of two gateways hung, such a vote's receipt comes 5 s later, and a seal waits for it. A gateway that needs over 5 s for one call still counts as down.

**Tests.** `TestALiarBesideASlowGatewaySteersNoVote`, `TestTheWaitForAWitnessCostsAStandingLinkNoVote`
