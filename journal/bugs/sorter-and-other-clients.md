# The sorter lost lawful requests, and could be made to keep memory

**Found by** [a review](review-of-stubs-that-wait-aside.md), with Node's client and hand-made frames at a real gateway. No release had these faults: version 4.0 passed each case.

[Package `siding`](../stubs-wait-aside.md) reorders requests, and had been tried only with Go's client, far below the limit on streams.

| How it showed | Cause | Fix |
|---|---|---|
| A stub that its client followed with GOAWAY was never served, 10 times of 10. Node's `session.close()` does that | The GOAWAY passed it, and the server then ignores new streams | A client's GOAWAY is dropped. The client closes the connection itself |
| With 2,000 streams open, an upload was reset with PROTOCOL_ERROR, 100 times of 100. In a test, so was a stub that had been hung up on, which may hold its voter's only date | A stub passed the reset that had made room for it, or was served after its place was taken. The server counted more streams than the client | The server allows 4,001, and the sorter tells the client 2,000 |
| One connection added 680 MB to a gateway in 25 s | After a GOAWAY the server ignores streams, so the sorter never saw them close | Besides the first fix, a connection ends at 8,192 streams |
| A stub with no body had no deadline. By reading, a few hundred idle connections could so hold all of the memory for reading ahead | The server had yet to see it | It goes to the server after 2 s |
| A stream that depended on itself had another stream reset | PRIORITY kept the client's number | It is dropped |

**Why 4,001 is enough.** The server has the other requests as they stood at some moment, which is at most 2,000. It has at most 2,000 stubs that the client still holds, and for an instant one that was hung up on.
The other way was to hold a request back while the server is full. It would then wait where no lag is measured.

**Cost.** A timer for each stub. A client that ignores the limit can have twice as many streams on a connection, which are charged as before.

**Tests.** Those in `siding/byhand_test.go`. Each failed before the fix.
