# A gateway's evidence of service

Edition 4 calls a result clean only if each gateway shows that it served. This is about what a gateway can show. The figures are from `internal/lab/closes`, with round trips of 20 ms.

## The last moments

- **A knock after the close** would leave nothing unwatched, and delay every seal by a round trip.
- **Four knocks a second** alone leave up to 250 ms.
- **Chosen:** those, and one more that is timed for its answer to be due at the close. A fault that begins in that last round trip goes unseen.

## Slow or cut

A cut that heals fails no knock: TCP delivers it late. To count every slow answer would make a busy gateway warn, though it dates ballots as their bytes come. So the answer says how the knock was dated, and that delay is what counts. Under W it counts only at a close, or one lost packet among many gateways' knocks would warn.

## A gateway's own cut

Its knock at its own URL may never leave its site. A ledger that works sees it lapse, but only after W, and not if the ledger is out too. So when beats go unanswered it opens a plain connection to each replica's machine. One that is paused or dead still accepts or refuses.

We first let another gateway's answer do as well, so that a ledger whose machines had all gone would blame nobody. The sweep refuted that: gateways that were cut off together for 2.5 s lost voters with no warning. Excusing only silences over W failed too, once the ledger was killed at the same time. So only replicas count. The price is a false warning if no keeper's machine can be reached for W of the last minute.

That failed the whole-node simulation for a lone replica, whose every power cut named all gateways. One machine's silence says little, so there we go by the other gateways' knocks, or with none by silences under W alone. It would be better for the rules to count this doubt only in served time, and [they now do](bugs/gateways-cut-and-silent-keepers.md).

## Whose silence

The first sweep lost voters with tickets 30 s into any fault of every proxy, since their gateway had room all along. Room and silence now count only while the gateway can be reached, and not for as long again, up to V, since a voter's tries grow further apart. A URL that has never answered is left out of that, or behind some routers each vanished voter would hold a seal for G. But a run that starts near a close with such a URL does not say that it serves, for a minute: one that restarted inside a cut site had let the seal come at + 1.2 s.

## A poll's own gateway

To knock at the URL in a request would let anybody who pays for a poll aim a gateway's requests. To say nothing called a dead URL sound. So without `--url` it reports that it has no evidence, for that poll alone.

## A dropped gateway's tickets

To honour them for good would let a key that was dropped for lying bring in latecomers unseen. They are good only in the polls whose results name that gateway.
