# The console deleted a locked result before its release

- **Found by** an independent test of the pages.
- **How it showed.** Delete took a locked poll with no warning. Only a backup could then release it.
- **Cause.** `Desk.Delete` refused only polls that were under way.
- **Fix.** It refuses, for a standing roll's polls too, until the organiser ticks “Never release”. The first mend refused only within the retention, which went wrong once [a release could follow that](locked-result-lost-with-the-retention.md). To refuse for good would keep the voters' names for good.
- **Cost.** A poll that is never to be released takes a tick to delete.
- **Test.** `TestAResultThatAwaitsItsReleaseIsNotDeleted` and `TestALockedResultIsDeletedOnlyWithConsentAfterTheRetention`.
