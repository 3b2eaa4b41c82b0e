# A message that was put off by a fast clock waited for as long as that was off

**Showed.** In [the outside check](../outside-check-3.md). A console ran for a moment with its clock 200 s fast, and the mail server hung up at one message.
It was started again with the right time, and a minute later that message was still waiting.

**Cause.** The second try is due at once, which `sender.handle` wrote down as the clock's present time. `nextMessage` took a time for a wrong clock's only if it was over 40 minutes off.

**Fix.** That try is written down with no clock. Any later one is due if it is further off than the message's own number of tries allows, so a fast clock adds at most five minutes to a wait.

**Cost.** A clock that is set back can bring a try forward.

**Test.** `go test ./internal/organiser -run TestAMessageWaitsForAsLongAsTheClockWasFast`. Its steps are as they were when it was expected to fail.
