# The JavaScript, and the gateway, still cut a download after a fixed time

**Showed.** At 128 kbit/s the second verifier called an honest poll unavailable. With eight gateways the module fetched a poll eight times side by side:
12 s in place of 2 at 64 kbit/s, and 38 s at 32. In simulated time a larger one never came, and a liar's quick "not found" beat an honest answer that took over 5 s.

**Cause.** Only Go had been mended. A call had 45 s in the module and 60 s in the verifier, and the explorer's whole check 120 s. The module asked
one more gateway each second, whether or not bytes were coming. A gateway gave a whole reply one minute.

**Fix.** A call ends only when it brings under 1 KB a second. While bytes come, the module asks the next gateway after 6 s, and then ever more seldom, and a
lone refusal waits. The verifier asks the next after 60 s without hanging up. The explorer's check ends when a call fails, and not for taking long.
A gateway gives each 64 KiB of a reply its own minute.

**Cost.** A gateway that trickles delays a read of the module by 6 s, where it was 1 s. Where the honest gateway has only a refusal to give, a liar that sends 1 KB a second holds a read of the module [for two minutes](trickler-holds-a-refusal.md).
A slow reader can hold a reply's memory for longer, unless it is evicted for another's.

**Test.** `go test ./web/moduletest -run TestASlowLinkCostsOnlyTime`, of which seven cases fail without the fix, and `go test ./internal/net/limit -run TestAReplyEnds`.
In a browser: `HEAVY=1 go test ./web/browsertest -run TestTheExplorerChecksAResultOverASlowLink`.
