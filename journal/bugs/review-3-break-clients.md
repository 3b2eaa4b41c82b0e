# Breaking the third fixes: the clients, the audits and the pages

By somebody who had written none of it. Each figure is one run on three crowded cores.

**Gave way, and mended:** [the wait for a second word](link-misjudged-for-a-liar.md), in both languages; [the look at the log after a refusal](log-was-asked-only-once.md); and [the bound on a workbook](workbook-of-name-spaces.md).
Two gaps that the review had left are closed too: [a liar's charge](liars-charge-blocked-a-launch.md), and [own gateways' addresses](second-verifier-passes-a-request.md). The wait after an `OverWeight` now ends with the poll.

**What held.**

- Slow links: a ballot at 64 kbit/s with eight gateways was counted in 23 s, a result came at 400 kbit/s, and the explorer checked one at 128 kbit/s in 137 s. A full audit of 200 ballots passed at 2 Mbit/s in 35 s, past a liar that refuses everything.
- The look at the log said "not counted" of no counted ballot, given a false `Revoked` and another voter's proof. The rules revoke no pass that has voted. Nobody asks who has not been refused.
- Strict JSON: five polls of this version and five of 2.0, with every kind of question, groups, three failures, and a title with a byte order mark, U+2028, escapes and an emoji, passed both verifiers.
- A lying replica of five, with a lying gateway of three: the outside check passed, with the module, the page and the command (`-seed 4412`, 18 polls, 162 ballots, 18 audits).
- With one liar of two gateways as well, `poll issue` exited with 4 and the console replaced no link: a roll takes two gateways' word. That run also met [the false release](false-release-leaves-no-mark.md).

**Changed tests.** All are as strict. They gained cases, and one lost its expected failure. The voter's vectors follow its new formula, which both languages pass.

**Not tried:** thousands of refused voters at once (the cost of their looks is only counted), real TLS or packet loss, mail, browsers other than Chromium, and hostile workbooks in the console itself.
