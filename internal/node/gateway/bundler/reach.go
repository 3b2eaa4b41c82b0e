package bundler

import "context"

// InReach reports whether Q of a shard's boxes answer within W.
func (b *Bundler) InReach(ctx context.Context, shard uint32) bool {
	_, err := b.cfg.Keepers().Boxes.Shard(shard)
	return err == nil && (&lane{Bundler: b, number: shard}).inReach(ctx)
}
