# The console served a result that a reset had failed

- **Found by** an independent test of the operator's tools.
- **How it showed.** The poll was shown as failed, but its result and report could still be fetched.
- **Cause.** They were served whenever their files were there.
- **Fix.** A failed poll serves no result or archive. The files are kept.
- **Cost.** None.
- **Test.** `TestAResultThatAResetHasFailedIsNotServed`.
