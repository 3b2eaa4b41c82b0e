# The module took every pause for a broken answer

Found by reading, while adding a field to a gateway's answer.

**Cause.** The module decodes only the fields that its schema names, and `pause_ms` was not one. So a browser that was sent away in a crowd came back each second, and went on to every other gateway. The policy's vectors passed, since they decode nothing.

**Fix.** The schema has it. That costs nothing.

**Test.** "a voter hears of a pause", in `web/moduletest/gateways.test.js`.
