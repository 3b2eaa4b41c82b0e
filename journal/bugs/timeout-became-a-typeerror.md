# A timeout in an election became a TypeError

**Found by** a tester of version 4.1.

**Showed.** If `AbortSignal.timeout` ended the module's `createElection` or `close`, the caller got "Cannot set property message".

**Cause.** Each error was given its contest's title, and a `DOMException`'s message cannot be set.

**Fix.** A signal's reason is passed on as it is.

**Test.** "a timeout in a contest is still the caller's own", in `web/moduletest/organising.test.js`
