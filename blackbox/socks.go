//go:build linux

package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"time"
)

// serveSocks carries a node's outgoing connections, and holds their bytes during a cut.
func (n *node) serveSocks(listener net.Listener) {
	for {
		in := must(listener.Accept())
		go func() {
			defer in.Close()
			b := make([]byte, 256)
			io.ReadFull(in, b[:2])
			io.ReadFull(in, b[:b[1]])
			in.Write([]byte{5, 0})
			if _, err := io.ReadFull(in, b[:10]); err != nil || b[3] != 1 {
				return
			}
			ip := net.IP(b[4:8]).String()
			at := slices.IndexFunc(n.all, func(m *node) bool { return m.ip == ip })
			if at < 0 {
				return
			}
			to := n.all[at]
			await := func() {
				for (n.cuts(to) && !n.deaf.Load()) || (to.cuts(n) && !to.mute.Load()) {
					nap(10)
				}
			}
			await()
			address := net.JoinHostPort(ip, fmt.Sprint(int(b[8])<<8|int(b[9])))
			if to.name == n.LyingReplica && n.role != "ledger" {
				address = ip + backPort
			} else if n.peersLie && n.role == "ledger" {
				address = ip + peersPort
			}
			out, err := net.Dial("tcp", address)
			if err != nil {
				in.Write([]byte{5, 5, 0, 1, 0, 0, 0, 0, 0, 0})
				return
			}
			in.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
			pipe := func(dst, src net.Conn) {
				type chunk struct {
					data []byte
					due  time.Time
				}
				chunks := make(chan chunk, 64)
				go func() {
					defer close(chunks)
					for buffer := make([]byte, 64<<10); ; {
						size, err := src.Read(buffer)
						chunks <- (chunk{slices.Clone(buffer[:size]), time.Now().Add(*delay)})
						if err != nil {
							return
						}
					}
				}()
				for c := range chunks {
					time.Sleep(time.Until(c.due))
					await()
					if _, err := dst.Write(c.data); err != nil || ((n.flaky.Load() || to.flaky.Load()) && rand.IntN(25) == 0) {
						in.Close()
						out.Close()
					}
				}
				dst.Close()
			}
			go pipe(in, out)
			pipe(out, in)
		}()
	}
}

func (n *node) cuts(m *node) bool {
	from := n.cutFrom.Load()
	return from != nil && slices.Contains(*from, m)
}
