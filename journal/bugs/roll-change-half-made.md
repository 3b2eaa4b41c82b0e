# A roll's change was left half made

**Found by.** Two independent tests of version 4.0.

**Showed.** A reply was lost while two members joined a contest of four. `settle` finished the change, but the result had 4 voters, and its paper could not be signed. In Go, a `Move` that was made gave a plain error, or left the member with no link in their new group.

**Cause.** A change is one write, and then one for each open contest's size. Only the first was in the unsettled error, and an error of the others was returned as the change's.

**Fix.** The sizes and the new seat are planned before the write, and are saved with it. A first try and `settle` take the same path. Once the change is made, the only error is an unsettled one with that same write. What is owed is also paid at the next change, and a size that a later change has overtaken is set at the roll's present revision. A tester of version 4.0 found that two changes side by side lost a size, or confirmed an old one; the sizes are now set within the change's turn. Ending over a thousand proxies takes several writes too, and settling one ends the rest.

The console calls a change done once the roll has it, and sets the sizes by itself. A restored store that catches up with a change now sets them too.

| Option | Verdict |
|---|---|
| Put the sizes in the roll's own write | It needs a new edition of the rules |
| Save the sizes as signed writes | They expire in five minutes, and `settle` may be called at any time |

**Cost.** Go's `Settle` has no key. After a restart it leaves the sizes to the next `StandingRoll` of that process. A program that is killed before it has saved the error must call `enlarge` again with its list.

**Test.** `TestAMoveIsFinishedWhereverItsLinkBreaks`, `TestALaterChangeLosesNoSizeThatIsOwed`, `TestMoreProxiesThanOneWriteHoldsAreAllEnded`, `TestAChangeIsToldAsMadeThoughItsContestsLackTheirSizes`, `TestTheModuleChangesARoll`, `TestAContestIsOwedTheSameSizeAsInGo`
