# A lost register, made again from a sorted roll, gave each voter another's pass

**Showed.** `poll issue --first 0` took a roll whose first two rows were swapped, and wrote Ann's pass for Bob. Replacing Ann's would then revoke Bob's,
and leave her with two.

**Cause.** Only the number of rows was checked. The network knew nothing of the roll.

**Fix.** The 16 bytes of a request's nonce, which the log keeps, are now 8 random ones and a check of the roll under the registrar's key. To anybody
else they look as random as before, and no format changes. A roll that fails the check is refused.

**Cost.** Someone who has lost the register, the roll and the first passes can add nobody. A poll that version 2.0 or another program requested has no
check, and its roll is still taken on the organiser's word.

**Test.** `go test ./internal/cli -run TestALostRegisterIsMadeAgainOnlyFromTheFirstRoll`
