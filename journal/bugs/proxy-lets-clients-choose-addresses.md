# Behind a stock proxy, clients chose their addresses or counted as one

**Showed.** The runbook said to set `client-header = X-Forwarded-For`. By default nginx adds no such header, and passes on the client's. So honest clients shared one allowance, and others had as many as they liked.
A proxy that writes `IP:port` made all clients one. nginx also held back a watch's news: `poll create` took 6.9 s through it, against 2.5 s, in one run.

**Cause.** The advice had never been run against a proxy. The gateway read only a bare address, and only `/cast` told nginx not to buffer.

**Fix.** `deploy/nginx.conf` sets the header, and buffers nothing. The gateway reads both forms, and a watch sends `X-Accel-Buffering: no`.

**Cost.** The gateway cannot tell who wrote the header, so another proxy must still be set up as the runbook says.

**Test.** `go test ./deploy -run Nginx` runs a real nginx. It fails if the line for the header, or either line on buffering, is taken out. `TestAProxyNamesAClientWithOrWithoutAPort` in `internal/net/limit`.
