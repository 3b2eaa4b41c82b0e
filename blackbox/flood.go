//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

const (
	floodCallers = 24
	memoryBound  = 2 << 20 // KiB, of a replica or a gateway: docs/limits.md
)

// flood has strangers, each at an address of its own, make costly and useless calls without a pause. That excuses nothing, so it begins no span.
func flood(s *strike, n *node) (heal func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for caller := range floodCallers {
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(fmt.Sprint(s.subnet, ".", 250-caller%*strangers))}}
		stranger := &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
		group.Go(func() {
			for ctx.Err() == nil {
				s.pester(ctx, stranger, n, caller)
				nap(2) // or the checker's own clients would be short of processors
			}
		})
	}
	return func() {
		peak := n.peakMemory()
		cancel()
		group.Wait()
		if peak > memoryBound {
			s.alarm("P42: %s took %d MiB under a flood", n.name, peak>>10)
		}
	}
}

func (s *strike) pester(ctx context.Context, stranger *http.Client, n *node, caller int) {
	path, body := s.junk(caller)
	request := must(http.NewRequestWithContext(ctx, "POST", n.url()+path, bytes.NewReader(body)))
	request.Header.Set("Content-Type", "application/proto")
	r, err := stranger.Do(request)
	if err != nil {
		return
	}
	defer r.Body.Close()
	io.Copy(io.Discard, r.Body)
	s.count(fmt.Sprint("a stranger's calls answered ", r.StatusCode))
}

func (s *strike) junk(kind int) (path string, body []byte) {
	var job uint64
	var ballot []byte
	s.record(func() { job, ballot = uint64(s.target.ID), slices.Clone(s.lastBallot) })
	rpc := func(method string, request proto.Message) (string, []byte) {
		return "/quorumglass.v1.LedgerService/" + method, must(proto.Marshal(request))
	}
	switch kind % 8 {
	case 0:
		return rpc("ListJobs", &api.ListJobsRequest{Requester: newKey()[32:], Limit: 500})
	case 1:
		return rpc("GetSlices", &api.GetSlicesRequest{Job: 1 + rand.Uint64N(job+1), Members: []uint32{1, 2, 3, 4, 5}})
	case 2:
		return rpc("GetLeaves", &api.GetLeavesRequest{Limit: 1000})
	case 3:
		return rpc("GetJob", &api.GetJobRequest{Id: job, WithProof: true, WithKey: true, WithTotal: true})
	case 4: // from an account that has never held money
		return rpc("Submit", s.sign(newKey(), now()+longLife, &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: newKey()[32:], Amount: 1}}}))
	}
	// A ballot that was counted, with one byte of its poll's or voter's number changed.
	if len(ballot) > 0 {
		ballot[rand.IntN(12)] ^= byte(1 + rand.IntN(255))
	}
	return "/cast", ballot
}

var highWater = regexp.MustCompile(`VmHWM:\s*(\d+)`)

func (n *node) peakMemory() (kib int) {
	status, _ := os.ReadFile(fmt.Sprint("/proc/", n.pid(), "/status"))
	if match := highWater.FindSubmatch(status); match != nil {
		return must(strconv.Atoi(string(match[1])))
	}
	return 0
}
