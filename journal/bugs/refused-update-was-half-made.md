# A refused `roll update` was half made

- **Found by** an independent test of the connectors.
- **How it showed.** The coins ran out while 2,500 weights went from 1 to 10. It exited as refused, yet 1,000 members had the new weight and a dead link, a poll opened on that, and no rerun wrote their passes.
- **Cause.** A write holds 1,000 links, and the refusal of any write dropped the whole amendment.
- **Fix.** The whole price is checked before the first write. Once one is made the amendment is kept, the error says how far it has come, and the roll makes no poll until it is finished. [The design](../changing-a-roll.md) has the options.
- **Cost.** Two reads before a change of several writes. One that is half made also holds up the ending of a stolen link.
- **Test.** `TestALargeChangeIsMadeWholeOrNotAtAll`.
