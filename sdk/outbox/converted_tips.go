package outbox

// restoreConvertedTips moves each tip that the conversion of format version 1 has reset, and that is still behind, to the
// account's last converted record. The missing records are repeated references or are lost, so it needs an accepted gap.
func (s *store) restoreConvertedTips(behind map[uint64]nonceRange) (hasRestored bool, _ error) {
	records, err := s.listResetTips()
	if err != nil {
		return false, err
	}
	writer := recordWriter{store: s}
	for _, r := range records {
		if _, isBehind := behind[r.Sender]; isBehind && s.findAccount(r.Sender).Nonce <= r.id.Nonce() {
			r.movesTip, hasRestored = true, true
			writer.putRecord(r)
		}
	}
	writer.flush()
	return hasRestored, nil
}

// listResetTips returns the last converted record of each account whose tip the conversion has reset.
// Only a converted file starts with records that move no tip, and then a snapshot with accounts.
func (s *store) listResetTips() (tips []record, _ error) {
	lastRecords := map[uint64]record{} // By sender.
	for offset := int64(headerBytes); offset < s.log.length; {
		f, err := s.log.readFrame(offset)
		if err != nil {
			return nil, err
		}
		offset += int64(len(f))
		switch f.getKind() {
		case indexFrame:
		case recordsFrame:
			for r := range decodeRecords(f.getPayload(), nil) {
				if r.movesTip {
					return nil, nil
				}
				if last := lastRecords[r.Sender]; r.id.Nonce() >= last.id.Nonce() {
					lastRecords[r.Sender] = r
				}
			}
		case snapshotFrame, snapshotV2Frame:
			snapshot, err := decodeMetadata(f)
			for _, account := range snapshot.Accounts {
				if r, exists := lastRecords[account.Index]; exists && account.Nonce == 0 {
					tips = append(tips, r)
				}
			}
			if err != nil || len(snapshot.Accounts) > 0 {
				return tips, err
			}
		default:
			return nil, nil
		}
	}
	return nil, nil
}
