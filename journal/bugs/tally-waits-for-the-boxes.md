# The tally takes three or four round trips more than in version 2

**Open.** No promise is broken.

**Showed.** In the simulation's limits on time. With one voter and round trips of 80 ms, the tally came up to 1.08 s after the close. Version 2 took 0.78, and its limit is 0.80. The seal also passes its limits, by up to 30 ms.

**Cause.** Version 2's seal was also its total. Now the seal is cosigned and read by the boxes, and their total is then logged. A gateway also leaves 20 ms between two beats, and 40 between two stores.

**Fix.** None was tried. A box signs a total only for a cosigned seal, which is what keeps a part of the sum from being decrypted.

**Test.** `STRICT=1 go test ./internal/lab/sim -run Version2sLimits`, whose three tests are expected to fail. The other tests of limits keep version 2's figures, and add a named allowance for these steps.
