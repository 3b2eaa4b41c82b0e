# Givers were left with dead links, and holders without their proxies, and nobody was told

**Found by** an independent test of version 4.0.

**Showed.** With links that went by letter, "End the meeting" gave each giver a new link and said nothing. The list of proxies was then gone, and their letters said that the code serves for every vote. If the mail to a holder was refused, neither Proxies nor Meeting said so. If it arrived, it had the subject of the first.

**Cause.** The console knew which links it had mailed, but not which had changed and gone out by no road.

**Fix.** The store notes each member whose link changes, and each holder, until a link for them is mailed, printed, saved, copied or fetched by sign-in. Every page of the roll names how many are left, and can list them or print their letters. That covers proxies that lapse by themselves, and updates from a file. A holder's subject begins with the number of proxies, and the letter says when its code stops working.

**Cost.** One small table. Links that version 4.0 changed are not listed.

**Tests.** `TestAHoldersMailHasItsOwnSubject` in `internal/organiser`, and `TestTheConsoleSaysWhoHasNotHadTheirNewLink` in `web/browsertest`.
