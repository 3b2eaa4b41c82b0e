# A voter with a ticket was told `TooLate`

The outside check's run `starve` found it, once. One gateway said `NotCounted`. The other said `TooLate`, and a millisecond later `NotCounted`. The client told its voter `TooLate`.

A request that left before the ticket came is given up, and sent again with it. The policy ignores the first one's answer, but the client kept each gateway's first refusal, and gave that as the verdict's words.

We first guessed that the verdict itself was `TooLate`. But that case already went by the voter's tickets. Now a verdict of `NotCounted` does too, in the Go client and in the JavaScript module.

`TestAVoterWithATicketIsNeverToldTooLate` fails without that. It sets up the state that we inferred from the record, and does not stage the race. The module had the same line, and its mend has no test.
