package liar

import (
	"context"
	"encoding/binary"
	"io"
	"sync"

	"github.com/quorumglass/quorumglass/internal/lab/usage"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
)

// takeMemory begins a gigabyte of pushes to an honest replica, and leaves each one byte short.
func (t *town) takeMemory(ctx context.Context) error {
	const pushes, bearable = 128, 512 << 20
	victim := t.honest()[0]
	connection := transport.Dialer{Identity: t.replicaKeys[0]}.Client(t.replicaKey(victim.Index))
	defer connection.CloseIdleConnections()
	ctx, cancel := context.WithCancel(ctx)
	var calls, sent sync.WaitGroup
	defer calls.Wait()
	defer cancel()

	before := usage.ResidentSize(victim.Pid())
	push := append(binary.BigEndian.AppendUint32(nil, replica.MaxBlobSize), make([]byte, 4+replica.MaxBlobSize-1)...)
	for range pushes {
		body, w := io.Pipe()
		defer w.Close()
		request, err := t.requestAsLiar(ctx, victim.Index, "blobs", body)
		if err != nil {
			return err
		}
		calls.Go(func() {
			defer body.Close()
			if response, err := connection.Do(request); err == nil {
				response.Body.Close()
			}
		})
		sent.Go(func() { w.Write(push) })
	}
	sent.Wait()
	taken := max(usage.ResidentSize(victim.Pid()), before) - before
	t.Expect(taken < bearable, "pushes that are never finished", "%d of them took %d MiB of replica %d", pushes, taken>>20, victim.Index+1)
	return nil
}
