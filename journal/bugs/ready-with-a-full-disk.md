# An operator with a full disk said that it was ready

**Showed.** It could sign no ballot and renew no key, and `/readyz` answered that it was ready.

**Cause.** Readiness looked only at the registration and the watch.

**Fix.** It also writes, and removes, a small file in each of the two folders, and names the one that fails.

**Cost.** Two files are made and removed each time that readiness is asked for. Their room is only reserved: writing it had raised the operators' writes in `rush` from 2 GB to 8.

**Test.** `go test ./internal/node/operator -run TestAnOperatorWithAFullDiskIsNotReady`.
