# A liar could log a total that the others had swept away

**Found by.** A review of the ballot path, by reading. A test of real replicas then showed it.

**Showed.** One replica of three had a total of two sums attested, held it back for longer than a blob's lifetime, logged it, and went. No other replica had the total, and the poll could take no second one. It takes a decryption window of over ten minutes, and boxes that do not reach an honest replica meanwhile.

**Cause.** A blob that no entry names is kept for as long as a write lives. A total is no write, and its attestations never expire.

**Fix.** Blobs that were stored since a poll's seal do not age while it awaits its total, and a replica attests a total only after the seal. An expiry in the attestation would have needed a change of the rules, and of what replicas of 3.0 sign.

**Cost.** While a sealed poll's boxes are down, newer blobs that nobody wants stay on the replicas' disks, until its deadline at most.

**Test.** `TestATotalThatALiarHoldsBackIsNotSwept`
