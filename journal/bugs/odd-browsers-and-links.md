# Older browsers, no storage, a slow clock and escaped links kept voters out

**Found by.** Trying kinds of fault that other projects have reported, on version 3.1. No real phone was used: older browsers were Chromium with functions taken away.

| Showed | Cause | Fix |
|---|---|---|
| Before Safari 17.4, a change from another device gave "Something went wrong". Before Chrome 100, a standing link showed no poll | esbuild lowers syntax, but adds no functions, such as `AbortSignal.any` and `throwIfAborted` | `common/polyfill.js` goes into every bundle. Mending the two calls that were seen to fail would have left others |
| With storage blocked, a member could enter neither of two open polls | Moving between polls reloaded the page, which lost the pass | The hall moves without a reload |
| With a clock an hour slow, a scheduled motion never appeared | The page went by the device's clock | It takes the time from its site's `Date` header, once an opening time matters. The page itself is cached, so it cannot carry the time |
| `/vote%23qg3…` and `/vote/#qg3…` gave a bare 404 | Mail filters and apps rewrite links | The page is served there too, and moves the pass out of the address. A redirect would put the pass in a header, which proxies log |

**Tests.** `TestAMeetingOnOddDevices`, `TestMangledAddresses`.
