# A rerun wrote the links of a roll that a reset had closed

**Found by** a tester of version 4.0.

**How it showed.** After a reset with loss, `roll create --reference` exited with 0, and wrote links that can vote in nothing. `election create` did the same, over contests that had failed.

**Cause.** A reference that had been paid was taken to mean that its roll was usable.

**Fix.** Both commands refuse such a roll as `TooLate`, and say to make another. `roll create --restore` still makes its register, which an election that ended before the reset may need.

**Cost.** One more read of the settings.

**Test.** `TestARerunWritesNoLinksOfARollThatAResetClosed`.
