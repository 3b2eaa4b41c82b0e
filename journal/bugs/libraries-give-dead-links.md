# The libraries gave withdrawn links, or links to dropped gateways

**Found by.** An independent test of the clients.

**Showed.** After a replacement was settled, both gave the old link. After the gateways were replaced, the module's links named the old ones.

**Cause.** The roll and the gateways were kept as first learnt.

**Fix.** All of a program's handles on a roll share one book, which settling reaches. A link is refused while its change is unsettled. Links name the gateways of the latest proved settings. Opening a poll also reads the passes that the command has replaced.

**Cost.** Opening a poll reads its roll too, and in the module the settings.

**Test.** `TestAWriteThatWasMadeIsToldAsMade`, `TestTheModuleKeepsItsRollsRight`, `TestAPassHasTheSameLinksAsInGo`
