# A meeting's screens and rules disagreed

**Found by.** A test of version 3.1's console and pages in Chromium.

## A motion that was set aside was carried

*Set aside* was a mark in the console's store. The poll stayed open, phones kept its form, and two more votes and a close published it as carried.

| Option | Outcome |
|---|---|
| Tell phones of the mark | The network would still take votes, and publish a verdict |
| Let a close come early below the minimum | Votes in its three seconds of notice could reach the minimum, and carry it |
| **Let the requester cancel while it is short of its minimum** | Chosen. Nothing is decrypted, so the chair learns nothing by it. A request must ask for the right, since 3.1's audit faults a cancelled poll that has ballots |

That needs edition 5. Before it the console offers no such button: the motion stays open on every screen, which is true. A form that nobody has begun to answer now gives way to the meeting's next motion.

The first fix dropped the mark from the store. After an upgrade in mid-meeting, a motion that 3.1 had set aside came back to the chair's page and the room's screen, and could be shown there as carried. The stored mark is now kept. Such a motion stays off both, is listed as set aside, and its own page says that the network may still publish a count.

## The quorum was not shown while it mattered

The chair saw heads, and closed at "6 of 10 have voted". The result said that it needed a weight of 10, and had 8. Weights are public as they are cast, so the chair's page, the room's screen, the turnout and the dialog now show the quorum.

## An extension voided "close early once everybody has voted"

The earliest close stayed at the first close. After that, *Close now* worked at 4 of 7, though the mail gave only the new time. A poll that names no earliest close now keeps to its present one. The ledger holds polls of edition 5 to that. For older ones the console, the command and both libraries refuse.

## The console said that an ended link "stops working"

Before edition 5 it could still change its vote, and a new link was offered a change that could not work. The console now says what stands, and names each open poll in which the old link can still change a vote. The page offers neither link a change.

**Tests.** `TestAChairCanEndEveryMotion`, `TestAMotionThatVersion31SetAsideStaysAside`, `TestAnExtensionKeepsThePromiseToStayOpen`, `TestTheConsoleSaysWhatEndingALinkDoes`, `TestAReplacedLinksVoteStands`.
