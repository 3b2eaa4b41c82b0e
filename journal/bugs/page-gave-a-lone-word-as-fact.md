# The voting page gave one gateway's word as a fact

**Showed.** By reading, and then in Chromium. Where only one of several gateways said `OverWeight`, the page said "This poll is full … it was not counted". That this was one gateway's
word stood only in the folded details, in English. And a liar that said "in line" to a late voter had the page say "You voted in time".

**Cause.** The module marks a lone word, and the page used the mark only to keep the ballot. When a ballot came is always a gateway's word.

**Fix.** For a lone word the page says "There is no sure answer yet", quotes what the one gateway said, and asks the voter to try again. The page and `vote` say
that it was a gateway who had the ballot in time. All six languages have the new sentences.

**Cost.** None. No native speaker has checked the translations.

**Test.** `go test ./web/browsertest -run TestThePageSaysWhenARefusalIsOneGatewaysWord`
