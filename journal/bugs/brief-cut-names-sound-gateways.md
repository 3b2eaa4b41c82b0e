# A gateway that was cut off for a moment named sound ones

**Found by.** Reading [an earlier fix](gateways-cut-and-silent-keepers.md). It was then shown with real nodes on simulated time.

**Showed.** Three gateways were 20 ms apart, and 220 ms from the keepers. One was cut off for 0.4 to 0.6 s, a second before a close. The result named the two others.

**Cause.** The delay that a knock is allowed grows with its round trip. So the cut was a break of the near URLs, and not of the far link.

**Fix.** The logbook keeps the link's *hitches*: waits that were too short to be breaks. A short break of another's URL is told as the gateway's own if a hitch overlaps it, and lost a quarter as much time. The result still warns. The link is now also knocked at for a second after a close.

**Test.** `TestAGatewayThatIsFarFromTheKeepersAndBrieflyCutOffNamesOnlyItself` and `TestAShortGapIsThisGatewaysOwnOnlyIfItsLinkLostTimeToo`.

**Cost.** A gateway whose link falters just as another is cut off names itself in the other's place.
