# The voting page said "counted" of other answers than the voter's

**Showed.** A reload in the middle of a change dropped it, and showed a green tick. So did a review when another tab cast, "Keep" after a change elsewhere, and Back from a second voter's link.
A ballot that had been refused as too early was cast, unasked, when the link was next opened. A tap on "Change" after the close said that a change which had counted had not. A typed code stayed on a borrowed device.

**Found by** an independent test of the pages in Chromium.

**Cause.** The page took any receipt on the device for that of the answers last given. It kept no word of a change under way, nor of whose link an entry in the history was.

**Fix.** `vote/sheet.js` remembers which turn a draft is for, and that answers were given and not cast. One place, `#showEnding`, withholds the tick while that is so. A change goes on after a reload. That one was begun outlasts the tab.
Each entry in the history names its link. That alone failed in the test, since two members' links can name different gateways, which share no storage. So a receipt that Back leads to is called an earlier one.
An early ballot is dropped, and its answers go back to the form. A typed code is stored only with a cast.

**Cost.** A device shows that a change was begun there, though not its answers. After a reload, a typed code is asked for again.

**Test.** `go test ./web/browsertest -run "TestCountedIsSaidOnlyOfTheseAnswers|TestPages/(TwoTabs|VoteEarly)"`. The last two had demanded the wrong behaviour.
