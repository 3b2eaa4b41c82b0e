# A sign-in site that is cut off keeps a dropped gateway

**Found by.** An independent test of the last fixes, on real processes.

**Showed.** A gateway was added after a poll was made, and was the only one named to `signin --poll`. It was killed and dropped, and the organiser ran `poll issue` and `poll invite`. Some links still led to it 25 s later. Version 3.0 never gave that gateway. With every gateway named to the site, the links were right.

**Cause.** The site [prefers its last answer unless the store's list has changed since](sign-in-led-to-dropped-gateways.md#the-fix-overruled-a-newer-store). That list was the same before and after. A store that changes and then changes back is the same bug.

**A second way.** With the gateway added before the poll, and `poll issue` run without `poll invite`, the site kept it too. `poll issue` writes right links, but seems not to store the gateways. That was not traced, and has no test of its own.

**Fix.** The store and the site each note the number of the keepers' settings from which their list came, and the higher number wins. That deletes the guess from whether the list had changed. A time would also have done, but needs two clocks to agree, and a write at every refresh. The number changes only when the keepers amend something.

`poll issue` now stores the gateways too, for the second way. That has still no test of its own.

**Test.** `TestADoorThatIsCutOffDropsAGatewayThatCameAndWent` in internal/organiser.
