# A shared phone voted as another member

**Found by.** A test of version 3.1's pages in Chromium, with standing links.

**Showed.**

- One member voted. A second opened a link of another gateway in that tab, pressed Back, and then *All your polls*. His next ballot was the first member's. Where changes are allowed, Back also showed her change code.
- Two members voted on one phone, and left it open. The next motion appeared, the first answered it, and it was the second's vote.

**Cause.** A standing link stays in its tab from one poll to the next, and no screen said whose it was. Each gateway is a site of its own, so one's page cannot see a link that was opened at another.

**Fix.** `vote/holder.js` puts the holder above every screen, and beside *Cast*. It covers the page with *Who is voting?* after Back, whether the browser kept the page or loaded it again. On a device that has opened two links of a roll it also does so before each poll, after a reload, when the page was out of view, and when another tab opens a link. The page behind carries on, so a saved ballot is still sent.

A pass has only a number. The name comes after it in the fragment, as `&name=`, or else the voter types it.

| Where the name could go | Outcome |
|---|---|
| In the query, plain or encrypted | The gateway would get it, or could tell visits apart. 3.1's command also wants `/vote#` whole |
| After the pass, in every link | 3.1's page and command take that. Its Go library does not, nor does a program that takes all that follows `#` |
| Between two copies of the pass | Works in the Go library too, but doubles the link, and still breaks those programs |
| **After the pass, only in buttons and QR codes** | Chosen. Only browsers follow these. Every link that is given as text is as it was |
| Asked of everybody at their first visit | Not chosen: it stops every member, for the few who share. It is asked once a second link is seen, and offered before |

The tab keeps only the latest pass. Keeping both would save opening a link for each motion, but would let each member vote as the other with one tap.

**What is left.** Two links of different gateways, with no Back between them, are not known to share a device. Then only the name on the screen tells, or with a plain link the number.

**Test.** `TestASharedPhoneSaysWhoseVoteItIs`.
