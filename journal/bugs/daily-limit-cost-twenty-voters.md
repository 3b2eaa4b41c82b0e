# A daily limit left twenty voters out of every reminder

**Showed.** The mail provider refused all after ten reminders of sixty. Sending paused, and later went on, with exit code 0. The twenty whose refusals had shown the limit got neither that reminder nor any later one.

**Found by** the fourth session's tester of clients.

**Cause.** They stayed marked as refused, and a reminder passes over such addresses.

**Fix.** The messages that cause a pause are tried once more when sending goes on, after the others, and their reminder counts as unfinished until then.
[A later fix](reminder-repeated-after-three-tries.md) covers fewer than twenty, and a message that never goes.

**Cost.** If the limit still holds at that try, they stay refused. The command then exits with 1, and says that `poll invite` tries them again.

**Test.** `go test ./internal/organiser -run 'TestDesk/a_daily'`, which fails without the fix.
