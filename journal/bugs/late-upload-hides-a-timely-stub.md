# A voter and the seal waited for each other

**Showed.** In one short `rush`, a gateway awaited one voter until the seal's last moment. That run's history was not examined, so this cause, found by reading, is likely and not certain.

**Cause.** It takes three things, all within some milliseconds of the close:

1. A stub reaches the gateway before the close, and is parsed after it. It is timely, but gets no ticket, since a beat may have passed it over.
2. Its upload comes after the close, and is entered first, as when both are in one batch of signatures. It is held as late.
3. The voter hears the stub's `room`, and then the upload's `late`, which takes the room back.

Only a new ticket makes a voter leave a late upload, and its signs of life put off the next stub. That same request kept the voter awaited. At the close + G the poll was cut short, without them.

**Fix.** When a ballot that the gateway lacks proves timely, the requests that are held as late for it end with `Unavailable`. The voter sends it again. Who is timely, and who is awaited, are as before.

**Test.** `go test ./internal/node/gateway/casting -run TestALateUploadIsNotHeldOnceItsStubProvesTimely`. It forces the first two steps. The third follows from the casting rule.
