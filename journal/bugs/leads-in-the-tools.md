# Leads in the tools

**Found by** an independent test of version 4.1's tools.

## Mended

- **An update rounded weights in silence.** A later file is read as the first was, but the reader's warnings were thrown away. The preview now shows them.
- **A member's dialog undid a colleague's change of group.** With a new weight it sent the group that it had been opened with. It now sends none unless another was chosen.

`TestARollChangesOnlyAsTheOrganiserWasShown` shows both.

- **A loss's `apply`, killed in its last steps and run again, said that the replica had run since.** The check sees only that the database has reached the plan's term, which `apply` itself can have done. The message now says that the plan has been applied, and gives the same remedy. Only its words changed, and no test was added.

## Left

- **A restored console refuses paper if it missed proxies before the close.** A file cannot state proxies, so the update that brings it up to date remakes the roll. It then has no proof of who the members were at the close, and a guess could count a leaver's paper. It says so, and names the other copy. If that is lost, the election gets no result. No fix was tried.
- **`roll replace`, killed in its last two steps and run again, gives a second new link.** By then the first run has ticked its work off, so the second looks like a new request. Only the later link works, and nobody votes twice. No fix was tried.
