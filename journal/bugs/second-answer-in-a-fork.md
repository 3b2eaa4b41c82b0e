# In a fork, an honest member could answer two totals

**Showed.** In a review, and then in tests of one worker. No whole network was forked.

**Cause.** A worker keeps secrets in memory between tasks, and a later proved record may come from the other history.

- It kept the first draw's prepared share, and recorded its answer under the latest record's job digest. So one draw's key share answered the other draw's total, and was still free to answer its own. Version 2.1's worker has the same code.
- It kept a share whose total the keys folder had failed to record, and sent that at the next try, whichever total that try recorded. Moved closes opened this way in, since a record can now be replaced by another of the same stage.

**Fix.** A record of another draw drops every secret in memory. A share is kept only once its total is recorded.

**Test.** `go test ./internal/node/operator -run 'TestBugOneDrawsSecret|TestBugAShareIsNotKept'`
