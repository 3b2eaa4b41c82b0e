# A member who was added from an unweighted motion got a hundredth of their weight

**Found by** a tester of version 4.0.

**Showed.** A roll's weights had two decimals. A latecomer of weight 4 was added from the Voters tab of a motion that counts each member once, and weighed 0.04 in every later poll. That tab and its files showed 1.25 as 125.

**Cause.** Members' weights were read and written with the poll's decimals, and such a poll has none.

**Fix.** On a standing roll they go by the roll's.

**Cost.** None. A weight that version 4.0 entered wrongly stays until it is changed.

**Test.** `TestMembersKeepTheirDecimalsInAPollThatCountsEachOnce` in `internal/organiser`.
