# On a slow link a result never arrived

**Showed.** A result of 1,544 KB takes 30 s at 400 kbit/s. After two minutes and 6 MB there was none.

**Cause.** Each attempt was cut at 30 s, and every five seconds or so another gateway was asked for the same bytes over the same
link.

**Fix.** An attempt ends when it brings less than 1 KB a second for 30 s. While one is bringing bytes, another gateway is asked
only on trial, once in 15 s, and is hung up on unless it is twice as fast. An attempt gives way only to older ones, so a gateway
cannot keep the link by starting afresh.
Since the oldest may be sending junk, one other's second try runs to its end. `results` and the console wait while bytes come.

**Cost.** In simulated time that result takes under 40 s with four gateways, and under 45 s with sixteen. Over real HTTP/1.1 this
[did not work at first](download-seemed-to-stand-still.md).

**Test.** `go test ./internal/net/client -run 'TestASlowLinkCostsOnlyTime|TestAStallTimeout'`, and with `HEAVY=1`
`TestAResultNeverArrivesOverASlowLink`.
