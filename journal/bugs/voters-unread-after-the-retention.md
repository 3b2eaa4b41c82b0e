# Who voted was not read after the retention, though the log had it

**Found by.** An independent test of the clients over weeks of use.

**Showed.** Four had voted, and `poll voters --only voted` listed one. The first mend only refused such a list.

**Cause.** Nothing was asked for after the retention. But rows go only with `drop-history`, and only once the horizon has passed them.

**Fix.** They are read whenever some are lacking. After the retention, `Gone` is no error, and the list is then refused as before.

**Cost.** A running console goes on asking for the rows of a poll that it can never complete, as it did for its record.

**Test.** `TestWhoVotedIsReadAfterTheRetentionWhileTheLogHasIt`
