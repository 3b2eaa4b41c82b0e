# An operator on a slow link never got its watch begun

**Showed.** A member of 20 open polls of 6 of 11 was restarted behind a link of 160 kbit/s. It downloaded without a pause for 140 s, knew of no poll, and never became ready.

**Found by** looking for the mistake of [the slow dealing](slow-dealing-sent-for-ever.md) elsewhere.

**Cause.** A watch begins with the open polls, in responses of up to 256 KiB. These 120 KB took 6 s. A replica was silent if no whole response came in 3.5 s, so the operator
left it for another, and began again. A probe is no help, since it waits behind the same bytes.

**Fix.** Until a stream is synced, a server is not left while bytes keep coming at the pace at which they have come so far. That holds for operators, and for clients of gateways.
The same member was then ready in 7 s, and its link quiet after a minute.

**Left.** With 100 open polls it knew them all after 65 to 75 s. But the checks of its pieces at a start then filled the link. In one run it moved to another replica twice, and three minutes on it was still often "not ready".
That ends by itself. In a later run, two members at 160 kbit/s were ready for good after about four minutes, and two at the half megabit that the manual asks for after 20 and 60 s. None downloaded over 4.7 MB.

**Cost.** A server that trickles can hold a watch that is beginning for two minutes. It could already hold one for good with keepalives, but an operator then went on with its heartbeats.
One that stops within a slow beginning is left after up to 7 s.

**Test.** `go test ./internal/net/ledgerclient -run TestAWatchStaysWhileItsBeginningComesSlowly`
