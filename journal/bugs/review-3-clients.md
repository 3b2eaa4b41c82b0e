# Third review: the clients, the audits and the pages

By somebody who had written none of it. Each figure is one run on three crowded cores.

**Read:** `client`, `net/client`, the voter's policy in both languages, `audit`, the module, the voting and result pages, and the second verifier's sources, decoders and most of its checks. Not their cryptography.

**Found and mended.**

- Voters: [a liar that never gives a verdict](liar-never-gives-a-verdict.md), [an unsaved ballot lost to "Try again"](try-again-lost-an-unsaved-ballot.md), [a ticket with spaces](ticket-with-spaces.md).
- Audits: [45 archives on which the verifiers differed](verifiers-differed-on-spelling.md), [an old checkpoint](old-checkpoint-cut-the-logs-audit.md), [false slices](lone-gateway-framed-a-member.md), [one broken download](one-broken-download-let-a-liar-win.md).
- What is shown: [the result page](result-page-believed-a-clock-and-a-liar.md), and [the module's quote](charge-that-is-no-amount.md). Also the known [trickler](trickler-delays-go.md), and tests for [two](quote-raced-with-a-slow-gateway.md) [races](agreed-roll-raced.md).

**The second review's five fixes.** Two gave way and were mended again: [the workbook](console-sends-a-whole-workbook.md) and [the requests](second-verifier-passes-a-request.md).
The order of reads in a replacement, the module's wait and the hint of `found join` were only read, and nothing was found.

**What held,** on real processes, with one liar and one honest gateway behind one link.

- At 2 Mbit/s a full audit of three ballots passed in 22 s past a liar that refuses, 40 s past one that trickles or stalls, and 62 s past one that floods.
- A result took 38 s at 400 kbit/s past a trickler, and 198 s at 64 kbit/s past a false refusal. The second verifier's quick audit took 250 s past a trickler.
- An archive of version 2.0 passes both verifiers. The shell, JavaScript and Go of docs/api.md, and examples/members, work as written.

**Left as it was,** and since [taken up](review-3-break-clients.md) but for the last. With two gateways a liar can quote a high charge. That is marked as its word and never paid, but the console will not launch if the account cannot cover it.
A refusal that the log cannot prove, such as `OverWeight`, waits for as long as the only other gateway says "in line". The module's `result` takes gateways' notes from one gateway, and then says that the count is not known.

**Not tried:** a lying replica (the outside check does that), mail, real packet loss, and browsers other than Chromium.
