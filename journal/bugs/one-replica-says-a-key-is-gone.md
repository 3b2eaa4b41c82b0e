# One replica's word made a gateway say that a poll was long gone

**Showed.** In the outside check's `lying-replica`. A gateway that had just restarted refused a late ballot as `Gone`, 1.3 s after the close.

**Cause.** We found this path by reading. For a poll that had ended, the gateway took one replica's answer with no key to mean that the retention was over.

**Fix.** That takes Q replicas, like every other denial.

**Test.** `TestAKeyIsGoneOnlyOnTheWordOfQReplicas`.
