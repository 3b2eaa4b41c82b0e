# A share could leave while its answer was not on the disk

**Showed.** A key's file showed an answer at a start, and then lost it, as a file does whose sync has failed. The member gave its share
all the same, and after another restart it answered for a second total. The test changes the file; no real disk failed.

**Cause.** An answer that was found in the file was only synced. After a failed sync the kernel may go on showing a page that it takes for
clean, and the next sync succeeds without writing it. Only the process that saw the failure wrote the answer again.

**Fix.** Every answer is written before it is synced. One that is there already is written over itself, with the same bytes.

**Cost.** One write of 128 bytes for a share that is sent again. Repeats no longer take a slot each after a failed sync.

**Test.** `go test ./internal/node/operator/keyring -run 'TestBugAnAnswerFoundInTheFile|TestAnswersThatAreRepeated'`.
