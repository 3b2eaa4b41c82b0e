# Settings that an open wide poll forbids are reported as unsettled

**Open.**

**Found by.** An independent test of the keepers' tools, which followed the changelog's step of turning `allow-wide-polls` off.

**Showed.** While a wide poll was open, `settings submit` waited a minute, said that it was not known whether this was done, and exited with 4. The true reason was deep in the message.

**Cause,** by reading. The rules refuse it as `TooEarly`, which is a reason to try again.

**Fix.** None was tried.

**Test.** `TestBugTurningWidePollsOffWhileOneIsOpenIsCalledUnsettled` is expected to fail.
