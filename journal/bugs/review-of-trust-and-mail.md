# Review of the mends of trust and mail

An independent test of those mends found seven bugs on real processes. Each repeated, and passed without its trigger.

| Showed | Cause | State |
|---|---|---|
| With the honest gateway 1 s slow, a liar faked a close in 8 runs of 8, and hid a reset in 6 of 6 | `nothingToWaitFor` gives a witness up after one late probe | [Mended](slow-witness-given-up.md) |
| A hung gateway made the module's `close` take 42 s, where 3.0 took 11 | Each step waited for it again | Mended: it is passed over for 30 s. `TestTheModuleActsOnNoLoneWord` |
| With 12 of 30 operators away, a liar stopped default polls | The proof counts those registered, and not those present | [Mended](away-operators-count-for-a-liar.md) |
| A false turnout of 0 had voters reminded | `Refresh` reads rows only up to one gateway's turnout | [Mended](false-turnout-reminds-voters.md) |
| Unconfirmed messages passed the daily limit | They spend none of it | [Mended](unconfirmed-mail-passes-the-limit.md) |
| A dead gateway added 5 s to each refresh, so `--timeout 4s` failed | Looking up the gateways waited for one that refuses connections | Mended: it does not. `TestADeadGatewayDelaysNoRefresh` |
| A restarted console mailed 11 to 19 of 40 links to a hung, dropped gateway | The sender allowed 4 s for that same wait | The same mend |

Its leads are [with the others on trust](leads-on-trust.md).
