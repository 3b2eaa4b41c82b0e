# A message that was put off by a fast clock waits for as long as that was off

**Showed.** In [the outside check](../outside-check-3.md). A console ran for a moment with its clock 200 s fast, and the mail server hung up at one message.
It was started again with the right time, and a minute later that message was still waiting.

**Cause.** The second try is due at once, which `sender.handle` writes down as the clock's present time. `nextMessage` takes a time for a wrong clock's only if it is over 40 minutes off.

**Fix.** Open, and not tried: it was found in the session's last minutes. `nextMessage` could judge a time by the longest wait that the message's own number of tries allows.

**Cost.** None so far. The message is late, and is lost only if the poll closes meanwhile.

**Test.** `go test ./internal/cli/organiser -run TestBugAMessageWaitsForAsLongAsTheClockWasFast`, expected to fail.
