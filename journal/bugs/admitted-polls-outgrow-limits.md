# Polls that the ledger sold outgrew the limits of other parts

Found by independent tests of results, of the ledger and of limits. Each part had a limit of its own, and admission knew none.

| How it showed | Cause | Fix |
|---|---|---|
| 25,000 rankings at 14 of 21 were never decrypted | a member's slices passed one message | they travel in parts, by `first_dealing` |
| Both auditors refused an honest archive | 96 MiB for its record | 320 MiB |
| 1,001 candidates had no result | the count took 1,000 | 2,048 |
| Nobody could publish at 21 of 21 | 256 KiB for a record's shares | derived from the most members and slots |
| The module could not read 42,500 rankings | base64 passed 8 MiB | 12 MiB |
| The module could not send 200 KB of descriptions | 256 KiB for any JSON | strings are charged apart |
| A small archive filled the command's memory | dense JSON, or deep names | both are bounded |

Refusing such polls was not tried: it needs a new edition, and saves none that is open.
The cost is a few more calls for a large poll's slices, and more memory for a large archive.

Test: `TestWhatIsAdmittedFitsEveryLimit` takes the largest ranked poll of every committee, threshold and lock.
The last four lines of the table have no regression test yet, and the second verifier does not bound dense JSON.
