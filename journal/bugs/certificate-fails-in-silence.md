# A gateway without a certificate said that it was ready

**Found by.** An independent test of the connectors.

**Showed.** A refused renewal was never logged. An account key that a power cut had left empty ended HTTPS for good.

**Cause.** The library drops a renewal's error, and syncs no file.

**Fix.** Its files are written durably, and one that is no PEM counts as missing. Failed calls to the authority are logged, and so is a renewal that is overdue. `/readyz` fails without a valid certificate.

**Cost.** None.

**Test.** `TestARefusalIsLoggedThoughTheAccountsKeyIsEmpty`
