# The console launched an older draft than the editor showed

**Showed.** A budget of 5,000,000,000 could not be saved, nor the changes after it. The launch tab cleared the error, said "Ready to launch", and launched the last draft that had been saved.

**Found by** the tester u-clients (its fifth find).

**Cause.** It waited only for a save that was under way.

**Fix.** The launch tab, the preview and Duplicate try a failed save again, and go no further if it fails.

**Cost.** That holds for every draft, until the change is made again or the page is reloaded.

**Test.** `go test ./web/browsertest -run 'TestConsole$'` fails without the fix.
