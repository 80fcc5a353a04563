package store

import (
	"encoding/hex"
	"testing"

	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

// releasedRecord is a file that the first released signer wrote.
const releasedRecord = "" +
	"0100000000000000d55480a3a1495cb387547ea26871018805130274ec03fe4379c64d1531d438ba8de43e787c37f8af9115259281af15a4ca0caa6f1f4b6ba5f0734d6410caf6bf" +
	"40c830690e4201dfed512d39c60bb82e0c0000000000000010000000000000000f000000000000002163688b6e435aebf82ebebf0a74f3985c269ddbf6992332fd9d5c56d8937678"

func TestReleasedRecordOpensUnchanged(t *testing.T) {
	content, _ := hex.DecodeString(releasedRecord)
	owner := Owner{GenesisRoot: types.Root(content[8:40]), GroupKey: types.BLSKey(content[40:88])}
	expected := protection.Record{LastBlockSlot: 12, LastVoteSlot: 16, LockPosition: types.NewPlainPosition(15)}
	if record, err := decodeRecord(content, owner); err != nil || record != expected {
		t.Fatalf("record=%+v err=%v, expected %+v", record, err, expected)
	}
}
