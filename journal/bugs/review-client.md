# Review: the clients' reads and writes, the audit and the second verifier

**Attacked,** with real nodes behind lying proxies, and simulated links: each call with one of two gateways down, cut off or lying; old settings; a busy account; a liar's quick
refusal against a slow download; and each failure of a poll at each stage, forged and given to both verifiers.

**Found and mended:** [no poll with one gateway down](one-gateway-down-stopped-every-poll.md), [old settings](old-settings-dropped-the-witness.md),
[an operator told that it had left](operator-told-it-had-left.md), [a quick "no"](quick-no-beat-a-slow-download.md),
[verifiers that differed](verifiers-differed-on-failed-polls.md) and [a trickle](quick-check-held-by-a-trickle.md).

**Open then, and since mended.** A liar that is the only gateway in reach can show settings that are out of date: `TestALoneGatewayQuotesByOldPrices`. Wanting two gateways had hidden that, at the
price of every poll while one was down. A cure needs the ledger: it could take no more than the least fee when a request says so.

**By reading only.** An answer is at most 8 MiB, so one liar takes about 320 MiB of an audit. Where the honest gateway has only a refusal to give, a liar that sends 1 KB a second
holds a call for 20 minutes, or to its deadline. A slow clock and a gateway that agrees give a write that has expired; a fast one, a write that is "not known yet".
Go holds a request's texts to the ledger's limits, and the second verifier does not. A gateway whose address the keepers have changed is no witness at its old one.

**Changed tests.**
- `TestRealPolls` wants `ok` with a liar and one honest gateway: stricter. Its polls closed after 30 s whatever the machine. It now starts again with 60 s, and then 120 s,
  but only if [its ballots are made too late](review-second-reader.md). No check has changed.
- `TestAudit/receipt` and `TestGroupsAreWorkedOutAgain`: the same cases and the same wants. As strict.
- The audit's given tests have longer windows, which no check rests on. All eight small ones were run as they now are on 0762436, and failed for their own reasons.
- `TestTheModulePaysOnNobodysWord` no longer wants every lone quote refused, only a false one. That is the change of design above.
- Of the endings that are new in `TestAudit`, the two verifiers must give the same verdict, and may name a forgery differently.

**Not tried:** the pages and the second verifier over a slow link; an audit at 2 Mbit/s again; version 2.0's gateways; a test of the module's `lacksMilestone`, which agrees with the other two by reading.
