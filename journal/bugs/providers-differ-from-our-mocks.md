# Mail and sign-in providers differ from what our tests assumed

**Showed.** Public reports of other products' faults were replayed against mocks that follow the providers' own descriptions. No real provider was used, then or for the fixes.

| What | Cause | Fix |
|---|---|---|
| Sign-in with Microsoft admitted nobody, and blamed the roll | It sends `oid` only for the scope `profile` | That scope is asked for with `oid`. A missing claim is named, and the log lists the claims that came |
| A number, a list of one, Keycloak's `/voters` and an `oid` in capitals were all "not on the list" | Only an exact string was taken | Numbers are read as written, since floats would merge long ones. Only a UUID is compared without case, since `sub` can differ by case alone |
| A member whose Gmail address the roll spells with other dots, or a +tag, was "not on the list" | Only capitals were ignored | An exact match comes first, and then the one member with that mailbox, if there is only one. An index without dots finds them: a first sign-in took 3 ms on a roll of 50,000 |
| A member of over 200 Microsoft groups was "not in the group" | The token has `_claim_names` in place of the groups | They are told the cause. Asking Microsoft's Graph would need a permission to read the whole directory |
| "Sign in again" may not let a Google user choose another account | Google documents `select_account`, and not `login` | `select_account` goes to Google and to any provider that lists it. Sending it to all was dropped, since some refuse it |
| With 15 voters left at Microsoft's daily limit, all 15 were marked as failed for good | Its reply is `554 5.2.0`, which is final in form | `SubmissionQuotaExceeded` leaves them waiting, as Google's `5.4.5` does |
| A close at "04:27 CST", sent from Shanghai, reads in Chicago as 14 hours later | Zones share abbreviations | The offset takes the abbreviation's place |
| A bounce could quote a link into the sender's mailbox | `RET=HDRS` was not asked for | It is. Sent Items still keeps each link, so the guide asks for an unshared mailbox |
| Amazon's port 2465 could not work | Only 465 began with TLS | So does 2465, and any port by a setting. Trying TLS after a silence was dropped, since servers delay their greeting on purpose |
| A callback came 2 s after `Retry-After: 60`, and again after a 410 | Neither was read | All three senders obey both. The console stores the hold, so a restart keeps it |
| A Mac could lose the console's commits in a power cut | Its `fsync` does not flush the drive | `PRAGMA fullfsync`. Not tried on a Mac |

**Tests.** `TestWhoIsAdmitted`, `TestSigningInAgainUsesAPromptThatTheProviderKnows`, `TestADailyLimitIsNotTheAddresssFault`, `TestABounceIsAskedToLeaveTheLinkOut`, `TestTLSChecksTheServersName`, `TestAReceiverCanSlowTheCallsAndStopThem`, `TestCallbacks` and `TestDoor`.
