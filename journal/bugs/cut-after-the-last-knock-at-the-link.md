# A cut just before a close had the gateway that was cut off name sound ones

**Found by.** CI, where `TestAGatewayThatIsFarFromTheKeepersAndBrieflyCutOffNamesOnlyItself` failed once. In a loop it failed 5 times in 60.

**Showed.** Three gateways were 20 ms apart, and the ledger took 220 ms to answer. One was cut off for 0.6 s, and the result named all three.

**Cause.** [The earlier fix](brief-cut-names-sound-gateways.md) needs a knock at the link to meet the cut, and nothing saw to it that one did.

- The link's last knock was answered 220 ms before the close, and those at the URLs left 60 ms before it. A cut that began in between met only the second kind.
- A knock at a URL takes two round trips, and one at the link takes one. A cut of 300 ms that began between their answers held the URL's for 334 ms, and the link's next for only 54.

The test means to cut a second before the close. But with such slow keepers its voter's receipt comes at any time from 2.2 s before the close to 0.2 s after, and the cut waits for that. So it met the first case now and then. The first guess, that the quarter which a hitch must have lost was too much, explains only the second.

**Fix.** When a knock at another gateway's URL is overdue, or is the first to fail, the link is knocked at there and then, unless a knock at it is under way.

**Not chosen.** A knock at the link beside each last knock at a URL. Every seal would wait for its answer, and the second case would stay.

**Test.** `TestACutAfterTheLastKnockAtTheLinkNamesOnlyTheGatewayThatWasCutOff`, with a cut that is silent and one that fails each dial at once. Each failed 5 times in 5 without the fix.

A sweep took lags of 0 to 150 ms, and cuts of 0.2 to 1.2 s that began up to 2 s before the close. A sound gateway was named in 6 polls of 242 before the fix, and in 1 of 432 after it. In that one, with a lag of 150 ms, no knock was late enough for a break.

**Cost.** At most one more connection to each keeper for each knock that is late or first fails. If that is just before a close, the seal can wait up to one more round trip to the nearest keeper.

**Not mended.** With lags of 140 to 190 ms, 6 polls of 144 still named a gateway that was never cut off. Each had a missed look-up, and no break of that gateway: opening the poll had taken seconds, and the keepers had not answered within [the time allowed](../../docs/ballot-path.md#its-evidence). The one poll above is most likely the same. With the test's lag of 100 ms they answered with 70 ms to spare, in each of 24 checks that were timed, and the test passed 1,050 times in a row. It has [a file of its own](far-keepers-name-a-sound-gateway.md).
