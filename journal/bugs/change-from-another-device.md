# A change from another device was lost unwarned

**Open in part.** Found by a developer's reading, and then by the property test of closes, once it had such voters.

**Showed.** A voter with only their link and code came 3.5 s before a close, while the boxes were paused. They were told `TooLate`, and the seal came at + 10 ms, clean. One silent box of three did that to a voter who came at − 0.6 s.

**Cause.** A change carries its parent, which only the keepers have, so it had no stub and no ticket. The gateway was to warn instead. But it looked once a second, waited 3 s for its own question, dated the miss after the close, and cleared the poll meanwhile. And the client gave up at once on boxes that were down.

**Fix.** The command and Go send [a notice](../../docs/casting.md#with-no-ledger), which gets the ticket and has the voter awaited. For other clients, a gateway puts its own questions at once, keeps the poll uncleared until they are answered or overdue, and dates a miss from the look-up.

| Not chosen | Why |
|---|---|
| Gateways keep every voter's last stub | Memory for each voter at each gateway, to be filled again at each start. A bound would bring the bug back |
| Date a change by its voter's look-up | It needs no new client, but anybody can ask, and the vote could be chosen after the close |
| Withdraw a miss once the voter's row is logged | That beat would race the seal. The client's header says at once that no warning is needed, and can harm only its sender |

**Cost.** A change whose parent takes over 200 ms is proved twice. Both proofs are of one ciphertext, and nothing of the first is sent. A seal may wait for the gateway's questions, a quarter of a second and four round trips at most. One silent box can make the result warn, if any other client's look-up is slow in the last seconds.

**A regression, mended.** An independent test paused one replica of three at a close, and the result said that a sound gateway could not be reached. The property test had excused that. A held-up look-up of a ballot now counts as one voter given up, which is all that the gateway knows, and the excuse is gone. It may still warn of a change that was counted, or of a mere reader: `TestBugAReceiptThatIsReadInABriefStallLeavesAWarning` is expected to fail. That is the likely cause of one false warning in the outside check, at a handover 3 s before a close. Excusing look-ups that were answered in the end was not chosen, since a slow device would then be lost unwarned.

**Test.** `go test ./internal/lab/closes ./internal/cli ./client ./web/... -run 'AnotherDevice|Notice|LookUpThat|WithNoReceipt'`.

## The page and the module

They sent no notice at first. The module now has `makeChangeOfLast`. The page learns that a link has voted only from the ledger, so once a look-up has taken a second it offers to go on with a change without it.

On real processes, with three gateways, every replica was out from 18 s before a close until 10 s after it: paused in one run, and killed in another.

| A change that began in the outage | Both runs |
|---|---|
| `findReceipt`, `ballotOf` and `makeBallot`, as the page did | `TooLate` |
| `makeChangeOfLast` | Counted |
| The page, in Chromium | Counted |

| Not chosen | Why |
|---|---|
| The page goes on by itself | On any slow link, a mistyped code would show only after the answers were cast, and no change could be challenged |
| Send `Quorumglass-Notice`, as Go does | Gateways' preflight answers do not list it, so a browser's look-ups would fail at every gateway of 3.0 but the page's own |
| Keep the notice on the device, like a ballot | It is of no use without the answers, which must not outlast the tab |

**Cost.** Without that header, the result could warn of such a change though it was counted, [until the URL said the same](old-tab-recasts-an-earlier-change.md#later). Its review has no fingerprint and no challenge, since the ballot does not exist yet. The answers and the code stay in the tab's session until it does.

**Still open.** A program that looks the last ballot up itself has no answers yet to give notice of: `TestBugAChangeThatGivesNoNoticeNeedsTheLedger`. And by reading, the page gives none for a ballot that it has at hand, which [may have been replaced elsewhere](overtaken-change-lost-unwarned.md). Both are lost with a warning.
