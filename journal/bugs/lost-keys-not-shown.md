# A poll whose members had lost their keys was shown as safe

**Showed.** Two members of a poll of 2 of 3 had lost their keys. `poll show` said "3 of 3 can still decrypt".

**Cause.** The client copies a gateway's word on a poll's progress field by field, and left out `lost`.

**Fix.** It copies that too. Like the rest of the progress it is one gateway's word, and only a warning follows from it.

**Cost.** None.

**Test.** `go test ./audit -run TestTheClientDropsTheMembersThatLostTheirKeys`
