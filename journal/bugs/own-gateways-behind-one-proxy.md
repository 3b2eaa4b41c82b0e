# A poll's own gateways behind shared proxies are both named

**Found by.** An independent test of the mends of notices and knocks, on real processes at e6c661f3.

**Showed.** All nine voters were counted, and the result named both of the poll's own gateways, in two runs of two. On 85b605f7 it was clean.

**Cause,** by reading. Since 916d2a96, `servesAt` takes [another gateway's answer to a knock](wrong-gateway-answers-the-knock.md) only if that one is in the settings.

**Open.** No fix was tried.

**Test.** None yet.
