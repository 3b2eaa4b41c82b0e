# One message held up all the mail

**Showed.** A mail server that ended the session at one message got that message for ever, and none of those behind it.

**Cause.** A broken session counted as an outage, which left the message first in line.

**Fix.** A message during which the session ends goes to the back, and from the second time on waits five minutes longer each time, up to 35. It is
never given up for that, since the server may be at fault.

**Cost.** A server that takes connections but ends every session for a long while can delay messages by up to 35 minutes after it is well.

**Test.** These fail on version 2.0:

    go test ./internal/organiser -run 'TestOneMessageHoldsUpAllTheMail'
