# Gateways that fell half a minute behind never caught up

**Mended,** in the model. It was not seen or tried on real nodes.

**Showed.** In `lab/crowd`, 875 voters a second came for two minutes to gateways that could take 1,250, and the boxes stalled for 45 s. The last receipt came at 221 s. The other 20,494 voters had none 400 s later, and the lag still grew.

**Cause.** A voter who had tried every gateway sent each a new stub 30 s after an unanswered one, and hung up on the old. So once the lag was over 30 s no answer was heard, and enough voters kept it there for good.

**Fix.** That wait doubles with each unanswered stub, up to two minutes, in Go and in the module. In a smaller case 2,215 of 35,000 voters were left, and now none is. The last receipt still takes 584 s, or 560 with a bound of four minutes.

**Cost.** If every gateway swallows stubs for minutes and then recovers, a voter may notice after two minutes, where it was 30 s. Near a close nothing changes. A crowd that can hold the lag over two minutes still has the fault.

**Test.** `TestGatewaysThatAreHalfAMinuteBehindCatchUp`, and the vector "both lose all that is sent for minutes".
