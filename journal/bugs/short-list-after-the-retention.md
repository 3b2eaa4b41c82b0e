# A list of those who voted was short after the retention

- **Found by** an independent test of the clients over weeks of use.
- **How it showed.** Four had voted and two had not. `poll voters --only voted` listed one, and `--only not-voted` none, with exit 0.
- **Cause.** The register had not read the votes in time, and both selections dropped those who were not known.
- **Fix.** Both are refused then, in the console too. The list of everyone marks them "unknown". Receipts are still served, one number at a time, and reading all those was not tried.
- **Cost.** None.
- **Test.** `TestNoListOfVotersIsShortInSilenceAfterTheRetention`.
