# Fourth review: the clients, the commands and the console

By somebody who had written none of the fixes that [the third](review-3-break-clients.md) [reviews' breakers](review-3-break-console.md) made. Each figure is one run on three crowded cores.

| Fix | Tried | Found |
|---|---|---|
| [the wait for a second word](link-misjudged-for-a-liar.md) | read in both languages; in simulated time, a trickler that serves the record slowly, and a liar that pads it | [the 40 minutes](trickler-holds-the-first-file.md), now mended |
| [the look at the log](log-was-asked-only-once.md) | the Go was read, for a ticket that comes after the first refusal, and for what the asking goroutine shares | nothing |
| [name spaces](workbook-of-name-spaces.md), [short rows](small-roll-took-gigabytes.md) | twelve workbooks in a running console: long surnames, letters that grow when folded, a name in column 255, 49,000 faults, a group for each voter | [the groups](workbook-of-countless-groups.md), now mended. None of the twelve then took over 211 MiB |
| [a liar's charge](liars-charge-blocked-a-launch.md), [hard links](no-hard-links.md), [a fast clock](message-waits-out-a-fast-clock.md), [ordinary rolls](ordinary-rolls-questioned.md) | read only | nothing |
| [the repeated reminder](reminded-twice.md) | by the tester of clients | it gave way [with `--at`](timed-reminder-repeated.md), and [a message that never goes](daily-limit-cost-twenty-voters.md) kept it from beginning another |
| [own gateways' addresses](second-verifier-passes-a-request.md) | not read again. Each field of a record was added or left out, and archives were given another network and files too large | [17 differences](verifiers-refused-differently.md), now mended |
| 3f2b535a, a note on a gateway that released | read against `seal.Examine`, and undone in the module | sound. `TestSealsReadTheSame` fails without it, and now also has releases that leave ballots in line. In the second verifier it changes nothing, since its decoder gives zeros |

**Large totals in the console** had a test of one function only. [The new one](console-rounded-large-totals.md) goes from the saved result to the page's call.

**Left as it is.** A CSV roll of a million voters still takes over 256 MiB. [The other leads](review-4-leads-clients.md) were followed up.

**Not checked by a second reader:** this session's own fixes, of which [the registrar after a reset](lost-polls-passes-count-again.md) derives a key, and [a result past its retention](result-gone-with-its-proofs.md) rests on the log alone.
