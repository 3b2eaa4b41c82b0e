# A slow mail server got endless copies

**Found by.** An independent test of the connectors.

**Showed.** A server that confirmed after 65 s got every message again and again.

**Cause.** The whole message had a minute, and a break after its end was treated as one before it.

**Fix.** The confirmation has the ten minutes of RFC 5321. A break after the end is its own kind of error, and a second one marks the message as failed, saying that it may have arrived.

**Cost.** A server that hangs at that point holds the mail for ten minutes, not one.

**Test.** `TestAServerHasTenMinutesToConfirmAMessage`, `TestEachMessageGoesOnce`
