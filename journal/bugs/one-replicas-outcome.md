# A gateway passed on one replica's word that a write was made

**Showed.** With three stand-in replicas. Two refused a transfer without signing, as they do one that is dated too far ahead. The liar said that it was made, and an honest gateway answered so.
Our own clients ask for the proof. A caller with curl was told that money had moved which had not.

**Cause.** When neither a proof nor Q replicas could be had, `passWrite` fell back on the first answer, for any write whose caller could have it proved.

**Fix.** The fallback is gone. The answer is then `Unavailable`, with the time until which the write may be made.

**Cost.** A true outcome is held back while a gateway reaches fewer than Q replicas and has no proof. The same bytes settle it later.

**Test.** `go test ./internal/node/gateway -run TestOneReplicasWordThatAWriteWasMade`
