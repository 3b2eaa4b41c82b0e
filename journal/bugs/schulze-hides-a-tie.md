# Schulze's method gave a seat that hung on a tie

**Showed.** With two seats, and twice each of Ada, Bo, Cy and Cy, Ada, Bo, it elected Ada and Cy. Bo and Cy were level, with no path between them.

**Found by** an independent test of results, counts and audits, and one of plain use.

**Cause.** The method gives a partial order. Seats went by how many are above each option, as if it gave levels.

**Fix.** `count.SchulzeSeats` seats those who win in every order that fits, and ties those who win in some. A lot chooses one such order. The seal's `count_edition` says which rule a poll has.

**Cost.** A poll that was requested before edition 4 keeps the old rule, so that no finished poll changes its winners.

**Test.** `TestSchulzesSeatsAgainstEverySet` in internal/count, and `TestSchulzesSeatsGoByThePollsEdition` in web/moduletest, which holds the module and the second verifier to Go.
