# A voter stayed a latecomer after the close was extended

**Showed.** In harsh seed 42027218 of the simulation. A voter with two tickets was lost, and the result gave no warning.

**Cause.** Lagging replicas kept the gateways from learning of an extension until the new close had passed. A gateway marked a voter as a latecomer when it first saw them, by the close that it then knew.
Once one latecomer has been awaited in vain, the next is not awaited until Q replicas have vetted them. So this voter, who was in time by the new close, was in no beat.

**Fix.** The gateway keeps when it first saw the voter, and compares that with the close as it is now.

**Test.** `TestAnExtensionThatIsLearntLateLeavesNoLatecomer`. The seed passes too.

## Three more of the kind

[Its review](../review-of-the-last-changes.md#the-mends-of-this-review-and-a-close-that-moves) found these by reading. Each test fails without its fix.

| Fault | Fix | Test |
|---|---|---|
| The first sighting was that of the first request to be checked. A late upload can be checked before its timely stub, and then a voter with a ticket was a latecomer | It is the earliest of them | `TestAStubThatIsCheckedAfterItsUploadLeavesNoLatecomer` |
| A voter who was late by the old close could be forgotten between two stubs. If they came back after the new one, they were late for good, with no warning | One who came before the latest close that the poll allows is kept until W of silence | `TestALateVoterIsRememberedWhileAnExtensionMayBeUnread` |
| A replica looked for a jam by the requested close. So polls that closed early were in none, and their members could be blamed for it | It goes by the close as it is | `TestOnlyARushThatDrainsSlowlyIsAJam` |
