package totals

import "testing"

func TestABoxFillsOnlyItsOwnRoom(t *testing.T) {
	var all Brought
	liar, honest, big := Box{Keeper: 1}, Box{Keeper: 2}, make([]byte, BytesPerBox/4)
	for job := range uint64(10) {
		all.Keep(job, liar, []byte("first lie"), big)
		all.Keep(job, liar, []byte("lie"), big)
		all.Keep(job, honest, []byte("truth"), []byte{1})
	}
	for job := range uint64(10) {
		if all.Find(job, []byte("first lie")) != nil || (all.Find(job, []byte("lie")) != nil) != (job < 4) || all.Find(job, []byte("truth")) == nil {
			t.Errorf("of job %d it keeps %d totals", job, len(all.byJob[job]))
		}
	}
	all.Forget(0)
	if all.Keep(9, liar, []byte("lie"), big); all.Find(9, []byte("lie")) == nil {
		t.Error("a total that was logged has left no room")
	}
	if all.KeepOnly(func(uint64) bool { return false }); len(all.byJob)+all.used[liar]+all.used[honest] != 0 {
		t.Errorf("with no job left it has %d, and counts %v", len(all.byJob), all.used)
	}
}
