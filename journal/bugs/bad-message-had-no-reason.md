# A bad message in a GET or a stream was not refused as `Malformed`

**Found by.** The developer who mended [the same for a POST](suspects-in-the-organisers-tools.md).

**Showed.** A GET got an error with no `Refusal`. A stream got `Unavailable`, which tells a client to try again.

**Cause.** Connect decodes a GET before any interceptor, and an error with no name is taken for `Unavailable`.

**Fix.** A GET's message is decoded where bodies are. A stream's failure to decode is named. Both hold for binary messages too.

**Test.** `TestABadMessageInAGETIsRefusedByName`, `TestABadMessageInAStreamIsRefusedByName`.

**Cost.** None.

**What is left.** An independent test of the fix found GETs that still get 400 with no `Refusal`. By reading, a missing or empty message is left to Connect, and a refusal that quotes bytes which are not UTF-8 cannot be encoded. No fix was tried, and `TestBugAGETWithNoTextForAMessageGetsNoRefusal` is expected to fail.
