# One "Their vote may show" covered every later voter and motion

- **Found by** an independent test of the connectors, by reading.
- **How it showed.** After one tick, rare weights were added with no question, even if that addition had failed.
- **Cause.** The tick set the poll's own setting.
- **Fix.** It goes with its one change. A roll on which version 3.0 set it keeps it, since that looks just like a choice at the launch.
- **Cost.** Each later motion of such a roll needs its own consent.
- **Test.** `TestConsentToOneRareWeightIsForThatVoterAlone`.
