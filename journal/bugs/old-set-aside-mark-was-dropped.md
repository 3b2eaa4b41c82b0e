# A motion that version 3.1 had set aside came back to the floor

**Showed.** By reading, and then in a test. Version 3.1 stored a mark that kept such a motion off the chair's page and the room's screen. [Its replacement](set-aside-quorum-and-extension.md) reads the network's record alone, so the mark was ignored, and lost at the next save. The motion was back on the wall, with its verdict if late votes had met its minimum.

**Fix.** The mark is kept, and such a motion is listed as an ordinary poll of its roll. It is not called set aside, since that now says that its votes are never opened, and they may be.

**Test.** `TestAMotionThatVersion31SetAsideStaysOffTheFloor` in internal/organiser.
