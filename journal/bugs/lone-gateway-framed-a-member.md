# To the second verifier, its only gateway's false slices made an honest poll faulty

**Showed.** A quick audit through one gateway, which swapped two slices, found `wrong share`. Go's passed.

**Cause.** The log does not name the summed slices. The JavaScript summed the dealings only if it could get no slices, and not if a share failed against them.

**Fix.** It does so whenever the shares do not pass, as Go does. If they then pass, the slices are among the report's `falseAnswers`, so the explorer still refuses that gateway's page.

**Cost.** A quick audit whose shares fail, or cannot be had, also fetches the dealings.

**Test.** `go test ./audit -run TestOneGatewayMakesTheSecondVerifiersQuickCheckFaulty`, whose last case fails without the fix.
