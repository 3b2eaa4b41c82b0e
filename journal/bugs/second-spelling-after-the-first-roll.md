# Two spellings of a mailbox, after the first roll

Both showed on real processes, in a test of [the check on a first roll](one-mailbox-voted-twice.md).

## A corrected address gave one mailbox two links

**Showed.** A member had `annash@gmail.com`. To move another's link to that address was refused, and to `ann.ash@gmail.com` was not, as in version 3.1. That is how a member who is on a roll twice comes to light, when mail to their old address bounces.

**Fix.** A new address is held to the rule for two rows of a file. So a household can still share an inbox by tags and names.

**Test.** `TestALinkIsNotMovedToAnotherSpellingOfAMembersMailbox` in internal/organiser/rollchange.

## One answer waived every later check

**Showed.** Two members really shared a mailbox. Each `roll update` then needed `--different-people`, which also waives the checks on newcomers. So a member whose address changed while a poll was open could get a second vote, where version 3.1 had refused.

**Options.**

- A second flag for the file's own rows. It is one more to learn, and would hide a new pair just the same.
- Never ask about two who are members already. A roll of version 3.1 that has one person twice would then never be found.
- Keep the answer in the register, and compare a later file's newcomers with the members and with each other. This was chosen.

**Test.** `spellings.txtar` in internal/cli.
