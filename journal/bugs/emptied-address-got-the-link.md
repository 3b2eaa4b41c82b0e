# A new link went to an address that had been emptied

- **Found by** an independent test of the pages.
- **How it showed.** The organiser emptied a member's wrong address and replaced the link. It was mailed there, and voted.
- **Cause.** On a standing roll an empty address meant no change.
- **Fix.** The console drops the address. A member with no name must have one.
- **Cost.** None.
- **Test.** `TestAnEmptiedAddressGetsNoNewLink`.
