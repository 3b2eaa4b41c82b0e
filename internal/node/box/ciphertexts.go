package box

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// ciphertexts gives a tally those of one run of rows.
type ciphertexts struct {
	*tally
	disk *store.Reader
	// borrowed has the last bare ballots that were fetched and not stored, by their digests.
	borrowed map[string][]byte
	// These are used again for each row.
	buffer  []byte
	decoded *bfv.Ciphertext
}

func (t *tally) ciphertexts() *ciphertexts {
	return &ciphertexts{tally: t, disk: t.o.store.NewReader(), borrowed: map[string][]byte{}}
}

// fromMemory returns a first ballot's ciphertext if it was checked lately, and otherwise nil. It is good until the next call.
func (c *ciphertexts) fromMemory(row *api.Row) (_ *bfv.Ciphertext, err error) {
	data := c.o.checked.take(row)
	if data == nil {
		return nil, nil
	}
	if c.decoded == nil {
		if c.decoded, err = bfv.NewCiphertext(c.params.Profile, c.params.Slots); err != nil {
			return nil, err
		}
	}
	return c.decoded, c.decoded.Parse(data)
}

// first returns the ballot of the first of some rows. The rest will be asked for next. It checks the ciphertext
// against its row, so that a total rests on the log and not on the disk or its index.
func (c *ciphertexts) first(ctx context.Context, rows ...*api.Row) (ballot.Stub, *bfv.Ciphertext, error) {
	row := rows[0]
	bare, _, err := c.disk.Read(row, false, c.buffer)
	if err == nil {
		c.buffer = bare
	} else if errors.Is(err, store.ErrLacking) && c.borrows {
		bare, err = c.borrow(ctx, rows)
	}
	if err != nil {
		return ballot.Stub{}, nil, err
	}
	stub, ciphertext, err := ballot.ParseBare(c.params, bare)
	if err == nil && !proto.Equal(records.Row(stub.Row()), row) {
		err = fmt.Errorf("the stored ballot of voter %d is not its row's", row.Serial)
	}
	return stub, ciphertext, err
}

// borrow gets the first row's bare ballot from the other boxes. With it come those that are lacking of the next rows, and of the ballots that those replace.
func (c *ciphertexts) borrow(ctx context.Context, rows []*api.Row) ([]byte, error) {
	digest := rows[0].Digest
	if c.borrowed[string(digest)] == nil {
		clear(c.borrowed)
		parents, err := c.fetch(ctx, rows[:min(len(rows), intake.MaxRows)])
		if err == nil {
			_, err = c.fetch(ctx, parents)
		}
		if err != nil {
			return nil, err
		}
	}
	if bare := c.borrowed[string(digest)]; bare != nil {
		return bare, nil
	}
	return nil, store.ErrLacking // it has just been stored after all
}

// fetch borrows those of some rows that the store lacks, and returns the rows that they replace.
func (c *ciphertexts) fetch(ctx context.Context, rows []*api.Row) (parents []*api.Row, _ error) {
	var lacking []*api.Row
	for _, row := range rows {
		if _, wanted := c.o.store.Standing(row); wanted && c.borrowed[string(row.Digest)] == nil {
			lacking = append(lacking, row)
		}
	}
	if len(lacking) == 0 {
		return nil, nil
	}
	ctx, cancel := hedge.WhileMoving(ctx, c.o.tunables.LongestRetry)
	defer cancel()
	fetched, err := c.o.fetcher.peers.Fetch(ctx, lacking, true, 0)
	if err != nil {
		return nil, err
	}
	for i, bare := range fetched {
		c.borrowed[string(lacking[i].Digest)] = bare
		header, _ := ballot.PeekHeader(bare) // Fetch has checked it
		if parent, isChange := header.ParentRow(); isChange {
			parents = append(parents, records.Row(parent))
		}
	}
	return parents, nil
}
