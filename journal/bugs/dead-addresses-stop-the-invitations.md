# With twenty dead addresses in a roll, `poll invite` run again sent nothing

**Showed.** Of 200 addresses 25 were dead, and never two in a row. An outage cut the first run short, and four more sent nothing: 75 voters never got a link. With no outage, a voter who was added later was never invited.

**Found by** the fourth session's tester of clients.

**Cause.** Each run put the refused messages back at the head of the queue. There they were twenty in a row, which is taken for a daily limit, and pauses the poll.

**Fix.** A message that failed before goes after those that have had no try, and its refusal does not count towards a pause.

**Cost.** Under a real limit, all such messages are tried, and fail again.

**Test.** `go test ./internal/organiser -run TestDesk/dead`, which fails without the fix.
