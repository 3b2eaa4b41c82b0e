# Holders of proxies were cut off with no warning

**Found by.** [A trial](../trial-of-paper-and-proxies.md), and an independent test of version 4.0.

**Showed.** In four ways:

- `poll extend` moved a close beyond the proxies' end. So did both libraries, and the console for an election.
- The console let the first proxy, or a new end, come before the close of a motion that was open.
- Ending the proxies just after a close refused a ballot that had come in time, as `Revoked`. Removing a member or replacing a link did the same.
- A proxy was given `--until 7d`, and its reply was lost. The next, with no `--until`, finished it, and moved both to 24 hours.

**Cause.** The first check was in one front end, and the second and third nowhere. The command chose the default end before it had finished the earlier change.

**Fix.** Signing an extension checks the proxies' end, for every caller in Go, and JavaScript is held to that rule. The console refuses an end before an open motion's close, and its default lasts that long. A change that ends links waits for the seal of any poll of the roll that has closed. The default end is chosen as the change is planned.

**Cost.** An extension on a standing roll reads the roll. A stolen link lasts until the seal, which takes a moment unless a gateway is down; if the call's time runs out first, it is refused and changes nothing.

**Later.** A review found that a new end, even one that came with somebody else's proxy, could still cut off those who were to last until a close. Every front end now refuses to move the end back past an open poll's close, while any proxy is held.

**Not changed.** Commands and libraries do not know which polls are a meeting's, and a meeting may fall within a longer poll. So a first end can still come before a poll's close. With commands alone, givers have no link from the end until `--end` is run: nothing runs at that time, and [a link that was issued beforehand would vote during the meeting](../proxies.md#the-end).

**Test.** `TestNoCloseIsPutOffBeyondTheProxiesEnd`, `TestProxiesKeepTheirEndAndNoCloseIsPutOffBeyondIt`, `TestProxiesDoNotEndBeforeAMotionThatIsOpen`, `TestNoLinkIsEndedBetweenACloseAndItsSeal`, `TestProxiesAreNotEndedBetweenACloseAndItsSeal`, `TestProxiesAreCutOffAsInGo`
