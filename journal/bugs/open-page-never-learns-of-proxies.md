# A holder's open page never learnt of their proxies

**Found by.** An independent test of version 4.0. A tester of that version found the letter's case by reading.

**Showed.** Two proxies were given to a member whose page was open. At the next motion it cast one ballot, under a green tick, and the givers counted as present and not voting. And a letter with more than three proxies has several QR codes, but a page cast only those of the last that it had opened.

**Cause.** A holder's proxies existed only in one link's fragment, and in the tab that opened it.

**Fix.** The log shows which voter numbers are proxies. The page reads that when its link is opened, when the voter says who is voting, and as a motion's ballot sets out. If there are proxies that it lacks, every screen says to open the newest link. That is a warning if any was given since the link was opened, and otherwise a small line, for one who opened an old mail.

**Cost.** Two reads of the roll for each voter in a motion. Members who hold no proxy see the notice too.

**Not chosen.** Ending the holder's link would tell their page for certain, but the log would then show who holds proxies. Handing the passes to an open page would need a mailbox on the network. So the holder must still open the new link.

**What is left.** A page still casts only one code's proxies, and says so, so a letter's codes must each be opened for each motion. Gathering them on the device, encrypted under the holder's pass, passed its browser test. It was taken out because the page's first load went over its limit of 150,000 bytes. It needs a script that is loaded only for holders.

**Test.** `TestAnOpenPageLearnsOfProxies`.
