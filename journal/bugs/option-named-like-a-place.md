# `vote` counted an option's name for another option

**Showed.** With the options "None of these", "#1", "#2" and "#3", the answer `#1` was counted for "None of these", with no warning. By reading, of two options with one name, which only the API allows, the first was always taken.

**Found by** the fourth session's tester of clients.

**Cause.** `#1` was the way to say "the place, and not the name", so it was never held against the names.

**Fix.** Any answer that could mean two options, or two steps of a scale, is refused. A place may have any number of `#` before it, and the error gives a spelling of each that is no name.

**Cost.** The voter of such a poll runs the command again.

**Test.** `go test ./internal/cli -run 'TestParseAnswer|TestADoubtfulAnswersHintCanBeFollowed'`. Both fail without the fix.
