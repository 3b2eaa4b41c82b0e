# A proxy was taken from a namesake

**Found by** an independent test of version 4.0.

**Showed.** A roll had two John Smiths, one of them with no address. Typing the name under "Give a proxy" ended that one's link at once, and the confirmation named nobody. A name that only one member had was refused if she had an address. `roll remove`, `roll replace`, `roll proxy` and `poll issue --replace` read names in the same way.

**Cause.** A typed text was looked up among the keys by which the roll tells its members apart. A name is such a key only for a member with no address, so the other John Smith was never seen.

**Fix.** `rollchange.Find` takes a text for a member number, a voter number, an address or a name, in that order, and refuses one that fits two members. The console names a member that it has offered or listed by something that nobody else has, and its confirmation names both.

**Cost.** A command that names a member with no address is now refused if another has that name. It can give the voter number, as `#7`.

**Tests.** `TestANameThatTwoMembersHaveIsTakenForNeither` in `organiser/rollchange`, and `TestAProxyIsTakenOnlyFromTheMemberWhoWasMeant` in `web/browsertest`.
