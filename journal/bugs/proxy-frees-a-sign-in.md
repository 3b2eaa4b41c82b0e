# A proxy freed a member's sign-in

**Found by** an independent test of version 4.0.

**Showed.** After a member's proxy had ended, another account with her address got her link, and hers was refused. Nobody had replaced the link.

**Cause.** A new link frees its sign-in, unless it is only for a new weight or group. A proxy makes two new links, and one more whenever its holder's is replaced.

**Fix.** The account keeps its member through all of those. A replacement of the giver's own link looks the same in the roll, so the amendment now states whose link was asked for, and that still frees it.

**Cost.** None. A sign-in that version 4.0 freed stays free until its next use.

**Test.** `TestAnAccountKeepsItsLinkThroughAProxy` in `internal/organiser`.
