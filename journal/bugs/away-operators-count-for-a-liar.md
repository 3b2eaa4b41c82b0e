# Operators who were away counted for a liar

**Found by.** An independent test of the mends of trust and mail.

**Showed.** With 12 of 30 operators off, a gateway claimed 50, and every default poll was refused as `NetworkFull`.

**Cause.** The committee goes by those who are present, and its proof counted all who were registered.

**Fix.** In Go and JavaScript, the proof counts those whose leaf is not marked away. That alone was not enough, since a liar can show an older leaf. So both gateways are asked for each operator, and the later leaf counts.

**Cost.** Up to 120 more small calls, only where two gateways differ.

**Test.** `TestOperatorsThatAreAwayDoNotCountForALiar`
