# The console deleted a locked result before its release

- **Found by** an independent test of the pages.
- **How it showed.** Delete took a locked poll with no warning. Only a backup could then release it.
- **Cause.** `Desk.Delete` refused only polls that were under way.
- **Fix.** It refuses for as long as the network would take the release, for a standing roll's polls too. Nothing else was tried.
- **Cost.** A poll that is never to be released stays in the console, with its voters, until the retention ends.
- **Test.** `TestAResultThatAwaitsItsReleaseIsNotDeleted`.
