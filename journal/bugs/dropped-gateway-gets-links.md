# A dropped gateway went on getting links

**Found by.** An independent test of what each party is trusted for.

**Showed.** It answered with the founding settings, and 10 of 20 of the module's links opened its page.

**Cause.** The module took one gateway's settings.

**Fix.** Unless Q replicas have signed that they are in force, a second gateway is asked, and the later settings are kept. A later era's count as later whatever their number, which was found by reading and has no test.

**Test.** `TestTheModuleActsOnNoLoneWord`
