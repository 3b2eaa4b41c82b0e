# One dead gateway of two keeps a link from being ended

**Found by.** An independent test of the mends of disks, archives and witnesses, on real processes at e6c661f3.

**Showed.** `roll replace`, and a `roll update` that only removed members, exited with 4 after 20 s. 85b605f7 did them in 7 to 9 s. `roll remove` works.

**Cause,** by reading. Since fdcf821f, [new links need a witness](leads-on-trust.md), on purpose. But such an update issues none: `rollChange.command` goes by `len(edit.Leave)`, which an update never sets.

**Fix.** The witness is asked for once the change is worked out, and only if it gives somebody a link.

`roll add` and `roll replace` are still refused, as the guide has promised since version 3.0: with one of several gateways in reach, nobody is added or given a new link. Their hint says to name the live one alone.

**Cost.** That refusal comes some seconds later, after the roll is read.

**Test.** `TestAnUpdateThatOnlyRemovesNeedsNoSecondGateway`
