# A leaver waited for seats that nobody could fill

**Showed.** Two members of an ended poll of 6 of 7 were killed for good, and a third asked to leave. Eleven operators stayed. The poll got five keepers and never a sixth,
so the leaver would have stayed, with its stake locked, for the 30 days of the retention (P37).

**Found by** the tester t-ballots (its sixth find).

**Cause.** The leaver demanded t keepers, but can give an outsider only its own seat. That of a member who is gone stays empty.

**Fix.** A poll also counts as handed over when Q replicas show that the leaver's seat has an heir who stays and has every piece, and that every other holder who stays has too.
The heir has all that the leaver had, so no batch has fewer pieces than before. A leaver with no heir waits as it did.

The tester b-operator then found three leavers that still waited: for a member that came back once they could entrust nobody, the same after rejoining, and as an heir that had been replaced.
So only keepers are waited for now, and a leaver with no seat needs no heir. The three then left within 13 s.

**Cost.** Such a poll is left with fewer than t keepers. A member that was only away, and comes back, has the pieces that it signed for and is not asked for the rest.

**Test.** `go test ./internal/node/operator -run 'ASeatThatNobodyCanFill|WaitsOnlyForWhatCanStillHappen'`
