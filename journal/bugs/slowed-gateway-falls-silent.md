# A gateway whose link to the ledger had slowed fell silent, and its holds lapsed

**Showed.** By reading, and then with a stand-in replica whose round trips had gone up to 4 s. The replica heard the gateway in bursts, with silences of well over the 1.5 s that end a hold.
On real processes, with round trips that rose to 2.6 or 4 s at the close, the poll was sealed over that live gateway's line, and its voter was lost. At 0.8 and 1.8 s it was not.

**Cause.** A gateway that had no answer for 0.75 s gave its connection up for dead, and spoke only on new ones. Those take three round trips, and are given 5 s.
The old one, which would have carried every word, was used again only for a moment after each late answer.

**Fix.** It goes on speaking on the connection that answered last, beside the new ones. So a replica hears a gap only once, as the delay begins.

**Cost.** While a replica does not answer, each gateway makes four small calls a second to it, where it made two.

**Test.** `go test ./internal/node/gateway -run TestAGatewayWhoseLinkHasSlowedIsStillHeard`, which fails without the fix. The four runs on real processes, made once each, then counted the voter and had no warning. The simulation has no connections, and always did as the gateway does now.
