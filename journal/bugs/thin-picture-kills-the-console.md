# A thin picture used up the console's memory

**Found by** an independent test of version 4.0.

**Showed.** A PNG of 15 KB, 120 million pixels wide and one high, killed a console that had 3 GiB. One of 1,290 bytes took 1.0 GB. `poll create` did the same.

**Cause.** `picture.Shrink` bounded only the area. The filter makes a table of some 96 bytes for each pixel of the longer side.

**Fix.** A side of over 65,535 pixels is refused, as JPEG does, before anything is decoded. One picture is shrunk at a time, since a square one with 16 bits a channel takes 1 GB.

**Cost.** Uploads of pictures wait for each other.

**Test.** `TestAThinPictureIsRefusedBeforeItIsDrawn`.
