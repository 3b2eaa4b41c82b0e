# A gateway could plant a finding in an export

**Showed.** It gave a true consistency proof with a false `since_root`. The export was `ok` to Go, and `faulty` to the second
verifier.

**Cause.** Go does not look at that field when the proof holds, and saved it unchecked.

**Fix.** The client drops a `since_root` that it has not checked.

**Cost.** None.

**Test.** `go test ./audit -run TestAGatewayCanPlantAFindingInAnExport`
