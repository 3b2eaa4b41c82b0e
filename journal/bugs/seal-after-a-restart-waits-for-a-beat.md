# A seal that awaited a restarted gateway also awaited its next beat

**Found by.** A loop of the tests that noted how near each seal came to its test's limit. `TestARestartAtTheCloseLosesNoTicketAndLetsNoStrangerHoldThePoll` came nearest of those that vary, and was then looped alone.

**Showed.** Its seal came 4.262 to 4.505 s after the close in 304 runs. The limit is 4.5 s, so one failed.

**Cause.** When every gateway has failed, a seal waits until one has served for W. The rules see that only when something is logged, and an idle gateway's beats are a quarter of a second apart.

**Fix.** W and an eighth of a second after a run begins to serve, it sends a beat with news if a closed poll is unsealed. The same seal then came after 4.260 to 4.425 s.

**Test.** `TestASealThatAwaitsARestartedGatewayDoesNotAlsoAwaitItsNextBeat`. It failed 4 times in 4 without the fix. A first version, with no voter coming back, passed without the fix.

**Cost.** At most one more beat in each run.
