package legacy

import "puddlewick.example/puddlewick/sdk/outbox/internal/storage"

// RestoreResetAccounts advances each account that ConvertFormat1 has reset, and that isBehind, to its last converted record.
// The missing records are repeated references or are lost, so the caller must have accepted the gap.
func RestoreResetAccounts(store *storage.Store, isBehind func(account uint64) bool) (hasRestored bool, _ error) {
	records, err := listResetAccounts(store.NewScanner(store.GetFile()))
	if err != nil {
		return false, err
	}
	writer := store.NewRecordWriter(len(records))
	for _, r := range records {
		if isBehind(r.Sender) && store.FindAccount(r.Sender).FinalizedNonce <= r.ID.Nonce() {
			r.AdvancesNonce, hasRestored = true, true
			writer.PutRecord(r)
		}
	}
	writer.Flush()
	return hasRestored, nil
}

// listResetAccounts returns the last converted record of each account that the conversion has reset.
// Only a converted file starts with records that advance no nonce, and then a snapshot with accounts.
func listResetAccounts(scanner *storage.Scanner) (records []storage.Record, err error) {
	lastRecords := map[uint64]storage.Record{} // By sender.
	err = scanner.VisitChanges(func(change storage.Change) error {
		for _, r := range change.Records {
			if r.AdvancesNonce {
				return storage.ErrStopScan
			}
			if last := lastRecords[r.Sender]; r.ID.Nonce() >= last.ID.Nonce() {
				lastRecords[r.Sender] = r
			}
		}
		if change.Records != nil || change.Snapshot != nil && len(change.Snapshot.Accounts) == 0 {
			return nil
		}
		if change.Snapshot != nil {
			for _, account := range change.Snapshot.Accounts {
				if r, exists := lastRecords[account.Index]; exists && account.FinalizedNonce == 0 {
					records = append(records, r)
				}
			}
		}
		return storage.ErrStopScan
	})
	return records, err
}
