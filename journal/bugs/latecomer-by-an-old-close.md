# A voter stayed a latecomer after the close was extended

**Showed.** In harsh seed 42027218 of the simulation. A voter with two tickets was lost, and the result gave no warning.

**Cause.** Lagging replicas kept the gateways from learning of an extension until the new close had passed. A gateway marked a voter as a latecomer when it first saw them, by the close that it then knew.
Once one latecomer has been awaited in vain, the next is not awaited until Q replicas have vetted them. So this voter, who was in time by the new close, was in no beat.

**Fix.** The gateway keeps when it first saw the voter, and compares that with the close as it is now.

**Test.** `TestAnExtensionThatIsLearntLateLeavesNoLatecomer`. The seed passes too.
