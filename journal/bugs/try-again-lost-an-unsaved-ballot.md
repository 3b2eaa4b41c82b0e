# "Try again" lost a ballot that the browser could not save

**Showed.** In Chromium, with storage full or denied. The page said that there was no sure answer yet. Its button then led to an empty form, or to "No ballot has been counted", and the ballot and its tickets were gone.

**Cause.** The button reloaded the page, which finds a ballot only in storage.

**Fix.** For a ballot that could not be saved, it sends the one in memory again, with its tickets.

**Cost.** None.

**Test.** `go test ./web/browsertest -run TestOddDevicesAndOneLiar`, in two cases that fail without the fix.
