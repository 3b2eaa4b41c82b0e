# Large cookies shut a voter out

**Found by.** A check of 71e4a018 against what browsers really send.

**Showed.** With 18 KB of cookies the page opened, and with 22 KB it got status 431. A gateway under an organisation's domain is sent all of that domain's cookies. The module's own calls send none.

**Cause.** Every node took 16 KiB of headers. nginx, as we configured it, takes 8 KiB in one header by default.

**Fix.** A gateway takes 64 KiB, and so does our configuration of nginx, which then drops the cookies. Other nodes never meet a browser, and keep their limit. Go's default of 1 MiB was not chosen: headers are charged only once they are parsed, so 8,192 slow connections could hold 8 GiB.

**Cost.** Those connections can hold 512 MiB for 10 s, where they could hold 128.

**Test.** `TestAPageOpensWithADomainsLargeCookies` and `TestNginxDropsADomainsLargeCookies`.
