# After an outage, voters sat out pauses that ended after the last moment

**Found by** an independent test of version 4.0, on real processes.

**Showed.** Two boxes of four were dead while 12,000 voters came, and back 30 s before the last moment. The network gave 900 receipts a second for 5 s, and then 110, on idle cores. It told 2,550 ticket holders `NotCounted`, and 3,313 when they were in 60 polls. The results warned.

**Cause.** A pause was at least the crowd over 2.5 times the pace. Nobody is counted in an outage, so the pace stayed at its floor of 64 a second. Pauses reached 80 s, and nobody can be called back.

**Fix.** While a gateway keeps up with its input, voters whose time is running out come back at up to 1,500 a second, whatever the pace. That floor on pauses stays, or stubs would storm in the last seconds.

With a window of over ten minutes, an outage puts the last moment off. A gateway that did not allow for that would call everybody back at the full rate for the rest of the outage: a prototype sent 43 stubs a voter, where 18 were needed.
So once a poll has outlived its usual last moment, the gateway adds the latest outage that it has seen itself. It does not do so sooner, since the outage may be its own.

**Cost.** More stubs in the last minute before a last moment: 5.7 for each voter in the model, where there were 5.4.

**What is left.** A gateway that has fallen behind still goes by its pace, so its pauses can pass the last moment. It could not answer those voters sooner without starving its ballots.

**Tests.** `TestPausesThatAnOutageBeganEndBeforeTheLastMoment` loses 3,901 of 12,000 without the fix. `TestTheTimeLeftAllowsForAnOutageOnceTheSealHas` has the second part.

**On real processes.** Three runs each, in turns, beside five other runs on one machine of 32 cores whose host took up to a tenth of its time. Version 4.0 lost 0, 2,391 and 1,578 of 12,000. Now nobody is lost, and the last receipt comes over 10 s before the last moment.
