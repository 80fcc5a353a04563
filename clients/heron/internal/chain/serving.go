package chain

import "puddlewick.example/puddlewick/clients/heron/internal/store"

// ReadForPeer is Read with a reader whose failure is not fatal: a peer would repeat its request after each
// restart (NODE-STORE-3). A failed read of the index is logged and ends read, which must not write.
func (r *Reader) ReadForPeer(read func(reader *Reader, view *View)) {
	r.Read(func(view *View) {
		err := r.Store.TryRead(func(database *store.Store) {
			reader := &Reader{Options: r.Options}
			reader.Store = database
			reader.view.Store(view)
			read(reader, view)
		})
		if err != nil {
			r.LogServingFailure(err)
		}
	})
}

// LogServingFailure logs, at most once an epoch, why data that a peer requested is unavailable (NODE-STORE-3).
func (r *Reader) LogServingFailure(cause error) {
	slot, nextSlot := r.GetCurrentSlot(), r.nextServingErrorSlot.Load()
	if slot >= nextSlot && r.nextServingErrorSlot.CompareAndSwap(nextSlot, slot+r.Rules.Config.SlotsPerEpoch) {
		r.Logger.Error("stored data that a peer requested is damaged or unreadable", "rule", "NODE-STORE-3", "error", cause)
	}
}
