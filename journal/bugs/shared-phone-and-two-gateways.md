# A shared phone voted as another member, if their links named different gateways

**Found by.** An independent test of version 4.0. [The earlier fix](shared-phone-voted-as-another.md) had left it.

**Showed.** Two members opened plain links of different gateways on one phone, and voted. The next motion appeared under "Voter number 5", with no question. The first member answered it, and was counted as the second.

**Cause.** The page asked who was voting only if it had seen another link. Each gateway is a site with its own storage, so to the second member's page that phone looks exactly like one that is not shared. Nothing that a page can observe tells the two apart.

**Fix.** Opening a standing link vouches for one ballot. After a ballot, when a poll opens, on moving to another poll, after a reload and when the tab has been out of view, *Who is voting?* stands in front of the questions and the review (`setGate` in `vote/frame.js`). Receipts and results stay in view, unless the device is known to be shared.

Nobody knows their voter number, so a link with no name asks what its holder does know: *Only I vote on this device*. Those who share are told to open their own link. Where the page has seen another link and has no name, it offers no button, and only opening a link goes on.

**Cost.** One tap for each motion, for everybody. An election's voter who opens their link and votes has none.

| Not chosen | Why |
|---|---|
| Remember "only I" | A phone can be lent at any motion |
| Ask every plain link for a name | It asks an election's voters for their name on a secret ballot, and a name that is typed later may be the wrong person's |
| Need the link again for each motion | Finding a mail takes much of a short motion |
| Share a note between gateways, in a frame | Browsers partition that storage, and a gateway may be down |

**What is left.** Somebody who answers the question falsely, or takes over a form that is already on the screen, still casts the other's ballot.

**Test.** `TestASharedPhoneSaysWhoseVoteItIs`, in its cases of two gateways. The other browser tests' tabs answer the routine question by themselves (`onlyUser`).
