# Certificates by ACME

**The problem.** A gateway read its certificate from files, and nothing said when they would expire. Renewing them was the one chore that stopped a network which was left alone.

**Chosen:** Go's `autocert`, with the challenge that is answered inside TLS on port 443. A gateway then needs no second port, and the module was a dependency already. `certmagic` does more, such as a second authority, for several more modules. It was not tried.

`autocert` orders a certificate in the first handshake that needs one, and again for clients that want RSA. A stranger could so use up a name's quota of failed orders. Here one loop orders, at the start, and handshakes only read what it has.

**Tested** against Pebble 2.4, with certificates of 45 s: an order, a renewal, and a restart with no authority. That is the package behind a plain HTTPS server, and not a whole gateway. No public authority was tried.

**An external account binding,** which some authorities demand, is `autocert`'s own option. Its key is read from a file, so that no list of processes shows it. It was tested against Pebble with the binding required.
