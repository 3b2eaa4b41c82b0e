# A poll's own gateways behind shared proxies were both named

**Found by.** An independent test of the mends of notices and knocks, on real processes at e6c661f3.

**Showed.** All nine voters were counted, and the result named both of the poll's own gateways, in two runs of two. On 85b605f7 it was clean.

**Cause.** Since 916d2a96, `servesAt` takes [another gateway's answer to a knock](wrong-gateway-answers-the-knock.md) only if that one is in the settings.

**Fix.** At its own URL, a gateway that is not in the settings also takes the answer of one that every unsealed poll with that URL names. If one such poll does not name it, that poll's voters would be refused there. The knock then fails, and all of those polls warn.

**Test.** `TestAPollsOwnGatewaysMayAnswerForEachOther`.

**Cost.** None.
